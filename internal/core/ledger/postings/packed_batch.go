package postings

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Most of the write-ahead log is stream records, so a Raft entry packs them, to about 60% of their size:
//
//	batch:  start cursor | packed records | 0 | the last running hash (4 bytes)
//	record: payload length | kind | timestamp less the previous one | match | the payload's remaining bytes
//
// The other hashes are recomputed, and a record that declares its hash ends with the difference (4 bytes). A match stands for
// the start of the other account's name, if the previous record has the same: its low 4 bits are a length, and its
// high 4 bits the position after matchBase.
const (
	// matchBase is the position of Detail in a posting with a recent name.
	matchBase      = HeaderSize + 12 + 1
	maxMatchLength = 15
	maxMatchOffset = 15
)

// AppendPackedBatch is appendBatch for postings and markers. Malformed records make a malformed command.
func AppendPackedBatch(entry []byte, sender int, batch stream.Batch) []byte {
	entry = slices.Grow(AppendCursor(binary.AppendUvarint(entry, uint64(sender)), batch.Start), len(batch.Records))
	var previousTimestamp uint64
	var previousName []byte
	for records := batch.Records; len(records) > 0; {
		payload, size := stream.SplitRecord(records)
		if len(payload) < HeaderSize {
			return append(entry, HeaderSize-1)
		}
		timestamp := GetTimestamp(payload)
		entry = append(binary.AppendUvarint(entry, uint64(len(payload))), payload[0])
		entry = binary.AppendVarint(entry, int64(timestamp-previousTimestamp))
		if len(payload) <= matchBase {
			entry = append(entry, payload[HeaderSize:]...)
		} else {
			offset := max(0, bytes.IndexByte(payload[matchBase:min(len(payload), matchBase+maxMatchOffset+1)], '.'))
			name := payload[matchBase+offset:]
			length := getMatchLength(name, previousName)
			entry = append(append(entry, byte(offset<<4|length)), payload[HeaderSize:matchBase+offset]...)
			entry, previousName = append(entry, name[length:]...), name
		}
		if payload[0]&DeclaredHashBit != 0 {
			computed := batch.Start.Advance(batch.Records[:len(batch.Records)-len(records)]).AppendRecord(nil, payload)
			entry = binary.LittleEndian.AppendUint32(entry, stream.GetHash(computed)^stream.GetHash(records[:size]))
		}
		records, previousTimestamp = records[size:], timestamp
	}
	return binary.LittleEndian.AppendUint32(append(entry, 0), batch.Start.Advance(batch.Records).Hash)
}

// getMatchLength returns the length of the common prefix of a and b, up to maxMatchLength.
func getMatchLength(a, b []byte) (length int) {
	limit := min(len(a), len(b), maxMatchLength)
	if limit >= 8 {
		length = bits.TrailingZeros64(binary.LittleEndian.Uint64(a)^binary.LittleEndian.Uint64(b)) / 8
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

// BatchUnpacker decodes packed batches into a buffer that it reuses.
type BatchUnpacker struct{ buffer []byte }

// ReadBatch decodes what AppendPackedBatch wrote. The records are valid until the next call. If their running
// hashes were wrong, it returns none.
func (u *BatchUnpacker) ReadBatch(reader *codec.Reader, senderCount int) (sender int, batch stream.Batch) {
	sender, batch.Start = int(reader.ReadUvarint(uint64(senderCount-1))), ReadCursor(reader)
	records := u.buffer[:0]
	var timestamp uint64
	var previousName []byte
	// The first hashedSize bytes of records have their running hashes, and end at hashed.
	hashed, hashedSize := batch.Start, 0
	for {
		records, timestamp, previousName = unpackShortRecords(reader, records, timestamp, previousName)
		size := int(reader.ReadUvarint(stream.MaxPayloadSize))
		if size == 0 {
			break
		}
		first := reader.ReadUint8()
		records = append(binary.AppendUvarint(records, uint64(size)), first)
		timestamp += uint64(reader.ReadVarint())
		records = binary.LittleEndian.AppendUint64(records, timestamp)
		if size <= matchBase {
			records = append(records, reader.ReadRaw(size-HeaderSize)...)
		} else {
			match := int(reader.ReadUint8())
			position, length := matchBase+match>>4, min(match&maxMatchLength, len(previousName))
			records = append(records, reader.ReadRaw(position-HeaderSize)...)
			nameStart := len(records)
			records = append(append(records, previousName[:length]...), reader.ReadRaw(size-position-length)...)
			previousName = records[nameStart:]
		}
		if records = binary.LittleEndian.AppendUint32(records, 0); first&DeclaredHashBit != 0 {
			hashed = hashed.FillHashes(records[hashedSize:])
			hashed.Hash, hashedSize = hashed.Hash^reader.ReadUint32(), len(records)
			binary.LittleEndian.PutUint32(records[hashedSize-stream.HashSize:], hashed.Hash)
		}
	}
	u.buffer = records
	if lastHash := reader.ReadUint32(); reader.Err() == nil && hashed.FillHashes(records[hashedSize:]).Hash == lastHash {
		batch.Records = records
	}
	return sender, batch
}

// unpackShortRecords is the loop of ReadBatch for as long as each part of a record fits a copy of constant size, which needs no
// call and no branch. The next part overwrites the excess. The running hashes are left undefined.
func unpackShortRecords(reader *codec.Reader, records []byte, timestamp uint64, previousName []byte) ([]byte, uint64, []byte) {
	const windowSize, partSize, matchSize = 96, 32, maxMatchLength + 1
	packed := reader.GetUnread()
	for len(packed) >= windowSize && cap(records)-len(records) >= windowSize && cap(previousName) >= matchSize {
		source, target := (*[windowSize]byte)(packed), (*[windowSize]byte)(records[len(records):cap(records)])
		size, word := int(source[0]), binary.LittleEndian.Uint64(source[2:])
		ends := ^word & codec.ContinuationBits
		matchIndex := 3 + bits.TrailingZeros64(ends)/8
		match := int(source[matchIndex])
		position, length := matchBase+match>>4, min(match&maxMatchLength, len(previousName))
		tailIndex, tailSize := matchIndex+1+position-HeaderSize, size-position-length
		// A size of more than one byte exceeds the limit on tailSize.
		if size <= matchBase || uint(tailSize) > partSize || ends == 0 || source[1]&DeclaredHashBit != 0 {
			break
		}
		timestamp += uint64(codec.DecodeZigzag(codec.PackVarintBits(word & (ends ^ (ends - 1)))))
		target[0], target[1] = source[0], source[1]
		binary.LittleEndian.PutUint64(target[2:], timestamp)
		copyPart(target[1+HeaderSize:], source[matchIndex+1:])
		*(*[matchSize]byte)(target[1+position:]) = [matchSize]byte(previousName[:matchSize])
		copyPart(target[1+position+length:], source[tailIndex:])
		previousName = records[len(records)+1+position : len(records)+1+size]
		records, packed = records[:len(records)+1+size+stream.HashSize], packed[tailIndex+tailSize:]
	}
	reader.ReadRaw(len(reader.GetUnread()) - len(packed))
	return records, timestamp, previousName
}

// copyPart copies 32 bytes. The compiler calls memmove for more than 16 at once.
func copyPart(target, source []byte) {
	*(*[16]byte)(target) = [16]byte(source)
	*(*[16]byte)(target[16:32]) = [16]byte(source[16:32])
}
