package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.woodhaven.escrowdb.v1.GetPaymentRequest;
import example.woodhaven.escrowdb.v1.NodeVersion;
import example.woodhaven.escrowdb.v1.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class VersionTest extends ClientFixture {
  @Test
  void matchAnyRegionWaitsForVersion6() throws IOException {
    FakeNode node = startNode();
    setClusterVersion(node, 5);
    EscrowClient client = openClient(node);
    final CompletableFuture<WriteResponse> matching =
        client.withTimeout(Duration.ofMinutes(1)).deposit(DEPOSIT.toBuilder().setId("us.matching").setMatchAnyRegion(true).build());
    client.deposit(DEPOSIT.toBuilder().setId("us.plain").build()).join();
    assertEquals(List.of("us.plain"), node.listIds());

    GetPaymentRequest lookup = GetPaymentRequest.newBuilder().setAccountId("us.alice").setPaymentId("us.matching").setMatchAnyRegion(true).build();
    String message = assertFails(UnavailableException.class, client.withTimeout(Duration.ofSeconds(1)).getPayment(lookup)).getMessage();
    assertTrue(message.contains("match_any_region needs cluster version 6"), message);
    assertEquals(List.of("us.plain"), node.listIds());

    setClusterVersion(node, 6);
    matching.join();
    assertEquals(List.of("us.plain", "us.matching"), node.listIds());
  }

  private static void setClusterVersion(FakeNode node, int version) {
    node.status = node.status.toBuilder().setVersion(NodeVersion.newBuilder().setClusterVersion(version)).build();
  }
}
