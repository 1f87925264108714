// @ts-check

const absent = '–';
/** A report can take 1.5 s, and the next is requested up to 1 s later. */
const maxAgeSeconds = 4;

/**
 * The ISO 4217 exponents that are not 0. Those of Intl follow local usage, and differ for HUF, IQD and others.
 * @type {Record<string, number>}
 */
const exponents = await (await fetch('/console/exponents.json')).json();

/** @type {(value: number) => string} */
export const formatNumber = (value) =>
  Number.isFinite(value) ? value.toLocaleString('en', {maximumFractionDigits: value < 10 ? 1 : 0}) : absent;

/** @type {(fraction: number) => string} */
export const formatPercent = (fraction) => (Number.isFinite(fraction) ? `${(100 * fraction).toFixed(2)}%` : absent);

/** @type {(seconds: number) => string} */
export function formatDuration(seconds) {
  if (!Number.isFinite(seconds)) return absent;
  if (seconds < 1) return `${formatNumber(1000 * seconds)} ms`;
  return seconds < 100 ? `${formatNumber(seconds)} s` : `${formatNumber(seconds / 60)} min`;
}

/**
 * Formats an integer of minor units exactly, also beyond 2^53. currency is '' if it is unknown.
 * @type {(minorUnits: string, currency: string) => string}
 */
export function formatMoney(minorUnits, currency) {
  if (currency === '') return `${minorUnits} minor units`;
  const exponent = exponents[currency] ?? 0;
  const format = new Intl.NumberFormat('en', {style: 'currency', currency, minimumFractionDigits: exponent, maximumFractionDigits: exponent});
  return format.format(/** @type {`${number}`} */ (`${minorUnits}e-${exponent}`));
}

/** @type {(time: string) => string} */
export const formatTime = (time) => time.slice(0, 19).replace('T', ' ');

/** @type {(kind: string) => string} */
export const formatKind = (kind) => kind.replaceAll('_', ' ');

/**
 * @param {number} updateTime when the data arrived, in Unix milliseconds
 * @param {string} failure why the last refresh failed, or ''
 * @returns {string} a warning, or '' if the data is current
 */
export function describeStaleness(updateTime, failure) {
  const ageSeconds = (Date.now() - updateTime) / 1000;
  if (failure === '' && ageSeconds <= maxAgeSeconds) return '';
  return `Stale: last updated ${formatDuration(ageSeconds)} ago (${failure || 'no answer yet'})`;
}
