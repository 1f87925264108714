package server

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/wire"
)

// Limits on one request.
const (
	MaxPayees       = 32
	MaxBatchGetIDs  = 1000
	MaxPageSize     = 1000
	DefaultPageSize = 100
)

// Converter validates API messages and converts them to wire.Request, and converts wire.Response back.
//
// Each Convert method fills target, except for its token and timeout, or returns an INVALID_ARGUMENT status that names
// the field and the value. The caller allocates target, so that a batch needs one allocation for all its requests.
type Converter struct {
	cluster *config.Cluster
	region  int
	// ownOrigin is that of the consistency tokens of region.
	ownOrigin token.Origin
	// running, if set, has the successors of cluster. A restore of another region changes the meaning of its tokens.
	running *atomic.Pointer[config.Cluster]
	// isGateway means that the node goes on serving after a restore of its own region.
	isGateway bool
}

// NewConverter returns the Converter for a node of the region with the given index.
func NewConverter(cluster *config.Cluster, region int) *Converter {
	return &Converter{cluster: cluster, region: region, ownOrigin: cluster.GetTokenOrigin(region)}
}

// ConvertOperation converts one operation of an Execute stream.
func (c *Converter) ConvertOperation(source *pb.Operation, target *wire.Request) error {
	switch request := source.GetRequest().(type) {
	case *pb.Operation_CreateAccount:
		return c.ConvertCreateAccount(request.CreateAccount, target)
	case *pb.Operation_Deposit:
		return c.ConvertDeposit(request.Deposit, target)
	case *pb.Operation_Withdraw:
		return c.ConvertWithdraw(request.Withdraw, target)
	case *pb.Operation_Transfer:
		return c.ConvertTransfer(request.Transfer, target)
	case *pb.Operation_CreateTransaction:
		return c.ConvertCreateTransaction(request.CreateTransaction, target)
	case *pb.Operation_CreateHold:
		return c.ConvertCreateHold(request.CreateHold, target)
	case *pb.Operation_AdjustHold:
		return c.ConvertAdjustHold(request.AdjustHold, target)
	case *pb.Operation_CaptureHold:
		return c.ConvertCaptureHold(request.CaptureHold, target)
	case *pb.Operation_VoidHold:
		return c.ConvertVoidHold(request.VoidHold, target)
	case *pb.Operation_Refund:
		return c.ConvertRefund(request.Refund, target)
	case *pb.Operation_FreezeAccount:
		return c.ConvertFreezeAccount(request.FreezeAccount, target)
	case *pb.Operation_UnfreezeAccount:
		return c.ConvertUnfreezeAccount(request.UnfreezeAccount, target)
	case *pb.Operation_CloseAccount:
		return c.ConvertCloseAccount(request.CloseAccount, target)
	case *pb.Operation_SetRightsRegions:
		return c.ConvertSetRightsRegions(request.SetRightsRegions, target)
	case *pb.Operation_GetAccount:
		return c.ConvertGetAccount(request.GetAccount, target)
	case *pb.Operation_GetPayment:
		return c.ConvertGetPayment(request.GetPayment, target)
	default:
		return newFieldError("request", "", "expected one of the operations that this server supports")
	}
}

// ConvertCreateAccount converts to an OPEN request.
func (c *Converter) ConvertCreateAccount(source *pb.CreateAccountRequest, target *wire.Request) error {
	target.Operation, target.Frozen = wire.Operation_OPEN, source.GetFrozen()
	target.Account, target.Currency, target.Amount = source.GetId(), source.GetCurrency(), source.GetOpeningBalance()
	if err := c.validateID("id", target.Account); err != nil {
		return err
	}
	if !money.IsCurrencyCode(target.Currency) {
		return newFieldError("currency", target.Currency, "expected three upper-case letters")
	}
	if target.Amount < 0 {
		return newFieldError("opening_balance", target.Amount, "must not be negative")
	}
	if err := c.convertRightsRegions(source.GetRightsRegions(), target); err != nil {
		return err
	}
	return convertCommonFields(source, target)
}

// ConvertDeposit converts to a DEPOSIT request.
func (c *Converter) ConvertDeposit(source *pb.DepositRequest, target *wire.Request) error {
	target.Operation = wire.Operation_DEPOSIT
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	return c.validatePayment(source, target)
}

// ConvertWithdraw converts to a WITHDRAW request.
func (c *Converter) ConvertWithdraw(source *pb.WithdrawRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_WITHDRAW, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	return c.validatePayment(source, target)
}

// ConvertTransfer converts to a TRANSFER request. For a source with `to`, it fills target.Payees in place if the caller
// has allocated one payee there.
func (c *Converter) ConvertTransfer(source *pb.TransferRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_TRANSFER, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	if len(source.GetPayees()) == 0 {
		if len(target.Payees) != 1 {
			target.Payees = []*pb.Payee{{}}
		}
		target.Payees[0].To, target.Payees[0].Amount = source.GetTo(), source.GetAmount()
		if err := c.validatePayment(source, target); err != nil {
			return err
		}
		return c.validatePayee(target.Account, target.Payees[0])
	}
	switch {
	case source.To != "":
		return newFieldError("to", source.To, "set either to and amount, or payees")
	case source.Amount != 0:
		return newFieldError("amount", source.Amount, "set either to and amount, or payees")
	}
	if err := c.convertPayees(source.Payees, target); err != nil {
		return err
	}
	return c.validatePayment(source, target)
}

// convertPayees sets target.Payees, and target.Amount to their sum.
func (c *Converter) convertPayees(payees []*pb.Payee, target *wire.Request) error {
	if len(payees) > MaxPayees {
		return newFieldError("payees length", len(payees), "the limit is %d", MaxPayees)
	}
	target.Payees, target.Amount = payees, 0
	for index, payee := range payees {
		if err := c.validateListedPayee(target, index); err != nil {
			field := fmt.Sprintf("payees[%d]", index)
			details := &pb.ErrorDetails{Cause: pb.ErrorCause_invalid_field, Field: field + "." + pb.FindErrorDetails(err).GetField()}
			return keepRegionCount(err, &detailedError{codes.InvalidArgument, field + ": " + err.Error(), details})
		}
		target.Amount += payee.Amount
	}
	return nil
}

// ConvertGetAccount converts to a GET_ACCOUNT request.
func (c *Converter) ConvertGetAccount(source *pb.GetAccountRequest, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_GET_ACCOUNT, source.GetId()
	target.AllowPendingCredits = source.GetAllowPendingCredits()
	switch consistency := source.GetConsistency(); {
	case consistency == pb.Consistency_linearizable:
	case consistency != pb.Consistency_session:
		return newFieldError("consistency", consistency, "expected linearizable or session")
	case target.AllowPendingCredits:
		return newFieldError("allow_pending_credits", true, "omit it with consistency=session, which waits only for the credits of its token")
	default:
		target.Session = new(wire.SessionRead)
	}
	return c.validateID("id", target.Account)
}

// ConvertBatchGetAccounts converts to a GET_SNAPSHOT request.
func (c *Converter) ConvertBatchGetAccounts(source *pb.BatchGetAccountsRequest, target *wire.Request) error {
	target.Operation, target.Accounts = wire.Operation_GET_SNAPSHOT, source.GetIds()
	if len(target.Accounts) == 0 || len(target.Accounts) > MaxBatchGetIDs {
		return newFieldError("ids length", len(target.Accounts), "expected 1 to %d", MaxBatchGetIDs)
	}
	for index, id := range target.Accounts {
		if err := c.checkID(id); err != nil {
			return keepRegionCount(err, newFieldError(fmt.Sprintf("ids[%d]", index), id, "%v", err))
		}
	}
	return nil
}

// ConvertGetPayment converts to a GET_PAYMENT request.
func (c *Converter) ConvertGetPayment(source *pb.GetPaymentRequest, target *wire.Request) error {
	target.Operation = wire.Operation_GET_PAYMENT
	if target.Account, target.PaymentId = source.GetAccountId(), source.GetPaymentId(); source.GetMatchAnyRegion() {
		target.EnsureTerms().MatchAnyRegion = true
	}
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	return c.validateLookupID(target.PaymentId)
}

// ConvertListEntries converts to a LIST_ENTRIES request.
func (c *Converter) ConvertListEntries(source *pb.ListEntriesRequest, target *wire.Request) error {
	target.Operation, target.Account, target.NewestFirst = wire.Operation_LIST_ENTRIES, source.GetAccountId(), source.GetNewestFirst()
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	var err error
	if target.PageSize, err = convertPageSize(source.GetPageSize(), DefaultPageSize, MaxPageSize); err != nil {
		return err
	}
	target.PageStart, err = c.parsePageToken(target, source.GetPageToken())
	return err
}

// ConvertGetAudit converts to an AUDIT request.
func (c *Converter) ConvertGetAudit(source *pb.GetAuditRequest, target *wire.Request) (err error) {
	if target.Operation = wire.Operation_AUDIT; source.GetTime() != nil {
		target.CutOff = &wire.CutOff{Requested: source.Time}
		target.CutOff.Timestamp, err = convertTime("time", source.Time)
	}
	return err
}

// ConvertGetStatus converts to a STATUS request.
func (c *Converter) ConvertGetStatus(message *pb.GetStatusRequest, target *wire.Request) error {
	const maxHotAccountCount = 100
	if message.GetHotAccountCount() > maxHotAccountCount {
		return newFieldError("hot_account_count", message.GetHotAccountCount(), "the limit is %d", maxHotAccountCount)
	}
	target.Operation, target.PageSize = wire.Operation_STATUS, message.GetHotAccountCount()
	return nil
}

// validateWrite checks the IDs of request, and adds the fields of source that every write has.
func (c *Converter) validateWrite(source annotated, request *wire.Request) error {
	if err := c.validateID("account_id", request.Account); err != nil {
		return err
	}
	if err := c.validateID("id", request.PaymentId); err != nil {
		return err
	}
	return convertCommonFields(source, request)
}

// validateRepeatableWrite is validateWrite for the writes that have match_any_region.
func (c *Converter) validateRepeatableWrite(source repeatable, request *wire.Request) error {
	if source.GetMatchAnyRegion() {
		request.EnsureTerms().MatchAnyRegion = true
	}
	return c.validateWrite(source, request)
}

func (c *Converter) validatePayment(source repeatable, request *wire.Request) error {
	if err := c.validateRepeatableWrite(source, request); err != nil {
		return err
	}
	return validateAmount(request.Amount)
}

// validateListedPayee checks request.Payees[index], given that request.Amount is the sum over the preceding payees.
func (c *Converter) validateListedPayee(request *wire.Request, index int) error {
	payee := request.Payees[index]
	if err := c.validatePayee(request.Account, payee); err != nil {
		return err
	}
	for previousIndex, previous := range request.Payees[:index] {
		if previous.To == payee.To {
			return newFieldError("to", payee.To, "duplicates payees[%d]", previousIndex)
		}
	}
	if payee.Amount > math.MaxInt64-request.Amount {
		return newFieldError("amount", payee.Amount, "the sum over payees exceeds %d", int64(math.MaxInt64))
	}
	return nil
}

func (c *Converter) validatePayee(payer string, payee *pb.Payee) error {
	if err := c.validateID("to", payee.GetTo()); err != nil {
		return err
	}
	if payee.To == payer {
		return newFieldError("to", payee.To, "the payee must differ from the payer")
	}
	return validateAmount(payee.Amount)
}

func validateAmount(amount int64) error {
	if amount <= 0 {
		return newFieldError("amount", amount, "must be positive")
	}
	return nil
}

func (c *Converter) validateID(field, id string) error {
	if err := c.checkID(id); err != nil {
		return keepRegionCount(err, newFieldError(field, id, "%v", err))
	}
	return nil
}

func (c *Converter) checkID(id string) error {
	region, name := ids.Split(id)
	if err := ids.ValidateName(name); err != nil {
		return err
	}
	cluster := c.getRunningCluster()
	if _, found := cluster.FindCommittedRegion(region); found {
		return nil
	}
	return dependOnRegions(fmt.Errorf("unknown region prefix, expected one of %s", c.formatRegionNames()), cluster)
}

func (c *Converter) formatRegionNames() string {
	names := make([]string, len(c.getRunningCluster().ListCommittedRegions()))
	for index := range names {
		names[index] = c.getRunningCluster().Regions[index].Name
	}
	return strings.Join(names, ", ")
}
