package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.BatchGetAccountsRequest;
import example.woodhaven.escrowdb.v1.PlacementHint;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Chooses the current region among the home region and the failover regions. Only getCurrent may be called outside the client's event loop. */
final class Failover {
  /** The home region, and then the failover regions in the order of preference. */
  final List<Region> regions;
  private final long timeoutMillis;
  private volatile Region current;
  private long unavailableMillis;

  Failover(List<Region> regions, long timeoutMillis) {
    this.regions = regions;
    this.timeoutMillis = timeoutMillis;
    current = regions.get(0);
  }

  Region getCurrent() {
    return current;
  }

  /** Reports whether a new ID may get the current region's prefix, which binds its write to that region for good. */
  boolean canMintId() {
    return regions.size() == 1 || current.isAvailable() || hasTriedAllRegions() && current.isDraining();
  }

  Region selectRegion(Call<?> call) {
    AtomicReference<Region> pin = call.settings.pinnedRegion();
    if (pin != null && pin.get() != null) {
      return pin.get();
    }
    return isValidInAnyRegion(call.request) ? current : regions.get(0);
  }

  /** Runs once per tick of the monitor. Each timeout without an available region adds the next failover region to the candidates. */
  void updateCurrent() {
    boolean isUsable = regions.size() == 1 || current.isAvailable() || current.findRejection().isPresent();
    unavailableMillis = isUsable ? 0 : unavailableMillis + Dispatcher.TICK_MILLIS;
    long candidateCount = Math.min(regions.indexOf(current) + 1 + unavailableMillis / Math.max(timeoutMillis, 1), regions.size());
    for (Region candidate : regions.subList(0, (int) candidateCount)) {
      candidate.markNeeded();
      if (candidate.isAvailable()) {
        current = candidate;
        return;
      }
    }
    if (hasTriedAllRegions()) {
      current = regions.stream().filter(Region::isDraining).findFirst().orElse(current);
    }
  }

  /** Reports whether each region has had a timeout to become available. One that drains is then better than none. */
  private boolean hasTriedAllRegions() {
    return unavailableMillis >= regions.size() * timeoutMillis;
  }

  private static boolean isValidInAnyRegion(Message request) {
    return Methods.isOperation(request) || request instanceof BatchGetAccountsRequest
        || Methods.hasField(request, "account_id") && !(request instanceof PlacementHint);
  }
}
