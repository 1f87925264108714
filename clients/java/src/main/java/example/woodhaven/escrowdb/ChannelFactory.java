package example.woodhaven.escrowdb;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** Creates the gRPC channels and headers of one client, with the credentials of its endpoints file. */
final class ChannelFactory {
  /** A fixed window turns off grpc-java's bandwidth pings. */
  private static final int WINDOW_SIZE = 16 << 20;
  private static final int MAX_RESPONSE_SIZE = 64 << 20;

  final EventLoop loop;
  private final Endpoints endpoints;
  private final X509ExtendedTrustManager roots;
  private final Set<String> revokedSerialNumbers = ConcurrentHashMap.newKeySet();

  ChannelFactory(Endpoints endpoints, EventLoop loop) {
    this.endpoints = endpoints;
    this.loop = loop;
    roots = RevokingTrustManager.loadRoots(endpoints.getCaCertificate());
    addRevocations(endpoints.getRevokedCertificates());
  }

  static Metadata.Key<String> getHeaderKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  void addRevocations(Collection<String> serialNumbers) {
    revokedSerialNumbers.addAll(serialNumbers);
  }

  RevokingTrustManager createTrustManager() {
    return new RevokingTrustManager(roots, revokedSerialNumbers);
  }

  /** Returns a channel whose I/O and callbacks run on the client's event loop. */
  ManagedChannel createChannel(String address, RevokingTrustManager trustManager) {
    NettyChannelBuilder builder = NettyChannelBuilder.forTarget(address).eventLoopGroup(loop).channelType(NioSocketChannel.class)
        .executor(loop).flowControlWindow(WINDOW_SIZE).maxInboundMessageSize(MAX_RESPONSE_SIZE).disableRetry().disableServiceConfigLookUp();
    if (!endpoints.usesTls(address)) {
      return builder.usePlaintext().build();
    }
    try {
      // A shared context would resume sessions, without a check of the certificate.
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, new TrustManager[] {trustManager}, null);
      return builder.sslContext(new Http2SslContext(context, true)).build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support TLS 1.3", e);
    }
  }

  Metadata createHeaders(String region) {
    Metadata headers = new Metadata();
    headers.put(getHeaderKey("authorization"), "Bearer " + endpoints.getToken());
    headers.put(getHeaderKey("expected-region"), region);
    headers.put(getHeaderKey("accept-large-response"), "true");
    return headers;
  }
}
