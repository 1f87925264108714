package example.woodhaven.escrowdb;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import example.woodhaven.escrowdb.v1.Account;
import example.woodhaven.escrowdb.v1.Consistency;
import example.woodhaven.escrowdb.v1.ErrorCause;
import example.woodhaven.escrowdb.v1.OperationBatch;
import example.woodhaven.escrowdb.v1.Result;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TokenTest extends ClientFixture {
  private static final String OTHER = "v2.c0000000a.r1.t0000000000000020";

  private static String formatPosition(String fields, long timestamp) {
    return String.format("v2.c0000000a.%s.t%016x", fields, timestamp);
  }

  @Test
  void mergeKeepsTheLatestOfEachKeyAndBothSidesOfARestore() {
    assertEquals(formatPosition("r0.e1", 99) + "~" + formatPosition("r0.n4.s1", 32),
        EscrowClient.mergeTokens(formatPosition("r0.n4.s1", 32) + ", " + formatPosition("r0.e1", 99), "", formatPosition("r0.n4.s1", 9)));
  }

  @Test
  void longTokenIsWidenedAndStillCoversEveryPosition() {
    String token = EscrowClient.mergeTokens(IntStream.range(0, 200).mapToObj(shard -> formatPosition("r0.n256.s" + shard, shard + 1)).toArray(String[]::new));
    List<String> elements = List.of(token.split("~"));
    assertEquals(17, elements.size());
    assertEquals(formatPosition("r0", 184), elements.get(16));
    IntStream.range(184, 200).forEach(shard -> assertTrue(elements.contains(formatPosition("r0.n256.s" + shard, shard + 1))));
  }

  /** The texts are from the Go package token. */
  @Test
  void vectorsMergeUnlessARestoreSeparatesThem() {
    assertEquals("AQcABeQr_V3n-BgJ5Cv9Xef4GALkK_1d5_gY-JLqpQ", EscrowClient.mergeTokens("AQMABeQr_V3n-BgB5Cv9Xef4GFgjDsA", "AQYACeQr_V3n-BgC5Cv9Xef4GJSWWQ0"));
    assertEquals("AQMABeQr_V3n-BgB5Cv9Xef4GFgjDsA~AQEABeQr_V3n-BlEOs8K", EscrowClient.mergeTokens("AQMABeQr_V3n-BgB5Cv9Xef4GFgjDsA", "AQEABeQr_V3n-BlEOs8K"));
  }

  @Test
  void malformedTokensAreRejected() {
    for (String token : List.of(OTHER.substring(0, OTHER.length() - 1), "garbage!", "AAAA", OTHER + "\r\nx: y", (OTHER + "~").repeat(129))) {
      assertThrows(InvalidRequestException.class, () -> EscrowClient.mergeTokens(token), token);
    }
  }

  @Test
  void readsSendTheClientsTokenOrTheirOwn() throws IOException {
    FakeNode node = startNode();
    EscrowClient client = openClient(node);
    assertEquals(OTHER + "~" + FakeNode.TOKEN, client.withConsistencyToken(OTHER).deposit(DEPOSIT).join().getConsistencyToken());
    node.script = operation -> Result.newBuilder().setAccount(Account.getDefaultInstance());
    client.getAccount(READ).join();
    client.getAccount(READ.toBuilder().setConsistency(Consistency.session).build()).join();
    client.withConsistencyToken(OTHER).getAccount(READ).join();
    client.withConsistencyToken("").getAccount(READ).join();
    assertEquals(List.of("", formatPosition("r0", 16), FakeNode.TOKEN, OTHER, ""), node.batches.stream().map(OperationBatch::getConsistencyToken).toList());
    assertEquals(FakeNode.TOKEN, client.getConsistencyToken());
  }

  @Test
  void lostTokenFailsOneReadAndIsReplaced() throws IOException {
    FakeNode node = startNode();
    EscrowClient client = openClient(node);
    client.mergeConsistencyToken(FakeNode.TOKEN + "~" + OTHER);
    Result.Builder lost = createError(Status.Code.FAILED_PRECONDITION, ErrorCause.token_lost);
    lost.getErrorBuilder().getDetailsBuilder().setRejectedToken(formatPosition("r0", 16)).setReplacementToken(formatPosition("r0", 5));
    node.script = operation -> lost;
    assertFails(RestoredException.class, client.getAccount(READ));
    assertEquals(OTHER + "~" + formatPosition("r0", 5), client.getConsistencyToken());
  }
}
