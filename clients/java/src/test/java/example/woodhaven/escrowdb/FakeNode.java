package example.woodhaven.escrowdb;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.GatewayRoutes;
import example.woodhaven.escrowdb.v1.GetGatewayRoutesRequest;
import example.woodhaven.escrowdb.v1.GetStatusRequest;
import example.woodhaven.escrowdb.v1.NodeStatus;
import example.woodhaven.escrowdb.v1.Operation;
import example.woodhaven.escrowdb.v1.OperationBatch;
import example.woodhaven.escrowdb.v1.Result;
import example.woodhaven.escrowdb.v1.ResultBatch;
import example.woodhaven.escrowdb.v1.WriteResponse;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A scripted node on a loopback port. By default it confirms every operation. */
final class FakeNode implements AutoCloseable {
  static final String TOKEN = "v2.c0000000a.r0.n4.s1.t0000000000000010";

  final List<OperationBatch> batches = new CopyOnWriteArrayList<>();
  final List<Metadata> streamHeaders = new CopyOnWriteArrayList<>();
  /** A null result leaves the operation unanswered. */
  volatile Function<Operation, Result.Builder> script = FakeNode::confirmOperation;
  volatile BiConsumer<Message, ServerCall<Message, Message>> unaryScript;
  volatile NodeStatus status = NodeStatus.newBuilder().setReady(true).build();
  volatile ResultBatch advice = ResultBatch.getDefaultInstance();
  volatile GatewayRoutes routes = GatewayRoutes.getDefaultInstance();
  volatile boolean isPaused;
  volatile long probeDelayMillis;
  final AtomicInteger probeCount = new AtomicInteger();
  private final Server server;

  /** unaryTypes has the request and response prototypes of each RPC that unaryScript serves. */
  FakeNode(SslContext tls, Message... unaryTypes) throws IOException {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder("escrowdb.v1.Ledger").addMethod(Methods.EXECUTE, this::serveStream);
    addUnary(service, GetStatusRequest.getDefaultInstance(), NodeStatus.getDefaultInstance(), (request, call) -> sendResponse(call, status));
    addUnary(service, GetGatewayRoutesRequest.getDefaultInstance(), GatewayRoutes.getDefaultInstance(), (request, call) -> sendResponse(call, routes));
    for (int index = 0; index < unaryTypes.length; index += 2) {
      addUnary(service, unaryTypes[index], unaryTypes[index + 1], (request, call) -> unaryScript.accept(request, call));
    }
    server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0)).sslContext(tls).addService(service.build()).build().start();
  }

  static Result.Builder confirmOperation(Operation operation) {
    return Result.newBuilder().setWrite(
        WriteResponse.newBuilder().setId(getId(operation)).setStatus(example.woodhaven.escrowdb.v1.Status.confirmed).setConsistencyToken(TOKEN));
  }

  static String getId(Operation operation) {
    return Methods.getText((Message) operation.getField(Operation.getDescriptor().findFieldByNumber(operation.getRequestCase().getNumber())), "id");
  }

  static void sendResponse(ServerCall<Message, Message> call, Message response) {
    call.sendHeaders(new Metadata());
    call.sendMessage(response);
    call.close(Status.OK, new Metadata());
  }

  int getPort() {
    return server.getPort();
  }

  List<String> listIds() {
    return batches.stream().flatMap(batch -> batch.getOperationsList().stream()).map(FakeNode::getId).toList();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private void addUnary(ServerServiceDefinition.Builder service, Message request, Message response, BiConsumer<Message, ServerCall<Message, Message>> answer) {
    ServerCallHandler<Message, Message> handler = (call, headers) -> {
      call.request(1);
      return new ServerCall.Listener<>() {
        @Override
        public void onMessage(Message message) {
          if (!isPaused) {
            answer.accept(message, call);
          }
        }
      };
    };
    service.addMethod(Methods.describeMethod(request, response), handler);
  }

  private ServerCall.Listener<OperationBatch> serveStream(ServerCall<OperationBatch, ResultBatch> call, Metadata headers) {
    streamHeaders.add(headers);
    if (!"Bearer secret".equals(headers.get(ChannelFactory.getHeaderKey("authorization")))) {
      call.close(Status.UNAUTHENTICATED.withDescription("unknown token"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    call.sendHeaders(new Metadata());
    call.request(Integer.MAX_VALUE);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(OperationBatch batch) {
        if (batch.getOperationsCount() > 0) {
          batches.add(batch);
        } else {
          Uninterruptibles.sleepUninterruptibly(probeDelayMillis, TimeUnit.MILLISECONDS);
          probeCount.incrementAndGet();
        }
        if (isPaused) {
          return;
        }
        ResultBatch.Builder results = advice.toBuilder();
        for (Operation operation : batch.getOperationsList()) {
          Result.Builder result = script.apply(operation);
          if (result != null) {
            results.addResults(result.setTag(operation.getTag()));
          }
        }
        if (results.getResultsCount() > 0 || batch.getOperationsCount() == 0) {
          call.sendMessage(results.build());
        }
      }
    };
  }
}
