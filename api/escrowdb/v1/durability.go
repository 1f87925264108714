package escrowdbv1

import "google.golang.org/protobuf/reflect/protoreflect"

// GetDurability returns the durability of the write in x, or one_region for a read.
func (x *Operation) GetDurability() Durability {
	switch request := x.GetRequest().(type) {
	case *Operation_Transfer:
		return request.Transfer.GetDurability()
	case *Operation_CreateTransaction:
		return request.CreateTransaction.GetDurability()
	case *Operation_CreateAccount:
		return request.CreateAccount.GetDurability()
	case *Operation_Deposit:
		return request.Deposit.GetDurability()
	case *Operation_Withdraw:
		return request.Withdraw.GetDurability()
	case *Operation_CreateHold:
		return request.CreateHold.GetDurability()
	case *Operation_AdjustHold:
		return request.AdjustHold.GetDurability()
	case *Operation_CaptureHold:
		return request.CaptureHold.GetDurability()
	case *Operation_VoidHold:
		return request.VoidHold.GetDurability()
	case *Operation_Refund:
		return request.Refund.GetDurability()
	case *Operation_FreezeAccount:
		return request.FreezeAccount.GetDurability()
	case *Operation_UnfreezeAccount:
		return request.UnfreezeAccount.GetDurability()
	case *Operation_CloseAccount:
		return request.CloseAccount.GetDurability()
	case *Operation_SetRightsRegions:
		return request.SetRightsRegions.GetDurability()
	default:
		return Durability_one_region
	}
}

// SetDurability sets the durability of the write in x. It does not change a read.
func (x *Operation) SetDurability(durability Durability) {
	if request, field := x.findRequestField("durability"); field != nil {
		request.Set(field, protoreflect.ValueOfEnum(durability.Number()))
	}
}
