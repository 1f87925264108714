// @ts-check
import {callApi, describeError} from './api.js';
import {createBar, createElement, getElement, getInput, getRegionColor, updateChildren} from './dom.js';
import {formatMoney} from './format.js';

/** @typedef {Record<string, string>} Metadata */
/** @typedef {{id: string, currency: string, balance: string, held: string, rights: Record<string, string>, reference?: string, metadata?: Metadata}} Account */
/** @typedef {{payment_id: string, counterparty: string, amount: string, time: string, kind: string, reference?: string, metadata?: Metadata}} Entry */

const pageSize = 100;

/** Shows one account's rights and one page of its entries. */
export class AccountView {
  /** @type {string[]} */
  regions = [];
  #accountId = '';
  #apiPrefix = '';
  /** The tokens of the pages up to the one shown. */
  #pageTokens = [''];
  #nextPageToken = '';
  /** Rises with each refresh, so that a slow answer cannot replace a newer one. */
  #refreshNumber = 0;
  #pendingCount = 0;

  constructor() {
    getElement('account-form').addEventListener('submit', (event) => {
      event.preventDefault();
      this.showAccount(getInput('account-id').value.trim());
    });
    getElement('later-entries').addEventListener('click', () => {
      if (this.#nextPageToken !== this.#pageTokens.at(-1)) this.#pageTokens.push(this.#nextPageToken);
      this.#refresh();
    });
    getElement('earlier-entries').addEventListener('click', () => {
      if (this.#pageTokens.length > 1) this.#pageTokens.pop();
      this.#refresh();
    });
  }

  /**
   * @param {string} accountId
   * @param {string} apiPrefix precedes /v1 in the paths that the view reads
   */
  showAccount(accountId, apiPrefix = this.#apiPrefix) {
    [this.#accountId, this.#apiPrefix, this.#pageTokens] = [accountId, apiPrefix, ['']];
    getInput('account-id').value = accountId;
    this.#refresh();
  }

  refreshUnlessPending() {
    if (this.#pendingCount === 0) this.#refresh();
  }

  async #refresh() {
    if (this.#accountId === '') return;
    const number = ++this.#refreshNumber;
    const path = `${this.#apiPrefix}/v1/accounts/${encodeURIComponent(this.#accountId)}`;
    const query = new URLSearchParams({page_size: String(pageSize), page_token: this.#pageTokens.at(-1) ?? ''});
    let message = '';
    this.#pendingCount++;
    try {
      const [account, page] = await Promise.all([callApi(path), callApi(`${path}/entries?${query}`)]);
      if (number === this.#refreshNumber) this.#render(account, page.entries, page.next_page_token);
    } catch (error) {
      message = describeError(error);
    }
    this.#pendingCount--;
    if (number !== this.#refreshNumber) return;
    getElement('account-message').textContent = message;
    getElement('account').hidden = message !== '';
  }

  /**
   * @param {Account} account
   * @param {Entry[]} entries
   * @param {string} nextPageToken
   */
  #render(account, entries, nextPageToken) {
    const {currency, balance, rights} = account;
    getElement('account-balance').textContent = formatMoney(balance, currency);
    const details = [['held', formatMoney(account.held, currency)], ...Object.entries(account.metadata ?? {})];
    if (account.reference) details.splice(1, 0, ['reference', account.reference]);
    updateChildren(getElement('account-details'), details.flatMap(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
    updateChildren(getElement('rights'), this.regions.map((region, index) => createElement('div', {'data-rights': region}, region,
      createBar([{fraction: Number(rights[region]) / Math.max(1, Number(balance)), color: getRegionColor(index)}]),
      createElement('span', {class: 'number'}, formatMoney(rights[region] ?? '0', currency)))));
    updateChildren(getElement('entries'), entries.map((entry) => createEntryRow(entry, currency)).reverse());
    this.#nextPageToken = nextPageToken;
    getElement('later-entries').hidden = nextPageToken === '';
    getElement('earlier-entries').hidden = this.#pageTokens.length === 1;
  }
}

/** @type {(entry: Entry, currency: string) => HTMLElement} */
function createEntryRow(entry, currency) {
  const metadata = Object.entries(entry.metadata ?? {}).map(([name, value]) => `${name}: ${value}`).join(', ');
  return createElement('tr', {title: entry.payment_id},
    createElement('td', {class: 'muted'}, entry.time.slice(0, 19).replace('T', ' ')),
    createElement('td', {}, entry.kind),
    createElement('td', {}, entry.counterparty),
    createElement('td', {class: 'text'}, `${entry.reference ?? ''} `, createElement('span', {class: 'muted'}, metadata)),
    createElement('td', {class: entry.amount.startsWith('-') ? 'number' : 'number good'}, formatMoney(entry.amount, currency)));
}
