// @ts-check
import {createShape, getElement, getRegionColor, updateChildren} from './dom.js';
import {formatDuration} from './format.js';
import {countReadyNodes, getRegionState, isClosed} from './regions.js';
import {listNodes, listRegions} from './samples.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {{name: string, x: number, y: number}} Vertex */

/** From best to worst. */
const linkStates = ['unknown', 'direct', 'relayed', 'unreachable'];
/** With more regions, the labels would overlap, so a link's lag is only in its tooltip. */
const maxLabeledRegions = 5;
const maxLargeCircleCount = 6;
const center = {x: 240, y: 200};
/** These states replace the count of a region's ready nodes. */
const lifecycleStates = ['Joining', 'Draining', 'Retiring'];

/**
 * @type {(report: ClusterReport, first: string, second: string) => {state: string, lag: number}}
 * The worst that any node at either end reports.
 */
function getLink(report, first, second) {
  const peers = [[first, second], [second, first]].flatMap(([from, to]) =>
    listNodes(report, from).flatMap((node) => node.report?.status.peers ?? []).filter((peer) => peer.region === to));
  return {
    state: linkStates[Math.max(0, ...peers.map((peer) => linkStates.indexOf(peer.link)))],
    lag: Math.max(...peers.map((peer) => peer.lag_seconds)),
  };
}

/**
 * The extension of a dev cluster makes links and regions buttons.
 * @type {(report: ClusterReport) => import('./dom.js').Attributes}
 */
const getButtonAttributes = (report) => (report.extension ? {tabindex: 0, role: 'button'} : {});

/** @type {(report: ClusterReport, first: Vertex, second: Vertex, isLabeled: boolean) => SVGElement} */
function createLink(report, first, second, isLabeled) {
  const {state, lag} = getLink(report, first.name, second.name);
  const ends = {x1: first.x, y1: first.y, x2: second.x, y2: second.y};
  // The links between opposite regions share their midpoint.
  const isDiameter = Math.hypot((first.x + second.x) / 2 - center.x, (first.y + second.y) / 2 - center.y) < 1;
  const labelFraction = isDiameter ? 0.35 : 0.5;
  const [x, y] = [first.x + labelFraction * (second.x - first.x), first.y + labelFraction * (second.y - first.y)];
  const label = [createShape('rect', {x: x - 26, y: y - 9, width: 52, height: 18, rx: 9}), createShape('text', {x, y}, formatDuration(lag))];
  return createShape('g', {class: state, 'data-link': `${first.name} ${second.name}`, ...getButtonAttributes(report)},
    createShape('title', {}, `${first.name} – ${second.name}: ${state}, lag ${formatDuration(lag)}`),
    createShape('line', ends), createShape('line', {...ends, class: 'target'}), ...(isLabeled ? label : []));
}

/** @type {(report: ClusterReport, vertex: Vertex, index: number, radius: number) => SVGElement} */
function createRegion(report, {name, x, y}, index, radius) {
  const nodes = listNodes(report, name);
  const readyCount = countReadyNodes(report, name);
  const readyCaption = isClosed(report, name) ? 'Closed' : `${readyCount}/${nodes.length} up`;
  const state = getRegionState(report, name);
  const caption = readyCount === 0 || lifecycleStates.includes(state) ? state : readyCaption;
  const descriptions = nodes.map((node) => `${node.name}${node.gateway ? ' (gateway)' : ''}: ${node.error ?? (node.report?.status.ready ? 'ready' : 'not ready')}`);
  const color = readyCount > 0 && !isClosed(report, name) ? getRegionColor(index) : 'var(--bad)';
  return createShape('g', {color, 'data-region': name, ...getButtonAttributes(report)},
    createShape('title', {}, descriptions.join('\n')),
    createShape('circle', {cx: x, cy: y, r: radius}),
    createShape('text', {class: 'name', x, y: y - 8}, name),
    createShape('text', {class: readyCount < nodes.length ? 'degraded' : '', x, y: y + 9}, caption));
}

/** @type {(report: ClusterReport) => void} */
export function renderTopology(report) {
  const regions = listRegions(report);
  const vertices = regions.map((name, index) => {
    const angle = (2 * Math.PI * index) / regions.length;
    const scale = regions.length === 1 ? 0 : 1;
    return {name, x: center.x + scale * 200 * Math.sin(angle), y: center.y - scale * 158 * Math.cos(angle)};
  });
  const [isLabeled, radius] = [regions.length <= maxLabeledRegions, regions.length <= maxLargeCircleCount ? 38 : 28];
  updateChildren(getElement('topology'), [
    ...vertices.flatMap((first, index) => vertices.slice(index + 1).map((second) => createLink(report, first, second, isLabeled))),
    ...vertices.map((vertex, index) => createRegion(report, vertex, index, radius)),
  ]);
}
