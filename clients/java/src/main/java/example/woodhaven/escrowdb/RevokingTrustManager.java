package example.woodhaven.escrowdb;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The JDK's check of a node's certificate and host name, which also rejects revoked certificates. It serves one connection. */
final class RevokingTrustManager extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager delegate;
  private final Set<String> revokedSerialNumbers;
  private volatile String serialNumber = "";

  RevokingTrustManager(X509ExtendedTrustManager delegate, Set<String> revokedSerialNumbers) {
    this.delegate = delegate;
    this.revokedSerialNumbers = revokedSerialNumbers;
  }

  /** Returns a trust manager for the certificates in pem, or for the system's roots if pem is empty. */
  static X509ExtendedTrustManager loadRoots(String pem) {
    try {
      KeyStore roots = null;
      if (!pem.isEmpty()) {
        roots = KeyStore.getInstance(KeyStore.getDefaultType());
        roots.load(null, null);
        ByteArrayInputStream input = new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8));
        for (Certificate certificate : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
          roots.setCertificateEntry("root-" + roots.size(), certificate);
        }
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(roots);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("ca_certificate contains no PEM certificate: " + e.getMessage(), e);
    }
  }

  /** Reports whether the certificate of the last handshake is revoked by now. */
  boolean isRevoked() {
    return revokedSerialNumbers.contains(serialNumber);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine) throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    serialNumber = String.format("%040x", chain[0].getSerialNumber());
    if (isRevoked()) {
      throw new CertificateException("certificate " + serialNumber + " of " + chain[0].getSubjectX500Principal() + " is revoked");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket) throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
    throw new CertificateException("expected the handshake of a client's SSLEngine");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine) throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket) throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
