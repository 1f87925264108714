// @ts-check
import {AccountView} from './account.js';
import {callApi, describeError, hasStatus, hasToken, setToken} from './api.js';
import {renderChart} from './chart.js';
import {createElement, getElement, getInput, getRegionColor, updateChildren} from './dom.js';
import {describeStaleness, formatDuration, formatNumber, formatPercent} from './format.js';
import {takeTokenFromUrl} from './location.js';
import {PaymentView} from './payment.js';
import {describeLag, describeReadiness, describeSlowNodes, getRegionState, listFailedWitnesses, listSilentNodes, stateSeverities} from './regions.js';
import {computeQuantile, computeRate, computeSample, computeSum, listRegions, outcomes} from './samples.js';
import {renderHotAccounts, renderRegionRates, renderShards} from './tables.js';
import {renderTopology} from './topology.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {import('./samples.js').Sample} Sample */

const pollIntervalMs = 1000;
const historyMs = 300_000;
const figureWindowMs = 5000;
/** Reports that are further apart, as in a tab that was hidden, yield no rates. */
const maxSampleIntervalMs = 10_000;

const accountView = new AccountView();
const paymentView = new PaymentView(() => accountView.getSource());
accountView.onSourceChange = () => paymentView.showSelection();
/** @type {Sample[]} */
let samples = [];
/** @type {ClusterReport | undefined} */
let lastReport;
let lastReportTime = 0;
/** Why the last poll failed, or ''. */
let pollFailure = '';
let isExtensionLoaded = false;
let isPolling = false;

/** @type {(text: string, severity: 'good' | 'warning' | 'bad') => void} */
function setHealth(text, severity) {
  getElement('health').textContent = text;
  getElement('health').className = `badge ${severity}`;
}

/** @type {(report: ClusterReport, recent: Sample[]) => void} */
function renderHealth(report, recent) {
  const alarms = report.nodes.flatMap(({name, report}) => report?.status.alarms.map((alarm) => `${name}: ${alarm}`) ?? []);
  updateChildren(getElement('alarms'), alarms.map((alarm) => createElement('li', {}, alarm)));
  const readyCount = report.nodes.filter((node) => node.report?.status.ready).length;
  const peers = report.nodes.flatMap((node) => node.report?.status.peers ?? []);
  const [regions, silentNodes, failedWitnesses] = [listRegions(report), listSilentNodes(report), listFailedWitnesses(report)];
  const slowNodes = describeSlowNodes(report.nodes);
  const outages = [...Map.groupBy(regions, (region) => getRegionState(report, region))]
    .filter(([state]) => stateSeverities[state] === 'bad').map(([state, names]) => `${state} in ${names.join(', ')}`);
  if (outages.length > 0) setHealth(outages.join('; '), 'bad');
  else if (alarms.length > 0) setHealth('Alarm', 'bad');
  else if (peers.some((peer) => peer.link === 'unreachable')) setHealth('Partitioned', 'warning');
  else if (readyCount < report.nodes.length || failedWitnesses.length > 0 || peers.some((peer) => peer.link !== 'direct')) setHealth('Degraded', 'warning');
  else if (regions.some((region) => describeLag(report, region))) setHealth('Lagging', 'warning');
  else if (recent.some((sample) => sample.retryable > 0)) setHealth('Writes failing', 'warning');
  else if (slowNodes.length > 0) setHealth('Slow node', 'warning');
  else setHealth('Healthy', 'good');
  getElement('summary').textContent = describeReadiness(report.nodes);
  const unreadyNodes = report.nodes.filter((node) => node.report && !node.report.status.ready).map((node) => node.name);
  getElement('failed-nodes').textContent = Object.entries({'No answer': [...silentNodes, ...failedWitnesses], 'Not ready': unreadyNodes, 'Slow': slowNodes})
    .filter(([, names]) => names.length > 0).map(([state, names]) => `${state}: ${names.join(', ')}.`).join(' ');
  getElement('dashboard').classList.toggle('incomplete', silentNodes.length > 0);
  Object.assign(getElement('figures-note'), silentNodes.length > 0
    ? {textContent: `Incomplete: no answer from ${silentNodes.join(', ')}`, className: 'warning'}
    : {textContent: 'The last 5 seconds, at all nodes', className: 'muted'});
}

/** @type {(windowMs: number) => Sample[]} */
const listRecentSamples = (windowMs) => samples.filter((sample) => Date.now() - sample.time < windowMs);

/** @type {(regions: string[], recent: Sample[]) => void} */
function renderFigures(regions, recent) {
  for (const outcome of outcomes) getElement(`figure-${outcome}`).textContent = formatNumber(computeRate(recent, outcome, regions));
  // No node counts the failed writes of a region that has no rates, so the sum of the other regions would hide its outage.
  const measuredRegionCount = recent.at(-1)?.regionRates.size ?? 0;
  const isRegionMissing = measuredRegionCount > 0 && measuredRegionCount < regions.length;
  if (isRegionMissing) getElement('figure-failed').textContent = 'Unknown';
  getElement('figure-failed').classList.toggle('bad', isRegionMissing || computeRate(recent, 'failed', regions) > 0);
  const allRates = recent.flatMap((sample) => [...sample.regionRates.values()]);
  const [confirmed, refused, failed] = outcomes.map((outcome) => computeSum(allRates.map((rates) => rates[outcome])));
  /** @type {(field: 'onTime' | 'crossRegion') => number} */
  const sumField = (field) => computeSum(recent.map((sample) => sample[field]));
  getElement('figure-on-time').textContent = formatPercent(isRegionMissing ? NaN : sumField('onTime') / (confirmed + failed));
  getElement('figure-latency').textContent = formatDuration(computeQuantile(recent, 0.99));
  getElement('figure-cross-region').textContent = formatPercent(sumField('crossRegion') / (confirmed + refused));
}

/** @type {(regions: string[]) => void} */
function renderCharts(regions) {
  const times = samples.map((sample) => sample.time);
  renderChart(getElement('throughput-chart'), times, regions.map((region, index) =>
    ({label: region, color: getRegionColor(index), values: samples.map((sample) => sample.regionRates.get(region)?.confirmed ?? NaN)})));
  renderChart(getElement('latency-chart'), times, [50, 99].map((percentile) => ({
    label: `p${percentile}`,
    color: percentile === 50 ? 'var(--muted)' : 'var(--text)',
    values: samples.map((sample) => 1000 * computeQuantile([sample], percentile / 100)),
  })));
}

function showSelection() {
  accountView.showSelection();
  paymentView.showSelection();
}

/** @type {(report: ClusterReport) => Promise<void>} */
async function renderReport(report) {
  accountView.report = report;
  if (!lastReport) showSelection();
  paymentView.markStaleResult();
  const previous = Date.now() - lastReportTime <= maxSampleIntervalMs ? lastReport : undefined;
  samples = [...listRecentSamples(historyMs), computeSample(previous, report)];
  [lastReport, lastReportTime, pollFailure] = [report, Date.now(), ''];
  const [regions, recent] = [listRegions(report), listRecentSamples(figureWindowMs)];
  renderHealth(report, recent);
  renderFigures(regions, recent);
  renderRegionRates(report, recent);
  renderTopology(report);
  renderCharts(regions);
  renderShards(report);
  renderHotAccounts(report);
  // Only `escrowdb dev` names an extension: its payment and fault controls. A node never does.
  if (!report.extension) return;
  const extension = await import(report.extension);
  const servingRegions = regions.filter((region) => getRegionState(report, region) !== 'Joining');
  if (isExtensionLoaded) extension.updateRegions(servingRegions);
  else extension.addControls(accountView, servingRegions);
  isExtensionLoaded = true;
}

/** Marks the panels that show the last report, if that is no longer current. */
function renderStaleness() {
  const staleness = lastReport ? describeStaleness(lastReportTime, pollFailure) : pollFailure;
  getElement('dashboard').classList.toggle('stale', staleness !== '');
  getElement('staleness').textContent = staleness;
  if (staleness === '') return;
  setHealth('No answer', 'bad');
  for (const id of ['summary', 'failed-nodes', 'figures-note']) getElement(id).textContent = '';
  renderFigures([], []);
}

/** @type {(isSignedIn: boolean) => void} */
function selectScreen(isSignedIn) {
  getElement('sign-in').hidden = isSignedIn;
  for (const id of ['dashboard', 'sign-out', 'health', 'summary', 'failed-nodes']) getElement(id).hidden = !isSignedIn;
}

async function pollCluster() {
  const urlToken = takeTokenFromUrl();
  if (urlToken !== null) setToken(urlToken);
  if (!hasToken()) selectScreen(false);
  if (!hasToken() || document.hidden) return;
  renderStaleness();
  accountView.pollAccount();
  if (isPolling) return;
  isPolling = true;
  try {
    const report = await callApi('/console/api/cluster');
    selectScreen(hasToken());
    await renderReport(report);
  } catch (error) {
    pollFailure = getElement('sign-in-error').textContent = describeError(error);
    // 431 answers a token that is too long for a header.
    if ([400, 401, 403, 431].some((status) => hasStatus(error, status))) setToken(null);
    selectScreen(hasToken() && lastReport !== undefined);
  }
  renderStaleness();
  isPolling = false;
}

getElement('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  setToken(getInput('token').value.trim());
  getInput('token').value = getElement('sign-in-error').textContent = '';
  pollCluster();
});
getElement('sign-out').addEventListener('click', () => {
  setToken(null);
  location.replace(location.pathname);
});
document.addEventListener('click', (event) => {
  if (!(event.target instanceof HTMLElement) || event.target.ariaDisabled !== 'true') return;
  event.preventDefault();
  event.stopPropagation();
}, {capture: true});
getElement('dashboard').addEventListener('click', async ({target}) => {
  const {account, payer, payment} = target instanceof HTMLElement ? target.dataset : /** @type {DOMStringMap} */ ({});
  if (account) {
    accountView.showAccount(account);
    getElement('account-card').focus();
  } else if (payer && payment) {
    await paymentView.showPayment(payer, payment);
    getElement('payment-card').focus();
  }
});
window.addEventListener('popstate', () => lastReport && showSelection());
document.addEventListener('visibilitychange', pollCluster);
setInterval(pollCluster, pollIntervalMs);
pollCluster();
