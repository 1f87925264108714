// @ts-check
import {callApi, describeError, getAccountPath, getPaymentPath, hasStatus} from './api.js';
import {createElement, createUserText, getElement, getInput, renderDetails} from './dom.js';
import {formatKind, formatMoney, formatTime} from './format.js';
import {getSelection, updateSelection} from './location.js';
import {explainRefusal} from './refusal.js';
import {createAccountLink, createPaymentLink, createRefundRow, listPayees} from './rows.js';
import {describeConfirmation, listLegDetails} from './transaction.js';

/**
 * @typedef {import('./rows.js').Annotated & {id: string, status: string, reason: string, account_id: string, kind: string, amount: string,
 *   payees: import('./rows.js').Payee[], time: string, related_id: string, currency: string, released: string, excess?: string,
 *   amount_limit?: string, token_name?: string, successor?: string, duplicate_of?: string, transaction?: import('./transaction.js').Transaction}} Payment
 */
/** @typedef {{sentence: string, currency: string, transaction?: import('./transaction.js').Transaction}} Outcome */

const maxRefundCount = 1000;

/** Shows one payment, confirmed or refused, with its refunds. */
export class PaymentView {
  /** Rises with each lookup, so that a slow answer cannot replace a newer one. */
  #lookupNumber = 0;
  #getSource;
  /** The message of the shown result while it has no warning, or ''. */
  #unmarkedMessage = '';

  /** @param {import('./account.js').AccountView['getSource']} getSource */
  constructor(getSource) {
    this.#getSource = getSource;
    getElement('payment-form').addEventListener('submit', (event) => {
      event.preventDefault();
      this.showPayment(getInput('payment-payer').value.trim(), getInput('payment-id').value.trim());
    });
  }

  /**
   * @param {string} payer
   * @param {string} payment
   */
  showPayment(payer, payment) {
    updateSelection({payer, payment});
    return this.showSelection();
  }

  /** Looks up the payment that the URL names. */
  async showSelection() {
    const {payer, payment: paymentId} = getSelection();
    const [number, {region, apiPrefix}] = [++this.#lookupNumber, this.#getSource()];
    [getInput('payment-payer').value, getInput('payment-id').value] = [payer, paymentId];
    getElement('payment').hidden = true;
    this.#unmarkedMessage = '';
    setMessage(paymentId ? `Loading ${paymentId}…` : "Enter the paying account and the payment's ID, or select an entry.", 'muted');
    if (paymentId === '') return;
    try {
      /** @type {Payment} */
      const payment = await callApi(getPaymentPath(apiPrefix, payer, paymentId));
      const [outcome, refunds] = await Promise.all([describeOutcome(payment, apiPrefix), loadRefunds(payment, apiPrefix)]);
      if (number !== this.#lookupNumber) return;
      renderPayment(payment, outcome, refunds);
      this.#showResult(`Read in ${region} at ${formatTime(new Date().toISOString())} UTC.`, 'muted');
    } catch (error) {
      const message = hasStatus(error, 404) ? await describeAbsence(payer, paymentId, apiPrefix) : describeError(error);
      if (number === this.#lookupNumber) this.#showResult(message, 'warning');
    }
  }

  /**
   * @param {string} message
   * @param {string} className
   */
  #showResult(message, className) {
    setMessage(message, className);
    this.#unmarkedMessage = message;
    this.markStaleResult();
  }

  /** Runs after each report, since a report shows a partition only some time after it has begun. The warning outlasts the heal. */
  markStaleResult() {
    const [message, {warning}] = [this.#unmarkedMessage, this.#getSource()];
    if (message === '' || warning === '') return;
    this.#unmarkedMessage = '';
    setMessage(`${message}${message.endsWith('.') ? '' : '.'} ${warning}`, 'warning');
  }
}

/** @type {(text: string, className: string) => void} */
function setMessage(text, className) {
  Object.assign(getElement('payment-message'), {textContent: text, className});
}

/** @type {(payerId: string, paymentId: string, apiPrefix: string) => Promise<string>} */
async function describeAbsence(payerId, paymentId, apiPrefix) {
  const isPayerMissing = await callApi(getAccountPath(apiPrefix, payerId)).then(() => false, (error) => hasStatus(error, 404));
  if (isPayerMissing) return `Account ${payerId} does not exist.`;
  /** @type {Payment | null} */
  const match = await callApi(`${getPaymentPath(apiPrefix, payerId, paymentId)}?match_any_region=true`).catch(() => null);
  if (match) return `${payerId} has no payment ${paymentId}, but has ${match.id}, with the same name under another prefix.`;
  return `${payerId} has no payment ${paymentId}. A payment is found under the account that paid it, a deposit under its own, and a refused transaction only under the payer of its first leg.`;
}

/** @type {(payment: Payment, apiPrefix: string) => Promise<Outcome>} */
async function describeOutcome(payment, apiPrefix) {
  if (payment.status === 'refused') return explainRefusal(payment, apiPrefix);
  const {currency, amount} = payment;
  if (payment.transaction) return {sentence: describeConfirmation(payment.transaction), currency};
  let sentence = `The ${formatKind(payment.kind)}${amount === '0' ? '' : ` of ${formatMoney(amount, currency)}`} was confirmed.`;
  if (payment.kind === 'hold') {
    sentence += await callApi(`${getAccountPath(apiPrefix, payment.account_id)}/holds/${payment.id}`).then((hold) => describeHold(hold, amount),
      (error) => ` Its state cannot be read: ${describeError(error)}`);
  }
  return {sentence, currency};
}

/** @type {(hold: import('./rows.js').Hold, initialAmount: string) => string} */
function describeHold(hold, initialAmount) {
  if (hold.state === 'unknown') return ' A restore has closed it.';
  const [total, captured, released, remaining, excess] = [hold.amount, hold.captured, hold.released, hold.remaining, hold.excess ?? '0']
    .map((amount) => formatMoney(amount, hold.currency));
  const adjustment = hold.amount === initialAmount ? '' : ` Its total is now ${total}.`;
  const paid = hold.excess ? `${captured} (${excess} of it beyond the hold)` : captured;
  if (hold.state === 'open') return `${adjustment} It holds ${remaining} until ${formatTime(hold.expire_time)} UTC, and has paid ${paid}.`;
  return `${adjustment} It is ${hold.state}: it paid ${paid}, and released ${released}.`;
}

/** @type {(payment: Payment, apiPrefix: string) => Promise<{summary: string, refunds: Payment[]}>} */
async function loadRefunds(payment, apiPrefix) {
  const isForwarding = payment.id.includes('~');
  if (payment.status !== 'confirmed' || isForwarding || !['transfer', 'capture'].includes(payment.kind)) return {summary: '', refunds: []};
  try {
    const path = `${getPaymentPath(apiPrefix, payment.account_id, payment.id)}/refunds?page_size=${maxRefundCount}`;
    /** @type {{refunds: Payment[], next_page_token: string}} */
    let page = await callApi(path);
    // A page of archived refunds may be short although more follow.
    while (page.next_page_token && page.refunds.length < maxRefundCount) {
      /** @type {{refunds: Payment[], next_page_token: string}} */
      const nextPage = await callApi(`${path}&page_token=${encodeURIComponent(page.next_page_token)}`);
      page = {...nextPage, refunds: [...page.refunds, ...nextPage.refunds]};
    }
    const sum = page.refunds.reduce((total, refund) => total + BigInt(refund.amount), 0n);
    const [refunded, amount] = [String(sum), payment.amount].map((value) => formatMoney(value, payment.currency));
    const summary = page.next_page_token ? `The first ${page.refunds.length} refunds: ${refunded} of ${amount}` : `Refunded: ${refunded} of ${amount}`;
    return {summary: sum === 0n ? 'No refunds' : summary, refunds: page.refunds};
  } catch (error) {
    return {summary: `The refunds cannot be read: ${describeError(error)}`, refunds: []};
  }
}

/** @type {(payment: Payment, outcome: Outcome, refunds: {summary: string, refunds: Payment[]}) => void} */
function renderPayment(payment, {sentence, currency, transaction = payment.transaction}, {summary, refunds}) {
  const {account_id: accountId, related_id: relatedId, payees} = payment;
  Object.assign(getElement('payment-outcome'), {textContent: sentence, className: payment.status === 'confirmed' ? 'good' : 'bad'});
  /** @type {(amount?: string) => string} */
  const formatUnlessZero = (amount = '0') => (amount === '0' ? '' : formatMoney(amount, currency));
  const relatedName = {refund: 'original', unfreeze: 'freeze', transfer: 'closure'}[payment.kind] ?? 'hold';
  renderDetails(getElement('payment-details'), [
    ['ID', payment.id], ['time', `${formatTime(payment.time)} UTC`], ['account', createAccountLink(accountId)],
    [payees.length > 1 ? 'payees' : 'payee', payees.length > 0 ? createElement('span', {}, ...listPayees(payees, currency)) : ''],
    [relatedName, relatedId && createPaymentLink(payment.kind === 'refund' ? payees[0].to : accountId, relatedId)],
    ['successor', payment.successor ? createAccountLink(payment.successor) : ''],
    ['duplicate of', payment.duplicate_of ? createPaymentLink(accountId, payment.duplicate_of) : ''],
    ...listLegDetails(transaction),
    ['released', formatUnlessZero(payment.released)], ['beyond the hold', formatUnlessZero(payment.excess)],
    ['reason', payment.reason], ['token', payment.token_name ?? ''], ['reference', createUserText(payment.reference)],
  ], payment.metadata);
  getElement('refunds-summary').textContent = summary;
  getElement('refunds').replaceChildren(...refunds.map(createRefundRow));
  getElement('payment').hidden = false;
}
