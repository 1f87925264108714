package main

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/conformance"
)

func (c *openClient) runCall(ctx context.Context, command *conformance.Command, reply *conformance.Reply) error {
	request, options, err := parseRequest(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if command.CancelAfterMs > 0 {
		time.AfterFunc(time.Duration(command.CancelAfterMs)*time.Millisecond, cancel)
	}
	if command.TimeoutMs > 0 {
		ctx, cancel = context.WithTimeout(ctx, time.Duration(command.TimeoutMs)*time.Millisecond)
		defer cancel()
	}
	if command.Command == "list" {
		reply.Items, err = c.listItems(ctx, request, options)
		return err
	}
	response, err := c.callMethod(ctx, request, options)
	if err == nil {
		reply.Response, err = protojson.Marshal(response)
	}
	return err
}

// parseRequest also returns the options that stand for the request's optional fields.
func parseRequest(command *conformance.Command) (request proto.Message, options []client.CallOption, _ error) {
	method := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods().ByName(protoreflect.Name(command.Method))
	if method == nil {
		return nil, nil, fmt.Errorf("method %q is unknown", command.Method)
	}
	requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	if err != nil {
		return nil, nil, err
	}
	request = requestType.New().Interface()
	if err := protojson.Unmarshal(command.Request, request); err != nil {
		return nil, nil, err
	}
	if command.ConsistencyToken != nil {
		options = append(options, client.WithConsistencyToken(*command.ConsistencyToken))
	}
	for field, value := range request.ProtoReflect().Range {
		if option := convertField(request, field.Name(), value); option != nil {
			options = append(options, option)
		}
	}
	return request, options, nil
}

// convertField returns the option for a field that is set, or nil if the field is an argument.
func convertField(request proto.Message, name protoreflect.Name, value protoreflect.Value) client.CallOption {
	switch name {
	case "id":
		return client.WithID(value.String())
	case "reference":
		return client.WithReference(value.String())
	case "freeze_id":
		return client.WithFreezeID(value.String())
	case "durability":
		return client.WithDurability(pb.Durability(value.Enum()))
	case "metadata":
		return client.WithMetadata(request.(interface{ GetMetadata() map[string]string }).GetMetadata())
	case "rights_regions":
		return client.WithRightsRegions(request.(interface{ GetRightsRegions() []string }).GetRightsRegions()...)
	default:
		return map[protoreflect.Name]client.CallOption{
			"local_only": client.WithLocalOnly(), "frozen": client.WithFrozen(), "keep_open": client.WithKeepOpen(),
			"allow_excess": client.WithAllowExcess(), "allow_missing": client.WithAllowMissing(), "match_any_region": client.WithMatchAnyRegion(),
			"allow_pending_credits": client.WithAllowPendingCredits(), "consistency": client.WithSessionConsistency(),
		}[name]
	}
}

func (c *openClient) callMethod(ctx context.Context, request proto.Message, options []client.CallOption) (proto.Message, error) {
	switch r := request.(type) {
	case *pb.CreateAccountRequest:
		return c.CreateAccount(ctx, r.Id, r.Currency, r.OpeningBalance, options...)
	case *pb.DepositRequest:
		return c.Deposit(ctx, r.AccountId, r.Amount, options...)
	case *pb.WithdrawRequest:
		return c.Withdraw(ctx, r.AccountId, r.Amount, options...)
	case *pb.TransferRequest:
		return c.Transfer(ctx, r.AccountId, r.To, r.Amount, options...)
	case *pb.CreateTransactionRequest:
		return c.CreateTransaction(ctx, r.Legs, options...)
	case *pb.CreateHoldRequest:
		return c.CreateHold(ctx, r.AccountId, r.To, r.Amount, r.Timeout.AsDuration(), options...)
	case *pb.AdjustHoldRequest:
		return c.AdjustHold(ctx, r.AccountId, r.HoldId, r.Amount, options...)
	case *pb.CaptureHoldRequest:
		return c.CaptureHold(ctx, r.AccountId, r.HoldId, r.Amount, options...)
	case *pb.VoidHoldRequest:
		return c.VoidHold(ctx, r.AccountId, r.HoldId, options...)
	case *pb.RefundRequest:
		return c.Refund(ctx, r.AccountId, r.Payer, r.PaymentId, r.Amount, options...)
	case *pb.FreezeRequest:
		return c.FreezeAccount(ctx, r.AccountId, options...)
	case *pb.UnfreezeRequest:
		return c.UnfreezeAccount(ctx, r.AccountId, options...)
	case *pb.CloseAccountRequest:
		return c.CloseAccount(ctx, r.AccountId, r.Successor, options...)
	case *pb.SetRightsRegionsRequest:
		return c.SetRightsRegions(ctx, r.AccountId, r.RightsRegions, options...)
	case *pb.PlacementHint:
		return c.SetPlacementHint(ctx, r, options...)
	case *pb.GetAccountRequest:
		return c.GetAccount(ctx, r.Id, options...)
	case *pb.BatchGetAccountsRequest:
		accounts, err := c.BatchGetAccounts(ctx, r.Ids, options...)
		return &pb.BatchGetAccountsResponse{Accounts: accounts}, err
	case *pb.GetPaymentRequest:
		return c.GetPayment(ctx, r.AccountId, r.PaymentId, options...)
	case *pb.GetHoldRequest:
		return c.GetHold(ctx, r.AccountId, r.HoldId, options...)
	case *pb.GetBalanceRequest:
		return c.GetBalance(ctx, r.AccountId, r.Time.AsTime(), options...)
	case *pb.ListEntriesRequest:
		return c.ListEntries(ctx, r, options...)
	case *pb.ListHoldsRequest:
		return c.ListHolds(ctx, r, options...)
	case *pb.ListRefundsRequest:
		return c.ListRefunds(ctx, r, options...)
	case *pb.GetStatementRequest:
		return c.GetStatement(ctx, r, options...)
	case *pb.ListAccountsRequest:
		return c.ListAccounts(ctx, r, options...)
	case *pb.ListChangesRequest:
		return c.ListChanges(ctx, r, options...)
	case *pb.GetAuditRequest:
		return c.GetAudit(ctx, options...)
	case *pb.ListConfigurationChangesRequest:
		changes, err := c.ListConfigurationChanges(ctx, options...)
		return &pb.ListConfigurationChangesResponse{Changes: changes}, err
	case *pb.ReplayWritesRequest:
		results, err := c.ReplayWrites(ctx, r.Writes, options...)
		return &pb.ReplayWritesResponse{Results: results}, err
	default:
		return c.callNode(ctx, request)
	}
}

// callNode runs the methods for which the SDK's user chooses the node.
func (c *openClient) callNode(ctx context.Context, request proto.Message) (response proto.Message, err error) {
	nodes := c.endpoints.Regions[c.GetRegion()].Nodes
	err = client.CallNode(ctx, c.endpoints, nodes[len(nodes)-1].GRPC, func(ctx context.Context, node pb.LedgerClient) (err error) {
		switch r := request.(type) {
		case *pb.GetStatusRequest:
			response, err = node.GetStatus(ctx, r)
		case *pb.GetGatewayRoutesRequest:
			response, err = node.GetGatewayRoutes(ctx, r)
		case *pb.GetConfigurationRequest:
			response, err = node.GetConfiguration(ctx, r)
		case *pb.Configuration:
			response, err = node.ApplyConfiguration(ctx, r)
		case *pb.ReadStreamRequest:
			response, err = node.ReadStream(ctx, r)
		default:
			err = fmt.Errorf("the driver has no call for %T", request)
		}
		return err
	})
	return response, err
}

func (c *openClient) listItems(ctx context.Context, request proto.Message, options []client.CallOption) ([]json.RawMessage, error) {
	switch r := request.(type) {
	case *pb.ListEntriesRequest:
		return collectItems(c.IterateEntries(ctx, r.AccountId, options...))
	case *pb.ListHoldsRequest:
		return collectItems(c.IterateHolds(ctx, r.AccountId, options...))
	case *pb.ListRefundsRequest:
		return collectItems(c.IterateRefunds(ctx, r.AccountId, r.PaymentId, options...))
	case *pb.GetStatementRequest:
		return collectItems(flattenPages(c.IterateStatement(ctx, r.AccountId, nil, nil, options...), (*pb.Statement).GetEntries))
	case *pb.ListAccountsRequest:
		return collectItems(flattenPages(c.IterateAccounts(ctx, r, options...), (*pb.ListAccountsResponse).GetAccounts))
	case *pb.ListChangesRequest:
		return collectItems(flattenPages(c.FollowChangesFrom(ctx, r, options...), (*pb.ListChangesResponse).GetChanges))
	default:
		return nil, fmt.Errorf("the driver has no iterator for %T", request)
	}
}

// flattenPages ends the feed at the first page without has_more.
func flattenPages[Page proto.Message, Item any](pages iter.Seq2[Page, error], getItems func(Page) []*Item) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range getItems(page) {
				if !yield(item, nil) {
					return
				}
			}
			if changes, isFeed := any(page).(*pb.ListChangesResponse); isFeed && !changes.HasMore {
				return
			}
		}
	}
}

func collectItems[Item proto.Message](items iter.Seq2[Item, error]) (encoded []json.RawMessage, _ error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		text, err := protojson.Marshal(item)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, text)
	}
	return encoded, nil
}
