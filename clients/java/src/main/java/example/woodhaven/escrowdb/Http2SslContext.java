package example.woodhaven.escrowdb;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSessionContext;

/** TLS 1.3 with the JDK's own ALPN. Netty's JdkSslContext would do, but Debian builds it without ALPN, which gRPC requires. */
final class Http2SslContext extends SslContext {
  private static final String HTTP_2 = "h2";

  private final SSLContext context;
  private final boolean isClient;

  Http2SslContext(SSLContext context, boolean isClient) {
    this.context = context;
    this.isClient = isClient;
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    SSLEngine engine = context.createSSLEngine(host, port);
    engine.setUseClientMode(isClient);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setApplicationProtocols(new String[] {HTTP_2});
    parameters.setEndpointIdentificationAlgorithm(isClient ? "HTTPS" : null);
    engine.setSSLParameters(parameters);
    return engine;
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return newEngine(allocator, null, -1);
  }

  /** Netty reports the protocol of a plain JDK engine as null, so gRPC must accept that. A peer without HTTP/2 then fails at the preface. */
  @Override
  @SuppressWarnings("deprecation")
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return () -> Arrays.asList(HTTP_2, null);
  }

  @Override
  public boolean isClient() {
    return isClient;
  }

  @Override
  public List<String> cipherSuites() {
    return List.of(context.getDefaultSSLParameters().getCipherSuites());
  }

  @Override
  public SSLSessionContext sessionContext() {
    return isClient ? context.getClientSessionContext() : context.getServerSessionContext();
  }

  @Override
  public long sessionCacheSize() {
    return sessionContext().getSessionCacheSize();
  }

  @Override
  public long sessionTimeout() {
    return sessionContext().getSessionTimeout();
  }
}
