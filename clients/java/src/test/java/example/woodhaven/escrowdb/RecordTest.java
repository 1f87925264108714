package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.woodhaven.escrowdb.v1.DepositRequest;
import example.woodhaven.escrowdb.v1.Durability;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.NodeStatus;
import example.woodhaven.escrowdb.v1.NodeVersion;
import example.woodhaven.escrowdb.v1.WriteResponse;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RecordTest extends ClientFixture {
  private static final DepositRequest REQUEST = DEPOSIT.toBuilder().setId("us.1").setReference("ü\n").build();
  private static final String LINE_START =
      "{\"request\":{\"deposit\":{\"account_id\":\"us.alice\",\"id\":\"us.1\",\"amount\":\"9223372036854775807\",\"reference\":\"ü\\n\"}},\"answer\":";

  private volatile boolean isDiskFull;
  private final ByteArrayOutputStream stream = new ByteArrayOutputStream() {
    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (isDiskFull) {
        throw new UncheckedIOException(new IOException("no space left"));
      }
      super.write(bytes, offset, length);
    }
  };
  private FakeNode node;
  private EscrowClient client;

  @BeforeEach
  void startClient() throws IOException {
    node = startNode();
    client = openClient(new ClientOptions().setRecord(stream).setMaxPendingCalls(1), formatRegion("us", formatNode(node, false)));
  }

  private List<String> readLines() {
    return stream.toString(StandardCharsets.UTF_8).lines().toList();
  }

  @Test
  void requestPrecedesTheAttemptAndAnswerPrecedesTheOutcome() {
    node.script = operation -> readLines().size() == 1 ? FakeNode.confirmOperation(operation) : createError(Status.Code.INVALID_ARGUMENT);
    client.deposit(REQUEST).join();
    assertFails(InvalidRequestException.class, client.deposit(REQUEST));
    assertEquals(List.of(LINE_START + "null}", LINE_START + "{\"id\":\"us.1\",\"status\":\"confirmed\",\"consistency_token\":\"" + FakeNode.TOKEN + "\"}}",
        LINE_START + "null}", LINE_START + "{\"code\":3,\"message\":\"scripted\"}}"), readLines());
  }

  @Test
  void unrecordedRequestIsNotSent() {
    isDiskFull = true;
    assertFails(RecordException.class, client.deposit(REQUEST));
    assertEquals(List.of(), node.listIds());
  }

  @Test
  void unrecordedAnswerIsAnUnknownOutcome() {
    node.script = operation -> {
      isDiskFull = true;
      return FakeNode.confirmOperation(operation);
    };
    assertFails(UnknownOutcomeException.class, client.deposit(REQUEST));
  }

  @Test
  void unreplicatedWriteGetsItsLocalOutcomeRecorded() throws InterruptedException {
    node.script = operation -> operation.getDeposit().getDurability() == Durability.two_regions
        ? createError(Status.Code.UNAVAILABLE, ErrorCause.not_replicated) : FakeNode.confirmOperation(operation);
    client.deposit(REQUEST.toBuilder().setDurability(Durability.two_regions).build());
    waitUntil(() -> readLines().size() == 3);
    assertTrue(readLines().get(2).startsWith(LINE_START + "{\"id\":\"us.1\",\"status\":\"confirmed\""), readLines().get(2));
  }

  /** Writes two lines to the record. A write with matchAnyRegion waits until the client has a status. */
  private void openClientInRegions(String... regions) {
    node.status = NodeStatus.newBuilder().setReady(true).addAllRegions(List.of(regions)).setVersion(NodeVersion.newBuilder().setClusterVersion(6)).build();
    client = openClient(new ClientOptions().setRecord(stream).setMaxPendingCalls(1), formatRegion("us", formatNode(node, false)));
    client.deposit(REQUEST.toBuilder().setMatchAnyRegion(true).build()).join();
  }

  @Test
  void twoRegionsWriteIsNotRepeatedInOneRegion() {
    openClientInRegions("us");
    node.script = operation -> operation.getDeposit().getDurability() == Durability.two_regions ? null : FakeNode.confirmOperation(operation);
    DepositRequest request = REQUEST.toBuilder().setDurability(Durability.two_regions).build();
    assertFails(UnknownOutcomeException.class, client.withTimeout(Duration.ofSeconds(1)).deposit(request));
    client.deposit(REQUEST).join();
    assertEquals(5, readLines().size(), readLines().toString());
  }

  @Test
  void writeThatEndsBeforeNotReplicatedGetsItsLocalOutcomeRecorded() throws InterruptedException {
    openClientInRegions("us", "eu");
    node.script = operation -> operation.getDeposit().getDurability() == Durability.two_regions ? null : FakeNode.confirmOperation(operation);
    DepositRequest request = REQUEST.toBuilder().setDurability(Durability.two_regions).build();
    CompletableFuture<WriteResponse> cancelled = client.deposit(request);
    waitUntil(() -> node.listIds().size() == 2);
    cancelled.cancel(false);
    waitUntil(() -> readLines().size() == 5);
    assertTrue(readLines().get(4).contains("confirmed"), readLines().get(4));

    openClientInRegions("us", "eu");
    assertFails(UnknownOutcomeException.class, client.withTimeout(Duration.ofSeconds(1)).deposit(request));
    waitUntil(() -> readLines().size() == 10);
    assertTrue(readLines().get(9).contains("confirmed"), readLines().get(9));
  }
}
