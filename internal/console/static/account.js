// @ts-check
import {callApi, describeError} from './api.js';
import {createBar, createElement, getElement, getInput, getRegionColor, updateChildren} from './dom.js';
import {describeStaleness, formatMoney} from './format.js';
import {describeLag} from './regions.js';
import {listRegions} from './samples.js';

/** @typedef {Record<string, string>} Metadata */
/** @typedef {{id: string, time: string, reference?: string}} Freeze */
/** @typedef {{id: string, currency: string, balance: string, held: string, frozen: boolean, freezes?: Freeze[], rights: Record<string, string>, reference?: string, metadata?: Metadata}} Account */
/** @typedef {{payment_id: string, counterparty: string, amount: string, time: string, kind: string, reference?: string, metadata?: Metadata}} Entry */

const pageSize = 100;

/** Shows one account's rights and one page of its entries, newest first. */
export class AccountView {
  /** @type {import('./samples.js').ClusterReport | undefined} */
  report;
  /**
   * The region that answers, and what precedes /v1 in its paths. By default, the node that serves the page answers.
   * @type {{region: string, apiPrefix: string} | undefined}
   */
  source;
  #accountId = '';
  /** The tokens of the pages up to the one shown. */
  #pageTokens = [''];
  #nextPageToken = '';
  /** Rises with each refresh, so that a slow answer cannot replace a newer one. */
  #refreshNumber = 0;
  #isPending = false;
  /** When the account that is shown arrived, in Unix milliseconds, or 0 if none is shown. */
  #updateTime = 0;
  /** Why the last refresh failed, or ''. */
  #failure = '';

  constructor() {
    getElement('account-form').addEventListener('submit', (event) => {
      event.preventDefault();
      this.showAccount(getInput('account-id').value.trim());
    });
    getElement('older-entries').addEventListener('click', () => this.#showPage([...this.#pageTokens, this.#nextPageToken]));
    getElement('newer-entries').addEventListener('click', () => this.#showPage(this.#pageTokens.slice(0, -1)));
    this.#renderStatus();
  }

  /** @param {string} accountId */
  showAccount(accountId) {
    [this.#accountId, this.#updateTime, this.#failure] = [accountId, 0, ''];
    getInput('account-id').value = accountId;
    this.#renderStatus();
    this.#showPage(['']);
  }

  pollAccount() {
    this.#renderStatus();
    if (!this.#isPending) this.#refreshAccount();
  }

  /** @param {string[]} pageTokens */
  #showPage(pageTokens) {
    this.#pageTokens = pageTokens;
    getElement('entries').replaceChildren();
    getElement('older-entries').hidden = getElement('newer-entries').hidden = true;
    this.#refreshAccount();
  }

  async #refreshAccount() {
    const number = ++this.#refreshNumber;
    if (this.#accountId === '') return;
    const path = `${this.source?.apiPrefix ?? ''}/v1/accounts/${encodeURIComponent(this.#accountId)}`;
    const query = new URLSearchParams({newest_first: 'true', page_size: String(pageSize), page_token: this.#pageTokens.at(-1) ?? ''});
    this.#isPending = true;
    try {
      const [account, page] = await Promise.all([callApi(path), callApi(`${path}/entries?${query}`)]);
      if (number !== this.#refreshNumber) return;
      this.#renderAccount(account, page.entries, page.next_page_token);
      [this.#updateTime, this.#failure] = [Date.now(), ''];
    } catch (error) {
      if (number !== this.#refreshNumber) return;
      this.#failure = describeError(error);
    }
    this.#isPending = false;
    this.#renderStatus();
  }

  #renderStatus() {
    const isShown = this.#updateTime !== 0;
    const staleness = isShown ? describeStaleness(this.#updateTime, this.#failure) : '';
    const placeholder = this.#accountId ? `Loading ${this.#accountId}…` : "Enter an account's ID, or select one of the hottest accounts.";
    getElement('account').hidden = !isShown;
    getElement('account').classList.toggle('stale', staleness !== '');
    getElement('account-message').className = isShown || this.#failure ? 'warning' : 'muted';
    updateChildren(getElement('account-message'), [new Text(isShown ? staleness || this.#describeSourceLag() : this.#failure || placeholder)]);
  }

  /** @returns {string} */
  #describeSourceLag() {
    if (!this.report) return '';
    const region = this.source?.region ?? this.report.region;
    const lag = describeLag(this.report, region);
    return lag && `Stale: ${region} is ${lag}, so payments made there may be missing.`;
  }

  /**
   * @param {Account} account
   * @param {Entry[]} entries
   * @param {string} nextPageToken
   */
  #renderAccount(account, entries, nextPageToken) {
    const {currency, balance, rights} = account;
    getElement('account-name').textContent = account.id;
    getElement('account-frozen').hidden = !account.frozen;
    updateChildren(getElement('account-freezes'), (account.freezes ?? []).map(createFreezeItem));
    getElement('account-balance').textContent = formatMoney(balance, currency);
    const details = [['held', formatMoney(account.held, currency)], ...Object.entries(account.metadata ?? {})];
    if (account.reference) details.splice(1, 0, ['reference', account.reference]);
    updateChildren(getElement('account-details'), details.flatMap(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
    const regions = this.report ? listRegions(this.report) : [];
    updateChildren(getElement('rights'), regions.map((region, index) => createElement('div', {'data-rights': region}, region,
      createBar([{fraction: Number(rights[region]) / Math.max(1, Number(balance)), color: getRegionColor(index)}]),
      createElement('span', {class: 'number'}, formatMoney(rights[region] ?? '0', currency)))));
    updateChildren(getElement('entries'), entries.map((entry) => createEntryRow(entry, currency)));
    this.#nextPageToken = nextPageToken;
    getElement('older-entries').hidden = nextPageToken === '';
    getElement('newer-entries').hidden = this.#pageTokens.length === 1;
  }
}

/** @type {(freeze: Freeze) => HTMLElement} */
function createFreezeItem(freeze) {
  return createElement('li', {}, `${freeze.id} `,
    createElement('span', {class: 'muted'}, `${freeze.time.slice(0, 19).replace('T', ' ')} UTC `), freeze.reference ?? '');
}

/** @type {(entry: Entry, currency: string) => HTMLElement} */
function createEntryRow(entry, currency) {
  const metadata = Object.entries(entry.metadata ?? {}).map(([name, value]) => `${name}: ${value}`).join(', ');
  return createElement('tr', {title: entry.payment_id},
    createElement('td', {class: 'muted'}, entry.time.slice(0, 19).replace('T', ' ')),
    createElement('td', {}, entry.kind),
    createElement('td', {class: 'text'}, entry.counterparty),
    createElement('td', {class: 'text'}, `${entry.reference ?? ''} `, createElement('span', {class: 'muted'}, metadata)),
    createElement('td', {class: entry.amount.startsWith('-') ? 'number' : 'number good'}, formatMoney(entry.amount, currency)));
}
