import { status } from "@grpc/grpc-js";
import { AttemptError } from "./attempt-error.js";
import type { Endpoints, NodeEndpoint } from "./endpoints.js";
import { Ledger, type NodeStatus } from "./generated/escrowdb/v1/ledger_pb.js";
import { Node, type NodeOwner } from "./node.js";
import type { Settings } from "./options.js";

/** The primary and the standby. */
const STREAM_COUNT = 2;
const REVIEW_INTERVAL_MS = 3000;
/** The standby replaces a primary whose cost is this much higher, with SWAP_PROBABILITY per review. */
const SWAP_COST_DIFFERENCE = 15;
const SWAP_PROBABILITY = 0.25;
const SLOW_STALL_PERCENT = 10;
/** All clients of a node learn of new settings together, so each waits for up to this long for each of the node's streams. */
const STATUS_DELAY_PER_STREAM_MS = 5;
const MAX_STATUS_DELAY_MS = 10_000;
const MIN_CLUSTER_VERSION = 6;

/** What a region needs of the client. */
export interface RegionOwner {
  /** Runs when a waiting call may be able to continue. */
  handleRegionChange(): void;
  readonly current: Region;
}

function getCost(node: Node): number {
  return node.advice.loadPercent + node.advice.stallPercent + node.lastRoundTripMs;
}

function isGateway(node: Node): boolean {
  return node.endpoint.gateway === true;
}

/** Chooses the nodes of one region that get streams and calls (docs/clients.md). */
export class Region implements NodeOwner {
  /** When a node last reported that the region takes writes, in the clock of `performance.now`. */
  availableTime = -Infinity;
  /** The gateways precede the other nodes. */
  #ranking: Node[] = [];
  /** The first nodes of the ranking, up to the second that works. */
  #selected: Node[] = [];
  /** The nodes that a status has named. */
  readonly #listed = new WeakSet<Node>();
  readonly #awaitingStatus = new Set<Node>();
  #configurationVersion = 0n;
  #versionFailure: AttemptError | undefined;
  #statusTimer: NodeJS.Timeout | undefined;
  readonly #reviewTimer: NodeJS.Timeout;
  #isInUse = false;
  #isClosed = false;

  constructor(
    readonly regionName: string,
    readonly endpoints: Endpoints,
    readonly settings: Settings,
    readonly revokedSerialNumbers: Set<string>,
    private readonly owner: RegionOwner,
  ) {
    for (const endpoint of endpoints.regions[regionName]?.nodes ?? []) this.#addNode(endpoint);
    this.#selectNodes();
    this.#reviewTimer = setInterval(() => this.#reviewCosts(), REVIEW_INTERVAL_MS * (0.75 + Math.random() / 2));
  }

  get hasUsableNode(): boolean {
    return this.#selected.some((node) => node.isUsable);
  }

  /** Returns the node for an attempt that follows one on `previous`, which is chosen only if no other responds. */
  selectNode(previous: Node | undefined): Node | undefined {
    this.#isInUse = true;
    if (this.#versionFailure) return undefined;
    return (
      this.#selected.find((node) => node.isUsable && node !== previous) ??
      this.#selected.find((node) => node.isResponsive && node !== previous) ??
      this.#selected.find((node) => node.isResponsive)
    );
  }

  /** Returns a node's refusal of the bearer token, unless another has accepted it or is still to answer. */
  findRejection(): AttemptError | undefined {
    if (this.#selected.some((node) => node.isResponsive || node.isConnecting)) return undefined;
    return this.#selected.find((node) => node.failure?.isUnauthorized)?.failure;
  }

  /** Returns why no node takes calls, if that is so. */
  explainDelay(): AttemptError | undefined {
    return this.#versionFailure ?? (this.#selected.some((node) => node.isResponsive) ? undefined : this.#selected[0]?.failure);
  }

  /** Asks the first `nodeCount` nodes that work for their status, unless they have yet to answer. */
  requestStatuses(nodeCount: number): void {
    const request = { method: Ledger.method.getStatus, body: new Uint8Array(), headers: {} };
    for (const node of this.#selected.filter((candidate) => candidate.isUsable).slice(0, nodeCount)) {
      if (this.#awaitingStatus.has(node)) continue;
      this.#awaitingStatus.add(node);
      node.startUnaryCall(request, this.settings.attemptTimeoutMs, (outcome) => {
        this.#awaitingStatus.delete(node);
        if (outcome instanceof AttemptError) this.scheduleStatus();
        else this.#adoptStatus(node, outcome.message as NodeStatus);
      });
    }
  }

  /** Asks for a status once, however often it is called until then. */
  scheduleStatus(delayMs = 500 + 1000 * Math.random()): void {
    if (this.#isClosed) return;
    this.#statusTimer ??= setTimeout(() => {
      this.#statusTimer = undefined;
      if (this.hasUsableNode) this.requestStatuses(1);
      else this.scheduleStatus();
    }, delayMs);
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#reviewTimer);
    clearTimeout(this.#statusTimer);
    for (const node of this.#ranking) node.close(new AttemptError(node.endpoint.name, status.CANCELLED, "the client is closed"));
  }

  canMoveWork(): boolean {
    return this.owner.current !== this || this.#selected.some((node) => node.isResponsive);
  }

  handleNodeChange(node: Node): void {
    if (node.isSilent) this.#demoteNode(node);
    this.#selectNodes();
    if (!node.isUsable) this.scheduleStatus();
    else if (this.#configurationVersion === 0n && this.#awaitingStatus.size === 0) this.requestStatuses(1);
    this.owner.handleRegionChange();
  }

  handleNewSettings(node: Node): void {
    this.scheduleStatus(Math.random() * Math.min(node.advice.streamCount * STATUS_DELAY_PER_STREAM_MS, MAX_STATUS_DELAY_MS));
  }

  #addNode(endpoint: NodeEndpoint): Node {
    const node = new Node(endpoint, this);
    const gatewayCount = this.#ranking.filter(isGateway).length;
    const [start, end] = isGateway(node) ? [0, gatewayCount] : [gatewayCount, this.#ranking.length];
    this.#ranking.splice(start + Math.floor(Math.random() * (end - start + 1)), 0, node);
    return node;
  }

  /** Moves a node behind the others of its kind. */
  #demoteNode(node: Node): void {
    this.#ranking.sort((first, second) => Number(isGateway(second)) - Number(isGateway(first)) || Number(first === node) - Number(second === node));
  }

  /** A node that has failed stays selected and reconnects, so the clients of a restarted gateway return to it. */
  #selectNodes(): void {
    if (this.#isClosed) return;
    let workingCount = 0;
    let usableCount = 0;
    this.#selected = this.#ranking.filter((node) => {
      // A usable node is kept until its replacement has answered.
      const isSelected = workingCount < STREAM_COUNT || (usableCount === 0 && node.isUsable);
      node.setSelected(isSelected);
      workingCount += Number(isSelected && (node.isUsable || node.isConnecting));
      usableCount += Number(isSelected && node.isUsable);
      return isSelected;
    });
  }

  /** Compares the answers to the probes of the last review, and sends the next. */
  #reviewCosts(): void {
    const [primary, standby] = this.#selected.filter((node) => node.isUsable);
    if (!this.#isInUse || !primary || !standby || isGateway(primary) !== isGateway(standby)) return;
    this.#isInUse = false;
    if (getCost(primary) - getCost(standby) >= SWAP_COST_DIFFERENCE && Math.random() < SWAP_PROBABILITY) {
      this.#ranking = this.#ranking.map((node) => (node === primary ? standby : node === standby ? primary : node));
    } else if (standby.advice.stallPercent >= SLOW_STALL_PERCENT) {
      this.#demoteNode(standby);
    }
    this.#selectNodes();
    primary.sendProbe();
    standby.sendProbe();
  }

  #adoptStatus(source: Node, nodeStatus: NodeStatus): void {
    if (!nodeStatus.ready && !nodeStatus.serving) this.#demoteNode(source);
    else if (!nodeStatus.closed) this.availableTime = performance.now();
    const version = nodeStatus.version?.clusterVersion ?? 0;
    const message = `the cluster version is ${version}, and this client needs ${MIN_CLUSTER_VERSION}`;
    this.#versionFailure = version < MIN_CLUSTER_VERSION ? new AttemptError(source.endpoint.name, status.UNAVAILABLE, message) : undefined;
    if (this.#versionFailure) this.scheduleStatus();
    if (nodeStatus.configurationVersion >= this.#configurationVersion) {
      this.#configurationVersion = nodeStatus.configurationVersion;
      this.#discoverNodes(nodeStatus);
    }
    for (const serialNumber of nodeStatus.revokedCertificates) this.revokedSerialNumbers.add(serialNumber);
    for (const node of this.#ranking.filter((candidate) => this.revokedSerialNumbers.has(candidate.serialNumber))) {
      node.resetConnection(new AttemptError(node.endpoint.name, status.UNAVAILABLE, `certificate ${node.serialNumber} is revoked`));
    }
    this.#selectNodes();
    this.owner.handleRegionChange();
  }

  /** Ignores a list that has none of the client's addresses, since the client then reaches the region through a proxy or a tunnel. */
  #discoverNodes({ nodes }: NodeStatus): void {
    const unlisted = new Map(this.#ranking.map((node) => [node.endpoint.grpc, node]));
    if (!nodes.some((entry) => unlisted.has(entry.grpcAddress))) return;
    for (const { name, grpcAddress, gateway } of nodes) {
      const isProxied = this.#ranking.some((node) => node.endpoint.name === name && node.endpoint.grpc !== grpcAddress && !this.#listed.has(node));
      if (isProxied) continue;
      this.#listed.add(unlisted.get(grpcAddress) ?? this.#addNode({ name, grpc: grpcAddress, gateway }));
      unlisted.delete(grpcAddress);
    }
    // A node that has moved keeps serving at its old address until it restarts.
    for (const node of unlisted.values()) {
      if (this.#listed.has(node) && !node.isResponsive) {
        node.close(new AttemptError(node.endpoint.name, status.UNAVAILABLE, "the node has left the cluster"));
        this.#ranking = this.#ranking.filter((other) => other !== node);
      }
    }
  }
}
