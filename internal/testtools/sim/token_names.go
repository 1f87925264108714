package sim

import (
	"cmp"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	simulatedTokenCount = 7
	replayTokenName     = "operator"
)

// tokenNameChecker sends the attempts of a write under different tokens. The write must record one of those, and every answer
// and the feed must name that one, also after a restore and a replay.
type tokenNameChecker struct {
	attemptCount int
	// hasUnnamedWrites means that the disks have writes of a release that stored no names.
	hasUnnamedWrites bool
	writes           map[tokenNameKey]*tokenNameRecord
}

type tokenNameKey struct {
	accountID, paymentID string
	isOpening            bool
}

func newTokenNameKey(request *wire.Request) tokenNameKey {
	return tokenNameKey{request.Account, request.PaymentId, request.Operation == wire.Operation_OPEN}
}

type tokenNameRecord struct {
	allowedNames []string
	answeredName *string
	// A restore may lose a write that is not replayed, and a retry then executes it again.
	isReplayed bool
}

func (s *simulation) authenticateRequest(request *wire.Request) {
	c := &s.tokenNames
	if !request.RecordsTokenName() {
		return
	}
	c.attemptCount++
	request.SetTokenName(fmt.Sprint("token-", c.attemptCount%simulatedTokenCount))
	if s.options.Workload != nil {
		return
	}
	key := newTokenNameKey(request)
	if c.writes == nil {
		c.writes = map[tokenNameKey]*tokenNameRecord{}
	}
	record := cmp.Or(c.writes[key], new(tokenNameRecord))
	c.writes[key], record.allowedNames = record, append(record.allowedNames, request.Terms.TokenName)
	if c.hasUnnamedWrites {
		record.allowedNames = append(record.allowedNames, "")
	}
}

func (s *simulation) authenticateReplay(request *wire.Request) {
	request.SetTokenName(replayTokenName)
	if record := s.tokenNames.writes[newTokenNameKey(request)]; record != nil {
		record.isReplayed = true
	}
}

func (s *simulation) checkTokenName(request *wire.Request, answer *pb.WriteResponse) {
	key := newTokenNameKey(request)
	if key.paymentID != "" { // With match_any_region, in this attempt or an earlier one, the answer may have another prefix.
		key.paymentID = answer.GetId()
	}
	r := s.tokenNames.writes[key]
	if r == nil || !request.RecordsTokenName() {
		return
	}
	if s.hasRestoredRegion() && !r.isReplayed {
		r.answeredName = nil
	}
	name := answer.GetTokenName()
	if r.answeredName = cmp.Or(r.answeredName, &name); name != *r.answeredName || !slices.Contains(r.allowedNames, name) {
		failRun("{%v} returned the token name %q, expected one of %q, and first returned %q", request, name, r.allowedNames, *r.answeredName)
	}
}

func (s *simulation) checkFeedTokenNames(changes []*pb.Payment) {
	for _, change := range changes {
		key := tokenNameKey{change.GetAccountId(), change.GetId(), change.GetKind() == pb.PaymentKind_opening}
		if key.isOpening {
			key.paymentID = ""
		}
		record := s.tokenNames.writes[key]
		// A restore reconstructs a lost opening without its balance and name. The replay completes it.
		isPartial := s.hasRestoredRegion() && key.isOpening && change.TokenName == nil && change.GetAmount() == 0
		if record == nil || record.answeredName == nil || isPartial || change.GetKind() == pb.PaymentKind_duplicate {
			continue
		}
		if s.counters["sim_token_names"]++; change.GetTokenName() != *record.answeredName ||
			(change.ReplayTokenName != nil && change.GetReplayTokenName() != replayTokenName) {
			failRun("the feed has {%v}, expected the token name %q", change, *record.answeredName)
		}
	}
}
