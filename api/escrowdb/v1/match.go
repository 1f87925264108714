package escrowdbv1

import (
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// findRequestField returns the request in x and its field with the given name. The field is nil if there is none.
func (x *Operation) findRequestField(name protoreflect.Name) (protoreflect.Message, protoreflect.FieldDescriptor) {
	operation := x.ProtoReflect()
	variant := operation.WhichOneof(operation.Descriptor().Oneofs().ByName("request"))
	if variant == nil {
		return nil, nil
	}
	request := operation.Get(variant).Message()
	if !request.IsValid() {
		request = operation.Mutable(variant).Message()
	}
	return request, variant.Message().Fields().ByName(name)
}

// GetMatchAnyRegion reports whether the request in x has match_any_region. The SDK calls it for every operation, so it uses no reflection.
func (x *Operation) GetMatchAnyRegion() bool {
	switch request := x.GetRequest().(type) {
	case *Operation_Transfer:
		return request.Transfer.GetMatchAnyRegion()
	case *Operation_CreateTransaction:
		return request.CreateTransaction.GetMatchAnyRegion()
	case *Operation_Deposit:
		return request.Deposit.GetMatchAnyRegion()
	case *Operation_Withdraw:
		return request.Withdraw.GetMatchAnyRegion()
	case *Operation_CreateHold:
		return request.CreateHold.GetMatchAnyRegion()
	case *Operation_AdjustHold:
		return request.AdjustHold.GetMatchAnyRegion()
	case *Operation_CaptureHold:
		return request.CaptureHold.GetMatchAnyRegion()
	case *Operation_VoidHold:
		return request.VoidHold.GetMatchAnyRegion()
	case *Operation_Refund:
		return request.Refund.GetMatchAnyRegion()
	case *Operation_GetPayment:
		return request.GetPayment.GetMatchAnyRegion()
	default:
		return false
	}
}

// SetMatchAnyRegion sets match_any_region in the request in x, and reports whether that has the field.
func (x *Operation) SetMatchAnyRegion() bool {
	request, field := x.findRequestField("match_any_region")
	if field != nil {
		request.Set(field, protoreflect.ValueOfBool(true))
	}
	return field != nil
}

// CloneWithPrefix returns a copy of the write x whose ID, and that of the hold or payment that it follows, have the prefix of region.
func (x *Operation) CloneWithPrefix(region string) *Operation {
	clone := proto.CloneOf(x)
	for _, fieldName := range [...]protoreflect.Name{"id", "hold_id", "payment_id"} {
		if request, field := clone.findRequestField(fieldName); field != nil {
			if _, name, hasPrefix := strings.Cut(request.Get(field).String(), "."); hasPrefix {
				request.Set(field, protoreflect.ValueOfString(region+"."+name))
			}
		}
	}
	return clone
}

// GetDecidedRequest returns the request that the answer is about. With match_any_region, that has the prefix of the answer's ID.
// So has a retry without the option, if an attempt with it was matched to another ID.
func (x *AnsweredWrite) GetDecidedRequest() *Operation {
	region, _, hasPrefix := strings.Cut(x.GetAnswer().GetId(), ".")
	if !hasPrefix || x.GetRequest() == nil {
		return x.GetRequest()
	}
	if request, field := x.Request.findRequestField("id"); field == nil ||
		!x.Request.GetMatchAnyRegion() && strings.HasPrefix(request.Get(field).String(), region+".") {
		return x.Request
	}
	if decided := x.Request.CloneWithPrefix(region); decided.SetMatchAnyRegion() {
		return decided
	}
	return x.Request
}
