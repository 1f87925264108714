import type { DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { Caller, type RegionPin } from "./caller.js";
import { copyMessage } from "./encoding.js";
import { validateEndpoints, type Endpoints } from "./endpoints.js";
import { UnavailableError } from "./errors.js";
import { Failover } from "./failover.js";
import * as api from "./generated/escrowdb/v1/ledger_pb.js";
import { mintId } from "./ids.js";
import { resolveSettings, type CallOptions, type ClientOptions } from "./options.js";
import { Recorder } from "./record.js";
import { mergeTokens } from "./tokens.js";

/** The delay between two reads of a feed that has nothing more. */
const FEED_POLL_INTERVAL_MS = 50;
const MAX_PAGE_SIZE = 1000;

const methods = api.Ledger.method;
type MethodName = keyof typeof methods;
/** The fields of a method's request. ledger.proto documents them. */
export type RequestOf<Name extends MethodName> = MessageInitShape<(typeof methods)[Name]["input"]>;

/**
 * A connection to an EscrowDB cluster. Share one per process, and close it at the end.
 *
 * A write resolves only if it is confirmed. A RefusedError is final for its ID. After an UnknownOutcomeError, repeat the write with
 * that error's ID. A write without an `id` gets a new one.
 */
export class Client {
  readonly #failover: Failover;
  readonly #caller: Caller;

  /** Connects in the background, so it succeeds while nodes are down. */
  constructor(endpoints: Endpoints, options: ClientOptions = {}) {
    const settings = resolveSettings(validateEndpoints(endpoints), options);
    const recorder = options.record && new Recorder(options.record);
    this.#failover = new Failover(structuredClone(endpoints), settings);
    this.#caller = new Caller(settings, this.#failover, recorder);
  }

  /** Fails the pending calls, releases the connections, and waits for the record's last line. It does not end the record's stream. */
  close(): Promise<void> {
    return this.#caller.close();
  }

  /** The region that gets the calls: the home region, except after a failover. */
  get currentRegion(): string {
    return this.#failover.current.regionName;
  }

  /** Returns a new payment ID that the current region owns. Store it before the write to be able to retry after a crash. */
  mintId(): string {
    return mintId(this.currentRegion);
  }

  /** Returns a token that covers the confirmed writes and the session reads of this client, and every token that was merged into it. */
  getConsistencyToken(): string {
    return mergeTokens(this.#caller.token.formatAll());
  }

  /** Makes all later reads of this client see the writes that `token` covers. It calls no node. */
  mergeConsistencyToken(token: string): void {
    this.#caller.token.addApplicationToken(token);
  }

  /** Opens an account. Its `id` is the idempotency key. */
  createAccount(request: RequestOf<"createAccount">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("createAccount", request, options);
  }

  /** Credits an account with money from outside the ledger. */
  deposit(request: RequestOf<"deposit">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("deposit", request, options);
  }

  /** Debits an account. The money leaves the ledger. */
  withdraw(request: RequestOf<"withdraw">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("withdraw", request, options);
  }

  /** Moves money from an account to one or more payees, atomically. */
  transfer(request: RequestOf<"transfer">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("transfer", request, options);
  }

  /** Moves money from up to 8 payers in up to 32 legs, of which all take effect or none. */
  createTransaction(request: RequestOf<"createTransaction">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("createTransaction", request, options);
  }

  /** Reserves money for a payee until it is captured, voided or expires. */
  createHold(request: RequestOf<"createHold">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("createHold", request, options);
  }

  /** Raises, lowers or extends an open hold. */
  adjustHold(request: RequestOf<"adjustHold">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("adjustHold", request, options);
  }

  /** Pays part or all of a hold to its payee. */
  captureHold(request: RequestOf<"captureHold">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("captureHold", request, options);
  }

  /** Releases the rest of a hold. */
  voidHold(request: RequestOf<"voidHold">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("voidHold", request, options);
  }

  /** Returns part or all of a transfer or capture from its payee to its payer. */
  refund(request: RequestOf<"refund">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("refund", request, options);
  }

  /** Makes an account refuse debits. */
  freezeAccount(request: RequestOf<"freezeAccount">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("freezeAccount", request, options);
  }

  /** Lifts one freeze. */
  unfreezeAccount(request: RequestOf<"unfreezeAccount">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("unfreezeAccount", request, options);
  }

  /** Ends an account's debits for good, and forwards its money to a successor. */
  closeAccount(request: RequestOf<"closeAccount">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("closeAccount", request, options);
  }

  /** Changes the regions that keep an account's rights. */
  setRightsRegions(request: RequestOf<"setRightsRegions">, options: CallOptions = {}): Promise<api.WriteResponse> {
    return this.#caller.executeWrite("setRightsRegions", request, options);
  }

  /** Reads one account, linearizably within the region unless `consistency` or `allowPendingCredits` says otherwise. */
  getAccount(request: RequestOf<"getAccount">, options: CallOptions = {}): Promise<api.Account> {
    return this.#caller.executeRead("getAccount", request, options) as Promise<api.Account>;
  }

  /** Returns the outcome of a payment, also of a refused one. NotFoundError does not rule out that an attempt takes effect later. */
  getPayment(request: RequestOf<"getPayment">, options: CallOptions = {}): Promise<api.Payment> {
    return this.#caller.executeRead("getPayment", request, options) as Promise<api.Payment>;
  }

  /** Reads several accounts from one snapshot. */
  batchGetAccounts(request: RequestOf<"batchGetAccounts">, options: CallOptions = {}): Promise<api.BatchGetAccountsResponse> {
    return this.#callUnary(methods.batchGetAccounts, request, options, {});
  }

  /** Reads a confirmed hold. */
  getHold(request: RequestOf<"getHold">, options: CallOptions = {}): Promise<api.Hold> {
    return this.#callUnary(methods.getHold, request, options, {});
  }

  /** Returns an account's balance at a time. */
  getBalance(request: RequestOf<"getBalance">, options: CallOptions = {}): Promise<api.Balance> {
    return this.#callUnary(methods.getBalance, request, options, {});
  }

  /** Returns one page of `iterateEntries`. */
  listEntries(request: RequestOf<"listEntries">, options: CallOptions = {}): Promise<api.ListEntriesResponse> {
    return this.#callUnary(methods.listEntries, request, options, {});
  }

  /** Returns one page of `iterateHolds`. */
  listHolds(request: RequestOf<"listHolds">, options: CallOptions = {}): Promise<api.ListHoldsResponse> {
    return this.#callUnary(methods.listHolds, request, options, {});
  }

  /** Returns one page of `iterateRefunds`. */
  listRefunds(request: RequestOf<"listRefunds">, options: CallOptions = {}): Promise<api.ListRefundsResponse> {
    return this.#callUnary(methods.listRefunds, request, options, {});
  }

  /** Returns one page of `iterateStatement`. */
  getStatement(request: RequestOf<"getStatement">, options: CallOptions = {}): Promise<api.Statement> {
    return this.#callUnary(methods.getStatement, request, options, {});
  }

  /** Returns one page of `iterateAccounts`. */
  listAccounts(request: RequestOf<"listAccounts"> = {}, options: CallOptions = {}): Promise<api.ListAccountsResponse> {
    return this.#callUnary(methods.listAccounts, request, options, this.#pinHome());
  }

  /** Returns one page of `followChanges`. */
  async listChanges(request: RequestOf<"listChanges"> = {}, options: CallOptions = {}): Promise<api.ListChangesResponse> {
    const { partition } = request;
    const page = await this.#callUnary(methods.listChanges, request, options, this.#pinHome());
    if (partition && page.partition === "") throw new UnavailableError("a node has ignored the partition, which needs cluster version 6");
    return page;
  }

  /** Announces that an account will spend in a region, so that rights move there first. */
  setPlacementHint(request: RequestOf<"setPlacementHint">, options: CallOptions = {}): Promise<api.PlacementHint> {
    return this.#callUnary(methods.setPlacementHint, request, options, this.#pinHome());
  }

  /** Sums all accounts in one snapshot of the home region, or at a past time. */
  getAudit(request: RequestOf<"getAudit"> = {}, options: CallOptions = {}): Promise<api.Audit> {
    return this.#callUnary(methods.getAudit, request, options, this.#pinHome());
  }

  /** Returns the gateways for a `clientId`. The client follows routes of its own without this call. */
  getGatewayRoutes(request: RequestOf<"getGatewayRoutes">, options: CallOptions = {}): Promise<api.GatewayRoutes> {
    return this.#callUnary(methods.getGatewayRoutes, request, options, this.#pinHome());
  }

  /** Describes the node that answers. */
  getStatus(request: RequestOf<"getStatus"> = {}, options: CallOptions = {}): Promise<api.NodeStatus> {
    return this.#callUnary(methods.getStatus, request, options, this.#pinHome());
  }

  /** Returns one page of the changes of the configuration. */
  listConfigurationChanges(request: RequestOf<"listConfigurationChanges"> = {}, options: CallOptions = {}): Promise<api.ListConfigurationChangesResponse> {
    return this.#callUnary(methods.listConfigurationChanges, request, options, this.#pinHome());
  }

  /** Returns the configuration of the node that answers. Needs the admin scope. */
  getConfiguration(request: RequestOf<"getConfiguration"> = {}, options: CallOptions = {}): Promise<api.Configuration> {
    return this.#callUnary(methods.getConfiguration, request, options, this.#pinHome());
  }

  /** Merges an edited configuration into that of a node, which spreads it. Needs the admin scope. */
  applyConfiguration(request: RequestOf<"applyConfiguration">, options: CallOptions = {}): Promise<api.ApplyConfigurationResponse> {
    return this.#callUnary(methods.applyConfiguration, request, options, this.#pinHome());
  }

  /** Brings back writes that were answered before a restore. Needs the admin scope. */
  replayWrites(request: RequestOf<"replayWrites">, options: CallOptions = {}): Promise<api.ReplayWritesResponse> {
    return this.#callUnary(methods.replayWrites, request, options, this.#pinHome());
  }

  /** Reads a range of a replication stream. Needs the admin scope. */
  readStream(request: RequestOf<"readStream">, options: CallOptions = {}): Promise<api.ReadStreamResponse> {
    return this.#callUnary(methods.readStream, request, options, this.#pinHome());
  }

  /** Yields the changes to an account's balance, in the region's order of arrival. */
  async *iterateEntries(request: RequestOf<"listEntries">, options: CallOptions = {}): AsyncGenerator<api.Entry> {
    for await (const page of this.#iteratePages(methods.listEntries, request, options, {})) yield* page.entries;
  }

  /** Yields an account's open holds, the latest arrival first. */
  async *iterateHolds(request: RequestOf<"listHolds">, options: CallOptions = {}): AsyncGenerator<api.Hold> {
    for await (const page of this.#iteratePages(methods.listHolds, request, options, {})) yield* page.holds;
  }

  /** Yields the confirmed refunds of a payment. */
  async *iterateRefunds(request: RequestOf<"listRefunds">, options: CallOptions = {}): AsyncGenerator<api.Payment> {
    for await (const page of this.#iteratePages(methods.listRefunds, request, options, {})) yield* page.refunds;
  }

  /** Yields the pages of an account's entries for a period, in timestamp order. Each page has the period's balances. */
  iterateStatement(request: RequestOf<"getStatement">, options: CallOptions = {}): AsyncGenerator<api.Statement> {
    return this.#iteratePages(methods.getStatement, request, options, {});
  }

  /** Yields the pages of all accounts with their balances at a time, empty ones included. The balances are final if the last page is. */
  iterateAccounts(request: RequestOf<"listAccounts"> = {}, options: CallOptions = {}): AsyncGenerator<api.ListAccountsResponse> {
    return this.#iteratePages(methods.listAccounts, request, options, this.#pinHome());
  }

  /**
   * Yields the pages of the home region's change feed, empty ones included, until an error. To process each change once, store a page's
   * `nextCursor` atomically with its effects. If an error has `details.rewind`, discard the changes after its `time`, and follow its `cursor`.
   */
  async *followChanges(request: RequestOf<"listChanges"> = {}, options: CallOptions = {}): AsyncGenerator<api.ListChangesResponse> {
    for (let next = copyMessage(methods.listChanges.input, request); ; ) {
      const page = await this.listChanges(next, options);
      // While a region waits for missing history, hasMore is set and the cursor may stay the same.
      const isAtEnd = !page.hasMore || page.nextCursor === next.cursor;
      next = { ...next, cursor: page.nextCursor, startTime: undefined };
      yield page;
      if (isAtEnd) await this.#caller.sleep(FEED_POLL_INTERVAL_MS, options.signal);
    }
  }

  #pinHome(): RegionPin {
    return { region: this.#failover.home };
  }

  #callUnary<Method extends DescMethod>(method: Method, request: object, options: CallOptions, pin: RegionPin): Promise<MessageShape<Method["output"]>> {
    return this.#caller.callUnary(method, request, options, pin) as Promise<MessageShape<Method["output"]>>;
  }

  /** A page token is valid only in the region that returned it, so all pages share `pin`. */
  async *#iteratePages<Method extends DescMethod>(
    method: Method,
    request: object,
    options: CallOptions,
    pin: RegionPin,
  ): AsyncGenerator<MessageShape<Method["output"]>> {
    for (let next: object = { pageSize: MAX_PAGE_SIZE, ...copyMessage(method.input, request) }; ; ) {
      const page = await this.#callUnary(method, next, options, pin);
      const { nextPageToken } = page as { nextPageToken?: string };
      yield page;
      if (!nextPageToken) return;
      next = { ...next, pageToken: nextPageToken };
    }
  }
}
