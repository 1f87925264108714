package postings

import (
	"encoding/binary"
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/version"
)

// postingFlags has the boolean fields of a posting, and announces its optional fields. The values are stored, in one of two forms:
//
//	short: one byte that is not 0
//	long:  the byte 0, and then all 64 bits as a varint; needs version.V6
//
// A posting has the short form whenever that can express its flags, so decoding and encoding it again yields the same bytes.
type postingFlags uint64

// A new flag goes before flagLimit, and its field after those of the others.
const (
	flagLocalOnly postingFlags = 1 << iota
	flagRefusal
	flagAccountID
	flagAnnotation
	flagDerived
	// shortAliasBit is no flag. In the short form, it stands for Posting.getAliasedFlag.
	shortAliasBit
	flagRole
	flagAuthor
	flagOpensFrozen
	flagCrossRegion
	flagTransaction
	flagMatchAnyRegion
	flagPreviousTimestamp
	flagLimit
)

func selectFlag(flag postingFlags, isSet bool) postingFlags {
	if isSet {
		return flag
	}
	return 0
}

func (p *Posting) getFlags() postingFlags {
	return selectFlag(flagLocalOnly, p.LocalOnly) | selectFlag(flagRefusal, p.IsRefused()) | selectFlag(flagAccountID, len(p.AccountID) > 0) |
		selectFlag(flagAnnotation, len(p.Annotation) > 0) | selectFlag(flagDerived, len(p.Derived) > 0) | selectFlag(flagRole, p.Role != 0) |
		selectFlag(flagAuthor, len(p.Author) > 0) | selectFlag(flagOpensFrozen, p.OpensFrozen) | selectFlag(flagCrossRegion, p.CrossRegion) |
		selectFlag(flagTransaction, len(p.Transaction) > 0) | selectFlag(flagMatchAnyRegion, p.MatchAnyRegion) |
		selectFlag(flagPreviousTimestamp, p.PreviousTimestamp != 0)
}

// getAliasedFlag returns the one flag above the first byte that the short form can express for p.
func (p *Posting) getAliasedFlag() postingFlags {
	if p.PaymentName.IsEqual(new(Name)) {
		return flagOpensFrozen
	}
	return flagCrossRegion
}

// HasLongFlags reports whether the encoding of p needs version.V6 for its flags.
func (p *Posting) HasLongFlags() bool { return p.getFlags()&^p.getAliasedFlag() > math.MaxUint8 }

// GetFlagsVersion returns the cluster version, at least version.Oldest, that the flags of p need.
func (p *Posting) GetFlagsVersion() version.Number {
	switch {
	case p.getFlags() >= flagMatchAnyRegion<<1:
		return version.V7
	case p.HasLongFlags():
		return version.V6
	}
	return version.V5
}

// appendFlags takes the result of getFlags, which must not be 0.
func (p *Posting) appendFlags(buffer []byte, flags postingFlags) []byte {
	switch {
	case flags <= math.MaxUint8:
		return append(buffer, byte(flags))
	case p.HasLongFlags():
		return binary.AppendUvarint(append(buffer, 0), uint64(flags))
	default:
		return append(buffer, byte(flags|shortAliasBit))
	}
}

// readFlags requires that PaymentName has been read.
func (p *Posting) readFlags(reader *codec.Reader) postingFlags {
	flags := postingFlags(reader.ReadUint8())
	if flags&shortAliasBit != 0 {
		return flags&^shortAliasBit | p.getAliasedFlag()
	}
	if flags == 0 {
		if flags = postingFlags(reader.ReadUvarint(math.MaxUint64)); flags >= flagLimit {
			reader.FailWith(fmt.Errorf("one of the posting flags %#x is %w", uint64(flags), version.ErrUnsupported))
		} else if flags&shortAliasBit != 0 || flags&^p.getAliasedFlag() <= math.MaxUint8 {
			reader.Fail()
		}
	}
	return flags
}
