// @ts-check
// The console's payment and fault controls. Only `escrowdb dev` serves this file and the routes that it calls.
import {ApiError, callApi, describeError, getAccountPath, getPaymentPath, hasStatus, isOutcomeUnknown} from '/console/api.js';
import {createElement, getElement, getInput, setDisabled} from '/console/dom.js';
import {formatDuration} from '/console/format.js';
import {explainRefusal} from '/console/refusal.js';

/** @typedef {import('/console/account.js').AccountView} AccountView */
/** @typedef {{text: string, severity: string}} ActionResult */

const undecidedPrefix = 'escrowdb-undecided ';
const sampleBalance = '100000';
/** A local payment is confirmed between the clicks of a double click, so the buttons stay disabled for this long. */
const doubleClickIntervalMs = 500;

/** @type {(region: string) => string} */
const getRegionPrefix = (region) => `/dev/regions/${region}`;

/** @type {(regions: string[]) => HTMLElement[]} */
const createRegionOptions = (regions) => regions.map((region) => createElement('option', {value: region}, `in ${region}`));

/** @type {(id: string, regions: string[], label: string) => HTMLElement} */
const createRegionSelect = (id, regions, label) => createElement('select', {id, 'aria-label': label}, ...createRegionOptions(regions));

/** @type {() => string[]} */
const listSelectableRegions = () => [...getElement('dev-region').querySelectorAll('option')].map((option) => option.value);

/** @type {(label: string, id: string, value: string) => HTMLElement} */
const createField = (label, id, value) => createElement('label', {}, label, createElement('input', {id, value, spellcheck: 'false'}));

/** @type {(elementId: string, result: ActionResult) => void} */
function showResult(elementId, {text, severity}) {
  getElement(elementId).textContent = text;
  getElement(elementId).className = severity;
}

/** @type {(error: unknown, advice: string) => ActionResult} */
function describeFailure(error, advice) {
  if (isOutcomeUnknown(error)) return {text: `Outcome unknown. ${advice} (${describeCause(error)})`, severity: 'warning'};
  return {text: describeError(error), severity: 'bad'};
}

/** @type {(error: unknown) => string} */
const describeCause = (error) => (error instanceof ApiError ? error.message : 'no answer');

/**
 * Runs action with the payment buttons disabled, and shows its result.
 * @type {(action: () => Promise<ActionResult>) => Promise<void>}
 */
async function runAction(action) {
  const buttons = getElement('dev-controls').querySelectorAll('button');
  const doubleClickTimeout = new Promise((resolve) => setTimeout(resolve, doubleClickIntervalMs));
  buttons.forEach((button) => setDisabled(button, true));
  showResult('dev-result', {text: 'Sending…', severity: 'muted'});
  showResult('dev-result', await action());
  await doubleClickTimeout;
  buttons.forEach((button) => setDisabled(button, false));
}

/** @type {(accountView: AccountView, accountId: string, region: string) => void} */
function showAccountInRegion(accountView, accountId, region) {
  getInput('dev-view-region').value = region;
  accountView.source = {region, apiPrefix: getRegionPrefix(region)};
  accountView.showAccount(accountId);
  accountView.onSourceChange();
}

/**
 * Session storage keeps a payment's ID until its outcome is known. So the same payer, payee and amount cannot be paid
 * twice, also after another payment, in another region or after a reload.
 * @type {(accountView: AccountView) => Promise<ActionResult>}
 */
async function sendPayment(accountView) {
  const [from, to, amount, region] = ['dev-from', 'dev-to', 'dev-amount', 'dev-region'].map((id) => getInput(id).value.trim());
  const storageKey = undecidedPrefix + JSON.stringify([from, to, amount]);
  const undecidedId = sessionStorage.getItem(storageKey);
  const id = undecidedId ?? `${region}.${crypto.randomUUID()}`;
  const [apiPrefix, startTime] = [getRegionPrefix(region), performance.now()];
  let outcome;
  try {
    sessionStorage.setItem(storageKey, id);
    outcome = await callApi(`${getAccountPath(apiPrefix, from)}/transfers`, {id, to, amount});
  } catch (error) {
    // An earlier attempt had the same body, so it was invalid too.
    if (isOutcomeUnknown(error) || (undecidedId && !hasStatus(error, 400))) {
      const advice = `Payment ${id} may have been made, and only ${id.split('.')[0]} can decide it. Send repeats its ID, so it cannot pay twice`;
      return {text: `Outcome unknown. ${advice} (${describeCause(error)})`, severity: 'warning'};
    }
    sessionStorage.removeItem(storageKey);
    return {text: `Not paid: ${describeError(error)}`, severity: 'bad'};
  }
  sessionStorage.removeItem(storageKey);
  const duration = formatDuration((performance.now() - startTime) / 1000);
  showAccountInRegion(accountView, from, region);
  const repeatNote = undecidedId ? `Repeat of ${id}, not a new payment. ` : '';
  if (outcome.status !== 'confirmed') {
    const explanation = await callApi(getPaymentPath(apiPrefix, from, id)).then((payment) => explainRefusal(payment, apiPrefix)).catch(() => undefined);
    return {text: `${repeatNote}Refused in ${duration}: ${outcome.reason}. ${explanation?.sentence ?? ''}`, severity: 'bad'};
  }
  if (undecidedId) return {text: `${repeatNote}It is confirmed, and was paid once.`, severity: 'good'};
  return {text: `Confirmed in ${duration}, ${outcome.cross_region ? 'after waiting for another region' : 'within local rights'}`, severity: 'good'};
}

function showUndecidedPayments() {
  const notes = Object.entries(sessionStorage).filter(([key]) => key.startsWith(undecidedPrefix)).map(([key, id]) => {
    const [from, to, amount] = JSON.parse(key.slice(undecidedPrefix.length));
    return `Payment ${id} of ${amount} minor units from ${from} to ${to} may have been made.`;
  });
  if (notes.length > 0) showResult('dev-result', {text: `Outcome unknown. ${notes.join(' ')} To decide one, send the same values again.`, severity: 'warning'});
}

/**
 * Reads the account first, because a repeated opening is confirmed like the first.
 * @type {(id: string, regions: string[]) => Promise<ActionResult>}
 */
async function openAccount(id, regions) {
  // Only the region in the ID can open it. Any region can reject another prefix.
  const apiPrefix = getRegionPrefix(regions.find((region) => id.startsWith(`${region}.`)) ?? getInput('dev-region').value);
  const existingResult = {text: `${id} already exists, and is unchanged`, severity: 'warning'};
  try {
    await callApi(getAccountPath(apiPrefix, id));
    return existingResult;
  } catch (error) {
    if (!hasStatus(error, 404)) return {text: `${id} was not created: ${describeError(error)}`, severity: 'bad'};
  }
  try {
    await callApi(`${apiPrefix}/v1/accounts`, {id, currency: 'USD', opening_balance: sampleBalance});
    return {text: `Opened ${id}`, severity: 'good'};
  } catch (error) {
    return hasStatus(error, 409) ? existingResult : describeFailure(error, `Opening ${id} again is safe`);
  }
}

/** @type {(accountView: AccountView) => Promise<ActionResult>} */
async function openAccounts(accountView) {
  const ids = [...new Set(['dev-from', 'dev-to'].map((id) => getInput(id).value.trim()))];
  const results = await Promise.all(ids.map((id) => openAccount(id, listSelectableRegions())));
  accountView.showAccount(ids[0]);
  return {
    text: results.map((result) => `${result.text}.`).join(' '),
    severity: ['bad', 'warning'].find((severity) => results.some((result) => result.severity === severity)) ?? 'good',
  };
}

/** @type {(action: string, ...regions: string[]) => Promise<void>} */
async function applyFault(action, ...regions) {
  try {
    await callApi('/dev/faults', {action, arguments: regions});
    showResult('dev-fault-result', {text: `Applied: ${[action, ...regions].join(' ')}`, severity: 'muted'});
  } catch (error) {
    showResult('dev-fault-result', describeFailure(error, 'Applying it again is safe'));
  }
}

/** @type {(accountView: AccountView, regions: string[]) => void} */
function addPaymentControls(accountView, regions) {
  const openButton = createElement('button', {id: 'dev-open', type: 'button'}, 'Open both with $1,000');
  const form = createElement('form', {},
    createField('From', 'dev-from', `${regions[0]}.alice`), createField('To', 'dev-to', `${regions[1 % regions.length]}.bob`),
    createField('Amount in minor units', 'dev-amount', '40000'),
    createElement('label', {}, 'Paid', createRegionSelect('dev-region', regions, 'Region of the payment')),
    createElement('button', {id: 'dev-send', class: 'primary'}, 'Send'), openButton,
    createElement('p', {id: 'dev-result', role: 'status'}));
  // A double click that is slower than doubleClickIntervalMs, or a held Enter key, is still one action.
  form.addEventListener('click', (event) => {
    if (event.detail <= 1 || !(event.target instanceof HTMLButtonElement)) return;
    event.preventDefault();
    event.stopPropagation();
  }, {capture: true});
  form.addEventListener('keydown', (event) => {
    if (event.key === 'Enter' && event.repeat) event.preventDefault();
  });
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    runAction(() => sendPayment(accountView));
  });
  openButton.addEventListener('click', () => runAction(() => openAccounts(accountView)));
  const hint = createElement('span', {class: 'muted'}, 'Pay away from the home region, and watch the rights move.');
  getElement('account-card').before(createElement('section', {id: 'dev-controls', class: 'card'}, createElement('h2', {}, 'Send a payment ', hint), form));
  getInput('dev-region').value = regions[regions.length - 1];

  const viewRegion = createRegionSelect('dev-view-region', regions, 'Region that answers');
  const showView = () => showAccountInRegion(accountView, getInput('account-id').value.trim(), getInput('dev-view-region').value);
  viewRegion.addEventListener('change', showView);
  getElement('account-id').after(viewRegion);
  showView();
  showUndecidedPayments();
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
  getElement('topology').addEventListener('keydown', (event) => {
    if (event.key !== 'Enter' && event.key !== ' ') return;
    event.preventDefault();
    event.target?.dispatchEvent(new MouseEvent('click', {bubbles: true}));
  });
}

/**
 * Lists regions in both selects, after an addition or a retirement. A select whose region is gone changes to the first one.
 * @type {(regions: string[]) => void}
 */
export function updateRegions(regions) {
  if (regions.join() === listSelectableRegions().join()) return;
  for (const select of ['dev-region', 'dev-view-region'].map(getInput)) {
    const selectedRegion = select.value;
    select.replaceChildren(...createRegionOptions(regions));
    if (regions.includes(selectedRegion)) select.value = selectedRegion;
    else select.dispatchEvent(new Event('change'));
  }
}

/** @type {(accountView: AccountView, regions: string[]) => void} */
export function addControls(accountView, regions) {
  document.head.append(createElement('link', {rel: 'stylesheet', href: '/dev/static/controls.css'}));
  addPaymentControls(accountView, regions);
  addFaultControls();
}
