package example.woodhaven.escrowdb;

import com.google.protobuf.Message;
import example.woodhaven.escrowdb.v1.Account;
import example.woodhaven.escrowdb.v1.AdjustHoldRequest;
import example.woodhaven.escrowdb.v1.Audit;
import example.woodhaven.escrowdb.v1.Balance;
import example.woodhaven.escrowdb.v1.BatchGetAccountsRequest;
import example.woodhaven.escrowdb.v1.BatchGetAccountsResponse;
import example.woodhaven.escrowdb.v1.CaptureHoldRequest;
import example.woodhaven.escrowdb.v1.CloseAccountRequest;
import example.woodhaven.escrowdb.v1.CreateAccountRequest;
import example.woodhaven.escrowdb.v1.CreateHoldRequest;
import example.woodhaven.escrowdb.v1.CreateTransactionRequest;
import example.woodhaven.escrowdb.v1.DepositRequest;
import example.woodhaven.escrowdb.v1.Entry;
import example.woodhaven.escrowdb.v1.FreezeRequest;
import example.woodhaven.escrowdb.v1.GatewayRoutes;
import example.woodhaven.escrowdb.v1.GetAccountRequest;
import example.woodhaven.escrowdb.v1.GetAuditRequest;
import example.woodhaven.escrowdb.v1.GetBalanceRequest;
import example.woodhaven.escrowdb.v1.GetGatewayRoutesRequest;
import example.woodhaven.escrowdb.v1.GetHoldRequest;
import example.woodhaven.escrowdb.v1.GetPaymentRequest;
import example.woodhaven.escrowdb.v1.GetStatementRequest;
import example.woodhaven.escrowdb.v1.GetStatusRequest;
import example.woodhaven.escrowdb.v1.Hold;
import example.woodhaven.escrowdb.v1.ListAccountsRequest;
import example.woodhaven.escrowdb.v1.ListAccountsResponse;
import example.woodhaven.escrowdb.v1.ListChangesRequest;
import example.woodhaven.escrowdb.v1.ListChangesResponse;
import example.woodhaven.escrowdb.v1.ListEntriesRequest;
import example.woodhaven.escrowdb.v1.ListEntriesResponse;
import example.woodhaven.escrowdb.v1.ListHoldsRequest;
import example.woodhaven.escrowdb.v1.ListHoldsResponse;
import example.woodhaven.escrowdb.v1.ListRefundsRequest;
import example.woodhaven.escrowdb.v1.ListRefundsResponse;
import example.woodhaven.escrowdb.v1.NodeStatus;
import example.woodhaven.escrowdb.v1.Payment;
import example.woodhaven.escrowdb.v1.PlacementHint;
import example.woodhaven.escrowdb.v1.RefundRequest;
import example.woodhaven.escrowdb.v1.SetRightsRegionsRequest;
import example.woodhaven.escrowdb.v1.Statement;
import example.woodhaven.escrowdb.v1.TransferRequest;
import example.woodhaven.escrowdb.v1.UnfreezeRequest;
import example.woodhaven.escrowdb.v1.VoidHoldRequest;
import example.woodhaven.escrowdb.v1.WithdrawRequest;
import example.woodhaven.escrowdb.v1.WriteResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * A client of an EscrowDB cluster. It is thread-safe: share one per process.
 *
 * <p>The future of a write completes normally only if the write is confirmed. Otherwise it fails with a {@link RefusedException}, an
 * {@link UnknownOutcomeException}, or another {@link EscrowException} if it was not executed. A write without an ID gets one, and every retry
 * keeps it. Cancelling a future stops the retries. The cause of its CancellationException is then an UnknownOutcomeException, with the ID.
 *
 * <p>A method that returns a stream blocks its consumer for each page, throws an EscrowException directly, and throws a CancellationException
 * if the thread is interrupted.
 */
public final class EscrowClient implements AutoCloseable {
  private final Dispatcher dispatcher;
  private final Call.Settings settings;

  private EscrowClient(Dispatcher dispatcher, Call.Settings settings) {
    this.dispatcher = dispatcher;
    this.settings = settings;
  }

  /** Returns a client that connects in the background. It throws IllegalArgumentException if options do not fit endpoints. */
  public static EscrowClient open(Endpoints endpoints, ClientOptions options) {
    return new EscrowClient(new Dispatcher(endpoints, options), new Call.Settings(options.timeout, null, null));
  }

  /** Returns a view of this client whose calls have another timeout. A view is cheap, and shares everything else. */
  public EscrowClient withTimeout(Duration timeout) {
    return new EscrowClient(dispatcher, new Call.Settings(ClientOptions.checkTimeout("timeout", timeout), settings.token(), null));
  }

  /**
   * Returns a view of this client whose reads send token, even if it is empty, instead of the client's. The token of each response covers it.
   * It throws InvalidRequestException for a malformed token.
   */
  public EscrowClient withConsistencyToken(String token) {
    return new EscrowClient(dispatcher, new Call.Settings(settings.timeout(), mergeTokens(token), null));
  }

  /** Returns a consistency token that covers the writes of all of tokens, or throws InvalidRequestException. */
  public static String mergeTokens(String... tokens) {
    return TokenSet.mergeTokens(tokens);
  }

  /** Returns a token that covers this client's confirmed writes, its session reads, and every token that was merged into it. */
  public String getConsistencyToken() {
    return dispatcher.tokens.formatToken();
  }

  /** Makes this client's later reads show the writes that token covers, or throws InvalidRequestException. It calls no node. */
  public void mergeConsistencyToken(String token) {
    dispatcher.tokens.addApplicationToken(token);
  }

  /** Returns the region that gets the calls, and whose prefix new IDs have. That is the home region, except after a failover. */
  public String getCurrentRegion() {
    return dispatcher.failover.getCurrent().name;
  }

  /** Returns a new payment ID of the current region. Store it before the call, to repeat that after a crash of your own process. */
  public String mintId() {
    return PaymentIds.mintId(getCurrentRegion());
  }

  /** Returns a new ID for an adjustment, capture, void or refund of the hold or payment with relatedId. */
  public static String mintFollowUpId(String relatedId) {
    String owner = PaymentIds.getOwner(relatedId);
    if (owner.isEmpty()) {
      throw new IllegalArgumentException("relatedId is \"" + relatedId + "\", expected <region>.<name>");
    }
    return PaymentIds.mintId(owner);
  }

  /** Opens an account, whose ID is the idempotency key. */
  public CompletableFuture<WriteResponse> createAccount(CreateAccountRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Credits an account with money from outside the ledger. */
  public CompletableFuture<WriteResponse> deposit(DepositRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Debits an account. The money leaves the ledger. */
  public CompletableFuture<WriteResponse> withdraw(WithdrawRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Moves money from an account to one or more payees, atomically. */
  public CompletableFuture<WriteResponse> transfer(TransferRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Moves money from several payers, in legs of which all take effect or none. */
  public CompletableFuture<WriteResponse> createTransaction(CreateTransactionRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Reserves money for a payee until it is captured, voided or expires. */
  public CompletableFuture<WriteResponse> createHold(CreateHoldRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Raises, lowers or extends an open hold. */
  public CompletableFuture<WriteResponse> adjustHold(AdjustHoldRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Pays part or all of a hold to its payee. */
  public CompletableFuture<WriteResponse> captureHold(CaptureHoldRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Releases the rest of a hold. */
  public CompletableFuture<WriteResponse> voidHold(VoidHoldRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Returns part or all of a transfer or capture to its payer. */
  public CompletableFuture<WriteResponse> refund(RefundRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Makes an account refuse debits. */
  public CompletableFuture<WriteResponse> freezeAccount(FreezeRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Lifts one freeze. */
  public CompletableFuture<WriteResponse> unfreezeAccount(UnfreezeRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Ends an account's debits for good, and forwards its money to a successor. */
  public CompletableFuture<WriteResponse> closeAccount(CloseAccountRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Changes the regions that keep an account's rights. */
  public CompletableFuture<WriteResponse> setRightsRegions(SetRightsRegionsRequest request) {
    return call(request, WriteResponse.getDefaultInstance());
  }

  /** Announces that an account will spend in a region, so that rights move there first. */
  public CompletableFuture<PlacementHint> setPlacementHint(PlacementHint request) {
    return call(request, PlacementHint.getDefaultInstance());
  }

  /** Reads one account. */
  public CompletableFuture<Account> getAccount(GetAccountRequest request) {
    return call(request, Account.getDefaultInstance());
  }

  /** Reads several accounts from one snapshot. */
  public CompletableFuture<BatchGetAccountsResponse> batchGetAccounts(BatchGetAccountsRequest request) {
    return call(request, BatchGetAccountsResponse.getDefaultInstance());
  }

  /** Reads the outcome of a payment. A refused one is no exception here. */
  public CompletableFuture<Payment> getPayment(GetPaymentRequest request) {
    return call(request, Payment.getDefaultInstance());
  }

  /** Reads a confirmed hold. */
  public CompletableFuture<Hold> getHold(GetHoldRequest request) {
    return call(request, Hold.getDefaultInstance());
  }

  /** Reads an account's balance at a time. */
  public CompletableFuture<Balance> getBalance(GetBalanceRequest request) {
    return call(request, Balance.getDefaultInstance());
  }

  /** Sums all accounts of the home region. */
  public CompletableFuture<Audit> getAudit(GetAuditRequest request) {
    return call(request, Audit.getDefaultInstance());
  }

  /** Returns the gateways for a client ID. The client follows routes of its own without this call. */
  public CompletableFuture<GatewayRoutes> getGatewayRoutes(GetGatewayRoutesRequest request) {
    return call(request, GatewayRoutes.getDefaultInstance());
  }

  /** Describes a node of the home region. */
  public CompletableFuture<NodeStatus> getStatus(GetStatusRequest request) {
    return call(request, NodeStatus.getDefaultInstance());
  }

  /** Reads one page of the home region's feed. */
  public CompletableFuture<ListChangesResponse> listChanges(ListChangesRequest request) {
    return call(request, ListChangesResponse.getDefaultInstance());
  }

  /** Streams the changes to an account's balance. */
  public Stream<Entry> streamEntries(ListEntriesRequest request) {
    return streamPages(request, ListEntriesResponse.getDefaultInstance()).flatMap(page -> page.getEntriesList().stream());
  }

  /** Streams an account's open holds. */
  public Stream<Hold> streamHolds(ListHoldsRequest request) {
    return streamPages(request, ListHoldsResponse.getDefaultInstance()).flatMap(page -> page.getHoldsList().stream());
  }

  /** Streams the confirmed refunds of a payment. */
  public Stream<Payment> streamRefunds(ListRefundsRequest request) {
    return streamPages(request, ListRefundsResponse.getDefaultInstance()).flatMap(page -> page.getRefundsList().stream());
  }

  /** Streams the pages of all accounts' balances at a time, each of which tells whether the list is final so far. */
  public Stream<ListAccountsResponse> streamAccounts(ListAccountsRequest request) {
    return streamPages(request, ListAccountsResponse.getDefaultInstance());
  }

  /** Streams the pages of a statement, each of which has the balances of the whole period. */
  public Stream<Statement> streamStatement(GetStatementRequest request) {
    return streamPages(request, Statement.getDefaultInstance());
  }

  /**
   * Streams the pages of the home region's feed without end, empty ones included. To process each change once, store a page's next cursor
   * atomically with its effects. If the details of an exception have a rewind, discard the changes after its time, and follow its cursor.
   */
  public Stream<ListChangesResponse> followChanges(ListChangesRequest request) {
    return Pages.followChanges(request, this::listChanges);
  }

  /** Streams the pages of any RPC that has a page_token. All come from the region of the first. */
  public <R extends Message> Stream<R> streamPages(Message request, R responsePrototype) {
    Call.Settings pinned = new Call.Settings(settings.timeout(), settings.token(), new AtomicReference<>());
    return Pages.streamPages(request, next -> new EscrowClient(dispatcher, pinned).call(next, responsePrototype));
  }

  /** Calls any unary RPC: the one that takes request. responsePrototype is the default instance of its response type. */
  public <R extends Message> CompletableFuture<R> call(Message request, R responsePrototype) {
    Methods.checkTypes(request, responsePrototype);
    return dispatcher.submitCall(request, responsePrototype, settings).future;
  }

  /** Closes the client with all its views, and returns once the record is written. Unfinished writes get an unknown outcome. */
  @Override
  public void close() {
    dispatcher.closeClient();
  }
}
