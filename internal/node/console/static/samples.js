// @ts-check
// Turns the nodes' cumulative request histograms into rates and quantiles.

/** @typedef {{group: string, role: string, term: string, applied_index: string, account_count: string, voter_count: number}} Replica */
/** @typedef {{region: string, link: string, lag_seconds: number}} Peer */
/** @typedef {{id: string, debits_per_second: number[]}} HotAccount */
/** @typedef {{ready: boolean, closed: boolean, split_state?: string, regions: string[], region_states?: Record<string, string>, slow?: boolean, late_share?: number, withdrawal_cause?: string, replicas: Replica[], peers: Peer[], alarms: string[], hot_accounts?: HotAccount[], version?: {witness_wire_versions: Record<string, number>}}} NodeStatus */
/** @typedef {{operation: string, outcome: string, cross_region: boolean, always_cross_region?: boolean, counts: number[]}} Series */
/** @typedef {{status: NodeStatus, uptime_seconds: number, latency_bounds: number[], requests?: Series[]}} NodeReport */
/** @typedef {{name: string, region: string, gateway?: boolean, report?: NodeReport, error?: string}} NodeRow */
/** @typedef {{shard_count: number, region: string, nodes: NodeRow[], witnesses?: NodeRow[], extension?: string}} ClusterReport */

/** @typedef {'confirmed' | 'refused' | 'failed'} Outcome A failure is any error, and each retry counts again. */
/** @typedef {Record<Outcome, number>} Rates */

/**
 * The writes between two reports. All numbers but time are per second.
 * @typedef {object} Sample
 * @property {number} time in Unix milliseconds
 * @property {Map<string, Rates>} regionRates lacks a region in which no node answered, or none of its gateways
 * @property {number} retryable failed with an error that the cluster has caused
 * @property {number} onTime confirmed within onTimeSeconds
 * @property {number} crossRegion confirmed or refused after waiting for another region
 * @property {number[]} localBuckets the latency histogram of confirmed writes that needed no other region
 * @property {number[]} bounds the upper bounds of localBuckets, in seconds
 */

const onTimeSeconds = 0.03;
const writeOperations = new Set([
  'open', 'deposit', 'withdraw', 'transfer', 'transaction', 'hold', 'adjust_hold', 'capture', 'void', 'refund', 'freeze', 'unfreeze', 'close', 'set_rights_regions',
]);
/** @type {Record<string, Outcome>} */
const finalOutcomes = {ok: 'confirmed', refused: 'refused'};
const retryableOutcomes = new Set(['overloaded', 'unavailable', 'timeout']);
/** @type {Outcome[]} */
export const outcomes = ['confirmed', 'refused', 'failed'];

/** @type {(report: ClusterReport) => string[]} */
export const listRegions = (report) => [...new Set(report.nodes.map((node) => node.region))];

/** @type {(report: ClusterReport, region: string) => NodeRow[]} */
export const listNodes = (report, region) => report.nodes.filter((node) => node.region === region);

/**
 * The requests of a region with gateways are counted there, so nothing counts those that fail while all of them are down.
 * @type {(report: ClusterReport, region: string) => boolean}
 */
export function hasLostGateways(report, region) {
  const gateways = listNodes(report, region).filter((node) => node.gateway);
  return gateways.length > 0 && gateways.every((node) => !node.report);
}

/** @type {(values: number[]) => number} */
export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

/** @type {(series: Series) => string} */
const getSeriesKey = (series) => `${series.operation} ${series.outcome} ${series.cross_region} ${series.always_cross_region}`;

/**
 * A node that is missing from either report, or has restarted in between, contributes nothing.
 * @type {(previous: ClusterReport | undefined, current: ClusterReport) => Sample}
 */
export function computeSample(previous, current) {
  /** @type {Sample} */
  const sample = {time: Date.now(), regionRates: new Map(), onTime: 0, crossRegion: 0, retryable: 0, localBuckets: [], bounds: []};
  const unknownRegions = listRegions(current).filter((region) => hasLostGateways(current, region));
  for (const {name, region, report} of current.nodes) {
    const before = previous?.nodes.find((node) => node.name === name)?.report;
    if (!report || !before || report.uptime_seconds <= before.uptime_seconds || unknownRegions.includes(region)) continue;
    sample.bounds = report.latency_bounds;
    const rates = sample.regionRates.get(region) ?? {confirmed: 0, refused: 0, failed: 0};
    sample.regionRates.set(region, rates);
    const seconds = report.uptime_seconds - before.uptime_seconds;
    const countsBefore = new Map(before.requests?.map((series) => [getSeriesKey(series), series.counts]));
    for (const series of report.requests ?? []) {
      if (!writeOperations.has(series.operation)) continue;
      const outcome = finalOutcomes[series.outcome] ?? 'failed';
      series.counts.forEach((count, bucket) => {
        const rate = Math.max(0, count - (countsBefore.get(getSeriesKey(series))?.[bucket] ?? 0)) / seconds;
        rates[outcome] += rate;
        if (retryableOutcomes.has(series.outcome)) sample.retryable += rate;
        if (series.cross_region && outcome !== 'failed') sample.crossRegion += rate;
        if (outcome !== 'confirmed') return;
        if (sample.bounds[bucket] <= onTimeSeconds) sample.onTime += rate;
        if (!series.cross_region) sample.localBuckets[bucket] = (sample.localBuckets[bucket] ?? 0) + rate;
      });
    }
  }
  return sample;
}

/**
 * @param {Sample[]} samples
 * @param {Outcome} outcome
 * @param {string[]} regions
 * @returns {number} the sum of the mean rates of those regions that are in the last sample, or NaN if none is
 */
export function computeRate(samples, outcome, regions) {
  const means = regions.filter((region) => samples.at(-1)?.regionRates.has(region)).map((region) => {
    const rates = samples.flatMap((sample) => sample.regionRates.get(region)?.[outcome] ?? []);
    return computeSum(rates) / rates.length;
  });
  return means.length > 0 ? computeSum(means) : NaN;
}

/**
 * Interpolates within a bucket, as Prometheus does.
 * @param {Sample[]} samples
 * @param {number} quantile from 0 to 1
 * @returns {number} the latency of local writes in seconds, or NaN if there were none
 */
export function computeQuantile(samples, quantile) {
  const bounds = samples.find((sample) => sample.bounds.length > 0)?.bounds ?? [];
  const buckets = [...bounds, Infinity].map((_, bucket) => computeSum(samples.map((sample) => sample.localBuckets[bucket] ?? 0)));
  let rank = quantile * computeSum(buckets);
  if (rank === 0) return NaN;
  for (const [bucket, upper] of bounds.entries()) {
    const lower = bounds[bucket - 1] ?? 0;
    if (rank <= buckets[bucket]) return lower + ((upper - lower) * rank) / buckets[bucket];
    rank -= buckets[bucket];
  }
  return bounds[bounds.length - 1];
}
