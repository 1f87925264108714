package ledger

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// A Raft entry is a sequence of commands, each starting with its type. The values are stored.
const (
	commandClock       = 1
	commandWrite       = 2
	commandGrant       = 3
	commandCredits     = 4
	commandTrimCredits = 5
	commandReplicate   = 6
	commandCut         = 7
	commandExpire      = 8
	commandNetChange   = 9
	commandBackfill    = 10
	commandPeerOffset  = 11
	commandAgreedTime  = 12
	commandElapsedTime = 13
	commandReplay      = 14
	commandVersion     = 15
	commandLaggingTime = 17
	commandSeal        = 20
	commandCatalog     = 21
	commandHorizon     = 22
	commandEvidence    = 23
	commandSettlement  = 30
	commandAdvance     = 31
	commandWatchList   = 35
	commandRefusal     = 36
	commandWatchedKeys = 37
	commandExpireHolds = 46
	commandLayout      = 60
	commandSizedCut    = 61
	commandPause       = 80
	commandDetach      = 81
	commandSplit       = 82
	commandRelease     = 90
	commandSeedHeader  = 110
	commandSeedPage    = 111
	commandForwarding  = 120
	commandLoan        = 150
)

// Payee is what the payer's shard must know about a payee. All of it is immutable.
type Payee struct {
	Shard    int
	Key      postings.AccountKey
	Currency money.Currency
}

// Write is a client's request, as the leader proposes it.
type Write struct {
	// Posting has an AccountID, but neither Timestamp nor Account. Its Refusal is the reason to record if the write
	// cannot be executed; with none, such a write leaves no record. With postings.RefusalMatched, the write only posts itself as a match record.
	postings.Posting
	// Reserve is the part of the local share that a debit must leave for older debits.
	Reserve int64
	// UncoveredAmount is 0, or an amount that the leader has proved the available balance to be below at an instant since the
	// write arrived. Refusal is then insufficient_funds, and Answer nil. It needs version.V5.
	UncoveredAmount int64
	// Payees matches the payee list in Detail, or is empty if a payee does not exist.
	Payees []Payee
	// OriginalAmount is, for a refund, what the original payment gave the account, or 0 if there is no such payment.
	OriginalAmount int64
	// ReplacedRegion is set for a match record that ends a cycle. It replaces only a record that leads to the prefix of that region.
	ReplacedRegion uint8
	// Answer is set for a replay.
	Answer *Answer
	// Reservation may be set with a Transaction.
	Reservation *Reservation
	// ignoresRestrictions marks a write that was confirmed before any freeze or closure that applies now.
	ignoresRestrictions bool
	// evidence is the command that CollectEvidence has produced, if any.
	evidence   []byte
	prefetched prefetchedWrite
}

// paysCurrency reports whether all of w.Payees have currency.
func (w *Write) paysCurrency(currency money.Currency) bool {
	for _, payee := range w.Payees {
		if payee.Currency != currency {
			return false
		}
	}
	return true
}

// AppendClock appends the command that raises the shard's clock to the leader's wall time.
func AppendClock(entry []byte, wallTime cut.Timestamp) []byte {
	return binary.LittleEndian.AppendUint64(append(entry, commandClock), wallTime)
}

// AppendWrite appends a write command. Applying it adds one Result.
func AppendWrite(entry []byte, write *Write) []byte {
	if write.Kind.ChangesFreezes() && len(write.Derived) == 0 {
		write.Derived = postings.EncodeFreezeList(nil) // Without a list, it would be a command of the first release.
	}
	if entry = append(entry, write.evidence...); write.Answer != nil {
		entry = write.Answer.appendTo(entry)
	} else if write.UncoveredAmount > 0 {
		entry = binary.AppendUvarint(append(entry, commandRefusal), uint64(write.UncoveredAmount))
	} else {
		entry = append(entry, commandWrite)
	}
	entry = write.AppendFields(entry, false)
	entry = binary.AppendUvarint(binary.AppendUvarint(entry, uint64(write.Reserve)), uint64(len(write.Payees)))
	for _, payee := range write.Payees {
		entry = binary.AppendUvarint(entry, uint64(payee.Shard))
		entry = binary.AppendUvarint(entry, uint64(payee.Key))
		entry = binary.AppendUvarint(entry, uint64(payee.Currency))
	}
	if write.Kind == postings.KindRefund {
		entry = binary.AppendUvarint(entry, uint64(write.OriginalAmount))
	} else if len(write.Transaction) > 0 {
		entry = write.Reservation.appendTo(entry)
	}
	if write.IsMatch() {
		entry = append(entry, write.ReplacedRegion)
	}
	return entry
}

// AppendGrant appends the command to grant amounts, by region, as far as the local share exceeds reserve. Applying
// it adds one GrantResult.
func AppendGrant(entry []byte, account postings.AccountKey, amounts []int64, reserve int64) []byte {
	entry = binary.AppendUvarint(binary.AppendUvarint(append(entry, commandGrant), uint64(account)), uint64(reserve))
	var list [64]byte
	return codec.AppendBytes(entry, postings.AppendShareList(list[:0], amounts))
}

// AppendCredits appends the command to receive a batch of the credit stream from shard.
func AppendCredits(entry []byte, shard int, batch stream.Batch) []byte {
	return postings.AppendPackedBatch(append(entry, commandCredits), shard, batch)
}

// AppendTrimCredits appends the command to drop the credits before offset, which shard has committed.
func AppendTrimCredits(entry []byte, shard int, offset uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(entry, commandTrimCredits), uint64(shard)), offset)
}

// AppendReplicate appends the command to receive a batch of the replication stream of origin.
func AppendReplicate(entry []byte, origin int, batch stream.Batch) []byte {
	return postings.AppendPackedBatch(append(entry, commandReplicate), origin, batch)
}

// AppendCut appends the command to apply the region's next cut, in the format that has no length. regionCount must be the initial one.
func AppendCut(entry []byte, next *cut.Cut, regionCount int) []byte {
	return appendCutFields(append(entry, commandCut), next, regionCount)
}

// AppendSizedCut is AppendCut for a vector of any length up to that of the layout. It needs version.V6.
func AppendSizedCut(entry []byte, next *cut.Cut, regionCount int) []byte {
	return appendCutFields(append(entry, commandSizedCut, byte(regionCount)), next, regionCount)
}

func appendCutFields(entry []byte, next *cut.Cut, regionCount int) []byte {
	entry = binary.LittleEndian.AppendUint64(binary.AppendUvarint(entry, next.Number), next.Clock)
	entry = binary.AppendUvarint(entry, next.NetChangeEpoch)
	for _, component := range next.Vector[:regionCount] {
		entry = binary.LittleEndian.AppendUint64(entry, component)
	}
	return entry
}

func (l *Ledger) applyCutFields(reader *codec.Reader, regionCount int) error {
	next := cut.Cut{Number: reader.ReadUvarint(math.MaxUint64), Clock: reader.ReadUint64(), NetChangeEpoch: reader.ReadUvarint(math.MaxUint64)}
	for origin := range regionCount {
		next.Vector[origin] = reader.ReadUint64()
	}
	if err := reader.Err(); err != nil {
		return err
	}
	return l.ApplyCut(&next, l.version >= version.V5)
}

func appendBatch(entry []byte, sender int, batch stream.Batch) []byte {
	return codec.AppendBytes(postings.AppendCursor(binary.AppendUvarint(entry, uint64(sender)), batch.Start), batch.Records)
}

func readBatch(reader *codec.Reader, senderCount int) (sender int, batch stream.Batch) {
	sender = int(reader.ReadUvarint(uint64(senderCount - 1)))
	batch.Start = postings.ReadCursor(reader)
	batch.Records = reader.ReadBytes()
	return sender, batch
}

// Apply executes the commands of one committed entry. After an error the Ledger must not be used.
func (l *Ledger) Apply(entry []byte) error {
	l.results, l.grants, l.forwardings = l.results[:0], l.grants[:0], l.forwardings[:0]
	if err := l.History.CheckCapacity(); err != nil {
		return fmt.Errorf("shard %d: %w", l.options.Shard, err)
	}
	// A node has loaded them before, in steps. An offline tool has not.
	for l.version >= version.V6 && !l.Holds.OpenHolds.HasAllStates() {
		if err := l.LoadHoldStates(); err != nil {
			return fmt.Errorf("shard %d: %w", l.options.Shard, err)
		}
	}
	l.Index.StartApply()
	defer l.Index.FinishApply()
	for reader := codec.NewReader(entry); reader.HasMore(); {
		err := l.applyCommand(&reader)
		if err == nil {
			err = l.RepayAdvances()
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", l.options.Shard, err)
		}
	}
	return nil
}

func (l *Ledger) readWrite(reader *codec.Reader, write *Write) {
	write.ReadFields(reader, false)
	write.prefetched.hasAccount = false
	write.Reserve, write.Payees = int64(reader.ReadShortUvarint(math.MaxInt64)), write.Payees[:0]
	for range reader.ReadShortUvarint(math.MaxUint8) {
		write.Payees = append(write.Payees, Payee{
			Shard:    int(reader.ReadShortUvarint(uint64(l.CountShards() - 1))),
			Key:      postings.AccountKey(reader.ReadUvarint(math.MaxUint32)),
			Currency: money.Currency(reader.ReadUvarint(math.MaxUint16)),
		})
	}
	if write.Reservation = nil; write.Kind == postings.KindRefund {
		write.OriginalAmount = int64(reader.ReadUvarint(math.MaxInt64))
	} else if len(write.Transaction) > 0 {
		write.Reservation = readReservation(reader)
	}
	if write.IsMatch() {
		write.ReplacedRegion = reader.ReadUint8()
	}
}

// applyWrites executes the write command whose type was just read, together with some that follow it directly.
func (l *Ledger) applyWrites(reader *codec.Reader) error {
	l.readWrite(reader, &l.writeBatch[0])
	count := 1
	for next := *reader; count < len(l.writeBatch) && next.ReadUint8() == commandWrite; count++ {
		l.readWrite(&next, &l.writeBatch[count])
		*reader = next
	}
	err := reader.Err()
	l.prefetchWrites(l.writeBatch[:count])
	for index := 0; index < count && err == nil; index++ {
		if err = l.applyWrite(&l.writeBatch[index]); err == nil && l.Restores.HasChangedDebtor() {
			err = l.RepayAdvances()
		}
	}
	return err
}

func (l *Ledger) applyCommand(reader *codec.Reader) error {
	lastShard, regionCount := uint64(l.CountShards()-1), l.History.CountRegions()
	switch command := reader.ReadUint8(); command {
	case commandClock:
		l.clock = max(l.clock, reader.ReadUint64())
	case commandAgreedTime:
		l.Holds.Clock.ApplyAgreedTime(reader.ReadUint64(), l.version)
	case commandElapsedTime, commandLaggingTime:
		l.Holds.Clock.ApplyElapsedTime(reader.ReadUint64(), command == commandLaggingTime, l.clock)
	case commandVersion:
		l.version = max(l.version, version.Number(reader.ReadUvarint(math.MaxUint32)))
	case commandWrite:
		return l.applyWrites(reader)
	case commandRefusal:
		write := Write{UncoveredAmount: int64(reader.ReadUvarint(math.MaxInt64))}
		if l.readWrite(reader, &write); reader.Err() == nil {
			return l.applyWrite(&write)
		}
	case commandReplay:
		return l.applyReplay(reader, nil, 0, 0)
	case commandSettlement:
		return l.applyReplay(reader, readSettlement(reader), 0, 0)
	case commandAdvance:
		return l.applyReplay(reader, nil, int64(reader.ReadUvarint(math.MaxInt64)), uint32(reader.ReadUvarint(math.MaxUint32)))
	case commandExpire:
		if offset := reader.ReadUvarint(math.MaxUint64); reader.Err() == nil {
			return l.applyExpire(offset)
		}
	case commandExpireHolds:
		return l.applyExpireHolds(reader)
	case commandGrant:
		account, reserve := postings.AccountKey(reader.ReadUvarint(math.MaxUint32)), int64(reader.ReadUvarint(math.MaxInt64))
		if list := reader.ReadBytes(); reader.Err() == nil {
			return l.applyGrant(account, list, reserve)
		}
	case commandCredits:
		if shard, batch := l.unpacker.ReadBatch(reader, l.CountShards()); reader.Err() == nil {
			return l.receiveCredits(shard, batch)
		}
	case commandRelease:
		l.applyRelease(reader)
	case commandLoan:
		if encoded := reader.ReadBytes(); reader.Err() == nil {
			return l.applyLoan(encoded)
		}
	case commandForwarding:
		return l.applyForwarding(reader)
	case commandTrimCredits:
		l.credits[reader.ReadUvarint(lastShard)].backlog.Trim(reader.ReadUvarint(math.MaxUint64))
	case commandWatchList, commandWatchedKeys:
		l.applyWatchList(reader, command == commandWatchedKeys)
	case commandReplicate:
		if origin, batch := l.unpacker.ReadBatch(reader, regionCount); reader.Err() == nil {
			return l.History.ReceivePostings(origin, batch)
		}
	case commandNetChange:
		source := int(reader.ReadUvarint(uint64(regionCount - 1)))
		if origin, batch := readBatch(reader, regionCount); reader.Err() == nil {
			return l.History.ReceiveNetChange(origin, source, batch)
		}
	case commandBackfill:
		if origin, batch := readBatch(reader, regionCount); reader.Err() == nil {
			return l.History.ReceiveBackfill(origin, batch, l.ApplyRecord)
		}
	case commandPeerOffset:
		l.History.RaisePeerOffset(int(reader.ReadUvarint(uint64(regionCount-1))), reader.ReadUvarint(math.MaxUint64))
	case commandSeal:
		if number := reader.ReadUvarint(math.MaxUint64); reader.Err() == nil {
			return l.applySeal(number)
		}
	case commandCatalog:
		if objects := reader.ReadBytes(); reader.Err() == nil {
			return l.History.Archive.ApplyCatalog(objects)
		}
	case commandHorizon:
		l.History.Archive.RaiseHorizon(int(reader.ReadUvarint(uint64(l.History.Archive.CountUploaded()))))
	case commandEvidence:
		return l.Index.ApplyEvidence(reader)
	case commandCut:
		return l.applyCutFields(reader, l.History.GetLogTable().InitialRegionCount)
	case commandSizedCut:
		return l.applyCutFields(reader, int(reader.ReadUvarint(uint64(regionCount))))
	case commandSeedHeader:
		return l.applySeedHeader(reader)
	case commandSeedPage:
		return l.History.ReceiveSeedPage(reader.ReadBytes())
	case commandLayout:
		return l.applyLayout(reader)
	case commandPause:
		l.applyPause(reader)
	case commandDetach:
		return l.applyDetach(reader)
	case commandSplit:
		return l.applySplit(reader)
	default:
		return fmt.Errorf("command type %d is %w", command, version.ErrUnsupported)
	}
	return reader.Err()
}

// Outcome is what became of a write command.
type Outcome uint8

const (
	// Decided means that the write is confirmed or refused, by this command or an earlier one.
	Decided Outcome = iota
	// Conflict means that the ID was used with another body.
	Conflict
	// ShareTooSmall means that nothing was recorded, because the local share does not cover the debit.
	ShareTooSmall
	// AccountUnknown means that nothing was recorded, because the account is not known in this region.
	AccountUnknown
	// ShardFull means that nothing was recorded, because the region has opened MaxAccountsPerOwner accounts here.
	ShardFull
	// Summarized means that nothing was recorded, because a summary may include the write; see MayBeSummarized.
	Summarized
	// HistoryMissing means that nothing was recorded, because the answer depends on history that a seed has left out.
	HistoryMissing
	// RemainderRefused means that a restore has kept a part of the write, and that the rest cannot be executed now.
	RemainderRefused
	// NotReplayed means that a replay recorded nothing; see Result.Replay.
	NotReplayed
	// Blocked means that nothing was recorded, because a reservation has the write's ID, or money that it needs.
	Blocked
	// Paused means that nothing was recorded, because the shard is paused for a split, or has lost the account in one.
	Paused
	// Retiring means that nothing was recorded, because the region is being retired.
	Retiring
	// Matched means that the write has the outcome of its name under the prefix of Result.MatchedRegion. From version.V7, its ID has a record.
	Matched
)

// IsDeferred reports whether the write must wait for another region.
func (o Outcome) IsDeferred() bool { return o == ShareTooSmall || o == AccountUnknown }

// HashWriteID identifies a write of this region. The value is not stored.
func HashWriteID(accountID, paymentName string) uint64 {
	return postings.MixHash(xxhash.Sum64String(accountID), xxhash.Sum64String(paymentName))
}

// Result answers one write command.
type Result struct {
	Outcome Outcome
	// MatchedRegion is set for Matched.
	MatchedRegion uint8
	// Replay is set for a replay that is not deferred, and no Conflict.
	Replay pb.ReplayOutcome
	// Refusal and Timestamp are set for Decided, and Refusal for RemainderRefused and NotReplayed. With NotReplayed, Timestamp is 0
	// or the expected Settlement.UnlistedAfter.
	Refusal   pb.Reason
	Timestamp cut.Timestamp
	// TokenTimestamp is the Record.TokenTimestamp of a retry.
	TokenTimestamp cut.Timestamp
	// HoldDeadline is the GetAgreedDeadline of a decided write.
	HoldDeadline cut.Timestamp
	// PaidAmount is the part of an undecided write that the share need not fund, since its hold or a restore has.
	PaidAmount int64
	// Remaining is the rest of the hold or payment that a refused amount exceeds. Only postWrite reads it.
	Remaining int64
	// Account is set for ShareTooSmall and Blocked.
	Account postings.AccountKey
	// Reservation is set for Blocked, and for a reservation that is made or refused.
	Reservation *ReservationResult
	// IDHash is the HashWriteID of a deferred write.
	IDHash uint64
	// PayeeID is set for a confirmed capture whose request names no payee.
	PayeeID []byte
	// Author is the Posting.Author of a decided write.
	Author []byte
	// CrossRegion is the Posting.CrossRegion of a write that an earlier command has decided.
	CrossRegion bool
}

// IsConfirmed reports whether the write is decided, and not refused.
func (r *Result) IsConfirmed() bool { return r.Outcome == Decided && r.Refusal == pb.Reason_none }

// GrantResult answers one grant command. Amount is 0 if there was nothing to grant.
type GrantResult struct {
	Amount    int64
	Timestamp cut.Timestamp
}

// GetResults returns the results of the last entry's commands, in order. They are valid until the next Apply.
func (l *Ledger) GetResults() ([]Result, []GrantResult) { return l.results, l.grants }

// AppendNetChange appends the command to stage a batch of a net change of origin, which the region source sent.
func AppendNetChange(entry []byte, origin, source int, batch stream.Batch) []byte {
	return appendBatch(binary.AppendUvarint(append(entry, commandNetChange), uint64(source)), origin, batch)
}

// AppendBackfill appends the command to receive a batch of the missing history of origin.
func AppendBackfill(entry []byte, origin int, batch stream.Batch) []byte {
	return appendBatch(append(entry, commandBackfill), origin, batch)
}

// AppendPeerOffset appends the command to note that peer has committed this region's stream up to offset.
func AppendPeerOffset(entry []byte, peer int, offset uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(entry, commandPeerOffset), uint64(peer)), offset)
}

// AppendSeal appends the command that ends the segment number. It has no effect unless that is the next one.
func AppendSeal(entry []byte, number int) []byte {
	return binary.AppendUvarint(append(entry, commandSeal), uint64(number))
}

// AppendCatalog appends the command that records a verified upload. It has no effect unless that is of the oldest sealed segment.
func AppendCatalog(entry []byte, objects *wire.SegmentObjects) []byte {
	return codec.AppendBytes(append(entry, commandCatalog), wire.Marshal(objects))
}

// AppendHorizon appends the command after which the state machine does not read the first segmentCount segments, which must
// be in the catalog. Every later write and expiry needs CollectEvidence or AppendDueExpiries with that horizon.
func AppendHorizon(entry []byte, segmentCount int) []byte {
	return binary.AppendUvarint(append(entry, commandHorizon), uint64(segmentCount))
}
