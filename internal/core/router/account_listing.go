package router

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// accountListing serves a page of LIST_ACCOUNTS. It reads the shards of the partition one after the other, in the order of their hashes.
//
// Its position is a stack of ranges of hashes, each with the key at which its accounts continue. A split divides the top range between two
// shards, which both continue at its key.
type accountListing struct {
	router   *Router
	request  *wire.Request
	deadline time.Duration
	done     func(response *wire.Response)

	// endTime is when the page starts no further call.
	endTime time.Duration
	page    *wire.AccountPage
}

func (r *Router) listAccounts(request *wire.Request, deadline time.Duration, done func(response *wire.Response)) {
	if err := version.Require(r.turn.ClusterVersion, version.V6, "a list of accounts"); err != nil {
		done(wire.NewFailure(wire.Code_UNAVAILABLE, err.Error()))
		return
	}
	start := request.AccountListing
	position := &wire.AccountListing{
		CutOff: start.GetCutOff(), Partition: start.GetPartition(), Remainder: slices.Clone(start.GetRemainder()), IsProvisional: start.GetIsProvisional(),
	}
	if hashes := position.Partition.Decode().GetHashes(); len(position.Remainder) == 0 {
		position.Remainder = []*wire.AccountRange{{FirstHash: hashes.First, LastHash: hashes.Last}}
	}
	l := &accountListing{
		router: r, request: request, deadline: deadline, done: done, endTime: r.turn.Now + (deadline-r.turn.Now)/4, page: &wire.AccountPage{Next: position},
	}
	if position.CutOff != nil {
		l.readShard()
	} else {
		l.selectCutOff()
	}
}

// selectCutOff takes a time that covers every write which the region has confirmed, and the client's token.
func (l *accountListing) selectCutOff() {
	shards, requests := make([]int, l.router.turn.ShardCount), make([]*wire.Request, l.router.turn.ShardCount)
	for shard := range shards {
		shards[shard], requests[shard] = shard, &wire.Request{Operation: wire.Operation_GET_POSITION, AllowPendingCredits: true, Token: l.request.Token}
	}
	l.router.CallAll(shards, requests, l.deadline, func(responses []*wire.Response) {
		cutOff := new(wire.CutOff)
		for _, response := range responses {
			cutOff.Timestamp = slices.Max(slices.Concat(response.Position.GetCut(), []uint64{response.Position.GetLatestTimestamp(), cutOff.Timestamp}))
		}
		l.page.Next.CutOff = cutOff
		l.readShard()
	}, l.done)
}

func (l *accountListing) readShard() {
	turn, position := l.router.turn, l.page.Next
	top := position.Remainder[len(position.Remainder)-1]
	shardRange := ids.FindPartition(top.FirstHash, turn.ShardCount)
	part := &wire.AccountRange{FirstHash: top.FirstHash, LastHash: min(top.LastHash, shardRange.GetHashes().Last), FirstKey: top.FirstKey}
	request := &wire.Request{
		Operation: wire.Operation_READ_ACCOUNTS, Token: l.request.Token, CutOff: &wire.CutOff{Timestamp: position.CutOff.Timestamp},
		AccountRange: part, PageSize: l.request.PageSize - l.page.AccountCount,
	}
	l.router.callDelegable(turn.GetShardMap().GetShardOfRange(shardRange.Index), request, l.deadline, 0, func(_ int, response *wire.Response) {
		switch {
		case response.Code == wire.Code_OK:
			l.addPart(part, response.AccountPage)
		case l.page.AccountCount > 0 && response.Code != wire.Code_RESTORED:
			l.finishPage(0)
		default:
			l.done(response)
		}
	})
}

// addPart takes the answer of a shard for part, which is a prefix of the top range.
func (l *accountListing) addPart(part *wire.AccountRange, answer *wire.AccountPage) {
	page, position := l.page, l.page.Next
	if page.AccountCount == 0 {
		page.Accounts = answer.GetAccounts()
	} else {
		page.Accounts = slices.Concat(page.Accounts, answer.GetAccounts())
	}
	page.AccountCount, position.IsProvisional = page.AccountCount+answer.GetAccountCount(), position.IsProvisional || !answer.GetIsFinal()
	top := position.Remainder[len(position.Remainder)-1]
	if position.Remainder = position.Remainder[:len(position.Remainder)-1]; part.LastHash < top.LastHash {
		position.Remainder = append(position.Remainder, &wire.AccountRange{FirstHash: part.LastHash + 1, LastHash: top.LastHash, FirstKey: top.FirstKey})
	}
	switch {
	case answer != nil && answer.NextKey != nil:
		position.Remainder = append(position.Remainder, &wire.AccountRange{FirstHash: part.FirstHash, LastHash: part.LastHash, FirstKey: *answer.NextKey})
		l.finishPage(answer.Progress)
	case len(position.Remainder) == 0 || page.AccountCount >= l.request.PageSize || l.router.turn.Now >= l.endTime:
		l.finishPage(0)
	default:
		l.readShard()
	}
}

// finishPage takes the fraction of the top range that has been listed.
func (l *accountListing) finishPage(topProgress float64) {
	page, position := l.page, l.page.Next
	if page.IsFinal, page.Progress = !position.IsProvisional, 1; len(position.Remainder) > 0 {
		hashes, top := position.Partition.Decode().GetHashes(), position.Remainder[len(position.Remainder)-1]
		page.Progress = (float64(top.FirstHash-hashes.First) + topProgress*float64(top.LastHash-top.FirstHash)) / float64(hashes.Last-hashes.First)
	}
	l.done(&wire.Response{AccountPage: page})
}
