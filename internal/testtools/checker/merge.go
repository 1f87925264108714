package checker

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
)

// exportChunkSize is the size at which Export emits a chunk.
const exportChunkSize = 256 << 10

// ClockOffset bounds what must be added to a time on another Checker's clock to get the time on this one's.
type ClockOffset struct{ Min, Max time.Duration }

// RecordHeader is the part of an exported record that precedes its chunks.
type RecordHeader struct {
	AccountCount, WriteCount, ReadCount int
	Legs                                []Leg
	Repeats                             []Repeat
	PendingIDs                          map[WriteIndex]string
	Terms                               map[WriteIndex]Terms
	ViolationCountByRule                map[Rule]int
	Violations                          []Violation
}

// Repeat is a confirmation of a write after its first.
type Repeat struct {
	AnsweredAt time.Duration
	Write      WriteIndex
	Region     uint8
}

// ExportHeader returns the header for another Checker's StartImport. Writes, each account's balance reads and violations
// are exported; account sets, listings and audits must be recorded by the importing Checker.
func (c *Checker) ExportHeader() RecordHeader {
	header := RecordHeader{
		AccountCount: len(c.openings), WriteCount: c.writes.length, ReadCount: c.reads.length, Legs: c.legs, Terms: c.terms,
		PendingIDs: map[WriteIndex]string{}, ViolationCountByRule: c.violations.counts, Violations: c.violations.examples,
	}
	for _, index := range c.pendingIDs.listIndexes() {
		header.PendingIDs[index] = c.pendingIDs.get(index)
	}
	for _, repeat := range c.repeats {
		header.Repeats = append(header.Repeats, Repeat{repeat.answeredAt, repeat.write, repeat.region})
	}
	return header
}

// ExportChunks encodes the writes and then the reads. A chunk is valid until emit returns.
func (c *Checker) ExportChunks(emit func(chunk []byte) error) error {
	var chunk []byte
	var previous time.Duration
	appendInterval := func(sentAt, answeredAt time.Duration) {
		chunk = binary.AppendVarint(binary.AppendVarint(chunk, int64(sentAt-previous)), int64(answeredAt-sentAt))
		previous = sentAt
	}
	for index, count := 0, c.writes.length+c.reads.length; index < count; index++ {
		if index < c.writes.length {
			write := c.writes.get(index)
			appendInterval(write.sentAt, write.answeredAt)
			chunk = binary.AppendVarint(binary.LittleEndian.AppendUint64(chunk, write.idHash), write.amount)
			chunk = appendUvarints(chunk, uint64(write.account), uint64(write.argument), uint64(write.legCount),
				uint64(write.kind), uint64(write.outcome), uint64(write.owner), uint64(write.region), uint64(write.flags))
		} else {
			read := c.reads.get(index - c.writes.length)
			appendInterval(read.sentAt, read.answeredAt)
			chunk = appendUvarints(binary.AppendVarint(chunk, read.balance), uint64(read.account), uint64(read.token),
				uint64(read.region), uint64(read.kind), uint64(read.previous))
		}
		if len(chunk) >= exportChunkSize || index == count-1 {
			if err := emit(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	return nil
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// Importer adds the record of another Checker, which had the same Regions and accounts but another clock.
//
// A send time moves by the lowest possible offset and an answer time by the highest. Each interval therefore contains
// the true one, which can hide a violation but cannot invent one.
//
// StartImport reserves the records' positions. Once every import has been started, the Importers of one Checker may
// run concurrently, provided that no two records open the same account.
type Importer struct {
	checker *Checker
	header  RecordHeader
	offset  ClockOffset
	// writeBase, readBase and legBase are the lengths of the Checker's lists before this import.
	writeBase, readBase, legBase int
	importedCount                int
	previous                     time.Duration
}

// StartImport adds header to the record. The Checker must not be used until the Importer is complete.
func (c *Checker) StartImport(header RecordHeader, offset ClockOffset) (*Importer, error) {
	if err := c.validateHeader(header); err != nil {
		return nil, err
	}
	i := &Importer{checker: c, header: header, offset: offset, writeBase: c.writes.length, readBase: c.reads.length, legBase: len(c.legs)}
	if header.AccountCount > 0 {
		c.reserveAccount(AccountIndex(header.AccountCount - 1))
	}
	c.writes.extend(header.WriteCount)
	c.reads.extend(header.ReadCount)
	c.legs = append(c.legs, header.Legs...)
	for _, repeat := range header.Repeats {
		c.repeats = append(c.repeats, repeatRecord{repeat.AnsweredAt + offset.Max, i.TranslateIndex(repeat.Write), repeat.Region})
	}
	for index, id := range header.PendingIDs {
		c.pendingIDs.add(i.TranslateIndex(index), id)
	}
	for index, terms := range header.Terms {
		terms.Related = i.TranslateIndex(terms.Related)
		c.terms[i.TranslateIndex(index)] = terms
	}
	c.violations.merge(violationList{header.ViolationCountByRule, header.Violations})
	return i, nil
}

func (c *Checker) validateHeader(header RecordHeader) error {
	// A write has two postings, and accountGroups counts them in 32 bits.
	const maxCount = math.MaxInt32
	if min(header.AccountCount, header.WriteCount, header.ReadCount) < 0 || header.AccountCount > maxCount ||
		header.WriteCount > maxCount-c.writes.length || header.ReadCount > maxCount-c.reads.length {
		return fmt.Errorf("record has %d accounts, %d writes and %d reads, the limit on each total is %d",
			header.AccountCount, header.WriteCount, header.ReadCount, maxCount)
	}
	isValid := true
	isWrite := func(index WriteIndex) bool { return index > 0 && int(index) <= header.WriteCount }
	for _, leg := range header.Legs {
		isValid = isValid && int(leg.Payee) < header.AccountCount
	}
	for _, repeat := range header.Repeats {
		isValid = isValid && isWrite(repeat.Write) && int(repeat.Region) < len(c.options.Regions)
	}
	for index := range header.PendingIDs {
		isValid = isValid && isWrite(index)
	}
	for index, terms := range header.Terms {
		for legIndex, leg := range terms.Legs {
			isValid = isValid && int(max(leg.From, leg.To)) < header.AccountCount && leg.RemainderOf <= legIndex
		}
		isValid = isValid && isWrite(index) && (terms.Related == 0 || isWrite(terms.Related))
	}
	if !isValid {
		return fmt.Errorf("record header has an index out of range: %w", codec.ErrMalformed)
	}
	return nil
}

// TranslateIndex converts a write index of the exporting Checker. It keeps 0.
func (i *Importer) TranslateIndex(index WriteIndex) WriteIndex {
	if index == 0 {
		return 0
	}
	return index + WriteIndex(i.writeBase)
}

// IsComplete reports whether every chunk has been imported.
func (i *Importer) IsComplete() bool {
	return i.importedCount == i.header.WriteCount+i.header.ReadCount
}

// ImportChunk adds the next chunk of ExportChunks.
func (i *Importer) ImportChunk(chunk []byte) error {
	reader := codec.NewReader(chunk)
	for ; reader.HasMore(); i.importedCount++ {
		if i.IsComplete() || i.header.AccountCount == 0 {
			return fmt.Errorf("record is longer than its header states: %w", codec.ErrMalformed)
		}
		i.previous += time.Duration(reader.ReadVarint())
		sentAt, answeredAt := i.previous+i.offset.Min, i.previous+time.Duration(reader.ReadVarint())+i.offset.Max
		if i.importedCount < i.header.WriteCount {
			i.importWrite(&reader, sentAt, answeredAt)
			continue
		}
		*i.checker.reads.get(i.readBase + i.importedCount - i.header.WriteCount) = readRecord{
			sentAt: sentAt, answeredAt: answeredAt, balance: reader.ReadVarint(), account: i.readAccount(&reader),
			token: i.TranslateIndex(WriteIndex(reader.ReadUvarint(uint64(i.header.WriteCount)))), region: i.readRegion(&reader),
			kind: ReadKind(reader.ReadUvarint(uint64(len(readKinds) - 1))), previous: i.readPreviousIndex(&reader),
		}
	}
	return reader.Err()
}

func (i *Importer) importWrite(reader *codec.Reader, sentAt, answeredAt time.Duration) {
	write := writeRecord{
		sentAt: sentAt, answeredAt: answeredAt, idHash: reader.ReadUint64(), amount: reader.ReadVarint(), account: i.readAccount(reader),
		argument: uint32(reader.ReadUvarint(math.MaxUint32)), legCount: uint16(reader.ReadUvarint(math.MaxUint16)),
		kind: uint8(reader.ReadUvarint(math.MaxUint8)), outcome: Outcome(reader.ReadUvarint(uint64(Invalid))),
		owner: i.readRegion(reader), region: i.readRegion(reader), flags: uint8(reader.ReadUvarint(math.MaxUint8)),
	}
	index := i.TranslateIndex(WriteIndex(i.importedCount + 1))
	switch {
	case write.flags&flagLaterPart != 0 && i.importedCount == 0:
		reader.Fail()
	case write.getKind() == pb.PaymentKind_opening:
		i.checker.openings[write.account] = index
	case write.legCount > 0:
		if int(write.argument)+int(write.legCount) > len(i.header.Legs) {
			reader.Fail()
		}
		write.argument += uint32(i.legBase)
	case hasPayee(write.getKind()) && int(write.argument) >= i.header.AccountCount:
		reader.Fail()
	}
	*i.checker.getWrite(index) = write
}

// readPreviousIndex reads the index of a read that precedes the one being imported.
func (i *Importer) readPreviousIndex(reader *codec.Reader) ReadIndex {
	if index := reader.ReadUvarint(uint64(i.importedCount - i.header.WriteCount)); index != 0 {
		return ReadIndex(index) + ReadIndex(i.readBase)
	}
	return 0
}

func (i *Importer) readAccount(reader *codec.Reader) AccountIndex {
	return AccountIndex(reader.ReadUvarint(uint64(i.header.AccountCount - 1)))
}

func (i *Importer) readRegion(reader *codec.Reader) uint8 {
	return uint8(reader.ReadUvarint(uint64(len(i.checker.options.Regions) - 1)))
}

// extend appends count zero items.
func (l *chunkedList[T]) extend(count int) {
	for l.length += count; len(l.chunks)<<chunkBits < l.length; {
		l.chunks = append(l.chunks, new([1 << chunkBits]T))
	}
}
