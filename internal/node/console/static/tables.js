// @ts-check
import {createBar, createElement, getElement, getRegionColor, updateChildren, updateRows} from './dom.js';
import {formatNumber} from './format.js';
import {countReadyNodes, describeLag, getRegionState, groupReplicas, listGroups, listStalePeers, replicaCount, stateSeverities} from './regions.js';
import {createAccountLink} from './rows.js';
import {computeRate, computeSum, listNodes, listRegions, outcomes} from './samples.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {import('./samples.js').Sample} Sample */
/** @typedef {import('./regions.js').PlacedReplica} PlacedReplica */

const hotAccountCount = 6;

/** @type {(report: ClusterReport, samples: Sample[]) => void} */
export function renderRegionRates(report, samples) {
  updateChildren(getElement('region-rates'), listRegions(report).map((region, index) => {
    const [state, lag] = [getRegionState(report, region), describeLag(report, region)];
    const staleness = countReadyNodes(report, region) === 0 && state !== 'No answer' ? 'Stale: replication is stopped' : lag && `Stale: ${lag}`;
    const rateCells = outcomes.map((outcome) => {
      const rate = computeRate(samples, outcome, [region]);
      return createElement('td', {class: outcome === 'failed' && rate > 0 ? 'number bad' : 'number', 'data-column': outcome}, formatNumber(rate));
    });
    const isIncomplete = state !== 'No answer' && listNodes(report, region).some((node) => !node.report);
    return createElement('tr', {'data-rates': region, class: isIncomplete ? 'incomplete' : ''},
      createElement('td', {}, createElement('i', {class: 'dot', color: getRegionColor(index)}), ` ${region}`),
      createElement('td', {class: stateSeverities[state], 'data-column': 'state'}, state),
      createElement('td', {class: staleness ? 'warning' : 'muted', 'data-column': 'data'}, staleness || (state === 'No answer' ? 'Unknown' : 'Current')),
      ...rateCells);
  }));
}

/** @type {(className: string, title: string) => HTMLElement} */
const createDot = (className, title) => createElement('i', {class: `dot ${className}`, title, role: 'img', 'aria-label': title});

/**
 * Only a node that answers lists its replicas. So a missing one has a name, and its position, only if the region has no other node for it.
 * @type {(replicas: PlacedReplica[], nodes: import('./samples.js').NodeRow[]) => HTMLElement}
 */
function createGroupCell(replicas, nodes) {
  const hosts = nodes.filter((node) => !node.gateway);
  const silentNames = hosts.filter((node) => !node.report).map((node) => node.name);
  const dots = hosts.flatMap(({name, report}) => {
    const replica = replicas.find(({node}) => node === name);
    if (replica) return createDot(replica.role, `${name}: ${replica.role}, term ${replica.term}, applied index ${replica.applied_index}`);
    return hosts.length === replicaCount ? createDot('missing', `${name}: ${report ? 'not running' : 'no answer'}`) : [];
  });
  while (dots.length < replicaCount) dots.push(createDot('missing', silentNames.length > 0 ? `missing; no answer from ${silentNames.join(', ')}` : 'not running'));
  const hasLeader = replicas.some((replica) => replica.role === 'leader');
  return createElement('td', {}, ...dots, createElement('span', {class: 'bad'}, hasLeader ? '' : ' no leader'));
}

/** @type {(report: ClusterReport) => void} */
export function renderShards(report) {
  const regions = listRegions(report);
  const groupsByRegion = regions.map((region) => groupReplicas(report, region));
  const rows = listGroups(report).map((name) => {
    const cells = groupsByRegion.map((groups) => groups.get(name) ?? []);
    const accountCount = Math.max(...cells.flat().map((replica) => Number(replica.account_count)));
    return createElement('tr', {}, createElement('td', {}, name), ...cells.map((replicas, index) => createGroupCell(replicas, listNodes(report, regions[index]))),
      createElement('td', {class: 'number'}, name === 'coordinator' ? '' : formatNumber(accountCount)));
  });
  const headings = ['Group', ...regions].map((text) => createElement('th', {}, text));
  updateChildren(getElement('shards'), [
    createElement('thead', {}, createElement('tr', {}, ...headings, createElement('th', {class: 'number'}, 'Accounts'))),
    createElement('tbody', {}, ...rows),
  ]);
}

/**
 * Every region sees the debits of all regions, so the shard leaders of one ready region suffice. They keep the last rate of a region
 * whose payments no longer arrive, so that rate is omitted.
 * @type {(report: ClusterReport) => void}
 */
export function renderHotAccounts(report) {
  const source = [report.region, ...listRegions(report)].find((region) => countReadyNodes(report, region) > 0);
  const stalePeers = listStalePeers(report, source ?? report.region);
  const isStale = listRegions(report).map((region) => stalePeers.some((peer) => peer.region === region));
  const accounts = listNodes(report, source ?? report.region)
    .flatMap((node) => node.report?.status ?? [])
    // The report has no node of a retired region.
    .flatMap(({hot_accounts = [], regions, region_states}) => hot_accounts.map((account) =>
      ({...account, debits_per_second: account.debits_per_second.filter((_, region) => region_states?.[regions[region]] !== 'retired')})))
    .map((account) => ({...account, debits_per_second: account.debits_per_second.map((rate, region) => (isStale[region] ? 0 : rate))}))
    .map((account) => ({...account, total: computeSum(account.debits_per_second)}))
    .filter((account) => account.total > 0)
    .sort((first, second) => second.total - first.total)
    .slice(0, hotAccountCount);
  const rows = accounts.map(({id, total, debits_per_second}) => createElement('tr', {},
    createElement('td', {class: 'text'}, createAccountLink(id)),
    createElement('td', {}, createBar(debits_per_second.map((rate, region) =>
      ({fraction: rate / accounts[0].total, color: getRegionColor(region)})))),
    createElement('td', {class: 'number'}, formatNumber(total))));
  const placeholder = createElement('tr', {}, createElement('td', {class: 'muted'}, 'No account is being debited several times a second.'));
  updateRows('hot-accounts', rows.length > 0 ? rows : [placeholder]);
}
