// @ts-check

const absent = '–';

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
 * Formats an integer of minor units exactly, also beyond 2^53.
 * @type {(minorUnits: string, currency: string) => string}
 */
export function formatMoney(minorUnits, currency) {
  const format = new Intl.NumberFormat('en', {style: 'currency', currency});
  const decimal = `${minorUnits}e-${format.resolvedOptions().maximumFractionDigits}`;
  return format.format(/** @type {`${number}`} */ (decimal));
}
