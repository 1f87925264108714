package example.woodhaven.escrowdb.driver;

import com.google.gson.JsonObject;
import example.woodhaven.escrowdb.ClientOptions;
import example.woodhaven.escrowdb.Endpoints;
import example.woodhaven.escrowdb.EscrowClient;
import example.woodhaven.escrowdb.v1.GetAccountRequest;
import example.woodhaven.escrowdb.v1.TransferRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The command load: transfers with Poisson arrivals from many clients, each followed by a read of its payer. */
final class Load {
  private static final long ON_TIME_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final Executor READ_DELAY = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final JsonObject command;
  private final Random random = new Random();
  private final Queue<Long> latencies = new ConcurrentLinkedQueue<>();
  private final List<Long> lags = new ArrayList<>();
  private final AtomicLong errorCount = new AtomicLong();
  private final Semaphore finished = new Semaphore(0);

  Load(JsonObject command) {
    this.command = command;
  }

  void runLoad(JsonObject reply) throws IOException {
    Endpoints endpoints = Endpoints.load(Path.of(command.get("endpoints").getAsString()));
    ClientOptions options = new ClientOptions().setRegion(command.get("region").getAsString());
    List<EscrowClient> clients = new ArrayList<>();
    try {
      for (int index = 0; index < getInteger("client_count"); index++) {
        clients.add(EscrowClient.open(endpoints, options));
        clients.get(index).getAccount(GetAccountRequest.newBuilder().setId(getAccountId(0)).build()).join();
      }
      finished.acquireUninterruptibly(startPayments(clients));
    } finally {
      clients.forEach(EscrowClient::close);
    }
    reply.addProperty("payment_count", lags.size());
    reply.addProperty("on_time_count", latencies.stream().filter(latency -> latency <= ON_TIME_NANOS).count());
    reply.addProperty("error_count", errorCount.get());
    reply.addProperty("p50_ms", computePercentileMillis(latencies, 0.5));
    reply.addProperty("p99_ms", computePercentileMillis(latencies, 0.99));
    reply.addProperty("lag_p99_ms", computePercentileMillis(lags, 0.99));
  }

  /** Returns the number of payments, those of the warm-up included. */
  private int startPayments(List<EscrowClient> clients) {
    double meanGapNanos = 1e9 / command.get("rate").getAsDouble();
    long measuredStartNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(getInteger("warmup_ms"));
    long endNanos = measuredStartNanos + TimeUnit.MILLISECONDS.toNanos(getInteger("duration_ms"));
    int paymentCount = 0;
    for (long dueNanos = System.nanoTime(); dueNanos - endNanos < 0; dueNanos += (long) (random.nextExponential() * meanGapNanos)) {
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      startPayment(clients.get(random.nextInt(clients.size())), dueNanos, dueNanos - measuredStartNanos >= 0);
      paymentCount++;
    }
    return paymentCount;
  }

  private void startPayment(EscrowClient client, long dueNanos, boolean isMeasured) {
    int accountCount = getInteger("account_count");
    int payerIndex = random.nextInt(accountCount);
    String payer = getAccountId(payerIndex);
    String payee = getAccountId((payerIndex + random.nextInt(1, accountCount)) % accountCount);
    if (isMeasured) {
      lags.add(System.nanoTime() - dueNanos);
    }
    client.transfer(TransferRequest.newBuilder().setAccountId(payer).setTo(payee).setAmount(1).build()).thenApply(response -> {
      if (isMeasured) {
        latencies.add(System.nanoTime() - dueNanos);
      }
      return response.getConsistencyToken();
    }).thenComposeAsync(token -> client.withConsistencyToken(token).getAccount(GetAccountRequest.newBuilder().setId(payer).build()), READ_DELAY)
        .whenComplete((account, error) -> {
          errorCount.addAndGet(isMeasured && error != null ? 1 : 0);
          finished.release();
        });
  }

  private int getInteger(String name) {
    return command.has(name) ? command.get(name).getAsInt() : 0;
  }

  private String getAccountId(int index) {
    return command.get("account_prefix").getAsString() + index;
  }

  private static double computePercentileMillis(Collection<Long> nanos, double share) {
    Stream<Long> sorted = nanos.stream().sorted();
    return sorted.skip((long) (share * nanos.size())).findFirst().orElse(0L) / 1e6;
  }
}
