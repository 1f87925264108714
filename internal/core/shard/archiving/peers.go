package archiving

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxPeerCalls bounds the requests in flight.
const maxPeerCalls = 4096

var errNoPeerAnswer = errors.New("no other region has answered")

// Peers sends each request to the same shard in the other regions, one after another, until one has an answer.
type Peers struct {
	turn  Environment
	links *link.Table
	// lastID starts at random, above the IDs of a forward.Forwarder.
	lastID uint64
	// calls is in the order of their IDs.
	calls []*peerCall
}

type peerCall struct {
	id       uint64
	deadline time.Duration
	request  *wire.Request
	// regions have not been asked yet.
	regions []int
	// hasTimedOut means that a region that was asked has not replied.
	hasTimedOut bool
	done        func(response *wire.Response, err error)
}

// startCall starts at a random region, so that a repeated call does not depend on one copy. It calls done in a later turn.
func (p *Peers) startCall(request *wire.Request, done func(response *wire.Response, err error)) {
	var regions []int
	if len(p.calls) < maxPeerCalls {
		regions = p.turn.Random.Perm(p.turn.RegionCount)
	}
	p.sendCall(&peerCall{request: request, regions: regions, done: done})
}

func (p *Peers) sendCall(pending *peerCall) {
	pending.regions = slices.DeleteFunc(pending.regions, func(region int) bool {
		return region == p.turn.Region || p.links.GetState(region) == link.Unreachable
	})
	if p.lastID++; p.lastID == 1 {
		p.lastID = 3<<62 | p.turn.Random.Uint64()>>3
	}
	if pending.id, pending.deadline, p.calls = p.lastID, 0, append(p.calls, pending); len(pending.regions) > 0 {
		message := p.links.GetMessage(pending.regions[0])
		message.Calls = append(message.Calls, &wire.Call{Id: pending.id, TimeoutMs: uint32(timing.ReplyTimeout.Milliseconds()), Request: pending.request})
		pending.regions, pending.deadline = pending.regions[1:], p.turn.Now+timing.ReplyTimeout
	}
}

// Tick passes the calls without an answer to the next region, or ends them.
func (p *Peers) Tick() {
	var expired []*peerCall
	p.calls = slices.DeleteFunc(p.calls, func(pending *peerCall) bool {
		if p.turn.Now >= pending.deadline {
			expired = append(expired, pending)
		}
		return p.turn.Now >= pending.deadline
	})
	for _, pending := range expired {
		switch pending.hasTimedOut = pending.hasTimedOut || pending.deadline > 0; {
		case len(pending.regions) > 0:
			p.sendCall(pending)
		case pending.hasTimedOut:
			pending.done(nil, lookup.ErrPeerTimeout)
		default:
			pending.done(nil, errNoPeerAnswer)
		}
	}
}

// ReceiveReply ignores the replies to other calls.
func (p *Peers) ReceiveReply(reply *wire.Reply) {
	index, found := slices.BinarySearchFunc(p.calls, reply.Id, func(pending *peerCall, id uint64) int { return cmp.Compare(pending.id, id) })
	if !found || reply.Response == nil {
		return
	}
	if pending := p.calls[index]; reply.Response.Code == wire.Code_OK {
		p.calls = slices.Delete(p.calls, index, index+1)
		pending.done(reply.Response, nil)
	} else {
		pending.deadline = 0
	}
}

// FindPostings implements lookup.PeerFinder.
func (p *Peers) FindPostings(query *wire.KeyQuery, done func(postings []*wire.FoundPosting, err error)) {
	p.turn.Counters["archive_peer_lookups"]++
	request := &wire.Request{Operation: wire.Operation_FIND_POSTINGS, KeyQuery: query}
	finishCall := func(response *wire.Response, err error) { done(response.GetFoundPostings(), err) }
	if query.AccountId != "" && len(p.calls) < maxPeerCalls {
		p.sendCall(&peerCall{request: request, regions: []int{p.turn.Lifecycles.GetDecider(int(query.Origin))}, done: finishCall})
	} else {
		p.startCall(request, finishCall)
	}
}
