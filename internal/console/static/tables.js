// @ts-check
import {createBar, createElement, getElement, getRegionColor, updateChildren} from './dom.js';
import {formatNumber} from './format.js';
import {computeSum, listNodes, listRegions} from './samples.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {import('./samples.js').Replica & {node: string}} PlacedReplica */

const replicaCount = 3;
const hotAccountCount = 6;

/** @type {(report: ClusterReport, region: string) => Map<string, PlacedReplica[]>} */
function groupReplicas(report, region) {
  const replicas = listNodes(report, region).flatMap(({name, report}) =>
    report?.status.replicas.map((replica) => ({...replica, node: name})) ?? []);
  return Map.groupBy(replicas, (replica) => replica.group);
}

/** @type {(replicas: PlacedReplica[]) => HTMLElement} */
function createGroupCell(replicas) {
  const dots = replicas.map(({node, role, term, applied_index}) => {
    const title = `${node}: ${role}, term ${term}, applied index ${applied_index}`;
    return createElement('i', {class: `dot ${role}`, title, role: 'img', 'aria-label': title});
  });
  while (dots.length < replicaCount) dots.push(createElement('i', {class: 'dot missing', role: 'img', 'aria-label': 'no answer'}));
  const hasLeader = replicas.some((replica) => replica.role === 'leader');
  return createElement('td', {}, ...dots, createElement('span', {class: 'bad'}, hasLeader ? '' : ' no leader'));
}

/** @type {(report: ClusterReport) => void} */
export function renderShards(report) {
  const regions = listRegions(report);
  const groupsByRegion = regions.map((region) => groupReplicas(report, region));
  const names = ['coordinator', ...Array.from({length: report.shard_count}, (_, shard) => `shard-${shard}`)];
  const rows = names.map((name) => {
    const cells = groupsByRegion.map((groups) => groups.get(name) ?? []);
    const accountCount = Math.max(...cells.flat().map((replica) => Number(replica.account_count)));
    return createElement('tr', {}, createElement('td', {}, name), ...cells.map(createGroupCell),
      createElement('td', {class: 'number'}, name === 'coordinator' ? '' : formatNumber(accountCount)));
  });
  const headings = ['Group', ...regions].map((text) => createElement('th', {}, text));
  updateChildren(getElement('shards'), [
    createElement('thead', {}, createElement('tr', {}, ...headings, createElement('th', {class: 'number'}, 'Accounts'))),
    createElement('tbody', {}, ...rows),
  ]);
}

/**
 * Every region sees the debits of all regions, so the shard leaders of one region suffice.
 * @type {(report: ClusterReport) => void}
 */
export function renderHotAccounts(report) {
  const accounts = listNodes(report, report.region)
    .flatMap((node) => node.report?.status.hot_accounts ?? [])
    .map((account) => ({...account, total: computeSum(account.debits_per_second)}))
    .sort((first, second) => second.total - first.total)
    .slice(0, hotAccountCount);
  const rows = accounts.map(({id, total, debits_per_second}) => createElement('tr', {},
    createElement('td', {}, createElement('button', {class: 'link', type: 'button', 'data-account': id}, id)),
    createElement('td', {}, createBar(debits_per_second.map((rate, region) =>
      ({fraction: rate / accounts[0].total, color: getRegionColor(region)})))),
    createElement('td', {class: 'number'}, formatNumber(total))));
  const placeholder = createElement('tr', {}, createElement('td', {class: 'muted'}, 'No account is being debited several times a second.'));
  updateChildren(getElement('hot-accounts'), rows.length > 0 ? rows : [placeholder]);
}
