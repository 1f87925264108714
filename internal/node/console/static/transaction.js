// @ts-check
// Describes the transaction of which a payment is one payer's part.
import {createElement} from './dom.js';
import {formatMoney} from './format.js';
import {createAccountLink} from './rows.js';

/** @typedef {{from: string, to: string, amount: string, up_to: boolean, remainder_of?: number, requested_amount: string, currency: string}} Leg */
/** @typedef {{legs: Leg[], refused_leg?: number, rights_unreachable: boolean}} Transaction */

/** @type {(leg: Leg) => string} */
function describeRequest(leg) {
  const amount = leg.remainder_of === undefined ? formatMoney(leg.requested_amount, leg.currency) : `the remainder of leg ${leg.remainder_of}`;
  return leg.up_to ? `up to ${amount}` : amount;
}

/**
 * Returns one row of a payment's details for each leg.
 * @type {(transaction?: Transaction) => [string, HTMLElement][]}
 */
export const listLegDetails = (transaction) => (transaction?.legs ?? []).map((leg, index) => {
  const isFixed = !leg.up_to && leg.remainder_of === undefined;
  const amount = transaction?.refused_leg !== undefined || isFixed
    ? describeRequest(leg) : `${formatMoney(leg.amount, leg.currency)} (${describeRequest(leg)})`;
  return [`leg ${index}`, createElement('span', {}, createAccountLink(leg.from), ' to ', createAccountLink(leg.to), `: ${amount}`)];
});

/** @type {(transaction: Transaction) => string} */
export const describeConfirmation = ({legs, rights_unreachable: isUnreachable}) =>
  `The transaction of ${legs.length} ${legs.length === 1 ? 'leg' : 'legs'} was confirmed.`
  + (isUnreachable ? ' A leg moved less than its amount, and its payer may have had more in a region that could not be asked.' : '');
