package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// historyBatchSize keeps the pages of one call within the size of a response, and within the history reads that a shard queues.
const historyBatchSize = 32

// regionAmounts is indexed by region.
type regionAmounts [config.MaxRegions]int64

// accountHistory is what the ledger and the record know of a closed account. A successor that is open has only its currency and funds.
type accountHistory struct {
	id, currency string
	// funds are its shares in the closed regions, less its debts to them.
	funds regionAmounts
	// restrictions are in the order of their timestamps.
	restrictions []*restriction
	// credits are those since the start of the lost history, with the released holds. They exclude the transfers of a replay.
	credits []accountCredit
	// survivingDebits are its other forwarding transfers since then, with negative amounts. Each has the timestamp of its closure, since it
	// has taken money that was due to that successor. A restore can have repaired one that follows lost ones.
	survivingDebits []accountCredit
}

// accountCredit has the timestamp at which the lost region had made it.
type accountCredit struct {
	region    int
	timestamp uint64
	amount    int64
}

// replayedTransfer is a forwarding transfer that a replay has made since the region was last open.
type replayedTransfer struct {
	payerID, payeeID string
	region           int
	// number is that in its ID.
	number uint64
	amount int64
}

// closureSnapshot has the closed accounts that may have had a forwarding transfer in a lost period, and all their successors.
type closureSnapshot struct {
	histories []*lostHistory
	// accounts has those that exist, and accountIDs their IDs in ascending order.
	accounts   map[string]*accountHistory
	accountIDs []string
	transfers  []replayedTransfer
}

// fetchClosureSnapshot also includes the accounts of furtherIDs, unless no account is closed.
func (r *replayer) fetchClosureSnapshot(furtherIDs []string) (*closureSnapshot, error) {
	histories, err := r.listLostHistories()
	if err != nil {
		return nil, err
	}
	snapshot := &closureSnapshot{histories: histories, accounts: map[string]*accountHistory{}}
	pendingIDs, err := r.listChangedAccounts(snapshot.histories)
	if err != nil || !r.hasClosures {
		return snapshot, err
	}
	reader, isFetched := newHistoryReader(r), map[string]bool{}
	for pendingIDs = append(pendingIDs, furtherIDs...); len(pendingIDs) > 0; {
		slices.Sort(pendingIDs)
		accountIDs := slices.DeleteFunc(slices.Compact(pendingIDs), func(accountID string) bool { return isFetched[accountID] })
		pendingIDs = nil
		for chunk := range slices.Chunk(accountIDs, historyBatchSize) {
			for _, history := range snapshot.histories {
				pages, err := r.fetchHistoryPages(history, chunk)
				if err != nil {
					return nil, err
				}
				for index, accountID := range chunk {
					isFetched[accountID] = true
					reader.addPages(snapshot, history, accountID, pages[index])
					for _, closure := range pages[index].Closures {
						pendingIDs = append(pendingIDs, closure.OtherAccountId)
					}
				}
			}
		}
	}
	snapshot.accountIDs = slices.Sorted(maps.Keys(snapshot.accounts))
	// A transfer between two closed accounts is in both histories.
	slices.SortFunc(snapshot.transfers, func(a, b replayedTransfer) int {
		return cmp.Or(cmp.Compare(a.payerID, b.payerID), cmp.Compare(a.region, b.region), cmp.Compare(a.number, b.number))
	})
	snapshot.transfers = slices.Compact(snapshot.transfers)
	return snapshot, nil
}

// listChangedAccounts returns the closed accounts that have funds, or postings in a lost history. It sets r.hasClosures.
func (r *replayer) listChangedAccounts(histories []*lostHistory) (accountIDs []string, _ error) {
	for _, history := range histories {
		for shard := range r.cluster.ShardCount {
			for pageStart, hasMore := uint64(0), true; hasMore; {
				query := &pb.ClosedAccountQuery{ListsAccounts: true, Since: history.periods[0].AppliedUntil, PageStart: pageStart}
				result, err := r.callShard(history.region, shard, &pb.AnsweredWrite{ClosedAccountQuery: query})
				if err == nil {
					err = requirePage(result)
				}
				if err != nil {
					return nil, err
				}
				page := result.ClosedAccountPage
				accountIDs, r.hasClosures = append(accountIDs, page.AccountIds...), r.hasClosures || page.HasClosures
				pageStart, hasMore = page.NextPageStart, page.NextPageStart != 0
			}
		}
	}
	return accountIDs, nil
}

func requirePage(result *pb.ReplayResult) error {
	if result.GetClosedAccountPage() == nil {
		return fmt.Errorf("the result of a closed_account_query is %v without a closed_account_page: %s", result.GetOutcome(), result.GetMessage())
	}
	return nil
}

// fetchHistoryPages returns, for each of accountIDs, its first page with the events of all others.
func (r *replayer) fetchHistoryPages(history *lostHistory, accountIDs []string) ([]*pb.ClosedAccountPage, error) {
	pages := make([]*pb.ClosedAccountPage, len(accountIDs))
	for {
		var indexes []int
		var queries []*Write
		for index, page := range pages {
			if page == nil || page.NextPageStart != 0 {
				deposit := &pb.DepositRequest{AccountId: accountIDs[index], Id: history.name + ".history", Amount: 1}
				indexes, queries = append(indexes, index), append(queries, &Write{region: history.region, message: &pb.AnsweredWrite{
					Request:            &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}},
					ClosedAccountQuery: &pb.ClosedAccountQuery{Since: history.periods[0].AppliedUntil, PageStart: page.GetNextPageStart()},
				}})
			}
		}
		results, err := r.sendBatches(queries...)
		if err != nil || len(results) == 0 {
			return pages, err
		}
		for position, result := range results {
			if err := requirePage(result); err != nil {
				return nil, err
			}
			page, next := pages[indexes[position]], result.ClosedAccountPage
			if page == nil {
				pages[indexes[position]] = next
				continue
			}
			page.Closures, page.Freezes, page.Unfreezes = append(page.Closures, next.Closures...), append(page.Freezes, next.Freezes...), append(page.Unfreezes, next.Unfreezes...)
			page.Credits, page.Forwardings = append(page.Credits, next.Credits...), append(page.Forwardings, next.Forwardings...)
			page.NextPageStart, page.OpeningTimestamp = next.NextPageStart, cmp.Or(page.OpeningTimestamp, next.OpeningTimestamp)
		}
	}
}

// historyReader gives the postings of an account the timestamps that the record has for them, since a replay dates them anew.
type historyReader struct {
	cluster *config.Cluster
	// firstLines has the earliest answer to each write of any region, and to each part of a transaction.
	firstLines   map[writeKey]*Write
	holds        map[writeKey]*holdHistory
	holdsByPayer map[string][]*holdHistory
	restrictions map[writeKey]*restriction
}

func newHistoryReader(r *replayer) *historyReader {
	reader := &historyReader{r.cluster, map[writeKey]*Write{}, map[writeKey]*holdHistory{}, map[string][]*holdHistory{}, map[writeKey]*restriction{}}
	for _, write := range listParts(slices.Concat(r.answered, r.otherRestrictions)...) {
		if first := reader.firstLines[write.getKey()]; first == nil || write.timestamp < first.timestamp {
			reader.firstLines[write.getKey()] = write
		}
	}
	for _, history := range listHoldHistories(r.answered) {
		payerID := history.hold.Account
		reader.holds[history.hold.getKey()], reader.holdsByPayer[payerID] = history, append(reader.holdsByPayer[payerID], history)
	}
	return reader
}

// getTimestamp returns the first timestamp of event, which the write of key has made.
func (h *historyReader) getTimestamp(key writeKey, event *pb.AccountEvent) uint64 {
	timestamp := cmp.Or(event.DueTimestamp, event.Timestamp)
	if line := h.firstLines[key]; line != nil && line.timestamp != 0 {
		if line.message.GetAnswer().GetTimestamp() == 0 { // That of a consistency token is an upper bound.
			return min(timestamp, line.timestamp)
		}
		return line.timestamp // Without a majority of the regions, the clock can lag, so that of a replay can be earlier.
	}
	return timestamp
}

// addPages adds a result of fetchHistoryPages to snapshot.
func (h *historyReader) addPages(snapshot *closureSnapshot, history *lostHistory, accountID string, page *pb.ClosedAccountPage) {
	if page.Currency == "" {
		return
	}
	account := cmp.Or(snapshot.accounts[accountID], &accountHistory{id: accountID, currency: page.Currency})
	snapshot.accounts[accountID], account.funds[history.region] = account, page.Funds
	if len(page.Closures) == 0 {
		return
	}
	for _, event := range page.Closures {
		h.addRestriction(account, page, event).successorID = event.OtherAccountId
	}
	for _, event := range page.Freezes {
		h.addRestriction(account, page, event).isFreeze = true
	}
	for _, event := range page.Unfreezes {
		h.addRestriction(account, page, event).liftedIDs = event.RelatedIds
	}
	slices.SortFunc(account.restrictions, compareRestrictions)

	credits := slices.Clone(page.Credits)
	for _, event := range page.Forwardings {
		_, name := ids.Split(event.Id)
		number, _ := ids.ParseForwardingName(name)
		switch isReplayed := history.isReplayedTransfer(number, event.Timestamp); {
		case isReplayed && event.Amount > 0:
			snapshot.transfers = append(snapshot.transfers, replayedTransfer{event.OtherAccountId, accountID, history.region, number, event.Amount})
		case isReplayed:
			snapshot.transfers = append(snapshot.transfers, replayedTransfer{accountID, event.OtherAccountId, history.region, number, -event.Amount})
		case event.Amount > 0:
			credits = append(credits, event)
		default:
			debit := accountCredit{region: history.region, amount: event.Amount}
			for _, closure := range account.restrictions {
				if closure.successorID == event.OtherAccountId && closure.timestamp <= event.Timestamp {
					debit.timestamp = closure.timestamp
				}
			}
			account.survivingDebits = append(account.survivingDebits, debit)
		}
	}
	for _, event := range credits {
		// The record has the releases of its holds, which a restore may have released earlier.
		if len(event.RelatedIds) == 0 || h.holds[writeKey{account: accountID, id: event.RelatedIds[0]}] == nil {
			timestamp := h.getTimestamp(writeKey{account: cmp.Or(event.OtherAccountId, accountID), id: event.Id}, event)
			account.credits = append(account.credits, accountCredit{history.region, timestamp, event.Amount})
		}
	}
	for _, hold := range h.holdsByPayer[accountID] {
		if hold.hold.region == history.region {
			account.credits = append(account.credits, hold.listReleases(page.Timestamp)...)
		}
	}
}

// addRestriction returns that of event, which account may have already.
func (h *historyReader) addRestriction(account *accountHistory, page *pb.ClosedAccountPage, event *pb.AccountEvent) *restriction {
	key := writeKey{account: account.id, id: event.Id}
	if h.restrictions[key] == nil {
		lineKey := key
		if event.Timestamp == page.OpeningTimestamp {
			lineKey = writeKey{account.id, account.id, true}
		}
		next := &restriction{id: event.Id, timestamp: h.getTimestamp(lineKey, event)}
		next.region, _ = h.cluster.FindRegion(event.Region)
		if next.isReposted = next.timestamp != event.Timestamp; h.firstLines[key] != nil {
			next.progress = h.firstLines[key].message.Answer.GetRegions()
		}
		h.restrictions[key], account.restrictions = next, append(account.restrictions, next)
	}
	return h.restrictions[key]
}

// listReleases returns what the hold has given back to its account's share until now.
func (h *holdHistory) listReleases(now uint64) (releases []accountCredit) {
	total := h.hold.message.Request.GetCreateHold().GetAmount()
	remaining := total
	release := func(timestamp uint64, amount int64) {
		if remaining -= amount; amount > 0 {
			releases = append(releases, accountCredit{h.hold.region, timestamp, amount})
		}
	}
	for _, write := range h.followUps {
		if write.message.Answer.Status != pb.Status_confirmed {
			continue
		}
		if h.mayFollowExpiry(write) {
			release(h.getDeadline(), remaining)
		}
		remaining = max(0, remaining-write.capturedAmount)
		if write.operation == wire.Operation_ADJUST_HOLD {
			next := write.message.Request.GetAdjustHold().GetAmount()
			remaining = money.AddSaturating(remaining, max(0, next-total))
			release(write.timestamp, min(remaining, max(0, total-next)))
			total = next
		}
		if write.closesHold() {
			release(write.timestamp, remaining)
		}
	}
	if h.getDeadline() <= now {
		release(h.getDeadline(), remaining)
	}
	return releases
}
