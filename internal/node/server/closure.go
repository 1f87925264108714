package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

// closureScope has both, since a closure moves all of an account's money, and stops its debits for good.
const closureScope = config.ScopePayments | config.ScopeFreezes

func (s *service) CloseAccount(ctx context.Context, message *pb.CloseAccountRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, closureScope, message, s.converter.ConvertCloseAccount, s.converter.RenderWrite)
}

// ConvertCloseAccount converts to a CLOSE request.
func (c *Converter) ConvertCloseAccount(source *pb.CloseAccountRequest, target *wire.Request) error {
	target.Operation, target.Account, target.PaymentId = wire.Operation_CLOSE, source.GetAccountId(), source.GetId()
	target.Payees = []*pb.Payee{{To: source.GetSuccessor()}}
	if err := c.validateWrite(source, target); err != nil {
		return err
	}
	if source.GetSuccessor() == target.Account {
		return newFieldError("successor", source.GetSuccessor(), "expected another account than the one to close")
	}
	return c.validateID("successor", source.GetSuccessor())
}

// convertReplayedRequest is ConvertOperation for the request of source, whose ID is that of a forwarding transfer if it has is_forwarding.
func (c *Converter) convertReplayedRequest(source *pb.AnsweredWrite, target *wire.Request) error {
	if !source.GetIsForwarding() {
		return c.ConvertOperation(source.GetDecidedRequest(), target)
	}
	transfer := proto.CloneOf(source.GetRequest().GetTransfer())
	forwardingID := transfer.GetId()
	region, name := ids.Split(forwardingID)
	if !ids.IsForwardingName(name) || transfer.GetMatchAnyRegion() || source.GetAnswer().GetStatus() != pb.Status_confirmed {
		return newFieldError("is_forwarding", true, "expected a confirmed transfer with the id REGION.%sTIMESTAMP, and without match_any_region", ids.ForwardingPrefix)
	}
	transfer.Id = region + ".forwarding"
	err := c.ConvertTransfer(transfer, target)
	target.PaymentId = forwardingID
	return err
}

// validateLookupID is validateID for the payment_id of a read, which may name a forwarding transfer.
func (c *Converter) validateLookupID(paymentID string) error {
	if region, name := ids.Split(paymentID); ids.IsForwardingName(name) && !c.isUnknownRegion(region) {
		return nil
	}
	return c.validateID("payment_id", paymentID)
}
