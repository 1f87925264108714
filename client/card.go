package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// DefaultHoldTimeout is the timeout that the API selects for a hold without one.
const DefaultHoldTimeout = 7 * 24 * time.Hour

// WithKeepOpen keeps the rest of a hold for later captures. By default a capture releases it.
func WithKeepOpen() CallOption { return func(o *callOptions) { o.keepOpen = true } }

// CreateHold reserves amount minor units of the account payerID for the account payeeID, until it is captured or
// voided, or timeout has passed. timeout must be positive. The response's ID identifies the hold.
func (c *Client) CreateHold(
	ctx context.Context, payerID, payeeID string, amount int64, timeout time.Duration, options ...CallOption,
) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	request := &pb.CreateHoldRequest{
		AccountId: payerID, Id: o.id, To: payeeID, Amount: amount, LocalOnly: o.localOnly, Reference: o.reference, Metadata: o.metadata,
		Timeout: durationpb.New(timeout),
	}
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: request}})
}

// WithHoldTimeout makes [Client.AdjustHold] restart the hold with a positive timeout. By default it keeps its deadline.
func WithHoldTimeout(timeout time.Duration) CallOption {
	return func(o *callOptions) { o.holdTimeout = durationpb.New(timeout) }
}

// AdjustHold raises or lowers an open hold to a total of amount minor units, which includes its captures. The adjustment's ID
// must have the prefix of holdID, as a minted one does.
func (c *Client) AdjustHold(ctx context.Context, payerID, holdID string, amount int64, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_AdjustHold{AdjustHold: &pb.AdjustHoldRequest{
		AccountId: payerID, HoldId: holdID, Id: o.id, Amount: amount, Timeout: o.holdTimeout, LocalOnly: o.localOnly,
		Reference: o.reference, Metadata: o.metadata,
	}}})
}

// WithAllowExcess lets a capture take what its hold lacks from the available balance, also after the hold's expiry.
func WithAllowExcess() CallOption { return func(o *callOptions) { o.allowExcess = true } }

// CaptureHold pays amount minor units of a hold to its payee. The capture's ID must have the prefix of holdID, as a
// minted one does.
func (c *Client) CaptureHold(
	ctx context.Context, payerID, holdID string, amount int64, options ...CallOption,
) (*pb.WriteResponse, error) {
	return c.executeCapture(ctx, &pb.CaptureHoldRequest{AccountId: payerID, HoldId: holdID, Amount: amount}, options)
}

// CaptureHoldToPayees is [Client.CaptureHold] for the sum over payees, which must include the hold's payee.
func (c *Client) CaptureHoldToPayees(
	ctx context.Context, payerID, holdID string, payees []*pb.Payee, options ...CallOption,
) (*pb.WriteResponse, error) {
	return c.executeCapture(ctx, &pb.CaptureHoldRequest{AccountId: payerID, HoldId: holdID, Payees: payees}, options)
}

func (c *Client) executeCapture(ctx context.Context, request *pb.CaptureHoldRequest, options []CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	request.Id, request.Reference, request.Metadata = o.id, o.reference, o.metadata
	// local_only is part of the body, and programs that pass it to every call must keep getting the answer to a repeated capture.
	request.KeepOpen, request.AllowExcess, request.LocalOnly = o.keepOpen, o.allowExcess, o.localOnly && o.allowExcess
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_CaptureHold{CaptureHold: request}})
}

// WithAllowMissing confirms a void whose hold has not arrived. That hold is then refused with hold_closed.
// It also voids a hold that has expired or has nothing left, so that no capture with [WithAllowExcess] can follow.
func WithAllowMissing() CallOption { return func(o *callOptions) { o.allowMissing = true } }

// VoidHold releases the rest of a hold. The void's ID must have the prefix of holdID, as a minted one does.
func (c *Client) VoidHold(ctx context.Context, payerID, holdID string, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_VoidHold{VoidHold: &pb.VoidHoldRequest{
		AccountId: payerID, HoldId: holdID, Id: o.id, AllowMissing: o.allowMissing, Reference: o.reference, Metadata: o.metadata,
	}}})
}

// GetHold returns the state of a confirmed hold in the client's region.
func (c *Client) GetHold(ctx context.Context, payerID, holdID string, options ...CallOption) (*pb.Hold, error) {
	request := &pb.GetHoldRequest{AccountId: payerID, HoldId: holdID}
	return callUnary(ctx, c, pb.LedgerClient.GetHold, request, c.options.AttemptTimeout, options)
}

// Refund returns amount minor units from the account payeeID to the account payerID, which paid them with the transfer
// or capture paymentID. The refund's ID must have the prefix of paymentID, as a minted one does.
func (c *Client) Refund(
	ctx context.Context, payeeID, payerID, paymentID string, amount int64, options ...CallOption,
) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_Refund{Refund: &pb.RefundRequest{
		AccountId: payeeID, Id: o.id, Payer: payerID, PaymentId: paymentID, Amount: amount, LocalOnly: o.localOnly,
		Reference: o.reference, Metadata: o.metadata,
	}}})
}

// FreezeAccount makes an account refuse new debits. The response's Regions tells where that is in effect already.
func (c *Client) FreezeAccount(ctx context.Context, accountID string, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_FreezeAccount{FreezeAccount: &pb.FreezeRequest{
		AccountId: accountID, Id: o.id, Reference: o.reference, Metadata: o.metadata,
	}}})
}

// WithFreezeID names the freeze that [Client.UnfreezeAccount] lifts. It is part of the write's body.
func WithFreezeID(freezeID string) CallOption { return func(o *callOptions) { o.freezeID = &freezeID } }

// UnfreezeAccount lifts the freeze that [WithFreezeID] names. Without that option it lifts the account's only freeze,
// and is refused with freeze_id_required if there are several.
func (c *Client) UnfreezeAccount(ctx context.Context, accountID string, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_UnfreezeAccount{UnfreezeAccount: &pb.UnfreezeRequest{
		AccountId: accountID, Id: o.id, FreezeId: o.freezeID, Reference: o.reference, Metadata: o.metadata,
	}}})
}
