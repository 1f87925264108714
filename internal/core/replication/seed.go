package replication

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// seedWindowSize is the number of pages that a shard has requested and not applied. Each has about Tuning.NetChangeBatchSize bytes.
const seedWindowSize = 32

// seedTransfer is a leader's volatile state in the transfer of a seed. The added region requests each part, so the source only has a queue.
type seedTransfer struct {
	// The pages below requestedCount have been requested, and those below proposedCount proposed. received has some of the rest.
	requestedCount, proposedCount int
	received                      map[int]*wire.SeedPage
	// resendTime is when the missing parts are requested again.
	resendTime time.Duration

	// requests are those of the region requester that the source has not answered.
	requests  []*wire.SeedRequest
	requester int
}

// getSeedSource returns the first member. All shards need the same source, since the totals of a split shard depend on the region.
func (r *Replicator) getSeedSource() (source int) {
	for source < len(r.incoming)-1 && !r.links.IsMember(source) {
		source++
	}
	return source
}

// tickSeed requests what the shard lacks of its seed, and offers the steps that answer another region's requests.
func (r *Replicator) tickSeed() {
	transfer, source := &r.seed, r.getSeedSource()
	if len(transfer.requests) > 0 {
		r.turn.Backfill.OfferStep(r.answerSeedRequest)
	}
	if !r.ledger.History.NeedsSeed() || !r.links.IsDirect(source) {
		return
	}
	header, pageCount := r.ledger.History.GetSeedProgress()
	isResendDue := r.turn.Now >= transfer.resendTime
	if transfer.proposedCount = max(transfer.proposedCount, pageCount); isResendDue {
		transfer.requestedCount, transfer.resendTime = transfer.proposedCount, r.turn.Now+timing.RemoteResendInterval
	}
	if header == nil {
		if isResendDue {
			r.sendSeedRequest(source, new(wire.SeedRequest))
		}
		return
	}
	for end := min(pageCount+seedWindowSize, history.CountSeedPages(header)); transfer.requestedCount < end; transfer.requestedCount++ {
		if transfer.received[transfer.requestedCount] == nil {
			r.sendSeedRequest(source, history.NewSeedRequest(header, transfer.requestedCount))
		}
	}
}

func (r *Replicator) sendSeedRequest(source int, request *wire.SeedRequest) {
	message := r.links.GetMessage(source)
	message.SeedRequests = append(message.SeedRequests, request)
}

// ReceiveSeedMessages takes the parts of message that concern a seed.
func (r *Replicator) ReceiveSeedMessages(peer int, message *wire.RegionMessage) {
	transfer := &r.seed
	for _, request := range message.SeedRequests {
		isQueued := slices.ContainsFunc(transfer.requests, func(queued *wire.SeedRequest) bool { return queued.Number == request.Number })
		if !isQueued && len(transfer.requests) < seedWindowSize {
			transfer.requests, transfer.requester = append(transfer.requests, request), peer
		}
	}
	header, pageCount := r.ledger.History.GetSeedProgress()
	if message.SeedHeader != nil && header == nil && r.ledger.History.NeedsSeed() {
		open := r.proposer.OpenCommand()
		open.Entry = ledger.AppendSeedHeader(open.Entry, message.SeedHeader)
	}
	if page := message.SeedPage; page != nil {
		transfer.proposedCount = max(transfer.proposedCount, pageCount)
		r.receiveSeedPage(page)
	}
}

func (r *Replicator) receiveSeedPage(page *wire.SeedPage) {
	transfer, number := &r.seed, int(page.Request.GetNumber())
	if number < transfer.proposedCount || number >= transfer.proposedCount+seedWindowSize || !r.ledger.History.IsNextSeedPage(page, number) {
		return
	}
	if transfer.received == nil {
		transfer.received = map[int]*wire.SeedPage{}
	}
	for transfer.received[number] = page; transfer.received[transfer.proposedCount] != nil; transfer.proposedCount++ {
		open := r.proposer.OpenCommand()
		open.Entry = ledger.AppendSeedPage(open.Entry, transfer.received[transfer.proposedCount])
		delete(transfer.received, transfer.proposedCount)
		transfer.resendTime = r.turn.Now + timing.RemoteResendInterval
		r.turn.Counters["seed_pages_proposed"]++
	}
	transfer.requestedCount = max(transfer.requestedCount, transfer.proposedCount)
}

// seedByteCost is the estimated CPU time in which a leader encrypts and sends one byte of a page.
const seedByteCost = 4 * time.Nanosecond

// answerSeedRequest is a background.Step.
func (r *Replicator) answerSeedRequest() (hasMore bool) {
	transfer := &r.seed
	if len(transfer.requests) == 0 {
		return false
	}
	request, message := transfer.requests[0], r.links.NewMessage(transfer.requester)
	transfer.requests = transfer.requests[1:]
	var err error
	if request.AccountCount == 0 {
		message.SeedHeader, err = r.ledger.NewSeedHeader(max(1, r.turn.Tuning.NetChangeBatchSize/checkpoint.ImageBytesPerAccount))
	} else {
		message.SeedPage, err = r.ledger.NewSeedPage(request)
	}
	if r.turn.RecordFailure(archive.IgnoreMiss(err)); message.SeedHeader != nil || message.SeedPage != nil {
		r.links.SendDirect(transfer.requester, message, true)
		r.turn.Counters["seed_bytes_sent"] += uint64(len(message.SeedPage.GetAccounts()))
		r.turn.Backfill.ChargeDeferredWork(time.Duration(len(message.SeedPage.GetAccounts())) * seedByteCost)
	}
	return len(transfer.requests) > 0
}
