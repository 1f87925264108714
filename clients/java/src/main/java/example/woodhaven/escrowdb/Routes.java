package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.CreateTransactionRequest;
import example.woodhaven.escrowdb.v1.GatewayRoutes;
import example.woodhaven.escrowdb.v1.GetGatewayRoutesRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** One client's gateway for each shard of a region (docs/api.md, "Gateway routes"). Only the client's event loop uses it. */
final class Routes {
  private static final long RETRY_DELAY_MILLIS = 1000;
  private static final long MIN_REFRESH_MILLIS = 200;
  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private final GetGatewayRoutesRequest request = GetGatewayRoutesRequest.newBuilder().setClientId(ThreadLocalRandom.current().nextLong()).build();
  private List<String> names = List.of();
  private long refreshTimeMillis;

  boolean includes(Node node) {
    return names.contains(node.name);
  }

  /** Returns the name of the gateway for an operation, or null. */
  String getGatewayName(Message operation) {
    if (names.isEmpty() || !Methods.isOperation(operation)) {
      return null;
    }
    String accountId = operation instanceof CreateTransactionRequest transaction && transaction.getLegsCount() > 0
        ? transaction.getLegs(0).getFrom()
        : Methods.getText(operation, Methods.hasField(operation, "account_id") ? "account_id" : "id");
    byte[] bytes = accountId.getBytes(StandardCharsets.UTF_8);
    long hash = HASH.hash(bytes, 0, bytes.length, 0);
    // multiplyHigh takes the hash as signed.
    return names.get((int) Math.multiplyHigh(hash, names.size()) + (hash < 0 ? names.size() : 0));
  }

  /** Only a call triggers it, so an idle client asks for nothing. */
  void refreshIfDue(Link source) {
    if (source.getTimeMillis() < refreshTimeMillis) {
      return;
    }
    refreshTimeMillis = Long.MAX_VALUE;
    Call.Settings settings = new Call.Settings(Duration.ofMillis(Call.ATTEMPT_TIMEOUT_MILLIS), "", null);
    Call<GatewayRoutes> call = new Call<>(request, GatewayRoutes.getDefaultInstance(), settings, () -> source.region.name);
    source.startUnaryAttempt(new UnaryAttempt(source, call, "", response -> {
      GatewayRoutes routes = (GatewayRoutes) response;
      names = routes.getGatewaysList();
      refreshTimeMillis = source.getTimeMillis() + Math.max(routes.getRefreshMs(), MIN_REFRESH_MILLIS);
    }, failure -> refreshTimeMillis = source.getTimeMillis() + RETRY_DELAY_MILLIS));
  }
}
