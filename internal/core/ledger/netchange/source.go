package netchange

import (
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

// Streams is the part of a shard's history that a Builder sums.
type Streams interface {
	ReadCursor(origin int, offset uint64) (stream.Cursor, error)
	HasCursor(origin int, cursor stream.Cursor) bool
	GetNetChangeLimit(origin int) uint64
	HasInheritedGap(origin int, start, end uint64) bool
	AppendScans(scans []Scan, origin int, start, end uint64, sign int64) []Scan
}

// Currencies resolves the currency of an inflow, and tells the accounts that a split has given to another shard.
type Currencies interface {
	HasAccount(key postings.AccountKey) bool
	GetCurrency(key postings.AccountKey) money.Currency
	MayHaveForeignAccounts() bool
	IsForeign(key postings.AccountKey) bool
	IsForeignID(accountID []byte) bool
}

// Source makes the builders and sum files of one shard.
type Source struct {
	// OmitsNames leaves Totals.Names out of every net change, as the releases up to cluster version 4 did. Only tests set it.
	OmitsNames bool
	// SplitCutNumber is the ID of the net change in a valid SumFile. It changes with each split.
	SplitCutNumber uint64

	streams     Streams
	accounts    Currencies
	regionCount int
	fs          storage.FS
	scheduler   storage.Scheduler
	filePrefix  string
}

// NewSource returns a source whose files have names that start with filePrefix.
func NewSource(streams Streams, accounts Currencies, regionCount int, fs storage.FS, scheduler storage.Scheduler, filePrefix string) Source {
	return Source{streams: streams, accounts: accounts, regionCount: regionCount, fs: fs, scheduler: scheduler, filePrefix: filePrefix}
}
