package rights

import (
	"time"

	"woodhaven.example/escrowdb/internal/ledger"
)

const (
	sketchBits = 14
	// An account is busy once its score reaches busyScore. A debit away from home counts more, because the ordinary
	// split already serves debits at home. Scores halve in every scoreHalfLife.
	homeDebitScore = 1
	awayDebitScore = 4
	busyScore      = 16
	scoreHalfLife  = 4 * time.Second

	maxBusyAccounts = 1 << 13
	// An account stops being busy if it has fewer than minBusyDebitCount debits in one busyLifetime.
	busyLifetime      = 30 * time.Second
	minBusyDebitCount = 8
)

func hashAccount(account ledger.AccountKey, bitCount int) uint32 {
	return uint32(account) * 0x9E3779B1 >> (32 - bitCount)
}

// busyTable finds the busy accounts and holds their demand, in bounded memory. A posting of any other account costs
// one slot of the sketch, which has no pointers and fits in the L2 cache.
type busyTable struct {
	sketch   [1 << sketchBits]sketchSlot
	accounts map[ledger.AccountKey]*busyAccount
	// expiries holds every busy account.
	expiries delayQueue
}

type sketchSlot struct {
	// candidate has score points, as of the half-life with the number epoch.
	candidate    ledger.AccountKey
	score, epoch uint8
	// busyCount is the number of busy accounts that hash to this slot.
	busyCount uint16
}

type busyAccount struct {
	// demand is indexed by region.
	demand       []rateEstimator
	localCredits decayingRate
	// amount is the mean debit.
	amount average
	// debitCount counts from the last check for expiry.
	debitCount int
	isQueued   bool
}

func (t *busyTable) find(account ledger.AccountKey) *busyAccount {
	if t.sketch[hashAccount(account, sketchBits)].busyCount == 0 {
		return nil
	}
	return t.accounts[account]
}

// countDebit scores a debit of an account that is not busy, and reports whether the account should become busy.
func (t *busyTable) countDebit(account ledger.AccountKey, origin int, epoch uint8) bool {
	slot, points := &t.sketch[hashAccount(account, sketchBits)], uint8(awayDebitScore)
	if origin == account.GetOwner() {
		points = homeDebitScore
	}
	slot.score, slot.epoch = slot.score>>(epoch-slot.epoch), epoch
	switch {
	case slot.candidate == account:
		slot.score = min(slot.score+points, busyScore)
	case slot.score > points:
		slot.score -= points
	default:
		slot.candidate, slot.score = account, points
	}
	return slot.score == busyScore && len(t.accounts) < maxBusyAccounts
}

func (t *busyTable) add(account ledger.AccountKey, options *Options) *busyAccount {
	slot, busy := &t.sketch[hashAccount(account, sketchBits)], &busyAccount{demand: make([]rateEstimator, options.RegionCount)}
	slot.score, slot.busyCount = 0, slot.busyCount+1
	for region := range busy.demand {
		busy.demand[region].progress = options.Shard.GetProgress(region)
	}
	t.accounts[account] = busy
	t.expiries.add(account, 0)
	return busy
}

func (t *busyTable) dropIdle(now time.Duration) {
	t.expiries.visitDue(now, func(account ledger.AccountKey, _ int) {
		if busy := t.accounts[account]; busy.debitCount >= minBusyDebitCount {
			busy.debitCount = 0
			t.expiries.add(account, 0)
			return
		}
		delete(t.accounts, account)
		t.sketch[hashAccount(account, sketchBits)].busyCount--
	})
}
