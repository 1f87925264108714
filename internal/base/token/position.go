package token

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"

	"woodhaven.example/escrowdb/internal/base/ids"
)

// Origin names a range of one region's writes whose timestamps are comparable. A restore starts another.
type Origin struct {
	// HistoryID is that of the last restore of all regions, or 0.
	HistoryID uint64
	// Cluster is a hash of the cluster's ID.
	Cluster      uint32
	Region       uint8
	RestoreCount uint8
}

// AllShards is the Position.PayeeShard that stands for every shard.
const AllShards = math.MaxUint16

// Position is one element of a token of format 2. It covers the postings that Shard has made up to Timestamp, on itself and on PayeeShard.
//
// Shard i stands for the i-th of ShardCount equal ranges of account hashes, so a position keeps its meaning when the shards are doubled.
// With a ShardCount of 0, it is region-wide: it covers all postings of Origin up to Timestamp.
type Position struct {
	Origin
	// PayeeShard equals Shard if the position covers no credit to another shard.
	ShardCount, Shard, PayeeShard uint16
	Timestamp                     uint64
	// ArrivalCount is set by a read: the number of postings that Shard had applied. Timestamp is then the highest among those of Origin.
	ArrivalCount uint64
}

// IsRegionWide reports whether p names no shard.
func (p Position) IsRegionWide() bool { return p.ShardCount == 0 }

// WidenToRegion returns the region-wide position that covers p.
func (p Position) WidenToRegion() Position { return Position{Origin: p.Origin, Timestamp: p.Timestamp} }

// CoversAccount reports whether p may cover a posting on the account.
func (p Position) CoversAccount(accountID string) bool {
	if p.IsRegionWide() || p.PayeeShard == AllShards {
		return true
	}
	shard := uint16(ids.GetShard(accountID, int(p.ShardCount)))
	return shard == p.Shard || shard == p.PayeeShard
}

func (p *Position) isBefore(other *Position) bool {
	return p.Timestamp < other.Timestamp || p.Timestamp == other.Timestamp && p.ArrivalCount < other.ArrivalCount
}

func (p *Position) hasSameShard(other *Position) bool {
	return p.Shard == other.Shard && p.ShardCount == other.ShardCount && p.Origin == other.Origin
}

// covers reports whether a state that has the postings of p has those of other.
func (p *Position) covers(other *Position) bool {
	if p.ShardCount == 0 {
		return p.Origin == other.Origin && p.Timestamp >= other.Timestamp
	}
	return p.hasSameShard(other) && (p.PayeeShard == other.PayeeShard || p.PayeeShard == AllShards || other.PayeeShard == other.Shard) &&
		!p.isBefore(other)
}

const (
	positionPrefix = "v2."
	allShardsField = ".pall"
	// The hexadecimal fields have these numbers of bytes. A fixed width orders the texts of one key, and exposes a truncation.
	clusterSize, counterSize = 4, 8
)

// String returns the text of the token that has only p.
func (p Position) String() string {
	var buffer [96]byte
	return string(p.appendText(buffer[:0]))
}

func (p *Position) appendText(text []byte) []byte {
	text = appendHexField(text, positionPrefix+"c", uint64(p.Cluster), clusterSize)
	text = appendDecimalField(text, ".r", uint64(p.Region))
	if p.HistoryID != 0 {
		text = appendDecimalField(text, ".h", p.HistoryID)
	}
	if p.RestoreCount != 0 {
		text = appendDecimalField(text, ".e", uint64(p.RestoreCount))
	}
	if !p.IsRegionWide() {
		text = appendDecimalField(appendDecimalField(text, ".n", uint64(p.ShardCount)), ".s", uint64(p.Shard))
	}
	if p.PayeeShard == AllShards {
		text = append(text, allShardsField...)
	} else if p.PayeeShard != p.Shard {
		text = appendDecimalField(text, ".p", uint64(p.PayeeShard))
	}
	if text = appendHexField(text, ".t", p.Timestamp, counterSize); p.ArrivalCount != 0 {
		text = appendHexField(text, ".a", p.ArrivalCount, counterSize)
	}
	return text
}

func appendDecimalField(text []byte, name string, value uint64) []byte {
	return strconv.AppendUint(append(text, name...), value, 10)
}

func appendHexField(text []byte, name string, value uint64, size int) []byte {
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], value)
	return hex.AppendEncode(append(text, name...), data[len(data)-size:])
}

// fieldReader consumes the fields of a position in their order. A malformed one stays in rest.
type fieldReader struct{ rest string }

func (r *fieldReader) hasField(name byte) bool {
	return len(r.rest) > 2 && r.rest[0] == '.' && r.rest[1] == name
}

// readDecimal returns 0 and false unless the next field has this name, and a value up to limit.
func (r *fieldReader) readDecimal(name byte, limit uint64) (value uint64, found bool) {
	if !r.hasField(name) {
		return 0, false
	}
	end := 2
	for ; end < len(r.rest) && r.rest[end]-'0' <= 9 && value <= limit; end++ {
		value = 10*value + uint64(r.rest[end]-'0')
	}
	if end == 2 || value > limit {
		return 0, false
	}
	r.rest = r.rest[end:]
	return value, true
}

// readHex returns 0 and false unless the next field has this name, and size bytes.
func (r *fieldReader) readHex(name byte, size int) (value uint64, found bool) {
	end := 2 + 2*size
	if !r.hasField(name) || len(r.rest) < end {
		return 0, false
	}
	var data [8]byte
	if _, err := hex.Decode(data[len(data)-size:], []byte(r.rest[2:end])); err != nil {
		return 0, false
	}
	r.rest = r.rest[end:]
	return binary.BigEndian.Uint64(data[:]), true
}

// parsePosition takes a text that starts with positionPrefix.
func parsePosition(text string) (Position, error) {
	r := fieldReader{text[len(positionPrefix)-1:]}
	cluster, hasCluster := r.readHex('c', clusterSize)
	region, hasRegion := r.readDecimal('r', math.MaxUint8)
	historyID, _ := r.readDecimal('h', maxHistoryID)
	restoreCount, _ := r.readDecimal('e', math.MaxUint8)
	p := Position{Origin: Origin{HistoryID: historyID, Cluster: uint32(cluster), Region: uint8(region), RestoreCount: uint8(restoreCount)}}
	hasShard := true
	if shardCount, _ := r.readDecimal('n', AllShards); shardCount > 0 {
		var shard uint64
		shard, hasShard = r.readDecimal('s', shardCount-1)
		p.ShardCount, p.Shard, p.PayeeShard = uint16(shardCount), uint16(shard), uint16(shard)
		if payeeShard, found := r.readDecimal('p', shardCount-1); found {
			p.PayeeShard = uint16(payeeShard)
		} else if r.rest, found = strings.CutPrefix(r.rest, allShardsField); found {
			p.PayeeShard = AllShards
		}
	}
	var hasTimestamp bool
	if p.Timestamp, hasTimestamp = r.readHex('t', counterSize); !p.IsRegionWide() {
		p.ArrivalCount, _ = r.readHex('a', counterSize)
	}
	if !hasCluster || !hasRegion || !hasShard || !hasTimestamp || r.rest != "" {
		return p, fmt.Errorf("position %.100q is truncated or malformed, expected the consistency_token of a response", strings.Clone(text))
	}
	return p, nil
}
