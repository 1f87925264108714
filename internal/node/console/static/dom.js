// @ts-check
// Helpers that build elements. Strings only ever become text nodes or attribute values, never markup.

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {HTMLElement | SVGElement} T
 * @param {T} element
 * @param {Attributes} attributes "color" sets the CSS variable --color.
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === 'color') element.style.setProperty('--color', String(value));
    else element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const createElement = (tag, attributes = {}, ...children) => fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const createShape = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(id: string) => HTMLInputElement} */
export const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/**
 * Makes the children of parent equal to children. It reuses elements, so that focus, a selection, a tooltip and a CSS
 * transition survive a refresh. Event listeners are not copied: attach them to parent.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  children.forEach((next, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(next);
    else if (current.nodeName !== next.nodeName) current.replaceWith(next);
    else if (current instanceof HTMLElement || current instanceof SVGElement) updateElement(current, /** @type {HTMLElement} */ (next));
    else if (current.nodeValue !== next.nodeValue) current.nodeValue = next.nodeValue;
  });
}

/** @type {(current: HTMLElement | SVGElement, next: HTMLElement) => void} */
function updateElement(current, next) {
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const {name, value} of next.attributes) {
    // The content security policy forbids the style attribute, but not the style object.
    if (name === 'style') current.style.cssText = value;
    else if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  updateChildren(current, [...next.childNodes]);
}

/**
 * Is updateChildren for the rows of a table that have links. While the mouse or the keyboard focus is on the table, it keeps
 * the rows, so that none shifts under a click, and says so in the element ID-paused. It returns whether it updated them.
 * @type {(id: string, rows: Node[]) => boolean}
 */
export function updateRows(id, rows) {
  const body = getElement(id);
  const isInUse = pointedElement?.closest('table') === body.parentElement || body.querySelector(':focus-visible') !== null;
  const isPaused = isInUse && body.querySelector('button') !== null;
  const hasChanges = body.textContent !== rows.map((row) => row.textContent).join('');
  getElement(`${id}-paused`).classList.toggle('shown', isPaused && hasChanges);
  if (!isPaused) updateChildren(body, rows);
  return !isPaused;
}

/**
 * The element under the mouse. Unlike :hover, it does not stay on the last element that a finger touched.
 * @type {Element | null}
 */
let pointedElement = null;
document.addEventListener('pointerover', (event) => (pointedElement = event.pointerType === 'touch' ? null : /** @type {Element} */ (event.target)));
document.documentElement.addEventListener('pointerleave', () => (pointedElement = null));

/**
 * Isolates a reference or metadata from the text around it. Control characters of the text direction are shown as codes, since they
 * could end that isolation.
 * @type {(text?: string) => Child}
 */
export const createUserText = (text = '') => text && createElement('bdi', {},
  text.replace(/[\u202a-\u202e\u2066-\u2069]/g, (character) => `<U+${character.charCodeAt(0).toString(16).toUpperCase()}>`));

/** @type {(metadata?: Record<string, string>) => Child[][]} */
export const listMetadataPairs = (metadata = {}) => Object.entries(metadata).map(([name, value]) => [createUserText(name), ': ', createUserText(value)]);

/**
 * Fills a description list with the details that are not empty, and then with one labelled row of metadata.
 * @type {(list: HTMLElement, details: [string, Child][], metadata?: Record<string, string>) => void}
 */
export function renderDetails(list, details, metadata = {}) {
  const pairs = listMetadataPairs(metadata).map((pair) => createElement('p', {}, ...pair));
  /** @type {[string, Child][]} */
  const rows = [...details, ['metadata', pairs.length > 0 ? createElement('div', {}, ...pairs) : '']];
  updateChildren(list, rows.filter(([, value]) => value !== '').flatMap(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
}

/**
 * Unlike the attribute disabled, this keeps the keyboard focus on the button. main.js drops its clicks.
 * @type {(button: Element, isDisabled: boolean) => void}
 */
export const setDisabled = (button, isDisabled) => button.setAttribute('aria-disabled', String(isDisabled));

const regionColorCount = 8;

/** @type {(regionIndex: number) => string} */
export const getRegionColor = (regionIndex) => `var(--region-${regionIndex % regionColorCount})`;

/**
 * @param {{fraction: number, color: string}[]} segments
 * @returns {HTMLElement} a horizontal stacked bar
 */
export function createBar(segments) {
  return createElement('div', {class: 'bar'}, ...segments.map(({fraction, color}) => {
    const segment = createElement('i', {color});
    segment.style.width = `${100 * fraction}%`;
    return segment;
  }));
}
