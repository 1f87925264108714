package ledger

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// EncodeUnseededState returns the first state of a shard of an added region: the present layout, and a seed that has yet to arrive.
func EncodeUnseededState(options Options) []byte {
	// The region's nodes may have different versions of the configuration.
	options.Lifecycles = new(config.NewLifecycles(options.InitialRegionCount))
	return wire.Marshal(&wire.LedgerState{Layout: options.GetLayout(), Seed: new(wire.SeedState)})
}

// NewSeedHeader starts a seed for the same shard of an added region. The error may be an archive.Miss.
func (l *Ledger) NewSeedHeader(pageSize int) (*wire.SeedHeader, error) {
	header, err := l.History.NewSeedHeader(pageSize)
	if err != nil {
		return nil, err
	}
	var totals wire.LedgerState
	l.Audits.Totals.EncodeState(&totals)
	header.Inflows, header.PaymentCount, header.SplitCut = totals.Inflows, totals.PaymentCount, l.splitCut
	return header, nil
}

// NewSeedPage returns nil if the shard lacks an account of request.
func (l *Ledger) NewSeedPage(request *wire.SeedRequest) (*wire.SeedPage, error) {
	first, count := postings.AccountKey(request.FirstKey), int(request.AccountCount)
	if count > l.Accounts.CountAccountsFrom(first) {
		return nil, nil
	}
	page := &wire.SeedPage{Request: request, Position: l.History.GetSeedPosition(), Accounts: l.Accounts.EncodeSeedAccounts(first, count, l.History.CountRegions())}
	for index := range count {
		if key := postings.NewAccountKey(first.GetOwner(), first.GetCounter()+index); l.Accounts.GetRow(key).HasFreezeRegister() {
			changes, err := l.Freezes.ListFreezeChanges(key)
			if err != nil {
				return nil, err
			}
			for _, change := range changes {
				change.Link = 0 // It precedes the account's whole chain in the added region.
			}
			page.FreezeChanges = append(page.FreezeChanges, changes...)
		}
	}
	return page, nil
}

// AppendSeedHeader appends the command that starts the shard's seed.
func AppendSeedHeader(entry []byte, header *wire.SeedHeader) []byte {
	return codec.AppendBytes(append(entry, commandSeedHeader), wire.Marshal(header))
}

// AppendSeedPage appends the command that adds the next accounts of the seed.
func AppendSeedPage(entry []byte, page *wire.SeedPage) []byte {
	return codec.AppendBytes(append(entry, commandSeedPage), wire.Marshal(page))
}

func (l *Ledger) applySeedHeader(reader *codec.Reader) error {
	header := new(wire.SeedHeader)
	if err := cmp.Or(header.UnmarshalVT(reader.ReadBytes()), reader.Err()); err != nil {
		return err
	}
	isTaken, err := l.History.ReceiveSeedHeader(header)
	if isTaken {
		// The digest grows with the history. After a split, the source's totals add up only over all its shards, and so do these.
		l.Audits.Totals.RestoreState(&wire.LedgerState{Inflows: header.Inflows, PaymentCount: header.PaymentCount})
		l.setSplitCut(header.SplitCut)
		// The backfill may precede the cut that covers it, and no arrival may be later than the clock.
		l.RaiseClock(slices.Max(header.Position.Timestamps))
	}
	return err
}
