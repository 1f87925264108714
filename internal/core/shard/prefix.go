package shard

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// A request with match_any_region differs from others only in that its prefix may be replaced: by that of the write that it repeats, or
// of the hold or payment that it follows. Only the owner of its ID selects that prefix, and commits it as a match record (match.go). The
// request is then served like any with the new ID, so one region still decides each ID (journal/repeated-messages.md).

// replacePrefix returns id with the prefix of region.
func (l *Leader) replacePrefix(id string, region int) string {
	_, name := ids.Split(id)
	return l.turn.Cluster.Regions[region].Name + "." + name
}

// redirectOperation serves operation again, with the prefix of region.
func (l *Leader) redirectOperation(operation *call.Operation, region int) {
	l.serveWithPrefix(operation, proto.CloneOf(operation.Request), region) // The caller's router may send the original again.
}

// serveWithPrefix is redirectOperation with request, a copy of that of operation.
func (l *Leader) serveWithPrefix(operation *call.Operation, request *wire.Request, region int) {
	if request.PaymentId, request.EnsureTerms().IsPrefixSelected = l.replacePrefix(request.PaymentId, region), true; request.Terms.RelatedId != "" {
		request.Terms.RelatedId = l.replacePrefix(request.Terms.RelatedId, region)
	}
	if request.PaymentId != operation.PaymentId {
		l.turn.Counters["prefixes_replaced"]++
	}
	operation.Request, operation.IsRedirected, operation.ResolvedPayees = request, true, nil
	l.serveOperation(operation)
}

// selectPrefix reports whether it has taken over a write. It leaves to the ledger those that need only one commit here.
func (l *Leader) selectPrefix(operation *call.Operation) bool {
	isFollowUp := operation.Terms.RelatedId != ""
	if l.turn.GetOwner(operation.PaymentId) != l.turn.Region || !isFollowUp && operation.Operation != wire.Operation_TRANSACTION {
		return false
	}
	var own postings.Record
	var match lookup.Match
	hasRecord, err := l.findPayment(operation.Account, operation.PaymentId, &own)
	if hasRecord = hasRecord && !own.IsTombstone(); !hasRecord && err == nil {
		match, err = l.ledger.Index.FindMatch(&l.buildWrite(operation).Posting, l.turn.Region)
	}
	switch {
	case l.handleReadError(operation, err):
	case hasRecord && own.IsMatch() && l.replyFromHistory(operation):
	case match.IsConfirmed:
		l.commitPrefix(operation, match.Region)
	case !isFollowUp:
		return false
	case hasRecord:
		l.redirectOperation(operation, l.turn.GetPrefixRegion(operation.PaymentId))
	default:
		l.redirectFollowUp(operation)
	}
	return true
}

// commitPrefix serves a write with the prefix of region, unless another attempt has committed another one first.
func (l *Leader) commitPrefix(operation *call.Operation, region int) {
	switch {
	case region == l.turn.GetPrefixRegion(operation.PaymentId) || l.turn.ClusterVersion < version.V7:
		l.redirectOperation(operation, region)
	case !l.rejectIfSummarized(operation):
		l.proposeMatch(operation, region)
	}
}

// redirectFollowUp gives a follow-up the prefix of its hold or payment. If no region has one, it keeps that of its related ID.
func (l *Leader) redirectFollowUp(operation *call.Operation) {
	search := &wire.Request{
		Operation: wire.Operation_GET_PAYMENT, Account: operation.Account, PaymentId: operation.Terms.RelatedId,
		Terms: &wire.Terms{MatchAnyRegion: true, FollowUp: operation.Operation},
	}
	finishSearch := func(response *wire.Response) {
		switch operation.CrossRegion = operation.CrossRegion || response.CrossRegion; {
		case response.Code != wire.Code_OK && response.Code != wire.Code_NOT_FOUND:
			l.replyAfterFailedLookup(operation, response)
		case isOriginal(response.Payment, search):
			l.commitPrefix(operation, l.turn.GetPrefixRegion(response.Payment.Id))
		default:
			l.commitPrefix(operation, l.turn.GetPrefixRegion(search.PaymentId))
		}
	}
	if operation.Operation == wire.Operation_REFUND {
		search.Account = operation.Payees[0].To
		l.callAccountShard(search, operation.Deadline, finishSearch)
		return
	}
	var view originalView
	err := l.ledger.Index.RunWithoutPeers(func() (err error) {
		view, err = l.findOriginal(search)
		return err
	})
	// The owners need no store for an open hold.
	if miss := archive.FindMiss(err); miss != nil && (miss.IsFailing || miss.IsSlow) {
		err = nil
	} else if miss != nil {
		err = miss.IgnoreFailure()
	}
	switch {
	case l.handleReadError(operation, err):
	case view.isComplete():
		finishSearch(view.original)
	default:
		l.askOwners(operation, search, view, finishSearch)
	}
}

// lookUpAnyPrefix serves a GET_PAYMENT with match_any_region.
func (l *Leader) lookUpAnyPrefix(operation *call.Operation) {
	switch view, err := l.findOriginal(operation.Request); {
	case l.handleReadError(operation, err):
	case view.isComplete() || view.original != nil && !isFollowUpSearch(operation.Request):
		l.redirectOperation(operation, l.turn.GetPrefixRegion(view.original.Payment.Id))
	default:
		l.askOwners(operation, operation.Request, view, func(response *wire.Response) { l.reply(operation, response) })
	}
}

// replyWithFollowedHold reports whether it has taken over a lookup of askOwners for a hold. Unlike findOutcome, it needs no archive for an
// open one.
//
// A time-ordered name needs the archive even if it is unused. If that fails, the answer is hold_closed without a payment: the ID has no open hold.
func (l *Leader) replyWithFollowedHold(operation *call.Operation) bool {
	if !followsHold(operation.Terms.GetFollowUp()) {
		return false
	}
	var hold lookup.Hold
	name := []byte(l.getStoredName(operation.PaymentId))
	switch found, err := l.ledger.Index.FindHold([]byte(operation.Account), l.turn.Region, name, &hold); {
	case found && err == nil:
		l.reply(operation, l.describeOriginal(&hold, true))
	case !found && archive.FindMiss(err) != nil && ids.GetTimeOrder(name) != 0 && !l.ledger.Index.HasRetentionStep():
		l.reader.AwaitArchive(err, func(err error) {
			if err != nil {
				l.reply(operation, &wire.Response{Reason: pb.Reason_hold_closed, Origin: uint32(l.turn.Region)})
			} else if !operation.IsExpired(l.turn.Now) {
				l.serveOperation(operation)
			}
		})
	default:
		return false
	}
	return true
}

// describeOriginal returns the answer to a lookup of hold.Record. It has a Hold only if isHold, and the hold's owner knows without the
// archive that no copy precedes it.
func (l *Leader) describeOriginal(hold *lookup.Hold, isHold bool) *wire.Response {
	response := &wire.Response{Origin: uint32(hold.Origin), Timestamp: hold.Timestamp, Payment: l.reader.DescribePayment(&hold.Record)}
	if isHold && l.ledger.Index.IsEarliestCopy(&hold.Record, &l.turn.Lifecycles) {
		response.Hold = l.reader.DescribeHold(hold)
	}
	return response
}

func isFollowUpSearch(search *wire.Request) bool {
	return search.Terms.FollowUp == wire.Operation_REFUND || followsHold(search.Terms.FollowUp)
}

func followsHold(operation wire.Operation) bool {
	return operation == wire.Operation_ADJUST_HOLD || operation == wire.Operation_CAPTURE || operation == wire.Operation_VOID
}

// isOriginal reports whether payment, which may be nil, is confirmed, and of a kind that search asks for.
func isOriginal(payment *pb.Payment, search *wire.Request) bool {
	switch kind, followUp := payment.GetKind(), search.Terms.FollowUp; {
	case payment.GetStatus() != pb.Status_confirmed:
		return false
	case followUp == wire.Operation_REFUND:
		return kind == pb.PaymentKind_transfer || kind == pb.PaymentKind_capture
	default:
		return kind == pb.PaymentKind_hold || !followsHold(followUp)
	}
}

// originalView is what a region knows of the writes that a search may stand for.
type originalView struct {
	// original is nil, or describes the first known write in the order of compareOriginals.
	original *wire.Response
	// unknownRegions has the prefixes under which a write may precede it.
	unknownRegions []int
}

func (v *originalView) isComplete() bool { return v.original != nil && len(v.unknownRegions) == 0 }

// addCandidate makes candidate the original of view if it precedes the present one, and reports whether search may stand for it at all.
func (l *Leader) addCandidate(view *originalView, search *wire.Request, candidate *wire.Response) bool {
	if !isOriginal(candidate.Payment, search) {
		return false
	}
	if view.original == nil || l.compareOriginals(search, candidate.Payment, view.original.Payment) < 0 {
		view.original = candidate
	}
	return true
}

// compareOriginals puts the earliest write with match_any_region first, so that all regions direct follow-ups to the one that the feed does
// not call a duplicate.
func (l *Leader) compareOriginals(search *wire.Request, a, b *pb.Payment) int {
	return cmp.Or(cmp.Compare(getOriginalRank(search, a), getOriginalRank(search, b)), a.Time.AsTime().Compare(b.Time.AsTime()),
		cmp.Compare(l.turn.GetPrefixRegion(a.Id), l.turn.GetPrefixRegion(b.Id)))
}

// getOriginalRank puts a write without match_any_region, which has no copies, first if search has its ID, and otherwise last.
func getOriginalRank(search *wire.Request, payment *pb.Payment) int {
	switch {
	case payment.GetMatchAnyRegion():
		return 1
	case payment.Id == search.PaymentId:
		return 0
	default:
		return 2
	}
}

// hasFinalOriginal reports whether no write under an unknown prefix can precede the original.
func (v *originalView) hasFinalOriginal(search *wire.Request) bool {
	return v.original != nil && getOriginalRank(search, v.original.Payment) == 0
}

// findOriginal searches this region's history under every prefix. One is unknown after an archive.Miss, or if an added region lacks it yet.
func (l *Leader) findOriginal(search *wire.Request) (view originalView, missErr error) {
	needsHold := followsHold(search.Terms.FollowUp)
	for region := range l.turn.Cluster.ListCommittedRegions() {
		var hold lookup.Hold
		var found bool
		var err error
		if id := l.replacePrefix(search.PaymentId, region); needsHold {
			// Unlike findPayment, this needs no archive for an open hold of this region.
			found, err = l.ledger.Index.FindHold([]byte(search.Account), l.turn.GetOwner(id), []byte(l.getStoredName(id)), &hold)
		} else {
			found, err = l.findPayment(search.Account, id, &hold.Record)
		}
		switch missErr = archive.SelectError(missErr, err); {
		case err != nil || !found && l.ledger.History.LacksAnySeededHistory():
			view.unknownRegions = append(view.unknownRegions, region)
		case found && !hold.IsRefused():
			l.addCandidate(&view, search, l.describeOriginal(&hold, needsHold))
		}
	}
	if view.hasFinalOriginal(search) {
		view.unknownRegions = nil
	} else if view.original.GetHold() != nil { // No copy precedes it, so only a write without match_any_region under the searched ID can.
		view.unknownRegions = slices.DeleteFunc(view.unknownRegions, func(region int) bool { return region != l.turn.GetPrefixRegion(search.PaymentId) })
	}
	return view, missErr
}

// askOwners completes view with lookups under its unknown prefixes, and then under all if it has no original, and calls done with the original.
// Without one, it passes a refusal or NOT_FOUND.
//
// The outcome of a follow-up is final, so its search needs every answer, and fails if one is missing. A client's lookup takes the first original.
func (l *Leader) askOwners(operation *call.Operation, search *wire.Request, view originalView, done func(response *wire.Response)) {
	l.turn.Counters["prefix_searches"]++
	regions, regionCount := view.unknownRegions, len(l.turn.Cluster.ListCommittedRegions())
	if view.original == nil && len(regions) == 0 {
		for region := range regionCount {
			regions = append(regions, region)
		}
	}
	remainingCount, mayHaveClosedHold := len(regions), false
	var failure, other *wire.Response
	for _, region := range regions {
		request := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: search.Account, PaymentId: l.replacePrefix(search.PaymentId, region)}
		if followsHold(search.Terms.FollowUp) {
			request.Terms = &wire.Terms{FollowUp: search.Terms.FollowUp}
		}
		l.callAccountShard(request, operation.Deadline, func(response *wire.Response) {
			switch remainingCount--; {
			case remainingCount < 0:
				return
			case response.Code == wire.Code_NOT_FOUND:
			case response.Code != wire.Code_OK:
				failure = response
			case response.Payment == nil:
				mayHaveClosedHold = true
			case l.addCandidate(&view, search, response):
				if !isFollowUpSearch(search) || view.hasFinalOriginal(search) {
					remainingCount, failure, mayHaveClosedHold = 0, nil, false
				}
			case other == nil || request.PaymentId == search.PaymentId:
				other = response
			}
			if remainingCount > 0 {
				return
			}
			if failure == nil && !mayHaveClosedHold && view.original == nil && len(regions) < regionCount {
				l.askOwners(operation, search, originalView{}, done)
				return
			}
			if failure == nil && mayHaveClosedHold && view.original.GetHold() == nil {
				failure = wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("hold %q may be in archived history, which cannot be read now", search.PaymentId))
			}
			result := cmp.Or(failure, view.original, other, wire.NewFailure(wire.Code_NOT_FOUND,
				fmt.Sprintf("account %q has no payment %q, under any prefix", search.Account, search.PaymentId)))
			result.CrossRegion = regionCount > 1
			done(result)
		})
	}
}
