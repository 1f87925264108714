package shard

import (
	"cmp"
	"fmt"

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
	var original *pb.Payment
	err := l.ledger.Index.RunWithoutPeers(func() (err error) {
		original, err = l.findOriginal(search)
		return err
	})
	// If the store fails, any hold that was found is used, and otherwise the owners are asked, which need no store for an open one.
	if miss := archive.FindMiss(err); miss != nil && (miss.IsFailing || miss.IsSlow) {
		err = nil
	} else if miss != nil {
		err = miss.IgnoreFailure()
	}
	switch {
	case l.handleReadError(operation, err):
	case original != nil:
		finishSearch(&wire.Response{Payment: original})
	default:
		l.askAllOwners(operation, search, finishSearch)
	}
}

// lookUpAnyPrefix serves a GET_PAYMENT with match_any_region.
func (l *Leader) lookUpAnyPrefix(operation *call.Operation) {
	switch original, err := l.findOriginal(operation.Request); {
	case l.handleReadError(operation, err):
	case original != nil:
		l.redirectOperation(operation, l.turn.GetPrefixRegion(original.Id))
	default:
		l.askAllOwners(operation, operation.Request, func(response *wire.Response) { l.reply(operation, response) })
	}
}

// replyWithFollowedHold reports whether it has answered a lookup of askAllOwners with a hold. Unlike findOutcome, it needs no archive
// for an open one.
func (l *Leader) replyWithFollowedHold(operation *call.Operation) bool {
	if !followsHold(operation.Terms.GetFollowUp()) {
		return false
	}
	var hold lookup.Hold
	found, err := l.ledger.Index.FindHold([]byte(operation.Account), l.turn.Region, []byte(l.getStoredName(operation.PaymentId)), &hold)
	if found = found && err == nil; found {
		l.reply(operation, &wire.Response{Origin: uint32(hold.Origin), Timestamp: hold.Timestamp, Payment: l.reader.DescribePayment(&hold.Record)})
	}
	return found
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

// findOriginal returns the write in this region's history that search stands for, or nil. Of several with match_any_region that is the
// earliest, so that all regions direct follow-ups to the one that the feed does not call a duplicate. A write without the option has no
// copies, so it comes first if search has its ID, and otherwise last. With an archive.Miss, the result omits the prefixes that need the store.
func (l *Leader) findOriginal(search *wire.Request) (original *pb.Payment, missErr error) {
	getRank := func(payment *pb.Payment) int {
		switch {
		case payment.GetMatchAnyRegion():
			return 1
		case payment.Id == search.PaymentId:
			return 0
		default:
			return 2
		}
	}
	for region := range l.turn.Cluster.ListCommittedRegions() {
		var hold lookup.Hold
		var found bool
		var err error
		if id := l.replacePrefix(search.PaymentId, region); followsHold(search.Terms.FollowUp) {
			// Unlike findPayment, this needs no archive for an open hold of this region.
			found, err = l.ledger.Index.FindHold([]byte(search.Account), l.turn.GetOwner(id), []byte(l.getStoredName(id)), &hold)
		} else {
			found, err = l.findPayment(search.Account, id, &hold.Record)
		}
		if missErr = archive.SelectError(missErr, err); !found || err != nil || hold.IsRefused() {
			continue
		}
		payment := l.reader.DescribePayment(&hold.Record)
		if isOriginal(payment, search) &&
			(original == nil || cmp.Or(cmp.Compare(getRank(payment), getRank(original)), payment.Time.AsTime().Compare(original.Time.AsTime())) < 0) {
			original = payment
		}
	}
	return original, missErr
}

// askAllOwners looks up the name of search under each prefix, and calls done with the first original. Otherwise it passes a failure if
// any owner has not answered, since a refusal of the follow-up would be final, or else a refusal or NOT_FOUND.
func (l *Leader) askAllOwners(operation *call.Operation, search *wire.Request, done func(response *wire.Response)) {
	l.turn.Counters["prefix_searches"]++
	regionCount := len(l.turn.Cluster.ListCommittedRegions())
	remainingCount := regionCount
	var failure, other *wire.Response
	for region := range regionCount {
		request := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: search.Account, PaymentId: l.replacePrefix(search.PaymentId, region)}
		if followsHold(search.Terms.FollowUp) {
			request.Terms = &wire.Terms{FollowUp: search.Terms.FollowUp}
		}
		l.callAccountShard(request, operation.Deadline, func(response *wire.Response) {
			switch remainingCount--; {
			case remainingCount < 0:
				return
			case response.Code == wire.Code_OK && isOriginal(response.Payment, search):
				remainingCount, failure, other = 0, nil, response
			case response.Code == wire.Code_OK && (other == nil || request.PaymentId == search.PaymentId):
				other = response
			case response.Code != wire.Code_OK && response.Code != wire.Code_NOT_FOUND:
				failure = response
			}
			if remainingCount == 0 {
				result := cmp.Or(failure, other, wire.NewFailure(wire.Code_NOT_FOUND,
					fmt.Sprintf("account %q has no payment %q, under any prefix", search.Account, search.PaymentId)))
				result.CrossRegion = regionCount > 1
				done(result)
			}
		})
	}
}
