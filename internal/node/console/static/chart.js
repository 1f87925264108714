// @ts-check
import {createElement, createShape, updateChildren} from './dom.js';
import {formatNumber} from './format.js';

/** @typedef {{label: string, color: string, values: number[]}} Line One value per time; NaN leaves a gap. */

const height = 186;
const margin = {left: 48, right: 14, top: 12, bottom: 20};
/** The time axis is the shortest of these that holds the data. */
const spansSeconds = [30, 60, 120, 300];

/** @type {(value: number) => number} */
function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.2, 1.6, 2, 3, 4, 5, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {HTMLElement} container
 * @param {number[]} times in Unix milliseconds, ascending
 * @param {Line[]} lines
 */
export function renderChart(container, times, lines) {
  const width = Math.max(container.clientWidth, 200);
  const now = times.at(-1) ?? 0;
  const span = spansSeconds.find((seconds) => 1000 * seconds >= now - (times[0] ?? 0)) ?? Math.max(...spansSeconds);
  const top = roundUpScale(Math.max(2, ...lines.flatMap((line) => line.values).filter(Number.isFinite)));
  /** @type {(age: number) => number} */
  const getX = (age) => width - margin.right - ((width - margin.left - margin.right) * age) / span;
  /** @type {(value: number) => number} */
  const getY = (value) => height - margin.bottom - ((height - margin.top - margin.bottom) * value) / top;

  const grid = [0, top / 2, top].flatMap((value) => [
    createShape('line', {class: 'grid', x1: margin.left, x2: getX(0), y1: getY(value), y2: getY(value)}),
    createShape('text', {class: 'axis', x: margin.left - 8, y: getY(value)}, formatNumber(value)),
  ]);
  const ticks = [span, span / 2, 0].map((age) => createShape('text', {x: getX(age), y: height - 7}, age ? `−${age} s` : 'now'));
  const paths = lines.map(({color, values}) => {
    const steps = values.map((value, index) => {
      const point = `${getX((now - times[index]) / 1000).toFixed(1)},${getY(value).toFixed(1)}`;
      if (!Number.isFinite(value)) return '';
      return Number.isFinite(values[index - 1]) ? `L${point}` : `M${point}h0`;
    });
    return createShape('path', {color, d: steps.join('')});
  });
  const legend = lines.map(({label, color, values}) =>
    createElement('li', {}, createElement('i', {class: 'dot', color}), label,
      createElement('span', {class: 'muted'}, formatNumber(values.at(-1) ?? NaN))));
  updateChildren(container, [
    createShape('svg', {class: 'chart', viewBox: `0 0 ${width} ${height}`, 'aria-hidden': 'true'}, ...grid, ...ticks, ...paths),
    createElement('ul', {class: 'legend'}, ...legend),
  ]);
}
