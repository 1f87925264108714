import type { Endpoints } from "./endpoints.js";
import type { Settings } from "./options.js";
import { Region, type RegionOwner } from "./region.js";

const CHECKS_PER_TIMEOUT = 4;

/** Selects the region that gets a client's calls. A failover region has no connection until it is needed. */
export class Failover implements RegionOwner {
  readonly home: Region;
  current: Region;
  readonly #regions = new Map<string, Region>();
  readonly #revokedSerialNumbers: Set<string>;
  readonly #waiters = new Set<() => void>();
  readonly #timer: NodeJS.Timeout | undefined;
  /** Since when the client has waited for the current region to report that it is available, and the checks since then. */
  #doubt: { startTime: number; checkCount: number } | undefined;
  /** No region is available, and the current one still takes payments while it drains. */
  #usesDrainingRegion = false;
  #hasFailure = false;
  #checkCount = 0;

  constructor(
    private readonly endpoints: Endpoints,
    private readonly settings: Settings,
  ) {
    this.#revokedSerialNumbers = new Set(endpoints.revoked_certificates);
    this.current = this.home = this.#getRegion(settings.regions[0]);
    if (settings.regions.length > 1) {
      this.#doubt = { startTime: performance.now(), checkCount: 1 };
      this.#timer = setInterval(() => this.#checkRegions(), settings.failoverTimeoutMs / CHECKS_PER_TIMEOUT);
    }
  }

  /** Is false while the current region may be lost, since the prefix of a new ID would bind a write to it. */
  get canMintId(): boolean {
    const isSelected = this.#usesDrainingRegion || !this.#doubt?.checkCount;
    return !this.#timer || (this.current.hasUsableNode && isSelected) || this.current.findRejection() !== undefined;
  }

  /** Calls `resolve` once, when a node or the current region has changed. Returns the function that cancels that. */
  readonly waitForChange = (resolve: (value: undefined) => void): (() => void) => {
    const waiter = (): void => resolve(undefined);
    this.#waiters.add(waiter);
    return () => this.#waiters.delete(waiter);
  };

  reportFailure(region: Region): void {
    // Behind a proxy, a status names no other node. With round robin over two, it would also give every retry the node that has failed.
    if (!region.isBehindProxy) region.scheduleStatus();
    this.#hasFailure ||= region === this.current;
  }

  handleRegionChange(): void {
    if (this.#doubt && this.current.availableTime >= this.#doubt.startTime) this.#doubt = undefined;
    for (const waiter of this.#waiters) waiter();
    this.#waiters.clear();
  }

  close(): void {
    clearInterval(this.#timer);
    for (const region of this.#regions.values()) region.close();
  }

  #getRegion(name: string): Region {
    const region = this.#regions.get(name) ?? new Region(name, this.endpoints, this.settings, this.#revokedSerialNumbers, this);
    this.#regions.set(name, region);
    return region;
  }

  /** Time is counted in checks, so that a stall of this process causes no failover. */
  #checkRegions(): void {
    const { regions, failoverTimeoutMs } = this.settings;
    const now = performance.now();
    const isOutdated = (region: Region): boolean => now - region.availableTime > failoverTimeoutMs;
    if (this.#doubt) {
      this.#doubt.checkCount++;
    } else if (!this.current.hasUsableNode || (this.#hasFailure && isOutdated(this.current))) {
      this.#doubt = { startTime: now, checkCount: 0 };
    }
    this.#hasFailure = this.#usesDrainingRegion = false;
    const lostCheckCount = (this.#doubt?.checkCount ?? 0) - CHECKS_PER_TIMEOUT;
    const isPollDue = ++this.#checkCount % CHECKS_PER_TIMEOUT === 0;
    if (this.#doubt) this.current.requestStatuses(Infinity);
    // After the timeout, each region has one more timeout to answer before the next is tried.
    const others = regions.filter((name) => name !== this.current.regionName);
    const candidateCount = Math.max(regions.indexOf(this.current.regionName), Math.floor(lostCheckCount / CHECKS_PER_TIMEOUT) + 1);
    for (const candidate of others.slice(0, candidateCount).map((name) => this.#getRegion(name))) {
      if (!isOutdated(candidate) && candidate.hasUsableNode) {
        this.current.availableTime = -Infinity;
        [this.current, this.#doubt] = [candidate, undefined];
        this.handleRegionChange();
        return;
      }
      if (isPollDue || lostCheckCount >= 0) candidate.requestStatuses(1);
    }
    if (lostCheckCount < others.length * CHECKS_PER_TIMEOUT) return;
    const draining = regions.map((name) => this.#getRegion(name)).find((region) => now - region.drainingTime <= failoverTimeoutMs && region.hasUsableNode);
    if (draining) {
      [this.current, this.#usesDrainingRegion] = [draining, true];
      this.handleRegionChange();
    }
  }
}
