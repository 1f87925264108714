// @ts-check
import {callApi, getAccountPath, hasStatus} from './api.js';
import {formatKind, formatMoney} from './format.js';

/** @typedef {import('./payment.js').Payment} Payment */

/** @type {(id: string, apiPrefix: string) => Promise<{id: string, currency: string, isMissing: boolean}>} */
const readCurrency = (id, apiPrefix) => callApi(`${getAccountPath(apiPrefix, id)}?allow_pending_credits=true`).then(
  (account) => ({id, currency: account.currency, isMissing: false}), (error) => ({id, currency: '', isMissing: hasStatus(error, 404)}));

/** @type {(transaction: import('./transaction.js').Transaction, apiPrefix: string) => Promise<import('./transaction.js').Transaction>} */
async function addLegCurrencies(transaction, apiPrefix) {
  const payers = await Promise.all([...new Set(transaction.legs.map((leg) => leg.from))].map((id) => readCurrency(id, apiPrefix)));
  return {...transaction, legs: transaction.legs.map((leg) => ({...leg, currency: payers.find((payer) => payer.id === leg.from)?.currency ?? ''}))};
}

/**
 * Explains a refusal, which stores no currency, from the accounts that it names.
 * @param {Payment} payment
 * @param {string} apiPrefix
 * @returns {Promise<{sentence: string, currency: string, transaction?: import('./transaction.js').Transaction}>} currency is that of the payment's
 *   own amounts, or '' if none of the accounts can be read. transaction has the currencies of its legs.
 */
export async function explainRefusal(payment, apiPrefix) {
  const legIndex = payment.transaction?.refused_leg;
  const leg = legIndex === undefined ? undefined : payment.transaction?.legs[legIndex];
  if (leg) payment = {...payment, account_id: leg.from, payees: [{to: leg.to, amount: leg.requested_amount}]};
  const needsPayees = ['account_not_found', 'currency_mismatch'].includes(payment.reason);
  const payeeIds = payment.successor ? [payment.successor] : payment.payees.map((payee) => payee.to);
  const accounts = await Promise.all([payment.account_id, ...(needsPayees ? payeeIds : [])].map((id) => readCurrency(id, apiPrefix)));
  const currency = accounts.find((account) => account.currency)?.currency ?? '';
  if (leg && payment.transaction) {
    const transaction = await addLegCurrencies(payment.transaction, apiPrefix);
    const sentence = `The transaction was refused in leg ${legIndex} because ${describeCause(payment, accounts, currency)}.`;
    return {sentence, currency: transaction.legs[0].currency, transaction};
  }
  const subject = payment.amount === '0' ? formatKind(payment.kind) : `${formatKind(payment.kind)} of ${formatMoney(payment.amount, currency)}`;
  return {sentence: `The ${subject} was refused because ${describeCause(payment, accounts, currency)}.`, currency};
}

/** @type {(payment: Payment, accounts: {id: string, currency: string, isMissing: boolean}[], currency: string) => string} */
function describeCause(payment, accounts, currency) {
  const {account_id: accountId, related_id: relatedId, amount_limit: limit} = payment;
  const [region] = payment.id.split('.');
  /** @type {(ids: string[], type: Intl.ListFormatType) => string} */
  const formatList = (ids, type) => new Intl.ListFormat('en', {type}).format(ids);
  // A refusal from before cluster version 4 has no limit.
  const limitText = limit === undefined ? 'less' : `only ${formatMoney(limit, currency)}`;
  const shortfall = limit === undefined || payment.transaction ? '' : `, ${formatMoney(String(BigInt(payment.amount) - BigInt(limit)), currency)} too little`;
  const holdNote = ['capture', 'hold_adjustment'].includes(payment.kind) ? ` together with hold ${relatedId}` : '';
  const missingIds = accounts.filter((account) => account.isMissing).map((account) => account.id);
  switch (payment.reason) {
    case 'insufficient_funds': return `${accountId} had ${limitText} available${holdNote}${shortfall}`;
    case 'rights_unavailable':
      // The limit omits what the reachable regions could have lent, so it gives no shortfall.
      return `${region} had ${limit === undefined ? 'too few' : limitText} of the rights of ${accountId}${holdNote}, and could not borrow enough: `
        + 'either a region was unreachable, or the request was local_only';
    case 'amount_exceeds_hold': return `hold ${relatedId} had ${limitText} left${shortfall}`;
    case 'amount_exceeds_payment': return `payment ${relatedId} had ${limitText} left to refund${shortfall}`;
    case 'account_not_found':
      if (missingIds.length === 0) return `${formatList(accounts.map((account) => account.id), 'disjunction')} did not exist at that time`;
      return `${formatList(missingIds, 'conjunction')} ${missingIds.length > 1 ? 'do' : 'does'} not exist`;
    case 'currency_mismatch':
      return `the currencies differ: ${accounts.map((account) => `${account.id} has ${account.currency || 'an unknown one'}`).join(', ')}`;
    case 'account_frozen': return `${accountId} was frozen`;
    case 'account_closed': return `${accountId} was closed`;
    case 'successor_closed': return `its successor ${payment.successor} was closed`;
    case 'hold_not_found': return `${accountId} had no confirmed hold ${relatedId}`;
    case 'hold_closed': return payment.kind === 'hold' ? 'its void had arrived first' : `hold ${relatedId} had been captured or voided`;
    case 'hold_expired': return `hold ${relatedId} had expired`;
    case 'amount_below_captured': return `more than that had been captured from hold ${relatedId}`;
    case 'payee_mismatch': return `its payees did not include that of hold ${relatedId}`;
    case 'payment_not_found': return `${payment.payees[0]?.to} had made no confirmed payment ${relatedId} to ${accountId}`;
    case 'freeze_id_required': return `it named no freeze, and ${accountId} had several`;
    case 'freeze_not_found': return `${accountId} never had a freeze ${relatedId}`;
    case 'too_many_freezes': return `${accountId} already had the most freezes that ${region} may make`;
    default: return `of ${payment.reason}`;
  }
}
