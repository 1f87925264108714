package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

// Limits on holds, references and metadata.
const (
	DefaultHoldTimeout = 7 * 24 * time.Hour
	MaxHoldTimeout     = 366 * 24 * time.Hour

	MaxReferenceSize   = 256
	MaxMetadataEntries = 16
	MaxMetadataKeySize = 64
	// MaxMetadataSize limits the sum over all keys and values.
	MaxMetadataSize = 1024
)

// ConvertCreateHold converts to a HOLD request.
func (c *Converter) ConvertCreateHold(source *pb.CreateHoldRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_HOLD, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	target.Payees = []*pb.Payee{{To: source.GetTo(), Amount: source.GetAmount()}}
	if err := validateHoldTimeout("timeout", source.GetTimeout()); err != nil {
		return err
	}
	target.Terms = &wire.Terms{HoldTimeout: int64(cmp.Or(source.GetTimeout().AsDuration(), DefaultHoldTimeout))}
	if err := c.validatePayment(source, target); err != nil {
		return err
	}
	return c.validatePayee(target.Account, target.Payees[0])
}

// validateHoldTimeout accepts nil.
func validateHoldTimeout(field string, timeout *durationpb.Duration) error {
	if duration := timeout.AsDuration(); timeout != nil && (!timeout.IsValid() || duration <= 0 || duration > MaxHoldTimeout) {
		return newFieldError(field, formatDuration(timeout), "expected a positive duration such as \"600s\", at most %.0fs", MaxHoldTimeout.Seconds())
	}
	return nil
}

// formatDuration returns value as JSON writes it. AsDuration would saturate at 292 years.
func formatDuration(value *durationpb.Duration) string {
	text, err := protojson.Marshal(value)
	if err != nil {
		return fmt.Sprintf("seconds: %d, nanos: %d", value.Seconds, value.Nanos)
	}
	return strings.Trim(string(text), `"`)
}

// ConvertAdjustHold converts to an ADJUST_HOLD request.
func (c *Converter) ConvertAdjustHold(source *pb.AdjustHoldRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_ADJUST_HOLD, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	target.Terms = &wire.Terms{RelatedId: source.GetHoldId(), HoldTimeout: int64(source.GetTimeout().AsDuration())}
	return cmp.Or(c.validatePayment(source, target), c.validateRelatedID("hold_id", target), validateHoldTimeout("timeout", source.GetTimeout()))
}

// ConvertCaptureHold converts to a CAPTURE request.
func (c *Converter) ConvertCaptureHold(source *pb.CaptureHoldRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_CAPTURE, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	target.Terms = &wire.Terms{RelatedId: source.GetHoldId(), KeepOpen: source.GetKeepOpen(), AllowExcess: source.GetAllowExcess()}
	if len(source.GetPayees()) > 0 {
		if err := c.convertPayees(source.Payees, target); err != nil {
			return err
		}
		if source.Amount != 0 && source.Amount != target.Amount {
			return newFieldError("amount", source.Amount, "expected %d, the sum over payees, which must include the hold's payee", target.Amount)
		}
	}
	if err := c.validatePayment(source, target); err != nil {
		return err
	}
	return c.validateRelatedID("hold_id", target)
}

// ConvertVoidHold converts to a VOID request.
func (c *Converter) ConvertVoidHold(source *pb.VoidHoldRequest, target *wire.Request) error {
	target.Operation, target.Terms = wire.Operation_VOID, &wire.Terms{RelatedId: source.GetHoldId(), AllowMissing: source.GetAllowMissing()}
	target.Account, target.PaymentId = source.GetAccountId(), source.GetId()
	if err := c.validateRepeatableWrite(source, target); err != nil {
		return err
	}
	if source.AllowMissing && source.Id == source.HoldId {
		return newFieldError("id", source.Id, "the void's ID must differ from hold_id")
	}
	_, name := ids.Split(source.Id)
	if _, holdName := ids.Split(source.HoldId); source.AllowMissing && source.MatchAnyRegion && name == holdName {
		return newFieldError("id", source.Id, "with match_any_region, the void's name must differ from that in hold_id")
	}
	return c.validateRelatedID("hold_id", target)
}

// ConvertRefund converts to a REFUND request.
func (c *Converter) ConvertRefund(source *pb.RefundRequest, target *wire.Request) error {
	target.Operation, target.LocalOnly = wire.Operation_REFUND, source.GetLocalOnly()
	target.Account, target.PaymentId, target.Amount = source.GetAccountId(), source.GetId(), source.GetAmount()
	target.Payees = []*pb.Payee{{To: source.GetPayer(), Amount: source.GetAmount()}}
	target.Terms = &wire.Terms{RelatedId: source.GetPaymentId()}
	if err := c.validatePayment(source, target); err != nil {
		return err
	}
	if err := c.validateID("payer", source.Payer); err != nil {
		return err
	}
	if source.Payer == target.Account {
		return newFieldError("payer", source.Payer, "the payer must differ from the account that refunds")
	}
	return c.validateRelatedID("payment_id", target)
}

// ConvertFreezeAccount converts to a FREEZE request.
func (c *Converter) ConvertFreezeAccount(source *pb.FreezeRequest, target *wire.Request) error {
	target.Operation, target.Account, target.PaymentId = wire.Operation_FREEZE, source.GetAccountId(), source.GetId()
	return c.validateWrite(source, target)
}

// ConvertUnfreezeAccount converts to an UNFREEZE request.
func (c *Converter) ConvertUnfreezeAccount(source *pb.UnfreezeRequest, target *wire.Request) error {
	target.Operation, target.Account, target.PaymentId = wire.Operation_UNFREEZE, source.GetAccountId(), source.GetId()
	// An empty freeze_id is rejected, so that an unset variable in a caller does not lift another freeze.
	if source != nil && source.FreezeId != nil {
		if err := c.validateID("freeze_id", source.GetFreezeId()); err != nil {
			return err
		}
		target.Terms = &wire.Terms{RelatedId: source.GetFreezeId()}
	}
	return c.validateWrite(source, target)
}

// ConvertGetHold converts to a GET_HOLD request.
func (c *Converter) ConvertGetHold(source *pb.GetHoldRequest, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_GET_HOLD, source.GetAccountId()
	target.Terms = &wire.Terms{RelatedId: source.GetHoldId()}
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	return c.validateID("hold_id", source.HoldId)
}

// validateRelatedID checks that one region owns both the request and the hold or payment that it follows.
func (c *Converter) validateRelatedID(field string, request *wire.Request) error {
	relatedID := request.Terms.RelatedId
	if err := c.validateID(field, relatedID); err != nil {
		return err
	}
	owner, _ := ids.Split(relatedID)
	if region, _ := ids.Split(request.PaymentId); region != owner && !request.Terms.MatchAnyRegion {
		return newFieldError("id", request.PaymentId, "expected the prefix %q, since that region owns %s %q", owner, field, relatedID)
	}
	return nil
}

// annotated is a request with the fields that every write has.
type annotated interface {
	GetReference() string
	GetMetadata() map[string]string
	GetDurability() pb.Durability
}

// repeatable is a request that a payment scheme may repeat to another region.
type repeatable interface {
	annotated
	GetMatchAnyRegion() bool
}

// convertCommonFields validates the durability, reference and metadata of source, and stores them in target.
func convertCommonFields(source annotated, target *wire.Request) error {
	switch durability := source.GetDurability(); durability {
	case pb.Durability_one_region:
	case pb.Durability_two_regions:
		target.EnsureTerms().NeedsTwoRegions = true
	default:
		return newFieldError("durability", durability, "expected one_region or two_regions")
	}
	return convertAnnotation(source, target)
}

// convertAnnotation validates the reference and metadata of source, and stores them in target.
func convertAnnotation(source annotated, target *wire.Request) error {
	reference, metadata := source.GetReference(), source.GetMetadata()
	if reference == "" && len(metadata) == 0 {
		return nil
	}
	if err := ValidateAnnotation(reference, metadata); err != nil {
		return err
	}
	target.EnsureTerms().Annotation = annotation.Encode(reference, metadata)
	return nil
}

// ValidateAnnotation returns an INVALID_ARGUMENT status if reference or metadata is not UTF-8, or exceeds a limit.
func ValidateAnnotation(reference string, metadata map[string]string) error {
	switch {
	case len(reference) > MaxReferenceSize || !utf8.ValidString(reference):
		return newFieldError("reference", reference, "expected at most %d bytes of UTF-8, got %d bytes", MaxReferenceSize, len(reference))
	case len(metadata) > MaxMetadataEntries:
		return newFieldError("metadata length", len(metadata), "the limit is %d", MaxMetadataEntries)
	}
	size := 0
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		if key == "" || len(key) > MaxMetadataKeySize || !utf8.ValidString(key) {
			return newFieldError("metadata key", key, "expected 1 to %d bytes of UTF-8", MaxMetadataKeySize)
		}
		if !utf8.ValidString(metadata[key]) {
			return newFieldError("metadata["+key+"]", metadata[key], "expected UTF-8")
		}
		size += len(key) + len(metadata[key])
	}
	if size > MaxMetadataSize {
		return newFieldError("metadata size", size, "keys and values may have %d bytes in total", MaxMetadataSize)
	}
	return nil
}
