package server

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/wire"
)

// RenderWrite returns the outcome of a write whose response has code OK.
func (c *Converter) RenderWrite(request *wire.Request, response *wire.Response) *pb.WriteResponse {
	result := new(pb.WriteResponse)
	c.fillWriteResponse(request, response, result)
	return result
}

// RenderAccount returns the result of a GET_ACCOUNT request whose response has code OK.
func (c *Converter) RenderAccount(request *wire.Request, response *wire.Response) *pb.Account {
	return c.fillAccountResult(request, response, new(pb.Account))
}

// fillAccountResult is fillAccount for the response to a GET_ACCOUNT.
func (c *Converter) fillAccountResult(request *wire.Request, response *wire.Response, account *pb.Account) *pb.Account {
	if c.fillAccount(response.Accounts[0], account); request.GetSession() != nil {
		account.ConsistencyToken = new(c.formatReadToken(request, response.Position))
	}
	return account
}

// RenderAccounts returns the result of a GET_SNAPSHOT request whose response has code OK.
func (c *Converter) RenderAccounts(_ *wire.Request, response *wire.Response) *pb.BatchGetAccountsResponse {
	accounts := make([]*pb.Account, len(response.Accounts))
	for index, state := range response.Accounts {
		accounts[index] = c.fillAccount(state, new(pb.Account))
	}
	return &pb.BatchGetAccountsResponse{Accounts: accounts}
}

// RenderPayment returns the result of a GET_PAYMENT request whose response has code OK.
func (c *Converter) RenderPayment(request *wire.Request, response *wire.Response) *pb.Payment {
	payment := proto.CloneOf(response.Payment)
	payment.ConsistencyToken = c.formatWriteToken(request, response)
	return payment
}

// RenderEntries returns the result of a LIST_ENTRIES request whose response has code OK.
func (c *Converter) RenderEntries(request *wire.Request, response *wire.Response) *pb.ListEntriesResponse {
	return &pb.ListEntriesResponse{
		Entries:       response.Entries,
		NextPageToken: c.formatPageToken(request, response.NextPageStart),
	}
}

// RenderAudit returns the result of an AUDIT request whose response has code OK.
func (c *Converter) RenderAudit(request *wire.Request, response *wire.Response) *pb.Audit {
	if request.CutOff == nil {
		return response.Audit
	}
	audit := proto.CloneOf(response.Audit)
	audit.Time = request.CutOff.Requested
	return audit
}

func renderStatus(_ *wire.Request, response *wire.Response) *pb.NodeStatus { return response.Status }

// fillAccount overwrites every field of account, reusing its map of rights, and returns it.
func (c *Converter) fillAccount(state *wire.AccountState, account *pb.Account) *pb.Account {
	rights := account.Rights
	if clear(rights); rights == nil {
		rights = make(map[string]string, len(state.Shares))
	}
	regions := c.getRunningCluster().Regions
	for index, share := range state.Shares {
		// A replica that lags behind this node's configuration may still have a share of a retired region, without which the sum would be wrong.
		if region := &regions[index]; share != "0" || region.Lifecycle.State.IsMember() {
			rights[region.Name] = share
		}
	}
	reference, metadata := annotation.Decode(state.Annotation)
	*account = pb.Account{
		Id: state.Id, Currency: state.Currency, Frozen: state.Frozen, Freezes: state.Freezes, Reference: reference, Metadata: metadata,
		Balance: state.Balance, Held: state.Held, Available: state.Available, Rights: rights,
		RightsRegions: state.RightsRegions, PlacementHints: state.PlacementHints, Closure: state.Closure,
	}
	return account
}

// fillWriteResponse overwrites every field of result.
func (c *Converter) fillWriteResponse(request *wire.Request, response *wire.Response, result *pb.WriteResponse) {
	*result = pb.WriteResponse{
		Id:               cmp.Or(response.DecidedId, request.PaymentId),
		Status:           pb.Status_confirmed,
		Reason:           response.Reason,
		ConsistencyToken: c.formatWriteToken(request, response),
		CrossRegion:      response.CrossRegion,
		Regions:          response.Regions,
		Timestamp:        cmp.Or(response.WriteTimestamp, response.Timestamp),
		LiftedFreezeIds:  response.LiftedFreezeIds,
		Transaction:      response.Payment.GetTransaction(),
	}
	if request.Operation == wire.Operation_OPEN {
		result.Id = request.Account
	}
	if response.TokenName != "" {
		result.TokenName = new(response.TokenName)
	}
	if response.ReplicatedRegionMask != 0 {
		result.ReplicatedRegions = c.listReplicatedRegions(response)
	}
	if response.HoldDeadline != 0 {
		result.HoldDeadline = new(response.HoldDeadline)
	}
	if response.Reason != pb.Reason_none {
		result.Status = pb.Status_refused
	}
}

// listReplicatedRegions returns the names of the regions that have a write, its owner first.
func (c *Converter) listReplicatedRegions(response *wire.Response) []string {
	regions := c.getRunningCluster().Regions
	names := append(make([]string, 0, len(regions)), regions[response.Origin].Name)
	for index := range regions {
		if response.ReplicatedRegionMask>>index&1 != 0 && index != int(response.Origin) {
			names = append(names, regions[index].Name)
		}
	}
	return names
}
