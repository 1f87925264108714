package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// seed is the copy of another region's account table from which a shard of an added region starts, instead of replaying the history.
//
// Its header fixes a prefix of each stream, the accounts and the audit's totals. The prefixes become missing history. The source copies each
// page of accounts at a later time of its own, and states its position then, so a page can include postings after the prefixes too. Those
// arrive as usual, and like backfill only extend the history. So the source keeps no snapshot, and any of its leaders can continue.
//
// The pages are stored in the net change log of the shard's own region, which has no other use. No image is written until the cut covers
// them all. So an image includes the whole seed, and only a replica without one needs the positions of the pages.
type seed struct {
	// header is nil until it has arrived.
	header    *wire.SeedHeader
	pageCount int
	// ceiling is at least the timestamp of every posting that the header or a page includes.
	ceiling cut.Vector
}

// loadedSeed is the part of the seed that the account table has. It is not replicated.
type loadedSeed struct {
	isImaged  bool
	size      uint64
	positions []*wire.SeedPosition
}

const seedPageHeaderSize = 4

func (s *seed) encodeState(regionCount int) *wire.SeedState {
	if s == nil {
		return nil
	}
	return &wire.SeedState{Header: s.header, PageCount: uint32(s.pageCount), Ceiling: slices.Clone(s.ceiling[:regionCount])}
}

func decodeSeed(state *wire.SeedState) *seed {
	if state == nil {
		return nil
	}
	return &seed{header: state.Header, pageCount: int(state.PageCount), ceiling: cut.NewVector(state.Ceiling)}
}

// countOwnerPages returns the number of pages with the accounts of owner.
func countOwnerPages(header *wire.SeedHeader, owner int) int {
	return int((header.AccountCounts[owner] + header.PageSize - 1) / header.PageSize)
}

// CountSeedPages returns the number of pages of the seed with header.
func CountSeedPages(header *wire.SeedHeader) (count int) {
	for owner := range header.AccountCounts {
		count += countOwnerPages(header, owner)
	}
	return count
}

// NewSeedRequest returns the request for a page, whose number must be below CountSeedPages.
func NewSeedRequest(header *wire.SeedHeader, number int) *wire.SeedRequest {
	owner, index := 0, number
	for ; index >= countOwnerPages(header, owner); owner++ {
		index -= countOwnerPages(header, owner)
	}
	first := uint32(index) * header.PageSize
	return &wire.SeedRequest{
		Number: uint32(number), FirstKey: uint32(postings.NewAccountKey(owner, int(first))), AccountCount: min(header.PageSize, header.AccountCounts[owner]-first),
	}
}

// GetSeedPosition returns which postings the account table includes now.
func (s *Store) GetSeedPosition() *wire.SeedPosition {
	position := &wire.SeedPosition{Timestamps: slices.Clone(s.cut.Vector[:s.regionCount]), SourceOffset: s.GetOwnLength()}
	position.Timestamps[s.region] = s.GetLatest(s.region)
	return position
}

// NewSeedHeader returns a header without totals. The error may be an archive.Miss.
func (s *Store) NewSeedHeader(pageSize int) (*wire.SeedHeader, error) {
	header := &wire.SeedHeader{Source: uint32(s.region), PageSize: uint32(pageSize), Position: s.GetSeedPosition()}
	for origin := range s.regionCount {
		end, err := s.ReadCursor(origin, s.GetNetChangeLimit(origin))
		if err != nil {
			return nil, err
		}
		header.Ends, header.AccountCounts = append(header.Ends, end.Encode()), append(header.AccountCounts, uint32(s.accounts.GetCounts()[origin]))
		header.Latest = append(header.Latest, min(s.GetLatest(origin), header.Position.Timestamps[origin]))
	}
	return header, nil
}

// HasSeed reports whether the shard has started from a seed, or will.
func (s *Store) HasSeed() bool { return s.seed != nil }

// GetSeedProgress returns the header, or nil, and the number of stored pages.
func (s *Store) GetSeedProgress() (header *wire.SeedHeader, pageCount int) {
	if s.seed == nil {
		return nil, 0
	}
	return s.seed.header, s.seed.pageCount
}

// NeedsSeed reports whether a part of the seed has yet to arrive. Until then, the shard takes no stream.
func (s *Store) NeedsSeed() bool {
	return s.seed != nil && (s.seed.header == nil || s.seed.pageCount < CountSeedPages(s.seed.header))
}

// IsSeedAhead reports whether the accounts may include postings that the applied cut does not cover.
func (s *Store) IsSeedAhead() bool {
	return s.seed != nil && (!s.cut.Vector.Covers(&s.seed.ceiling) || s.NeedsSeed())
}

// LacksSeededHistory reports whether records of origin are missing for which the shard has no net change either.
func (s *Store) LacksSeededHistory(origin int) bool {
	log := &s.origins[origin]
	return s.seed != nil && log.filledCount == 0 && len(log.ranges) > 0 && log.ranges[0].isSeeded()
}

// LacksAnySeededHistory reports whether records from before the seed are missing, so that a lookup which finds nothing proves nothing.
// Once it is false, it stays so.
func (s *Store) LacksAnySeededHistory() bool {
	if s.seed == nil {
		return false
	}
	for origin := range s.regionCount {
		if s.LacksSeededHistory(origin) {
			return true
		}
	}
	return s.NeedsSeed()
}

// ReceiveSeedHeader reports whether it has taken header.
func (s *Store) ReceiveSeedHeader(header *wire.SeedHeader) (bool, error) {
	if s.seed == nil || s.seed.header != nil {
		return false, nil
	}
	if count := s.regionCount; header.PageSize == 0 || len(header.Ends) != count || len(header.AccountCounts) != count || len(header.Latest) != count ||
		len(header.Position.GetTimestamps()) != count {
		return false, fmt.Errorf("%w: the seed's header is {%v}, expected %d regions", codec.ErrMalformed, header, count)
	}
	s.seed.header, s.seed.ceiling = header, cut.NewVector(header.Position.Timestamps)
	s.finishSeed()
	return true, nil
}

// IsNextSeedPage reports whether page has the given number and its accounts, and is no older than the header, as that of a deposed leader may be.
func (s *Store) IsNextSeedPage(page *wire.SeedPage, number int) bool {
	header, _ := s.GetSeedProgress()
	return header != nil && number < CountSeedPages(header) && proto.Equal(page.Request, NewSeedRequest(header, number)) &&
		page.Position.GetSourceOffset() >= header.Position.SourceOffset &&
		new(cut.NewVector(page.Position.GetTimestamps())).Covers(new(cut.NewVector(header.Position.Timestamps)))
}

// ReceiveSeedPage adds the accounts of a page, unless it is not the next one. encoded is its wire form.
func (s *Store) ReceiveSeedPage(encoded []byte) error {
	page := new(wire.SeedPage)
	if err := page.UnmarshalVT(encoded); err != nil || s.seed == nil || !s.IsNextSeedPage(page, s.seed.pageCount) {
		return err
	}
	log := &s.origins[s.region].netChanges
	log.append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))))
	log.append(encoded)
	s.seed.ceiling.Merge(new(cut.NewVector(page.Position.Timestamps)))
	for _, change := range page.FreezeChanges {
		key := postings.AccountKey(change.Account)
		s.Archive.FreezeChanges[key] = append(s.Archive.FreezeChanges[key], change)
	}
	s.seed.pageCount++
	s.finishSeed()
	return s.loadSeedPage(page, len(encoded))
}

// finishSeed makes each stream continue after the header's prefix, once the seed is complete.
func (s *Store) finishSeed() {
	if s.NeedsSeed() {
		return
	}
	for origin, encoded := range s.seed.header.Ends {
		if log, end := &s.origins[origin], stream.DecodeCursor(encoded); end.Offset > 0 {
			log.AddRange(NettedRange{End: end, floor: s.seed.ceiling[origin]})
			log.end, log.latest, log.stagedOffset, log.queuedCount = end, s.seed.header.Latest[origin], end.Offset, 1
		}
	}
}

// HasUnloadedSeed reports whether the account table lacks stored pages, as it does after a start without an image.
func (s *Store) HasUnloadedSeed() bool {
	return s.seed != nil && !s.loadedSeed.isImaged && s.loadedSeed.size < s.origins[s.region].netChanges.Length
}

// CountUnloadedSeedBytes returns the size of those pages.
func (s *Store) CountUnloadedSeedBytes() uint64 {
	if !s.HasUnloadedSeed() {
		return 0
	}
	return s.origins[s.region].netChanges.Length - s.loadedSeed.size
}

// LoadNextSeedPage requires HasUnloadedSeed. The error may be an archive.Miss.
func (s *Store) LoadNextSeedPage() error {
	log, page := &s.origins[s.region].netChanges, new(wire.SeedPage)
	encoded, err := log.Read(s.loadedSeed.size, seedPageHeaderSize)
	if err == nil {
		encoded, err = log.Read(s.loadedSeed.size+seedPageHeaderSize, int(binary.LittleEndian.Uint32(encoded)))
	}
	if err == nil {
		err = page.UnmarshalVT(encoded)
	}
	if err != nil {
		return err
	}
	return s.loadSeedPage(page, len(encoded))
}

func (s *Store) loadSeedPage(page *wire.SeedPage, encodedSize int) error {
	s.loadedSeed.size += uint64(seedPageHeaderSize + encodedSize)
	s.loadedSeed.positions = append(s.loadedSeed.positions, page.Position)
	return s.accounts.LoadSeedAccounts(page.Accounts, postings.AccountKey(page.Request.FirstKey), int(page.Request.AccountCount), len(page.Position.Timestamps))
}

func (s *seed) includesPosting(position *wire.SeedPosition, record *postings.Record) bool {
	if record.Origin == int(s.header.Source) {
		return record.Offset < position.SourceOffset
	}
	return record.Timestamp <= GetElement(position.Timestamps, record.Origin)
}

// IsBeforeSeed reports whether record precedes the header of the seed, and so is in its totals.
func (s *Store) IsBeforeSeed(record *postings.Record) bool {
	return s.seed != nil && record.Timestamp <= s.seed.ceiling[record.Origin] && s.seed.includesPosting(s.seed.header.Position, record)
}

// IsInSeed reports whether the seed's copy of its account includes record, which is confirmed, and has not been applied to that yet.
func (s *Store) IsInSeed(record *postings.Record) bool {
	if s.seed == nil || record.Timestamp > s.seed.ceiling[record.Origin] {
		return false
	}
	header, owner, counter := s.seed.header, record.Account.GetOwner(), record.Account.GetCounter()
	if s.IsBeforeSeed(record) || counter >= int(header.AccountCounts[owner]) {
		return s.IsBeforeSeed(record)
	}
	number := counter / int(header.PageSize)
	for earlier := range owner {
		number += countOwnerPages(header, earlier)
	}
	return s.seed.includesPosting(s.loadedSeed.positions[number], record)
}
