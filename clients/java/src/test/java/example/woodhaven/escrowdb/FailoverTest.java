package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.woodhaven.escrowdb.v1.Account;
import example.woodhaven.escrowdb.v1.GatewayRoutes;
import example.woodhaven.escrowdb.v1.ListEntriesRequest;
import example.woodhaven.escrowdb.v1.ListEntriesResponse;
import example.woodhaven.escrowdb.v1.NodeAddress;
import example.woodhaven.escrowdb.v1.Result;
import example.woodhaven.escrowdb.v1.ResultBatch;
import example.woodhaven.escrowdb.v1.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FailoverTest extends ClientFixture {
  private static final ListEntriesResponse PAGE = ListEntriesResponse.getDefaultInstance();

  private FakeNode first;
  private FakeNode second;

  @BeforeEach
  void startNodes() throws IOException {
    first = startNode(ListEntriesRequest.getDefaultInstance(), PAGE);
    second = startNode(ListEntriesRequest.getDefaultInstance(), PAGE);
  }

  private EscrowClient openTwoRegions(List<String> failoverRegions) {
    return openClient(new ClientOptions().setRegion("us").setFailoverRegions(failoverRegions),
        formatRegion("us", formatNode(first, false)) + "," + formatRegion("eu", formatNode(second, false)));
  }

  /** Makes payments until node gets one. */
  private static void waitUntilPrimary(EscrowClient client, FakeNode node) throws InterruptedException {
    waitUntil(() -> {
      String id = client.deposit(DEPOSIT).join().getId();
      return node.listIds().contains(id);
    });
  }

  @Test
  void silentGatewayIsLeftAndUsedAgain() throws InterruptedException {
    EscrowClient client = openClient(new ClientOptions(), formatRegion("us", formatNode(first, true), formatNode(second, false)));
    waitUntilPrimary(client, first);
    first.isPaused = true;
    // The timeout is below that of an attempt, so only the probe can move the call.
    String id = client.withTimeout(Duration.ofMillis(2500)).deposit(DEPOSIT).join().getId();
    assertTrue(first.listIds().contains(id) && second.listIds().contains(id));
    first.isPaused = false;
    waitUntilPrimary(client, first);
  }

  @Test
  void slowFirstProbesDoNotProlongTheSilenceTimeout() throws InterruptedException {
    first.probeDelayMillis = 1300;
    EscrowClient client = openClient(new ClientOptions(), formatRegion("us", formatNode(first, true), formatNode(second, false)));
    waitUntil(() -> first.probeCount.get() >= 2);
    waitUntilPrimary(client, first);
    first.isPaused = true;
    String id = client.withTimeout(Duration.ofMillis(2500)).deposit(DEPOSIT).join().getId();
    assertTrue(first.listIds().contains(id) && second.listIds().contains(id));
  }

  /** A load balancer can give every connection to a paused node, and none of those ever answers. */
  @Test
  void singleAddressGetsNewLinksWhileAllAreUnanswered() throws InterruptedException {
    first.isPaused = true;
    CompletableFuture<WriteResponse> deposit = openClient(first).withTimeout(Duration.ofSeconds(25)).deposit(DEPOSIT);
    waitUntil(() -> first.streamHeaders.size() > 4 || deposit.isDone());
    first.isPaused = false;
    String id = deposit.join().getId();
    assertTrue(first.listIds().contains(id));
  }

  @Test
  void blockedReadsLeaveRoomForWrites() throws InterruptedException {
    EscrowClient client = openClient(new ClientOptions().setTimeout(Duration.ofSeconds(50)),
        formatRegion("us", formatNode(first, true), formatNode(second, false)));
    waitUntilPrimary(client, first);
    // A tag counts the operations of its stream.
    CompletableFuture<Long> depositTag = new CompletableFuture<>();
    first.script = operation -> {
      if (operation.hasDeposit()) {
        if (FakeNode.getId(operation).equals("us.last")) {
          depositTag.complete(operation.getTag());
        }
        return FakeNode.confirmOperation(operation);
      }
      return depositTag.isDone() ? Result.newBuilder().setAccount(Account.getDefaultInstance()) : null;
    };
    second.script = first.script;
    List<CompletableFuture<Account>> reads = Stream.generate(() -> client.getAccount(READ)).limit(40_000).toList();
    client.deposit(DEPOSIT).join(); // It can precede the reads of its own flush.
    client.deposit(DEPOSIT.toBuilder().setId("us.last").build()).join();
    assertTrue(depositTag.join() < 32_768, depositTag.join() + " operations precede the deposit");
    reads.forEach(CompletableFuture::join);
  }

  @Test
  void drainingGatewayIsLeft() throws InterruptedException {
    EscrowClient client = openClient(new ClientOptions(), formatRegion("us", formatNode(first, true), formatNode(second, false)));
    waitUntilPrimary(client, first);
    first.advice = ResultBatch.newBuilder().setNotServing(true).build();
    waitUntilPrimary(client, second);
  }

  @Test
  void operationsFollowTheRoutesAsTheyChange() throws InterruptedException {
    first.status = first.status.toBuilder()
        .addNodes(NodeAddress.newBuilder().setName("first").setGrpcAddress("127.0.0.1:" + first.getPort()).setGateway(true))
        .addNodes(NodeAddress.newBuilder().setName("second").setGrpcAddress("127.0.0.1:" + second.getPort()).setGateway(true)).build();
    second.status = first.status;
    EscrowClient client = openClient(new ClientOptions(), formatRegion("us", formatNode(first, true), formatNode(second, true)));
    for (List<FakeNode> order : List.of(List.of(first, second), List.of(second, first))) {
      first.routes = GatewayRoutes.newBuilder().addAllGateways(order.stream().map(node -> node == first ? "first" : "second").toList()).build();
      second.routes = first.routes;
      // The XXH64 of "abc" is 0x44bc2cf5ad770999, and that of "a" is 0xd24ec4f1a98c6e5b.
      waitUntil(() -> {
        String lowerId = client.deposit(DEPOSIT.toBuilder().setAccountId("abc").build()).join().getId();
        String upperId = client.deposit(DEPOSIT.toBuilder().setAccountId("a").build()).join().getId();
        return order.get(0).listIds().contains(lowerId) && order.get(1).listIds().contains(upperId);
      });
    }
  }

  @Test
  void gatewayIsDiscovered() throws InterruptedException {
    first.status = first.status.toBuilder().addNodes(NodeAddress.newBuilder().setGrpcAddress("127.0.0.1:" + first.getPort()))
        .addNodes(NodeAddress.newBuilder().setGrpcAddress("127.0.0.1:" + second.getPort()).setGateway(true)).build();
    waitUntilPrimary(openClient(first), second);
  }

  @Test
  void sentWriteKeepsItsIdAndLaterOnesGetTheNewPrefix() throws InterruptedException {
    EscrowClient client = openTwoRegions(List.of("eu"));
    waitUntilPrimary(client, first);
    first.isPaused = true;
    String id = client.deposit(DEPOSIT).join().getId();
    assertTrue(id.startsWith("us.") && first.listIds().contains(id) && second.listIds().contains(id), id);
    assertTrue(client.deposit(DEPOSIT).join().getId().startsWith("eu."));
    first.isPaused = false;
    waitUntil(() -> client.getCurrentRegion().equals("us"));
  }

  @Test
  void closedRegionGetsNoNewId() {
    first.status = first.status.toBuilder().setClosed(true).build();
    assertTrue(openTwoRegions(List.of("eu")).deposit(DEPOSIT).join().getId().startsWith("eu."));
    assertEquals(List.of(), first.listIds());
  }

  @Test
  void failoverIsOffByDefault() {
    first.isPaused = true;
    CompletableFuture<WriteResponse> deposit = openTwoRegions(List.of()).withTimeout(Duration.ofSeconds(2)).deposit(DEPOSIT);
    assertTrue(assertFails(UnknownOutcomeException.class, deposit).getMessage().contains("no node of region us answers"));
    assertEquals(List.of(), second.streamHeaders);
  }

  @Test
  void listStaysInTheRegionOfItsFirstPage() throws InterruptedException {
    first.status = first.status.toBuilder().setClosed(true).build();
    first.unaryScript = (request, call) -> FakeNode.sendResponse(call, PAGE);
    second.unaryScript = (request, call) ->
        FakeNode.sendResponse(call, PAGE.toBuilder().setNextPageToken(Methods.getText(request, "page_token") + "x").build());
    EscrowClient client = openTwoRegions(List.of("eu"));
    waitUntil(() -> client.getCurrentRegion().equals("eu"));
    Iterator<ListEntriesResponse> pages = client.streamPages(ListEntriesRequest.getDefaultInstance(), PAGE).iterator();
    assertEquals("x", pages.next().getNextPageToken());
    first.status = first.status.toBuilder().setClosed(false).build();
    waitUntil(() -> client.getCurrentRegion().equals("us"));
    assertEquals("xx", pages.next().getNextPageToken());
  }
}
