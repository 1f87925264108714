package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.woodhaven.escrowdb.v1.CaptureHoldRequest;
import example.woodhaven.escrowdb.v1.Durability;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.PlacementHint;
import example.woodhaven.escrowdb.v1.Reason;
import example.woodhaven.escrowdb.v1.Result;
import example.woodhaven.escrowdb.v1.Status;
import example.woodhaven.escrowdb.v1.WriteResponse;
import io.grpc.Metadata;
import io.grpc.Status.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OutcomeTest extends ClientFixture {
  private FakeNode node;
  private EscrowClient client;

  @BeforeEach
  void startClient() throws IOException {
    node = startNode();
    client = openClient(node);
  }

  @Test
  void retriesKeepTheMintedIdAndTheAmount() {
    node.script = operation -> node.batches.size() < 4 ? createError(Code.UNAVAILABLE) : FakeNode.confirmOperation(operation);
    String id = client.deposit(DEPOSIT).join().getId();
    assertTrue(id.matches("us\\.[0-9A-Za-z]{8}-[0-9A-Za-z]{13}"), id);
    assertEquals(Collections.nCopies(4, id), node.listIds());
    assertEquals(Long.MAX_VALUE, node.batches.get(3).getOperations(0).getDeposit().getAmount());
    assertEquals("us", node.streamHeaders.get(0).get(ChannelFactory.getHeaderKey("expected-region")));
  }

  @Test
  void followUpGetsThePrefixOfItsHold() {
    assertTrue(client.captureHold(CaptureHoldRequest.newBuilder().setHoldId("eu.hold").build()).join().getId().startsWith("eu."));
  }

  @Test
  void refusalHasItsReasonAndAddsNoToken() {
    node.script = operation -> Result.newBuilder().setWrite(
        WriteResponse.newBuilder().setStatus(Status.refused).setReason(Reason.account_frozen).setConsistencyToken(FakeNode.TOKEN));
    assertEquals(Reason.account_frozen, assertFails(RefusedException.class, client.deposit(DEPOSIT)).getReason());
    assertEquals("", client.getConsistencyToken());
  }

  @Test
  void finalCodesAreNotRetried() {
    Map<Code, Class<? extends EscrowException>> expected = Map.of(Code.INVALID_ARGUMENT, InvalidRequestException.class,
        Code.ALREADY_EXISTS, ConflictException.class, Code.PERMISSION_DENIED, UnauthorizedException.class,
        Code.NOT_FOUND, NotFoundException.class, Code.FAILED_PRECONDITION, UnknownOutcomeException.class);
    expected.forEach((code, type) -> {
      node.script = operation -> createError(code);
      assertFails(type, client.deposit(DEPOSIT));
    });
    node.script = operation -> createError(Code.UNAVAILABLE, ErrorCause.awaiting_replay);
    assertEquals(ErrorCause.awaiting_replay, assertFails(UnknownOutcomeException.class, client.deposit(DEPOSIT)).getDetails().getCause());
    assertEquals(expected.size() + 1, node.listIds().size());
  }

  @Test
  void unauthorizedRetryHasAnUnknownOutcome() {
    node.script = operation -> createError(node.batches.size() == 1 ? Code.DEADLINE_EXCEEDED : Code.UNAUTHENTICATED);
    assertFails(UnknownOutcomeException.class, client.deposit(DEPOSIT));
  }

  @Test
  void rejectionAfterAnUnansweredHintIsNotFinal() throws IOException {
    PlacementHint hint = PlacementHint.getDefaultInstance();
    FakeNode hinted = startNode(hint, hint);
    AtomicInteger attemptCount = new AtomicInteger();
    hinted.unaryScript = (request, call) ->
        call.close((attemptCount.incrementAndGet() == 1 ? Code.UNAVAILABLE : Code.UNAUTHENTICATED).toStatus(), new Metadata());
    assertFails(UnavailableException.class, openClient(hinted).setPlacementHint(hint));
    assertFails(UnauthorizedException.class, openClient(hinted).setPlacementHint(hint));
  }

  @Test
  void wrongBearerTokenFailsBeforeTheTimeout() {
    Endpoints endpoints = Endpoints.parse("{\"token\": \"wrong\", \"regions\": {" + formatRegion("us", formatNode(node, false)) + "}}");
    assertFails(UnauthorizedException.class, addResource(EscrowClient.open(endpoints, new ClientOptions())).deposit(DEPOSIT));
  }

  @Test
  void overloadIsRetriedAfterTheNodesDelay() {
    Result.Builder overload = createError(Code.RESOURCE_EXHAUSTED);
    overload.getErrorBuilder().setRetryAfterMs(60_000);
    client.deposit(DEPOSIT).join();
    node.script = operation -> overload;
    assertFails(UnknownOutcomeException.class, client.withTimeout(Duration.ofSeconds(1)).deposit(DEPOSIT));
    assertEquals(2, node.listIds().size());
  }

  @Test
  void answerFromOneRegionDoesNotConfirmTwoRegions() {
    assertFails(UnknownOutcomeException.class, client.deposit(DEPOSIT.toBuilder().setDurability(Durability.two_regions).build()));
  }

  @Test
  void cancellationAndClosingReportTheSentId() throws InterruptedException {
    node.script = operation -> null;
    CompletableFuture<WriteResponse> cancelled = client.deposit(DEPOSIT);
    final CompletableFuture<WriteResponse> closed = client.deposit(DEPOSIT);
    waitUntil(() -> node.listIds().size() == 2);
    assertTrue(cancelled.cancel(false));
    Throwable cause = assertThrows(CancellationException.class, cancelled::join).getCause();
    assertEquals(node.listIds().get(0), assertInstanceOf(UnknownOutcomeException.class, cause).getId());
    client.close();
    assertEquals(node.listIds().get(1), assertFails(UnknownOutcomeException.class, closed).getId());
    assertFails(UnavailableException.class, client.getAccount(READ));
  }

  @Test
  void cancellationFreesItsSlot() {
    EscrowClient limited = openClient(new ClientOptions().setMaxPendingCalls(1), formatRegion("us", formatNode(node, false)));
    node.script = operation -> FakeNode.getId(operation).equals("us.slow") ? null : FakeNode.confirmOperation(operation);
    CompletableFuture<WriteResponse> slow = limited.deposit(DEPOSIT.toBuilder().setId("us.slow").build());
    assertFails(UnavailableException.class, limited.deposit(DEPOSIT));
    slow.cancel(false);
    limited.deposit(DEPOSIT).join();
  }

  @Test
  void oversizedRequestIsNotSent() {
    assertFails(InvalidRequestException.class, client.deposit(DEPOSIT.toBuilder().setReference("x".repeat(5 << 20)).build()));
    assertEquals(List.of(), node.listIds());
  }

  @Test
  void textThatTheEncoderWouldChangeIsNotSent() {
    String text = "💳";
    String truncated = text.substring(0, 1);
    Map.of("reference", DEPOSIT.toBuilder().setReference(truncated), "metadata.value", DEPOSIT.toBuilder().putMetadata("key", truncated + "x"))
        .forEach((name, request) -> assertTrue(assertFails(InvalidRequestException.class, client.deposit(request.build())).getMessage().contains(name)));
    assertEquals(List.of(), node.listIds());
    client.deposit(DEPOSIT.toBuilder().setReference(text).putMetadata(text, text).build()).join();
  }

  @Test
  void concurrentCallsShareMessages() {
    Stream.generate(() -> client.deposit(DEPOSIT)).limit(5000).toList().forEach(CompletableFuture::join);
    assertEquals(5000, node.listIds().stream().distinct().count());
    assertTrue(node.batches.size() < 2500, node.batches.size() + " messages");
  }
}
