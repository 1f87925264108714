// @ts-check
// Derives the state of each region from a cluster report.
import {formatDuration} from './format.js';
import {hasLostGateways, listNodes, listRegions} from './samples.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {import('./samples.js').Replica & {node: string}} PlacedReplica */
/** @typedef {'Ready' | 'Preparing a split' | 'Locked for a split' | 'Splitting' | 'Joining' | 'Draining' | 'Retiring' | 'Slow node' | 'Degraded' | 'Closed after a restore' | 'No gateway' | 'No leader' | 'No majority' | 'No answer'} RegionState */

export const replicaCount = 3;
/** @type {Record<RegionState, 'good' | 'warning' | 'bad'>} */
export const stateSeverities = {
  'Ready': 'good', 'Preparing a split': 'good', 'Locked for a split': 'warning', 'Splitting': 'warning', 'Joining': 'warning', 'Draining': 'warning', 'Retiring': 'warning',
  'Slow node': 'warning', 'Degraded': 'warning', 'Closed after a restore': 'bad', 'No gateway': 'bad', 'No leader': 'bad', 'No majority': 'bad', 'No answer': 'bad',
};
const joiningStates = ['preparing', 'joining', 'member'];
const nonVotingRoles = ['learner', 'recovering'];
/** An idle region's lag reaches 1 s, and connected regions converge within 5 s. */
const maxLagSeconds = 5;

/** @type {(report: ClusterReport) => string[]} */
export const listGroups = (report) => ['coordinator', ...Array.from({length: report.shard_count}, (_, shard) => `shard-${shard}`)];

/** @type {(report: ClusterReport, region: string) => Map<string, PlacedReplica[]>} */
export function groupReplicas(report, region) {
  const replicas = listNodes(report, region).flatMap(({name, report}) =>
    report?.status.replicas.map((replica) => ({...replica, node: name})) ?? []);
  return Map.groupBy(replicas, (replica) => replica.group);
}

/** @type {(report: ClusterReport, region: string) => number} */
export const countReadyNodes = (report, region) => listNodes(report, region).filter((node) => node.report?.status.ready).length;

/** @type {(nodes: import('./samples.js').NodeRow[]) => string} a text such as "9 of 9 nodes and 2 of 3 gateways ready" */
export function describeReadiness(nodes) {
  const parts = [...Map.groupBy(nodes.toSorted((a, b) => Number(a.gateway ?? 0) - Number(b.gateway ?? 0)), (node) => (node.gateway ? 'gateways' : 'nodes'))]
    .map(([role, members]) => `${members.filter((node) => node.report?.status.ready).length} of ${members.length} ${role}`);
  return `${parts.join(' and ')} ready`;
}

/** @type {(report: ClusterReport) => string[]} */
export const listSilentNodes = (report) => report.nodes.filter((node) => !node.report).map((node) => node.name);

/** @type {(node: import('./samples.js').NodeRow) => number} */
const getSlowness = ({report}) => (report?.status.withdrawal_cause ? 1 : 0) + (report?.status.late_share ?? 0);

/** @type {(nodes: import('./samples.js').NodeRow[]) => string[]} texts such as "us-1 (48% of the time)", worst first */
export const describeSlowNodes = (nodes) => nodes.toSorted((a, b) => getSlowness(b) - getSlowness(a)).flatMap(({name, report}) => {
  if (report?.status.withdrawal_cause) return `${name} (withdrawn: ${report.status.withdrawal_cause})`;
  return report?.status.slow ? `${name} (${Math.round(100 * (report.status.late_share ?? 0))}% of the time)` : [];
});

/**
 * A witness has no API. It has failed if nodes of its region answer, and none of them is connected to it. A gateway never is.
 * @type {(report: ClusterReport) => string[]}
 */
export const listFailedWitnesses = (report) => (report.witnesses ?? []).filter(({name, region}) => {
  const statuses = listNodes(report, region).flatMap((node) => (node.gateway ? [] : node.report?.status ?? []));
  return statuses.length > 0 && statuses.every(({version}) => version && !Object.hasOwn(version.witness_wire_versions, name));
}).map((witness) => witness.name);

/** @type {(report: ClusterReport, region: string) => boolean} */
export const isClosed = (report, region) => listNodes(report, region).some((node) => node.report?.status.closed);

/**
 * A ready node knows a leader of every group, which proves a majority even if the console cannot reach the other nodes.
 * @type {(report: ClusterReport, region: string) => RegionState}
 */
export function getRegionState(report, region) {
  const [nodes, readyCount] = [listNodes(report, region), countReadyNodes(report, region)];
  if (report.nodes.some((node) => joiningStates.includes(node.report?.status.region_states?.[region] ?? ''))) return 'Joining';
  if (readyCount > 0 && isClosed(report, region)) return 'Closed after a restore';
  if (readyCount > 0 && hasLostGateways(report, region)) return 'No gateway';
  if (readyCount > 0 && readyCount < nodes.length) return 'Degraded';
  const lifecycleStates = nodes.map((node) => node.report?.status.region_states?.[region]);
  if (readyCount > 0 && lifecycleStates.some((state) => state === 'stopping' || state === 'sealed')) return 'Retiring';
  if (readyCount > 0 && lifecycleStates.includes('draining')) return 'Draining';
  if (readyCount > 0 && nodes.some((node) => node.report?.status.split_state === 'committed')) return 'Splitting';
  if (readyCount > 0 && nodes.some((node) => node.report?.status.split_state === 'locked')) return 'Locked for a split';
  if (readyCount > 0 && nodes.some((node) => node.report?.status.split_state === 'preparing')) return 'Preparing a split';
  if (readyCount > 0) return describeSlowNodes(nodes).length > 0 ? 'Slow node' : 'Ready';
  if (!nodes.some((node) => node.report)) return 'No answer';
  const groups = groupReplicas(report, region);
  const voterCounts = listGroups(report).map((name) => groups.get(name)?.filter(({role}) => !nonVotingRoles.includes(role)).length ?? 0);
  return voterCounts.every((count) => count > replicaCount / 2) ? 'No leader' : 'No majority';
}

/** @type {(report: ClusterReport, region: string) => {region: string, lag_seconds: number}[]} */
export const listStalePeers = (report, region) => listNodes(report, region).flatMap((node) => node.report?.status.peers ?? [])
  .filter((peer) => peer.link === 'unreachable' || peer.lag_seconds > maxLagSeconds);

/**
 * @param {ClusterReport} report
 * @param {string} region
 * @returns {string} a text such as "12 s behind eu, sa", or '' if the region's copy of every other region's payments is current
 */
export function describeLag(report, region) {
  const stalePeers = listStalePeers(report, region);
  if (stalePeers.length === 0) return '';
  const names = listRegions(report).filter((name) => stalePeers.some((peer) => peer.region === name));
  return `${formatDuration(Math.max(...stalePeers.map((peer) => peer.lag_seconds)))} behind ${names.join(', ')}`;
}
