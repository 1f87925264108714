// @ts-check
// Turns the nodes' cumulative request histograms into rates and quantiles.

/** @typedef {{group: string, role: string, term: string, applied_index: string, account_count: string, voter_count: number}} Replica */
/** @typedef {{region: string, link: string, lag_seconds: number}} Peer */
/** @typedef {{id: string, debits_per_second: number[]}} HotAccount */
/** @typedef {{ready: boolean, replicas: Replica[], peers: Peer[], alarms: string[], hot_accounts?: HotAccount[]}} NodeStatus */
/** @typedef {{operation: string, outcome: string, cross_region: boolean, counts: number[]}} Series */
/** @typedef {{status: NodeStatus, uptime_seconds: number, latency_bounds: number[], requests?: Series[]}} NodeReport */
/** @typedef {{name: string, region: string, report?: NodeReport, error?: string}} NodeRow */
/** @typedef {{shard_count: number, region: string, nodes: NodeRow[], extension?: string}} ClusterReport */

/**
 * The writes between two reports. All numbers but time are per second.
 * @typedef {object} Sample
 * @property {number} time in Unix milliseconds
 * @property {Record<string, number>} regionRates
 * @property {number} total
 * @property {number} onTime confirmed within onTimeSeconds
 * @property {number} refused
 * @property {number} crossRegion
 * @property {number[]} localBuckets the latency histogram of confirmed writes that needed no other region
 * @property {number[]} bounds the upper bounds of localBuckets, in seconds
 */

const onTimeSeconds = 0.03;
const readOperation = /^(get_|list_|read_|audit|status|set_hint)/;

/** @type {(report: ClusterReport) => string[]} */
export const listRegions = (report) => [...new Set(report.nodes.map((node) => node.region))];

/** @type {(report: ClusterReport, region: string) => NodeRow[]} */
export const listNodes = (report, region) => report.nodes.filter((node) => node.region === region);

/** @type {(values: number[]) => number} */
export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

/** @type {(series: Series) => string} */
const getSeriesKey = (series) => `${series.operation} ${series.outcome} ${series.cross_region}`;

/**
 * A node that is missing from either report, or has restarted in between, contributes nothing.
 * @type {(previous: ClusterReport, current: ClusterReport) => Sample}
 */
export function computeSample(previous, current) {
  /** @type {Sample} */
  const sample = {time: Date.now(), regionRates: {}, total: 0, onTime: 0, refused: 0, crossRegion: 0, localBuckets: [], bounds: []};
  for (const {name, region, report} of current.nodes) {
    const before = previous.nodes.find((node) => node.name === name)?.report;
    if (!report || !before || report.uptime_seconds <= before.uptime_seconds) continue;
    sample.bounds = report.latency_bounds;
    sample.regionRates[region] ??= 0;
    const seconds = report.uptime_seconds - before.uptime_seconds;
    const countsBefore = new Map(before.requests?.map((series) => [getSeriesKey(series), series.counts]));
    for (const series of report.requests ?? []) {
      if (readOperation.test(series.operation)) continue;
      series.counts.forEach((count, bucket) => {
        const rate = Math.max(0, count - (countsBefore.get(getSeriesKey(series))?.[bucket] ?? 0)) / seconds;
        sample.regionRates[region] += rate;
        sample.total += rate;
        if (series.cross_region) sample.crossRegion += rate;
        if (series.outcome === 'refused') sample.refused += rate;
        if (series.outcome !== 'ok') return;
        if (sample.bounds[bucket] <= onTimeSeconds) sample.onTime += rate;
        if (!series.cross_region) sample.localBuckets[bucket] = (sample.localBuckets[bucket] ?? 0) + rate;
      });
    }
  }
  return sample;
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
