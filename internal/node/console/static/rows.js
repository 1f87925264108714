// @ts-check
// Builds the links and the table rows of entries, holds and refunds.
import {createElement, createUserText, listMetadataPairs} from './dom.js';
import {formatKind, formatMoney, formatTime} from './format.js';

/** @typedef {import('./dom.js').Child} Child */
/** @typedef {{to: string, amount: string}} Payee */
/** @typedef {{reference?: string, metadata?: Record<string, string>}} Annotated */
/** @typedef {Annotated & {payment_id: string, counterparty: string, amount: string, time: string, kind: string, payees: Payee[], related_id: string, duplicate_of?: string, balance?: string}} Entry */
/** @typedef {Annotated & {id: string, account_id: string, to: string, currency: string, state: string, amount: string, captured: string, released: string, remaining: string, excess?: string, expire_time: string}} Hold */

/** @type {(accountId: string) => HTMLElement} */
export const createAccountLink = (accountId) => createElement('button', {class: 'link', type: 'button', 'data-account': accountId}, accountId);

/** @type {(payerId: string, paymentId: string) => HTMLElement} */
export const createPaymentLink = (payerId, paymentId) =>
  createElement('button', {class: 'link', type: 'button', 'data-payer': payerId, 'data-payment': paymentId}, paymentId);

/** @type {(payees: Payee[], currency: string) => Child[]} */
export const listPayees = (payees, currency) => payees.flatMap(({to, amount}, index) =>
  [index > 0 ? ', ' : '', createElement('span', {class: 'payee'}, createAccountLink(to), payees.length > 1 ? ` ${formatMoney(amount, currency)}` : '')]);

/** @type {(title: Child[], details: Child[], annotated: Annotated, amount: HTMLElement, amountNote?: string) => HTMLElement} */
function createRow(title, details, {reference, metadata}, amount, amountNote = '') {
  const pairs = listMetadataPairs(metadata).flatMap((pair, index) => [index > 0 ? ', ' : '', ...pair]);
  return createElement('tr', {},
    createElement('td', {class: 'text'}, createElement('p', {}, ...title), createElement('p', {class: 'muted'}, ...details),
      createElement('p', {}, createUserText(reference), reference ? ' ' : '', createElement('span', {class: 'muted'}, ...pairs))),
    createElement('td', {class: 'amount'}, amount, createElement('p', {class: 'muted'}, amountNote)));
}

/** @type {(amount: string, currency: string, className?: string) => HTMLElement} */
const createAmount = (amount, currency, className = '') => createElement('p', {class: `number ${className}`}, formatMoney(amount, currency));

/** @type {(entry: Entry, accountId: string, currency: string) => HTMLElement} */
export function createEntryRow(entry, accountId, currency) {
  const isDebit = entry.amount.startsWith('-');
  const [payerId, payeeId] = isDebit || entry.counterparty === '' ? [accountId, entry.counterparty] : [entry.counterparty, accountId];
  /** @type {Child[]} */
  const title = [`${formatKind(entry.kind)} `];
  if (entry.kind !== 'opening') title.push(entry.kind === 'summary' ? entry.payment_id : createPaymentLink(payerId, entry.payment_id));
  // A refund goes to the payer of its original, and a capture comes from the account of its hold.
  if (entry.related_id) title.push(' of ', createPaymentLink(entry.kind === 'refund' ? payeeId : payerId, entry.related_id));
  if (entry.duplicate_of) title.push(', a duplicate of ', createPaymentLink(accountId, entry.duplicate_of));
  /** @type {Child[]} */
  const details = [formatTime(entry.time)];
  if (entry.payees.length > 0) details.push(' to ', ...listPayees(entry.payees, currency));
  else if (entry.counterparty) details.push(' from ', createAccountLink(entry.counterparty));
  return createRow(title, details, entry, createAmount(entry.amount, currency, isDebit ? '' : 'good'),
    entry.balance === undefined ? '' : formatMoney(entry.balance, currency));
}

/** @type {(hold: Hold) => HTMLElement} */
export const createHoldRow = (hold) => createRow(
  [createPaymentLink(hold.account_id, hold.id), ' for ', createAccountLink(hold.to)], [`until ${formatTime(hold.expire_time)}`], hold,
  createAmount(hold.remaining, hold.currency), hold.remaining === hold.amount ? '' : `of ${formatMoney(hold.amount, hold.currency)}`);

/** @type {(refund: import('./payment.js').Payment) => HTMLElement} */
export const createRefundRow = (refund) => createRow(
  [createPaymentLink(refund.account_id, refund.id)], [`${formatTime(refund.time)} from `, createAccountLink(refund.account_id)], refund,
  createAmount(refund.amount, refund.currency));
