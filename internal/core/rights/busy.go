package rights

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/prefetch"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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

func hashAccount(account postings.AccountKey, bitCount int) uint32 {
	return uint32(account) * 0x9E3779B1 >> (32 - bitCount)
}

// busyTable finds the busy accounts and holds their demand, in bounded memory. A debit of any other account costs
// one slot of the sketch, and a credit one bit of hasChain.
type busyTable struct {
	sketch [1 << sketchBits]sketchSlot
	// chains lists the busy accounts by hash. hasChain has a bit for each chain that is not empty, and fits in the L1 cache.
	chains   [1 << sketchBits]*busyAccount
	hasChain [1 << sketchBits / 64]uint64
	// expiries holds every busy account.
	expiries delayQueue
}

type sketchSlot struct {
	// candidate has score points, as of the half-life with the number epoch.
	candidate    postings.AccountKey
	score, epoch uint8
}

type busyAccount struct {
	account postings.AccountKey
	// isQueued and isQueuedLazily mean that the account is in busyReviews and in lazyReviews.
	isQueued, isQueuedLazily bool
	next                     *busyAccount
	// slack is the volume of postings that may still pass before the account needs a prompt review.
	slack float64
	// retained is the part of the local share that the estimates do not move, because another region has granted it.
	retained float64
	// demand is indexed by region.
	demand       []rateEstimator
	localCredits decayingRate
	// amount is the mean debit.
	amount average
	// debitCount counts from the last check for expiry.
	debitCount int
}

func (t *busyTable) getChain(account postings.AccountKey) *busyAccount {
	if index := hashAccount(account, sketchBits); t.hasChain[index/64]>>(index%64)&1 != 0 {
		return t.chains[index]
	}
	return nil
}

func (t *busyTable) find(account postings.AccountKey) *busyAccount {
	busy := t.getChain(account)
	for busy != nil && busy.account != account {
		busy = busy.next
	}
	return busy
}

// countDebit scores a debit of an account that is not busy, and reports whether the account should become busy.
func (t *busyTable) countDebit(account postings.AccountKey, isAtHome bool, epoch uint8) bool {
	slot, points := &t.sketch[hashAccount(account, sketchBits)], uint8(awayDebitScore)
	if isAtHome {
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
	return slot.score == busyScore && t.expiries.countEntries() < maxBusyAccounts
}

func (t *busyTable) add(account postings.AccountKey, options *Options) *busyAccount {
	index := hashAccount(account, sketchBits)
	busy := &busyAccount{account: account, next: t.chains[index], demand: make([]rateEstimator, options.RegionCount)}
	t.sketch[index].score, t.chains[index] = 0, busy
	t.hasChain[index/64] |= 1 << (index % 64)
	for region := range busy.demand {
		busy.demand[region].progress = options.Shard.GetProgress(region)
	}
	t.expiries.add(account, 0)
	return busy
}

func (t *busyTable) dropIdle(now time.Duration) {
	t.expiries.visitDue(now, func(account postings.AccountKey, _ int) {
		if busy := t.find(account); busy.debitCount >= minBusyDebitCount {
			busy.debitCount = 0
			t.expiries.add(account, 0)
		} else {
			t.remove(busy)
		}
	})
}

func (t *busyTable) remove(busy *busyAccount) {
	index := hashAccount(busy.account, sketchBits)
	link := &t.chains[index]
	for *link != busy {
		link = &(*link).next
	}
	if *link = busy.next; t.chains[index] == nil {
		t.hasChain[index/64] &^= 1 << (index % 64)
	}
}

// preloadEntries is demandPolicy.preloadSlots for the busy accounts among at most accounts.PrefetchBatchSize activities.
func (t *busyTable) preloadEntries(activities []ledger.Activity) {
	var heads [accounts.PrefetchBatchSize]*busyAccount
	var loads prefetch.Batch
	for index := range activities {
		if heads[index] = t.getChain(activities[index].Account); heads[index] != nil {
			prefetch.AddValue(&loads, &heads[index].account)
			prefetch.AddValue(&loads, &heads[index].debitCount)
		}
	}
	loads.LoadValues()
	for index, busy := range heads[:len(activities)] {
		if busy != nil && activities[index].Change < 0 {
			prefetch.AddValue(&loads, &busy.demand[activities[index].Origin].progress)
		}
	}
	loads.LoadValues()
}
