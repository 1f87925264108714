// @ts-check
import {AccountView} from './account.js';
import {ApiError, callApi, describeError, hasToken, setToken, takeTokenFromUrl} from './api.js';
import {renderChart} from './chart.js';
import {createElement, getElement, getInput, getRegionColor, updateChildren} from './dom.js';
import {formatDuration, formatNumber, formatPercent} from './format.js';
import {computeQuantile, computeSample, computeSum, listRegions} from './samples.js';
import {renderHotAccounts, renderShards} from './tables.js';
import {renderTopology} from './topology.js';

/** @typedef {import('./samples.js').ClusterReport} ClusterReport */
/** @typedef {import('./samples.js').Sample} Sample */

const pollIntervalMs = 1000;
const historyMs = 300_000;
/** The headline figures cover this many samples. */
const figureSampleCount = 5;

const accountView = new AccountView();
/** @type {Sample[]} */
let samples = [];
/** @type {ClusterReport | undefined} */
let lastReport;
let isExtensionLoaded = false;
let isPolling = false;

/** @type {(text: string, severity: 'good' | 'warning' | 'bad') => void} */
function setHealth(text, severity) {
  getElement('health').textContent = text;
  getElement('health').className = `badge ${severity}`;
}

/** @type {(report: ClusterReport) => void} */
function renderHealth(report) {
  const alarms = report.nodes.flatMap(({name, report}) => report?.status.alarms.map((alarm) => `${name}: ${alarm}`) ?? []);
  updateChildren(getElement('alarms'), alarms.map((alarm) => createElement('li', {}, alarm)));
  const readyCount = report.nodes.filter((node) => node.report?.status.ready).length;
  const peers = report.nodes.flatMap((node) => node.report?.status.peers ?? []);
  if (alarms.length > 0) setHealth('Alarm', 'bad');
  else if (peers.some((peer) => peer.link === 'unreachable')) setHealth('Partitioned', 'warning');
  else if (readyCount < report.nodes.length || peers.some((peer) => peer.link !== 'direct')) setHealth('Degraded', 'warning');
  else setHealth('Healthy', 'good');
  getElement('summary').textContent = `${readyCount} of ${report.nodes.length} nodes ready`;
}

function renderFigures() {
  const recent = samples.slice(-figureSampleCount);
  /** @type {(field: 'total' | 'onTime' | 'refused' | 'crossRegion') => number} */
  const sumField = (field) => computeSum(recent.map((sample) => sample[field]));
  getElement('figure-rate').textContent = formatNumber(sumField('total') / recent.length);
  getElement('figure-on-time').textContent = formatPercent(sumField('onTime') / (sumField('total') - sumField('refused')));
  getElement('figure-latency').textContent = formatDuration(computeQuantile(recent, 0.99));
  getElement('figure-cross-region').textContent = formatPercent(sumField('crossRegion') / sumField('total'));
}

/** @type {(regions: string[]) => void} */
function renderCharts(regions) {
  const times = samples.map((sample) => sample.time);
  renderChart(getElement('throughput-chart'), times, regions.map((region, index) =>
    ({label: region, color: getRegionColor(index), values: samples.map((sample) => sample.regionRates[region] ?? NaN)})));
  renderChart(getElement('latency-chart'), times, [50, 99].map((percentile) => ({
    label: `p${percentile}`,
    color: percentile === 50 ? 'var(--muted)' : 'var(--text)',
    values: samples.map((sample) => 1000 * computeQuantile([sample], percentile / 100)),
  })));
}

/** @type {(report: ClusterReport) => Promise<void>} */
async function renderReport(report) {
  if (lastReport) samples = [...samples.filter((sample) => Date.now() - sample.time < historyMs), computeSample(lastReport, report)];
  lastReport = report;
  accountView.regions = listRegions(report);
  renderHealth(report);
  renderFigures();
  renderTopology(report);
  renderCharts(accountView.regions);
  renderShards(report);
  renderHotAccounts(report);
  accountView.refreshUnlessPending();
  // Only `escrowdb dev` names an extension: its payment and fault controls. A node never does.
  if (report.extension && !isExtensionLoaded) {
    isExtensionLoaded = true;
    (await import(report.extension)).addControls(accountView);
  }
}

/** @type {(isSignedIn: boolean) => void} */
function selectScreen(isSignedIn) {
  getElement('sign-in').hidden = isSignedIn;
  for (const id of ['dashboard', 'sign-out', 'health', 'summary']) getElement(id).hidden = !isSignedIn;
}

async function pollCluster() {
  takeTokenFromUrl();
  if (!hasToken()) selectScreen(false);
  if (!hasToken() || isPolling || document.hidden) return;
  isPolling = true;
  try {
    const report = await callApi('/console/api/cluster');
    selectScreen(hasToken());
    await renderReport(report);
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) {
      setToken(null);
      getElement('sign-in-error').textContent = error.message;
    }
    selectScreen(hasToken());
    setHealth('No answer', 'bad');
    getElement('summary').textContent = describeError(error);
  }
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
  location.reload();
});
getElement('hot-accounts').addEventListener('click', ({target}) => {
  if (target instanceof HTMLElement && target.dataset.account) accountView.showAccount(target.dataset.account);
});
setInterval(pollCluster, pollIntervalMs);
pollCluster();
