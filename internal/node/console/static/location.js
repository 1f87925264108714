// @ts-check
// Keeps what the page shows in the URL's fragment, which browsers do not send to any server.

/** @typedef {{account: string, order: string, payer: string, payment: string}} Selection */

/** @type {() => URLSearchParams} */
const readFragment = () => new URLSearchParams(location.hash.slice(1));

/** @type {(fragment: URLSearchParams) => string} */
const formatUrl = (fragment) => location.pathname + (fragment.size > 0 ? `#${fragment}` : '');

/** @type {() => Selection} */
export function getSelection() {
  const [account, order, payer, payment] = ['account', 'order', 'payer', 'payment'].map((name) => readFragment().get(name) ?? '');
  return {account, order, payer, payment};
}

/**
 * Adds an entry to the browser's history, unless nothing changes.
 * @type {(changes: Partial<Selection>) => void}
 */
export function updateSelection(changes) {
  const fragment = new URLSearchParams(Object.entries({...getSelection(), ...changes}).filter(([, value]) => value !== ''));
  if (formatUrl(fragment) !== location.pathname + location.hash) history.pushState(null, '', formatUrl(fragment));
}

/**
 * Removes the token from the URL, and returns it.
 * @type {() => string | null}
 */
export function takeTokenFromUrl() {
  const fragment = readFragment();
  const token = fragment.get('token');
  fragment.delete('token');
  if (token !== null) history.replaceState(null, '', formatUrl(fragment));
  return token;
}
