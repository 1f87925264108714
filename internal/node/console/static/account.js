// @ts-check
import {callApi, describeError, getAccountPath, hasStatus} from './api.js';
import {createBar, createElement, createUserText, getElement, getInput, getRegionColor, renderDetails, setDisabled, updateChildren, updateRows} from './dom.js';
import {describeStaleness, formatMoney, formatTime} from './format.js';
import {getSelection, updateSelection} from './location.js';
import {describeLag} from './regions.js';
import {createAccountLink, createEntryRow, createHoldRow, createPaymentLink} from './rows.js';
import {listRegions} from './samples.js';

/** @typedef {{id: string, time: string, reference?: string}} Freeze */
/** @typedef {{id: string, successor: string, time: string, regions: {applied: string[], pending: string[]}}} Closure */
/** @typedef {import('./rows.js').Annotated & {id: string, currency: string, balance: string, held: string, available: string, frozen: boolean, freezes?: Freeze[], closure?: Closure, rights: Record<string, string>, rights_regions?: string[]}} Account */
/** @typedef {{entries?: import('./rows.js').Entry[], holds?: import('./rows.js').Hold[], next_page_token?: string, failure?: string}} Page */

const pageSize = 100;

/** Shows one account's rights, its open holds, and one page of its entries, newest first. */
export class AccountView {
  /** @type {import('./samples.js').ClusterReport | undefined} */
  report;
  /**
   * The region that answers, and what precedes /v1 in its paths. By default, the node that serves the page answers.
   * @type {{region: string, apiPrefix: string} | undefined}
   */
  source;
  /** Whoever sets source calls this. */
  onSourceChange = () => {};
  #selection = {account: '', order: ''};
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
    getElement('entry-order').addEventListener('change', () => {
      updateSelection({order: getInput('entry-order').value});
      this.#selection = getSelection();
      this.#showPage(['']);
    });
    getElement('older-entries').addEventListener('click', () => this.#showPage([...this.#pageTokens, this.#nextPageToken]));
    getElement('newer-entries').addEventListener('click', () => this.#showPage(this.#pageTokens.slice(0, -1)));
    this.#renderStatus();
  }

  /** @param {string} account */
  showAccount(account) {
    updateSelection({account});
    this.showSelection();
  }

  /** Shows the first page of the account that the URL names. */
  showSelection() {
    [this.#selection, this.#updateTime, this.#failure] = [getSelection(), 0, ''];
    getInput('account-id').value = this.#selection.account;
    getInput('entry-order').value = this.#selection.order === 'time' ? 'time' : '';
    getElement('holds').replaceChildren();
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
    getElement('entries-message').textContent = 'Loading…';
    for (const id of ['older-entries', 'newer-entries']) setDisabled(getElement(id), true);
    this.#refreshAccount();
  }

  async #refreshAccount() {
    const [number, {account: accountId, order}] = [++this.#refreshNumber, this.#selection];
    if (accountId === '') return;
    const query = new URLSearchParams({newest_first: 'true', page_size: String(pageSize), page_token: this.#pageTokens.at(-1) ?? ''});
    this.#isPending = true;
    try {
      const path = getAccountPath(this.source?.apiPrefix ?? '', accountId);
      const accountCall = callApi(path);
      const [account, entryPage, holdPage] = await Promise.all([
        accountCall, loadPage(`${path}/${order === 'time' ? 'statement' : 'entries'}?${query}`),
        accountCall.then(({held}) => (held === '0' ? {holds: []} : loadPage(`${path}/holds`))),
      ]);
      if (number !== this.#refreshNumber) return;
      this.#renderAccount(account);
      this.#renderEntries(account, entryPage);
      renderHolds(holdPage);
      [this.#updateTime, this.#failure] = [Date.now(), ''];
    } catch (error) {
      if (number !== this.#refreshNumber) return;
      this.#failure = hasStatus(error, 404) ? `Account ${accountId} does not exist.` : describeError(error);
    }
    this.#isPending = false;
    this.#renderStatus();
  }

  #renderStatus() {
    const isShown = this.#updateTime !== 0;
    const staleness = isShown ? describeStaleness(this.#updateTime, this.#failure) : '';
    const placeholder = this.#selection.account ? `Loading ${this.#selection.account}…` : "Enter an account's ID, or select one of the hottest accounts.";
    getElement('account').hidden = !isShown;
    getElement('account').classList.toggle('stale', staleness !== '');
    getElement('account-message').className = isShown || this.#failure ? 'warning' : 'muted';
    updateChildren(getElement('account-message'), [new Text(isShown ? staleness || this.#describeAccountLag() : this.#failure || placeholder)]);
  }

  /** @returns {{region: string, apiPrefix: string, warning: string}} the region that answers, and why its data is stale, or '' */
  getSource() {
    const {region, apiPrefix} = this.source ?? {region: this.report?.region ?? '', apiPrefix: ''};
    const lag = this.report ? describeLag(this.report, region) : '';
    return {region, apiPrefix, warning: lag && `Stale: ${region} is ${lag}, so payments made there may be missing.`};
  }

  /** @returns {string} */
  #describeAccountLag() {
    const {warning} = this.getSource();
    return warning && !getElement('account-frozen').hidden ? `${warning} Those regions may lack the freeze, and still take debits.` : warning;
  }

  /** @param {Account} account */
  #renderAccount(account) {
    const {currency, balance, rights} = account;
    getElement('account-name').textContent = account.id;
    getElement('account-frozen').hidden = !account.frozen;
    getElement('account-closed').hidden = !account.closure;
    updateChildren(getElement('account-freezes'), (account.freezes ?? []).map(createFreezeItem));
    getElement('account-balance').textContent = formatMoney(balance, currency);
    renderDetails(getElement('account-details'), [
      ['available', formatMoney(account.available, currency)], ['held', formatMoney(account.held, currency)],
      ['rights regions', account.rights_regions?.join(', ') ?? ''], ['reference', createUserText(account.reference)],
      ...listClosureDetails(account),
    ], account.metadata);
    const regions = this.report ? listRegions(this.report) : [];
    updateChildren(getElement('rights'), regions.map((region, index) => createElement('div', {'data-rights': region}, region,
      createBar([{fraction: Number(rights[region]) / Math.max(1, Number(balance)), color: getRegionColor(index)}]),
      createElement('span', {class: 'number'}, formatMoney(rights[region] ?? '0', currency)))));
  }

  /**
   * @param {Account} account
   * @param {Page} page
   */
  #renderEntries({id, currency}, {entries = [], next_page_token: nextPageToken = '', failure}) {
    // The next page follows the rows that are shown.
    if (updateRows('entries', entries.map((entry) => createEntryRow(entry, id, currency)))) this.#nextPageToken = nextPageToken;
    Object.assign(getElement('entries-message'), {textContent: failure ?? `Page ${this.#pageTokens.length}`, className: failure ? 'warning' : 'muted'});
    setDisabled(getElement('older-entries'), this.#nextPageToken === '');
    setDisabled(getElement('newer-entries'), this.#pageTokens.length === 1);
  }
}

/**
 * A listing can fail while its account is readable, as during a backfill.
 * @type {(path: string) => Promise<Page>}
 */
const loadPage = (path) => callApi(path).catch((error) => ({failure: `Cannot be listed: ${describeError(error)}`}));

/** @type {(page: Page) => void} */
function renderHolds({holds = [], next_page_token: nextPageToken, failure}) {
  updateRows('holds', holds.map(createHoldRow));
  const note = nextPageToken ? 'Older holds are open too: run escrowdb hold list.' : holds.length === 0 ? 'None' : '';
  Object.assign(getElement('holds-message'), {textContent: failure ?? note, className: failure ? 'warning' : 'muted'});
}

/** @type {(account: Account) => [string, string | HTMLElement][]} */
function listClosureDetails({id, closure}) {
  if (!closure) return [];
  return [
    ['closure', createPaymentLink(id, closure.id)], ['closed at', `${formatTime(closure.time)} UTC`], ['successor', createAccountLink(closure.successor)],
    ['applied in', closure.regions.applied.join(', ')], ['may still take debits in', closure.regions.pending.join(', ')],
  ];
}

/** @type {(freeze: Freeze) => HTMLElement} */
function createFreezeItem(freeze) {
  return createElement('li', {}, `${freeze.id} `, createElement('span', {class: 'muted'}, `${formatTime(freeze.time)} UTC `), createUserText(freeze.reference));
}
