// Package token parses, merges and formats consistency tokens. docs/consistency.md specifies their text.
package token

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Token is a set of elements, and covers the writes that any of them covers. A merge never compares elements from the two sides of a
// restore, so it cannot hide a lost write.
//
// Like append, the methods that return a Token may modify the arrays of their receiver.
type Token struct {
	Positions []Position
	Vectors   []Vector
}

const (
	// MaxElements is the limit on the elements of a text.
	MaxElements = 128
	// CompactSize is the limit on the positions that name a shard in a token that a node or the SDK returns.
	CompactSize = 8

	// separator is safe in URLs and cookies. HTTP joins repeated headers with commas, so those separate elements too.
	separator = '~'
)

// Parse returns the elements of text. The empty text has none.
func Parse(text string) (Token, error) { return Token{}.AppendParsed(text) }

// AppendParsed appends the elements of text to t, without merging any.
func (t Token) AppendParsed(text string) (Token, error) {
	for text != "" {
		var list string
		for list, text, _ = strings.Cut(text, ","); list != ""; {
			var element string
			element, list, _ = strings.Cut(list, string(separator))
			switch element = strings.TrimSpace(element); {
			case element == "":
			case t.CountElements() >= MaxElements:
				return t, fmt.Errorf("token has more than the limit of %d elements", MaxElements)
			case strings.HasPrefix(element, positionPrefix):
				position, err := parsePosition(element)
				if err != nil {
					return t, err
				}
				t.Positions = append(t.Positions, position)
			default:
				vector, err := parseVector(element)
				if err != nil {
					return t, err
				}
				t.Vectors = append(t.Vectors, vector)
			}
		}
	}
	return t, nil
}

// Join returns a text with the elements of the texts a and b.
func Join(a, b string) string {
	if a == "" || b == "" {
		return a + b
	}
	return a + string(separator) + b
}

// HasPosition reports whether a valid text has an element of format 2.
func HasPosition(text string) bool { return strings.Contains(text, positionPrefix) }

// CountElements returns the number of positions and vectors.
func (t Token) CountElements() int { return len(t.Positions) + len(t.Vectors) }

// String returns the text of t. The newest position is first, so that a column which truncates the text keeps the last write.
func (t Token) String() string {
	var buffer [512]byte
	text := buffer[:0]
	var positionBuffer [2 * CompactSize]Position
	positions := append(positionBuffer[:0], t.Positions...)
	slices.SortStableFunc(positions, func(a, b Position) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	for index := range positions {
		text = append(positions[index].appendText(text), separator)
	}
	for _, vector := range t.Vectors {
		text = append(vector.appendText(text), separator)
	}
	return string(text[:max(len(text)-1, 0)])
}

// Covers reports whether one position of t covers position.
func (t Token) Covers(position Position) bool {
	for index := range t.Positions {
		if t.Positions[index].covers(&position) {
			return true
		}
	}
	return false
}

// AddPosition returns t with added, and without the positions that added covers.
func (t Token) AddPosition(added Position) Token {
	if t.Covers(added) {
		return t
	}
	kept := t.Positions[:0]
	for index := range t.Positions {
		if !added.covers(&t.Positions[index]) {
			kept = append(kept, t.Positions[index])
		}
	}
	kept = append(kept, added)
	t.Positions = kept
	return t
}

// RaisePosition is a faster AddPosition. It replaces only a position that differs from added in nothing but its progress.
func (t *Token) RaisePosition(added *Position) {
	for index := range t.Positions {
		if own := &t.Positions[index]; own.hasSameShard(added) && own.PayeeShard == added.PayeeShard {
			if own.isBefore(added) {
				*own = *added
			}
			return
		}
	}
	t.Positions = append(t.Positions, *added)
}

// AddVector returns t with added, which is merged into a vector that no restore separates from it.
func (t Token) AddVector(added Vector) Token {
	for index, vector := range t.Vectors {
		if merged, isValid := vector.Merge(added); isValid {
			t.Vectors[index] = merged
			return t
		}
	}
	t.Vectors = append(t.Vectors, added)
	return t
}

// Merge returns t with the elements of other.
func (t Token) Merge(other Token) Token {
	for _, position := range other.Positions {
		t = t.AddPosition(position)
	}
	for _, vector := range other.Vectors {
		t = t.AddVector(vector)
	}
	return t
}

// RemoveOrigins returns t without any position of the origins in rejected, and without the timestamps that its vectors cover.
func (t Token) RemoveOrigins(rejected Token) Token {
	for _, position := range rejected.Positions {
		t.Positions = slices.DeleteFunc(t.Positions, func(own Position) bool { return own.Origin == position.Origin })
	}
	for _, vector := range rejected.Vectors {
		for index := range t.Vectors {
			t.Vectors[index] = t.Vectors[index].subtract(vector)
		}
	}
	t.Vectors = slices.DeleteFunc(t.Vectors, func(vector Vector) bool { return vector == Vector{} })
	return t
}

// Compact returns a token that covers t, with at most limit positions that name a shard. It widens the oldest, for which a read is
// least likely to wait: to all payees of their shard if that saves a position, and otherwise to their region.
func (t Token) Compact(limit int) Token {
	for len(t.Positions) > limit {
		oldest, count := t.findOldest(nil)
		if count <= limit {
			break
		}
		widened := oldest.WidenToRegion()
		if next, count := t.findOldest(&oldest); count > 0 {
			widened, widened.PayeeShard = next, AllShards
		}
		t.Positions = slices.DeleteFunc(t.Positions, func(p Position) bool { return widened.covers(&p) })
		t = t.AddPosition(widened)
	}
	return t
}

// findOldest returns the oldest and the number of the positions that name a shard. With a sibling, only those of its shard and
// another payee count.
func (t Token) findOldest(sibling *Position) (oldest Position, count int) {
	for index := range t.Positions {
		if p := &t.Positions[index]; !p.IsRegionWide() && (sibling == nil || p.hasSameShard(sibling) && p.PayeeShard != sibling.PayeeShard) {
			if count++; count == 1 || p.isBefore(&oldest) {
				oldest = *p
			}
		}
	}
	return oldest, count
}
