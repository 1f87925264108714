import { status } from "@grpc/grpc-js";
import { AttemptError } from "./attempt-error.js";
import type { Endpoints, NodeEndpoint } from "./endpoints.js";
import { Ledger, type NodeStatus } from "./generated/escrowdb/v1/ledger_pb.js";
import { Node, type NodeOwner } from "./node.js";
import type { Settings } from "./options.js";
import { Routes } from "./routes.js";

/** With two streams, a client can leave a node without a handshake. */
const MIN_STREAM_COUNT = 2;
/** A single address may be a load balancer's, where each connection can reach another node. So it takes this many entries of the ranking. */
const SINGLE_ADDRESS_NODE_COUNT = 8;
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

function isGateway(node: Node): boolean {
  return node.endpoint.gateway === true;
}

/** Chooses the nodes of one region that get streams and calls (docs/clients.md). */
export class Region implements NodeOwner {
  /** When a node last reported that the region takes writes, in the clock of `performance.now`. */
  availableTime = -Infinity;
  /** The same, for a report that it still takes payments while it is being retired. */
  drainingTime = -Infinity;
  /** A status has listed none of the client's addresses. */
  isBehindProxy = false;
  /** A status has shown cluster version 6, which never falls. Until then, a node may be of a release that ignores its fields. */
  hasVersion6 = false;
  /** A status has shown a second region. The region count never falls. */
  hasSecondRegion = false;
  /** The gateways precede the other nodes. */
  #ranking: Node[] = [];
  /** The gateways of the routes, and then as many of the ranking as MIN_STREAM_COUNT needs. */
  #selected: Node[] = [];
  /** The nodes that a status has named. */
  readonly #listed = new WeakSet<Node>();
  readonly #awaitingStatus = new Set<Node>();
  #configurationVersion = 0n;
  #versionFailure: AttemptError | undefined;
  #statusTimer: NodeJS.Timeout | undefined;
  readonly #routes = new Routes(() => this.#selectNodes());
  #isClosed = false;

  constructor(
    readonly regionName: string,
    readonly endpoints: Endpoints,
    readonly settings: Settings,
    readonly revokedSerialNumbers: Set<string>,
    private readonly owner: RegionOwner,
  ) {
    const nodes = endpoints.regions[regionName]?.nodes ?? [];
    for (const endpoint of nodes) {
      for (let count = nodes.length === 1 ? SINGLE_ADDRESS_NODE_COUNT : 1; count > 0; count--) this.#addNode(endpoint);
    }
    this.#selectNodes();
  }

  get hasUsableNode(): boolean {
    return this.#selected.some((node) => node.isUsable);
  }

  /** Returns the node for an attempt on `accountId`, which may be "", that follows one on `previous`. That is chosen only if no other responds. */
  selectNode(accountId: string, previous: Node | undefined): Node | undefined {
    if (this.#versionFailure) return undefined;
    const firstUsable = this.#selected.find((node) => node.isUsable && node !== previous);
    if (firstUsable && this.#ranking.some(isGateway)) this.#routes.refreshIfDue(firstUsable, this.settings.attemptTimeoutMs);
    const routedName = this.#routes.getGatewayName(accountId);
    return (
      this.#selected.find((node) => node.endpoint.name === routedName && node.isUsable && node !== previous) ??
      firstUsable ??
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
    clearTimeout(this.#statusTimer);
    for (const node of this.#ranking) node.close(new AttemptError(node.endpoint.name, status.CANCELLED, "the client is closed"));
  }

  canMoveWork(): boolean {
    return this.owner.current !== this || this.#selected.some((node) => node.isResponsive);
  }

  isDirect(node: Node): boolean {
    return this.#listed.has(node);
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

  #removeNode(node: Node, cause: string): void {
    node.close(new AttemptError(node.endpoint.name, status.UNAVAILABLE, cause));
    this.#ranking = this.#ranking.filter((other) => other !== node);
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
    const routedFirst = this.#ranking.toSorted((first, second) => Number(this.#routes.includes(second)) - Number(this.#routes.includes(first)));
    this.#selected = routedFirst.filter((node) => {
      // A usable node is kept until its replacement has answered.
      const isSelected = this.#routes.includes(node) || workingCount < MIN_STREAM_COUNT || (usableCount === 0 && node.isUsable);
      node.setSelected(isSelected);
      workingCount += Number(isSelected && (node.isUsable || node.isConnecting));
      usableCount += Number(isSelected && node.isUsable);
      return isSelected;
    });
  }

  #adoptStatus(source: Node, nodeStatus: NodeStatus): void {
    if (!nodeStatus.ready && !nodeStatus.serving) this.#demoteNode(source);
    else if (!nodeStatus.closed && !Object.hasOwn(nodeStatus.regionStates, nodeStatus.region)) this.availableTime = performance.now();
    else this.drainingTime = !nodeStatus.closed && nodeStatus.regionStates[nodeStatus.region] === "draining" ? performance.now() : -Infinity;
    const version = nodeStatus.version?.clusterVersion ?? 0;
    const message = `the cluster version is ${version}, and this client needs ${MIN_CLUSTER_VERSION}`;
    this.#versionFailure = version < MIN_CLUSTER_VERSION ? new AttemptError(source.endpoint.name, status.UNAVAILABLE, message) : undefined;
    if (this.#versionFailure) this.scheduleStatus();
    else this.hasVersion6 = true;
    this.hasSecondRegion ||= nodeStatus.regions.length > 1;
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
    const unlisted = new Map(this.#ranking.toReversed().map((node) => [node.endpoint.grpc, node]));
    this.isBehindProxy = !nodes.some((entry) => unlisted.has(entry.grpcAddress));
    if (this.isBehindProxy) return;
    for (const duplicate of this.#ranking.filter((node) => unlisted.get(node.endpoint.grpc) !== node)) this.#removeNode(duplicate, "the address is no load balancer's");
    for (const { name, grpcAddress, gateway } of nodes) {
      const isProxied = this.#ranking.some((node) => node.endpoint.name === name && node.endpoint.grpc !== grpcAddress && !this.#listed.has(node));
      if (isProxied) continue;
      this.#listed.add(unlisted.get(grpcAddress) ?? this.#addNode({ name, grpc: grpcAddress, gateway }));
      unlisted.delete(grpcAddress);
    }
    // A node that has moved keeps serving at its old address until it restarts.
    for (const node of unlisted.values()) {
      if (this.#listed.has(node) && !node.isResponsive) this.#removeNode(node, "the node has left the cluster");
    }
  }
}
