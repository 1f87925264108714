package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// The final statuses of a write.
const (
	// Confirmed means that the write is durable in its region, and will appear exactly once in every region.
	Confirmed = pb.Status_confirmed
	// Refused means that the write changed nothing, and never will under this ID. See [RefusedError].
	Refused = pb.Status_refused
)

// CallOption configures one call of a blocking method. Methods ignore the options that do not apply to them.
type CallOption func(*callOptions)

type callOptions struct {
	SubmitOptions
	id        string
	hasID     bool
	localOnly bool
	frozen    bool
	freezeID  *string
	reference string
	metadata  map[string]string

	keepOpen, allowExcess, allowMissing bool
	matchAnyRegion                      bool
	holdTimeout                         *durationpb.Duration

	allowPendingCredits bool
	consistency         pb.Consistency
	durability          pb.Durability
	rightsRegions       []string
	pin                 *regionPin
}

func collectOptions(options []CallOption) callOptions {
	var collected callOptions
	for _, apply := range options {
		apply(&collected)
	}
	return collected
}

// WithID sets the ID of a payment, which is its idempotency key. Without this option the client mints one.
// An empty id is [ErrInvalid], since minting one would turn a repeat into a second payment.
func WithID(id string) CallOption { return func(o *callOptions) { o.id, o.hasID = id, true } }

// WithLocalOnly refuses a debit at once, with rights_unavailable, instead of waiting for another region.
func WithLocalOnly() CallOption { return func(o *callOptions) { o.localOnly = true } }

// WithMatchAnyRegion makes the name in a payment's ID its idempotency key under every prefix, for a message that a payment scheme may
// repeat to another region. A repeat that the region has seen gets the first outcome, and the response has that write's ID. An adjustment,
// capture, void or refund finds its hold or payment under any prefix, and so does [Client.GetPayment].
//
// Two that cross both take effect, and the change feed then lists the later as a duplicate. Other writes fail with [ErrInvalid].
func WithMatchAnyRegion() CallOption { return func(o *callOptions) { o.matchAnyRegion = true } }

// WithFrozen freezes an account atomically with its opening.
func WithFrozen() CallOption { return func(o *callOptions) { o.frozen = true } }

// WithReference stores free text of at most 256 bytes with a payment or an account. It is part of the write's body.
func WithReference(reference string) CallOption {
	return func(o *callOptions) { o.reference = reference }
}

// WithMetadata stores at most 16 entries of 1,024 bytes in total with a payment or an account. It is part of the
// write's body.
func WithMetadata(metadata map[string]string) CallOption {
	return func(o *callOptions) { o.metadata = metadata }
}

// WithConsistencyToken sends token instead of the client's token. With "", the call sends none. The token of a write's
// response covers token too, which does not enter the client's.
func WithConsistencyToken(token string) CallOption {
	return func(o *callOptions) { o.ConsistencyToken, o.OmitClientToken = token, true }
}

// WithAllowPendingCredits makes GetAccount answer without waiting for the region's other shards. The account has every
// debit and deposit, and may lack credits that other shards confirmed moments ago, this client's transfers included.
func WithAllowPendingCredits() CallOption {
	return func(o *callOptions) { o.allowPendingCredits = true }
}

// WithSessionConsistency makes GetAccount answer from any current replica, without a quorum round and without other shards. The account has
// every write and every earlier session read that the consistency token covers, and may lack other clients' recent writes. Its
// ConsistencyToken covers the call's, or else enters the client's.
func WithSessionConsistency() CallOption {
	return func(o *callOptions) { o.consistency = pb.Consistency_session }
}

// CreateAccount opens an account. id is the idempotency key, and currency is three upper-case letters.
func (c *Client) CreateAccount(
	ctx context.Context, id, currency string, openingBalance int64, options ...CallOption,
) (*pb.WriteResponse, error) {
	collected := collectOptions(options)
	request := &pb.CreateAccountRequest{Id: id, Currency: currency, OpeningBalance: openingBalance, Frozen: collected.frozen}
	request.Reference, request.Metadata, request.RightsRegions = collected.reference, collected.metadata, collected.rightsRegions
	return c.executeWrite(ctx, collected, &pb.Operation{
		Request: &pb.Operation_CreateAccount{CreateAccount: request},
	})
}

// Deposit credits an account with amount minor units from outside the ledger.
func (c *Client) Deposit(ctx context.Context, accountID string, amount int64, options ...CallOption) (*pb.WriteResponse, error) {
	collected := collectOptions(options)
	request := &pb.DepositRequest{AccountId: accountID, Id: collected.id, Amount: amount}
	request.Reference, request.Metadata = collected.reference, collected.metadata
	return c.executeWrite(ctx, collected, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: request}})
}

// Withdraw debits an account by amount minor units, which leave the ledger.
func (c *Client) Withdraw(ctx context.Context, accountID string, amount int64, options ...CallOption) (*pb.WriteResponse, error) {
	collected := collectOptions(options)
	request := &pb.WithdrawRequest{AccountId: accountID, Id: collected.id, Amount: amount, LocalOnly: collected.localOnly}
	request.Reference, request.Metadata = collected.reference, collected.metadata
	return c.executeWrite(ctx, collected, &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: request}})
}

// Transfer moves amount minor units from the account payerID to the account payeeID.
func (c *Client) Transfer(
	ctx context.Context, payerID, payeeID string, amount int64, options ...CallOption,
) (*pb.WriteResponse, error) {
	return c.executeTransfer(ctx, &pb.TransferRequest{AccountId: payerID, To: payeeID, Amount: amount}, options)
}

// TransferToPayees pays several accounts from the account payerID, atomically.
func (c *Client) TransferToPayees(
	ctx context.Context, payerID string, payees []*pb.Payee, options ...CallOption,
) (*pb.WriteResponse, error) {
	return c.executeTransfer(ctx, &pb.TransferRequest{AccountId: payerID, Payees: payees}, options)
}

func (c *Client) executeTransfer(
	ctx context.Context, request *pb.TransferRequest, options []CallOption,
) (*pb.WriteResponse, error) {
	collected := collectOptions(options)
	request.Id, request.LocalOnly = collected.id, collected.localOnly
	request.Reference, request.Metadata = collected.reference, collected.metadata
	return c.executeWrite(ctx, collected, &pb.Operation{Request: &pb.Operation_Transfer{Transfer: request}})
}

// GetAccount reads one account, linearizably within the region unless [WithSessionConsistency] or [WithAllowPendingCredits] is given.
func (c *Client) GetAccount(ctx context.Context, id string, options ...CallOption) (*pb.Account, error) {
	collected := collectOptions(options)
	request := &pb.GetAccountRequest{Id: id, AllowPendingCredits: collected.allowPendingCredits, Consistency: collected.consistency}
	result, err := c.executeOperation(ctx, collected, &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: request}})
	return result.GetAccount(), err
}

// GetPayment returns the outcome of a payment. accountID is the account that it debits, or that a deposit credits.
// It is a read, so its error is nil for a refused payment too: check the status.
// [ErrNotFound] does not rule out that an attempt still in flight takes effect later; only repeating the write does.
func (c *Client) GetPayment(ctx context.Context, accountID, paymentID string, options ...CallOption) (*pb.Payment, error) {
	collected := collectOptions(options)
	request := &pb.GetPaymentRequest{AccountId: accountID, PaymentId: paymentID, MatchAnyRegion: collected.matchAnyRegion}
	result, err := c.executeOperation(ctx, collected, &pb.Operation{
		Request: &pb.Operation_GetPayment{GetPayment: request},
	})
	return result.GetPayment(), err
}

// executeWrite submits one write and waits for it. The error is nil only if the write is confirmed.
func (c *Client) executeWrite(ctx context.Context, options callOptions, request *pb.Operation) (*pb.WriteResponse, error) {
	if options.hasID && options.id == "" && request.GetCreateAccount() == nil {
		return nil, fmt.Errorf(`%w: WithID is "", expected <region>.<name>; omit the option for a new ID`, ErrInvalid)
	}
	if options.matchAnyRegion && !request.SetMatchAnyRegion() {
		return nil, fmt.Errorf("%w: WithMatchAnyRegion applies only to payments, holds and their follow-ups", ErrInvalid)
	}
	if options.durability != OneRegion {
		request.SetDurability(options.durability)
	}
	if !options.hasID && request.GetCreateAccount() == nil {
		options.SubmitOptions = c.waitForRegion(ctx, options.SubmitOptions)
	}
	result, err := c.executeOperation(ctx, options, request)
	response := result.GetWrite()
	if response.GetStatus() == Refused {
		refusal := &RefusedError{ID: response.GetId(), Reason: response.GetReason()}
		if transaction := response.GetTransaction(); transaction != nil {
			refusal.Leg = transaction.RefusedLeg
		}
		return response, refusal
	}
	return response, err
}

// executeOperation submits one operation and waits for it.
func (c *Client) executeOperation(ctx context.Context, options callOptions, request *pb.Operation) (*pb.Result, error) {
	var result *pb.Result
	completion := make(chan error, 1)
	c.Submit(ctx, []*pb.Operation{request}, options.SubmitOptions, func(_ int, answer *pb.Result, err error) {
		result = answer
		completion <- err
	})
	err := <-completion
	return result, err
}
