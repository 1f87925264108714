// @ts-check
// The console's payment and fault controls. Only `escrowdb dev` serves this file and the routes that it calls.
import {callApi, describeError} from '/console/api.js';
import {createElement, getElement, getInput} from '/console/dom.js';
import {formatDuration} from '/console/format.js';

/** @typedef {import('/console/account.js').AccountView} AccountView */

const sampleBalance = '100000';

/** @type {(region: string) => string} */
const getRegionPrefix = (region) => `/dev/regions/${region}`;

/** @type {(id: string, regions: string[], label: string) => HTMLElement} */
const createRegionSelect = (id, regions, label) =>
  createElement('select', {id, 'aria-label': label}, ...regions.map((region) => createElement('option', {value: region}, `in ${region}`)));

/** @type {(label: string, id: string, value: string) => HTMLElement} */
const createField = (label, id, value) => createElement('label', {}, label, createElement('input', {id, value, spellcheck: 'false'}));

/**
 * Runs action with the controls' buttons disabled, and shows its outcome in the element with the ID resultId.
 * @type {(resultId: string, action: () => Promise<{text: string, severity: string}>) => Promise<void>}
 */
async function runAction(resultId, action) {
  const buttons = getElement('dev-controls').querySelectorAll('button');
  buttons.forEach((button) => (button.disabled = true));
  const {text, severity} = await action().catch((error) => ({text: describeError(error), severity: 'bad'}));
  buttons.forEach((button) => (button.disabled = false));
  getElement(resultId).textContent = text;
  getElement(resultId).className = severity;
}

/** The last payment whose outcome is unknown. Sending it again reuses its ID, so that it cannot be paid twice. */
let undecided = {description: '', id: ''};

/** @type {(accountView: AccountView) => Promise<{text: string, severity: string}>} */
async function sendPayment(accountView) {
  const fields = ['dev-from', 'dev-to', 'dev-amount', 'dev-region'].map((id) => getInput(id).value.trim());
  const [from, to, amount, region] = fields;
  if (undecided.description !== fields.join(' ')) undecided = {description: fields.join(' '), id: `${region}.${crypto.randomUUID()}`};
  const startTime = performance.now();
  const outcome = await callApi(`${getRegionPrefix(region)}/v1/accounts/${encodeURIComponent(from)}/transfers`, {id: undecided.id, to, amount});
  undecided.description = '';
  const duration = formatDuration((performance.now() - startTime) / 1000);
  getInput('dev-view-region').value = region;
  accountView.showAccount(from, getRegionPrefix(region));
  if (outcome.status !== 'confirmed') return {text: `Refused in ${duration}: ${outcome.reason}`, severity: 'bad'};
  return {text: `Confirmed in ${duration}, ${outcome.cross_region ? 'after waiting for another region' : 'within local rights'}`, severity: 'good'};
}

/** @type {(accountView: AccountView) => Promise<{text: string, severity: string}>} */
async function openAccounts(accountView) {
  const ids = ['dev-from', 'dev-to'].map((id) => getInput(id).value.trim());
  await Promise.all(ids.map((id) => callApi('/v1/accounts', {id, currency: 'USD', opening_balance: sampleBalance})));
  accountView.showAccount(ids[0]);
  return {text: `Opened ${ids.join(' and ')}`, severity: 'good'};
}

/** @type {(action: string, ...regions: string[]) => Promise<void>} */
const applyFault = (action, ...regions) => runAction('dev-fault-result', async () => {
  await callApi('/dev/faults', {action, arguments: regions});
  return {text: `Applied: ${[action, ...regions].join(' ')}`, severity: 'muted'};
});

/** @type {(accountView: AccountView) => void} */
function addPaymentControls(accountView) {
  const {regions} = accountView;
  const openButton = createElement('button', {id: 'dev-open', type: 'button'}, 'Open both with $1,000');
  const form = createElement('form', {},
    createField('From', 'dev-from', `${regions[0]}.alice`), createField('To', 'dev-to', `${regions[1 % regions.length]}.bob`),
    createField('Amount in minor units', 'dev-amount', '40000'),
    createElement('label', {}, 'Paid', createRegionSelect('dev-region', regions, 'Region of the payment')),
    createElement('button', {id: 'dev-send', class: 'primary'}, 'Send'), openButton,
    createElement('p', {id: 'dev-result', role: 'status'}));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    runAction('dev-result', () => sendPayment(accountView));
  });
  openButton.addEventListener('click', () => runAction('dev-result', () => openAccounts(accountView)));
  const hint = createElement('span', {class: 'muted'}, 'Pay away from the home region, and watch the rights move.');
  getElement('account-card').before(createElement('section', {id: 'dev-controls', class: 'card'}, createElement('h2', {}, 'Send a payment ', hint), form));
  getInput('dev-region').value = regions[regions.length - 1];

  const viewRegion = createRegionSelect('dev-view-region', regions, 'Region that answers');
  const showView = () => accountView.showAccount(getInput('account-id').value.trim(), getRegionPrefix(getInput('dev-view-region').value));
  viewRegion.addEventListener('change', showView);
  getElement('account-id').after(viewRegion);
  showView();
}

function addFaultControls() {
  const healButton = createElement('button', {id: 'dev-heal', type: 'button'}, 'Heal all links');
  healButton.addEventListener('click', () => applyFault('heal'));
  getElement('regions-card').append(createElement('div', {id: 'dev-faults', class: 'toolbar'},
    createElement('span', {id: 'dev-fault-result', class: 'muted', role: 'status'}, 'Click a link to cut it, or a region to isolate it.'), healButton));
  getElement('topology').addEventListener('click', ({target}) => {
    const {link, region} = /** @type {Element} */ (target).closest('g')?.dataset ?? {};
    if (link) applyFault('partition', ...link.split(' '));
    if (region) applyFault('isolate', region);
  });
}

/** @type {(accountView: AccountView) => void} */
export function addControls(accountView) {
  document.head.append(createElement('link', {rel: 'stylesheet', href: '/dev/static/controls.css'}));
  addPaymentControls(accountView);
  addFaultControls();
}
