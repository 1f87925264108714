package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.Gson;
import example.woodhaven.escrowdb.v1.ResultBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EndpointsTest extends ClientFixture {
  private static final String VALID = "{\"token\": \"secret\", \"regions\": {\"us\": {\"nodes\": [{\"grpc\": \"[::1]:7201\"}]}}}";
  private static final String SERIAL_NUMBER = "0".repeat(38) + "2a";

  @TempDir
  Path directory;

  @Test
  void fileMayHaveAByteOrderMarkAndAnyLineEnding() throws IOException {
    Path file = Files.writeString(directory.resolve("endpoints.json"), "\uFEFF" + VALID.replace(" ", "\r\n"));
    assertEquals(List.of("us"), Endpoints.load(file).listRegions());
  }

  @Test
  void errorNamesTheField() {
    Map.of("", "regions is empty", "[1", "expected a JSON object", VALID.replace(":7201", ""), "regions.us.nodes[0].grpc",
        VALID.replace("secret", "a b"), "token").forEach((json, expected) -> {
          String message = assertThrows(IllegalArgumentException.class, () -> Endpoints.parse(json)).getMessage();
          assertTrue(message.contains(expected), message);
        });
    assertThrows(IllegalArgumentException.class, () -> EscrowClient.open(Endpoints.parse(VALID), new ClientOptions().setRegion("eu")));
  }

  @Test
  void onlyLoopbackAddressesHaveNoTls() {
    assertFalse(Endpoints.parse(VALID).usesTls("[::1]:7201"));
    assertTrue(Endpoints.parse(VALID).usesTls("ledger.example:7201"));
    assertTrue(Endpoints.parse(VALID.replace("{\"grpc", "{\"http\": \"https://[::1]:7101\", \"grpc")).usesTls("127.0.0.1:7202"));
  }

  @Test
  void tlsChecksTheAuthorityTheHostAndRevocations() throws IOException, GeneralSecurityException, InterruptedException {
    String certificate = createCertificate("node");
    FakeNode node = addResource(new FakeNode(loadServerContext("node")));
    EscrowClient client = openTlsClient("127.0.0.1:" + node.getPort(), certificate, List.of());
    client.deposit(DEPOSIT).join();
    waitUntil(() -> node.streamHeaders.size() >= 2);
    // The accepted client may reopen its streams at any time, so the others get their own node with the same certificate.
    FakeNode rejectedNode = addResource(new FakeNode(loadServerContext("node")));
    assertHandshakeFails("localhost", openTlsClient("localhost:" + rejectedNode.getPort(), certificate, List.of()));
    assertHandshakeFails("PKIX", openTlsClient("127.0.0.1:" + rejectedNode.getPort(), createCertificate("other"), List.of()));
    assertHandshakeFails("revoked", openTlsClient("127.0.0.1:" + rejectedNode.getPort(), certificate, List.of(SERIAL_NUMBER)));
    assertEquals(List.of(), rejectedNode.streamHeaders);

    node.status = node.status.toBuilder().addRevokedCertificates(SERIAL_NUMBER).build();
    node.advice = ResultBatch.newBuilder().setSettingsDigest(1).build();
    waitUntil(() -> client.withTimeout(Duration.ofSeconds(1)).deposit(DEPOSIT)
        .handle((response, error) -> error != null && error.getMessage().contains("revoked")).join());
  }

  private static void assertHandshakeFails(String expected, EscrowClient client) {
    String message = assertFails(UnavailableException.class, client.withTimeout(Duration.ofSeconds(2)).getAccount(READ)).getMessage();
    assertTrue(message.contains("SSLHandshakeException") && message.contains(expected), message);
    client.close();
  }

  private EscrowClient openTlsClient(String address, String authority, List<String> revoked) {
    Map<String, Object> file = Map.of("token", "secret", "ca_certificate", authority, "revoked_certificates", revoked,
        "regions", Map.of("us", Map.of("nodes", List.of(Map.of("grpc", address, "http", "https://" + address)))));
    return addResource(EscrowClient.open(Endpoints.parse(new Gson().toJson(file)), new ClientOptions()));
  }

  private Http2SslContext loadServerContext(String name) throws IOException, GeneralSecurityException, InterruptedException {
    runCommand("openssl pkcs12 -export -passout pass:secret -in " + name + ".pem -inkey " + name + ".key -out server.p12");
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(directory.resolve("server.p12").toFile(), "secret".toCharArray()), "secret".toCharArray());
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), null, null);
    return new Http2SslContext(context, false);
  }

  private String createCertificate(String name) throws IOException, InterruptedException {
    runCommand("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -set_serial 42 -addext subjectAltName=IP:127.0.0.1"
        + " -subj /CN=" + name + " -keyout " + name + ".key -out " + name + ".pem");
    return Files.readString(directory.resolve(name + ".pem"));
  }

  private void runCommand(String command) throws IOException, InterruptedException {
    assertEquals(0, new ProcessBuilder(command.split(" ")).directory(directory.toFile()).start().waitFor(), command);
  }
}
