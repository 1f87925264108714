package example.woodhaven.escrowdb;

import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;

/** The settings of an {@link EscrowClient}, which copies them when it is opened. */
public final class ClientOptions {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  Duration timeout = Duration.ofSeconds(10);
  Duration failoverTimeout = Duration.ofSeconds(1);
  int maxPendingCalls = 1 << 16;
  Executor executor = ForkJoinPool.commonPool();
  OutputStream record;
  private String homeRegion;
  private List<String> failoverRegions = List.of();

  /** Sets the home region. It is optional if the endpoints file has only one. */
  public ClientOptions setRegion(String region) {
    homeRegion = Objects.requireNonNull(region, "region");
    return this;
  }

  /** Sets the regions to use while the home region is not available, the preferred one first. By default there is no failover. */
  public ClientOptions setFailoverRegions(List<String> regions) {
    failoverRegions = List.copyOf(regions);
    return this;
  }

  /** Sets how long the current region may be unavailable before a failover. The default is 1 s. */
  public ClientOptions setFailoverTimeout(Duration value) {
    failoverTimeout = checkTimeout("failoverTimeout", value);
    return this;
  }

  /** Sets the limit on the duration of a call, retries included. The default is 10 s. */
  public ClientOptions setTimeout(Duration value) {
    timeout = checkTimeout("timeout", value);
    return this;
  }

  /** Sets the number of unfinished calls above which a new one fails with an {@link UnavailableException}. The default is 65,536. */
  public ClientOptions setMaxPendingCalls(int count) {
    if (count <= 0) {
      throw new IllegalArgumentException("maxPendingCalls is " + count + ", expected a positive number");
    }
    maxPendingCalls = count;
    return this;
  }

  /** Sets the executor that completes the futures, and so runs their callbacks. The default is the common fork-join pool. */
  public ClientOptions setExecutor(Executor value) {
    executor = Objects.requireNonNull(value, "executor");
    return this;
  }

  /** Sets the stream for the lines that {@code escrowdb replay} reads. The client flushes it after each write, and does not close it. */
  public ClientOptions setRecord(OutputStream stream) {
    record = Objects.requireNonNull(stream, "record");
    return this;
  }

  static Duration checkTimeout(String name, Duration value) {
    if (value.isNegative() || value.isZero() || value.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(name + " is " + value + ", expected a positive duration of at most 365 days");
    }
    return value;
  }

  /** Returns the home region, and then the failover regions. */
  List<String> listRegions(Endpoints endpoints) {
    List<String> listed = endpoints.listRegions();
    if (homeRegion == null && listed.size() > 1) {
      throw new IllegalArgumentException("region is not set, expected one of " + listed);
    }
    List<String> regions = Stream.concat(Stream.of(homeRegion == null ? listed.get(0) : homeRegion), failoverRegions.stream()).toList();
    if (!listed.containsAll(regions) || new HashSet<>(regions).size() < regions.size()) {
      throw new IllegalArgumentException("region and failoverRegions are " + regions + ", expected distinct regions of " + listed);
    }
    return regions;
  }
}
