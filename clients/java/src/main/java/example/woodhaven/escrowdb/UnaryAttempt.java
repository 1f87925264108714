package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.GetAuditRequest;
import example.woodhaven.escrowdb.v1.PlacementHint;
import example.woodhaven.escrowdb.v1.ReplayWritesRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.Consumer;

/** One attempt of an RPC that the Execute stream does not carry. It reports at most once, and only the client's event loop uses it. */
final class UnaryAttempt extends ClientCall.Listener<Message> {
  private static final long MAX_REQUEST_TIMEOUT_MILLIS = 60_000;
  /** Above this size, the bytes of a response can delay the answer to a probe. */
  private static final long LARGE_RESPONSE_SIZE = 16 << 10;
  private static final Metadata.Key<String> FENCE_KEY = ChannelFactory.getHeaderKey("hint-fence");
  private static final Metadata.Key<String> TOKEN_KEY = ChannelFactory.getHeaderKey("consistency-token");
  private static final Metadata.Key<String> TIMEOUT_KEY = ChannelFactory.getHeaderKey("request-timeout");

  final Call<?> call;
  private final Link link;
  private final String token;
  private final Consumer<Message> onResponse;
  private final Consumer<Failure> onFailure;
  private final long timeoutMillis;
  private ClientCall<Message, Message> rpc;
  private Message response;
  private long receivedSize;
  private long progressTimeMillis;

  UnaryAttempt(Link link, Call<?> call, String token, Consumer<Message> onResponse, Consumer<Failure> onFailure) {
    this.link = link;
    this.call = call;
    this.token = token;
    this.onResponse = onResponse;
    this.onFailure = onFailure;
    boolean isLong = call.request instanceof GetAuditRequest || call.request instanceof ReplayWritesRequest;
    timeoutMillis = Math.min(call.getRemainingMillis(), isLong ? MAX_REQUEST_TIMEOUT_MILLIS : Call.ATTEMPT_TIMEOUT_MILLIS);
  }

  /** Sends the request. Only a placement hint has a fence, which starts as "0". */
  void sendRequest(String fence) {
    Metadata headers = link.createHeaders();
    headers.put(TIMEOUT_KEY, timeoutMillis + "ms");
    if (!token.isEmpty()) {
      headers.put(TOKEN_KEY, token);
    }
    if (call.request instanceof PlacementHint) {
      headers.put(FENCE_KEY, fence);
    }
    progressTimeMillis = link.getTimeMillis();
    rpc = link.channel.newCall(
        Methods.<Message, Message>describeMethod(call.request, call.responsePrototype), CallOptions.DEFAULT.withStreamTracerFactory(new Tracer()));
    rpc.start(this, headers);
    rpc.request(2);
    rpc.sendMessage(call.request);
    rpc.halfClose();
  }

  boolean isOverdue() {
    return link.getTimeMillis() - progressTimeMillis > timeoutMillis + Link.ANSWER_MARGIN_MILLIS;
  }

  /** Ends an attempt that the caller has removed from its link. */
  void abortRequest(Failure failure) {
    rpc.cancel(failure.error().getMessage(), null);
    onFailure.accept(failure);
  }

  @Override
  public void onMessage(Message message) {
    response = message;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.isOk() && trailers.containsKey(FENCE_KEY) && link.unaryAttempts.contains(this)) {
      sendRequest(trailers.get(FENCE_KEY));
    } else if (link.unaryAttempts.remove(this)) {
      if (status.isOk() && response != null) {
        onResponse.accept(response);
      } else {
        onFailure.accept(Failure.fromStatus(link.node.address, status.isOk() ? Status.INTERNAL.withDescription("no response") : status, trailers));
      }
    }
  }

  /** Keeps the transfer of a large response from counting as silence, or toward the attempt's timeout. */
  private final class Tracer extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long size) {
          receivedSize += size;
          if (receivedSize >= LARGE_RESPONSE_SIZE) {
            progressTimeMillis = link.getTimeMillis();
            link.resetSilence();
          }
        }
      };
    }
  }
}
