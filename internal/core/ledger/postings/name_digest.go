package postings

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
)

const (
	digestBucketBits = 7
	// maxNearOrderLead is the lead of a name's time over its posting's timestamp from which the name is distant. Almost any 26 letters
	// and digits are a ULID of the far future, and one bound for all names would then exclude no new one.
	maxNearOrderLead = time.Hour
)

// NameDigest describes the names of a set of writes, and of the holds and payments that they follow, in about 1.5 KiB without advances. It
// can prove that a name is not among them, and depends on no clock for that. Its encoding is stored, and needs version.V5.
type NameDigest struct {
	// PaymentCount is the number of payments among the writes.
	PaymentCount int64
	// PaymentChecksum adds their results of ComputePaymentChecksum. It matches nothing if a summary has omitted it.
	PaymentChecksum uint64
	// AdvanceCount is the number of RoleAdvance postings, which are no client's payments. DebtChanges has their nonzero sums by account.
	AdvanceCount int64
	DebtChanges  map[AccountKey]int64
	// Every time-ordered name has an order of at most lastNearOrder, or from firstDistantOrder to lastDistantOrder. A removal
	// does not narrow these bounds.
	lastNearOrder, firstDistantOrder, lastDistantOrder uint64
	// OmitsBuckets means that only those bounds are known.
	OmitsBuckets bool
	// buckets is indexed by the high bits of a name's hash.
	buckets [1 << digestBucketBits]digestBucket
}

// digestBucket identifies its name if it has only one.
type digestBucket struct {
	count int64
	// sum adds the results of newDigestElement.
	sum uint64
}

// newDigestElement returns hash, followed by a check value. So no sum of several elements passes for one, even after the removal of
// a name that was never added.
func newDigestElement(hash uint32) uint64 { return uint64(hash)<<32 | MixHash(uint64(hash), 1)>>32 }

// findSingleHash reports whether the bucket has exactly one name.
func (b digestBucket) findSingleHash() (hash uint32, found bool) {
	hash = uint32(b.sum >> 32)
	return hash, b.count == 1 && b.sum == newDigestElement(hash)
}

// Clone returns nil if d is nil.
func (d *NameDigest) Clone() *NameDigest {
	if d == nil {
		return nil
	}
	clone := *d
	clone.DebtChanges = maps.Clone(d.DebtChanges)
	return &clone
}

// AddPosting adds posting, or the digest of a summary, if sign is 1, and removes it if sign is -1. It ignores the kinds that no client sends, and those
// that keep their record in a net change.
func (d *NameDigest) AddPosting(posting *Posting, sign int64) {
	switch {
	case posting.IsSummary():
		if names := posting.GetSummaryDetail().Names; names != nil {
			d.AddDigest(names, sign)
		}
		return
	case posting.IsTombstone() || posting.IsMatch() || posting.isReplayCommandRefusal():
		return
	case posting.IsRefused() && posting.Kind.HasRefusalsInDigest():
		d.addName(&posting.PaymentName, posting.Timestamp, sign)
		d.addName(new(NewAccountScopedName(posting.AccountID, &posting.PaymentName)), posting.Timestamp, sign)
		return
	case !posting.Kind.IsSummable():
		return
	case posting.Role == RoleAdvance:
		d.AdvanceCount += sign
		d.addDebtChange(posting.Account, sign*posting.GetBalanceChange())
		return
	case posting.IsPayment():
		d.PaymentCount += sign
		d.PaymentChecksum += uint64(sign) * ComputePaymentChecksum(&posting.PaymentName, posting.Account, posting.Amount)
	case posting.Kind != KindHold && posting.Kind != KindVoid && posting.Kind != KindAdjustment && !posting.IsTransactionPart():
		return
	case posting.IsRestoreVoid() || posting.IsRestatement() || posting.IsPartial():
		return
	default:
		d.addName(new(NewKeyScopedName(posting.Account, &posting.PaymentName)), posting.Timestamp, sign)
	}
	d.addName(&posting.PaymentName, posting.Timestamp, sign)
	if related := posting.GetRelatedName(); len(related) > 0 {
		name := NewName(related)
		d.addName(&name, posting.Timestamp, sign)
	}
}

func (d *NameDigest) addDebtChange(account AccountKey, change int64) {
	if d.DebtChanges == nil {
		d.DebtChanges = map[AccountKey]int64{}
	}
	if d.DebtChanges[account] += change; d.DebtChanges[account] == 0 {
		delete(d.DebtChanges, account)
	}
}

// HasAdvances reports whether d has an advance or a repayment.
func (d *NameDigest) HasAdvances() bool { return d.AdvanceCount != 0 || len(d.DebtChanges) > 0 }

func (d *NameDigest) addName(name *Name, timestamp cut.Timestamp, sign int64) {
	hash := computeDigestHash(name)
	bucket := &d.buckets[getBucketIndex(hash)]
	bucket.count, bucket.sum = bucket.count+sign, bucket.sum+uint64(sign)*newDigestElement(hash)
	if sign < 0 {
		return
	}
	if order := name.GetTimeOrder(); order <= (timestamp+uint64(maxNearOrderLead))/uint64(time.Millisecond) {
		d.lastNearOrder = max(d.lastNearOrder, order)
	} else {
		d.addDistantOrders(order, order)
	}
}

func (d *NameDigest) addDistantOrders(first, last uint64) {
	if last != 0 {
		d.firstDistantOrder, d.lastDistantOrder = min(cmp.Or(d.firstDistantOrder, first), first), max(d.lastDistantOrder, last)
	}
}

// ComputePaymentChecksum identifies a payment, whose name alone may be in use on other accounts too.
func ComputePaymentChecksum(name *Name, account AccountKey, amount int64) uint64 {
	return MixHash(MixHash(name.ComputeHash(), uint64(account)), uint64(amount))
}

func computeDigestHash(name *Name) uint32 { return uint32(MixHash(name.ComputeHash(), 0) >> 32) }

func getBucketIndex(hash uint32) uint32 { return hash >> (32 - digestBucketBits) }

// AddDigest is AddPosting for all writes of other.
func (d *NameDigest) AddDigest(other *NameDigest, sign int64) {
	d.PaymentCount, d.OmitsBuckets = d.PaymentCount+sign*other.PaymentCount, d.OmitsBuckets || other.OmitsBuckets
	d.PaymentChecksum, d.lastNearOrder = d.PaymentChecksum+uint64(sign)*other.PaymentChecksum, max(d.lastNearOrder, other.lastNearOrder)
	d.addDistantOrders(other.firstDistantOrder, other.lastDistantOrder)
	d.AdvanceCount += sign * other.AdvanceCount
	for account, change := range other.DebtChanges {
		d.addDebtChange(account, sign*change)
	}
	for index, bucket := range other.buckets {
		d.buckets[index].count += sign * bucket.count
		d.buckets[index].sum += uint64(sign) * bucket.sum
	}
}

// MayContain returns false only if no write has or follows name.
func (d *NameDigest) MayContain(name *Name) bool {
	if order := name.GetTimeOrder(); order > d.lastNearOrder && (order < d.firstDistantOrder || order > d.lastDistantOrder) {
		return false
	}
	hash := computeDigestHash(name)
	bucket := d.buckets[getBucketIndex(hash)]
	switch singleHash, isSingle := bucket.findSingleHash(); {
	case d.OmitsBuckets:
		return true
	case isSingle:
		return singleHash == hash
	default:
		// After the removal of a write that was never added, a sum can be left without a count.
		return bucket != digestBucket{}
	}
}

// ContainsName returns true only if a write has or follows name. It cannot tell if the bucket of name has another one too.
func (d *NameDigest) ContainsName(name *Name) bool {
	hash := computeDigestHash(name)
	bucket := d.buckets[getBucketIndex(hash)]
	return !d.OmitsBuckets && bucket.count > 0 && bucket.sum == uint64(bucket.count)*newDigestElement(hash)
}

// HasNames reports whether a bucket is in use.
func (d *NameDigest) HasNames() bool {
	return !d.OmitsBuckets && d.buckets != [len(d.buckets)]digestBucket{}
}

// The flags in the first byte of an encoded NameDigest.
const (
	digestHasBuckets = 1 << iota
	digestHasNearOrder
	digestHasDistantOrders
	digestHasPaymentChecksum
	digestHasAdvances
)

// singleNameTag replaces the index of an encoded bucket that has one name, whose hash follows.
const singleNameTag = 1 << digestBucketBits

// AppendTo appends the encoding of d, which must be the last field of buffer.
func (d *NameDigest) AppendTo(buffer []byte) []byte {
	flagsIndex := len(buffer)
	buffer = binary.AppendVarint(append(buffer, 0), d.PaymentCount)
	if d.lastNearOrder != 0 {
		buffer[flagsIndex] |= digestHasNearOrder
		buffer = binary.AppendUvarint(buffer, d.lastNearOrder)
	}
	if d.lastDistantOrder != 0 {
		buffer[flagsIndex] |= digestHasDistantOrders
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, d.firstDistantOrder), d.lastDistantOrder)
	}
	if d.HasAdvances() {
		buffer[flagsIndex] |= digestHasAdvances
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, d.AdvanceCount), uint64(len(d.DebtChanges)))
		for _, account := range slices.Sorted(maps.Keys(d.DebtChanges)) {
			buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(account)), d.DebtChanges[account])
		}
	}
	if d.OmitsBuckets {
		return buffer
	}
	if buffer[flagsIndex] |= digestHasBuckets; d.PaymentChecksum != 0 {
		buffer[flagsIndex] |= digestHasPaymentChecksum
		buffer = binary.LittleEndian.AppendUint64(buffer, d.PaymentChecksum)
	}
	for index, bucket := range d.buckets {
		if hash, isSingle := bucket.findSingleHash(); isSingle {
			buffer = binary.LittleEndian.AppendUint32(append(buffer, singleNameTag), hash)
		} else if bucket != (digestBucket{}) {
			buffer = binary.LittleEndian.AppendUint64(binary.AppendVarint(append(buffer, byte(index)), bucket.count), bucket.sum)
		}
	}
	return buffer
}

// ReadNameDigest is the inverse of NameDigest.AppendTo.
func ReadNameDigest(reader *codec.Reader) *NameDigest {
	flags := reader.ReadUint8()
	d := &NameDigest{PaymentCount: reader.ReadVarint(), OmitsBuckets: flags&digestHasBuckets == 0}
	if flags&digestHasNearOrder != 0 {
		d.lastNearOrder = reader.ReadUvarint(math.MaxUint64)
	}
	if flags&digestHasDistantOrders != 0 {
		d.firstDistantOrder, d.lastDistantOrder = reader.ReadUvarint(math.MaxUint64), reader.ReadUvarint(math.MaxUint64)
	}
	if flags&digestHasAdvances != 0 {
		d.AdvanceCount = reader.ReadVarint()
		for count := reader.ReadUvarint(math.MaxUint32); count > 0 && reader.Err() == nil; count-- {
			d.addDebtChange(AccountKey(reader.ReadUvarint(math.MaxUint32)), reader.ReadVarint())
		}
	}
	if flags&digestHasPaymentChecksum != 0 {
		d.PaymentChecksum = reader.ReadUint64()
	}
	for reader.HasMore() {
		if index := reader.ReadUint8(); index < singleNameTag {
			d.buckets[index] = digestBucket{reader.ReadVarint(), reader.ReadUint64()}
		} else {
			hash := reader.ReadUint32()
			d.buckets[getBucketIndex(hash)] = digestBucket{1, newDigestElement(hash)}
		}
	}
	return d
}
