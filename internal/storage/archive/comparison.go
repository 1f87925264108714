package archive

import (
	"bytes"
	"slices"
)

// Comparison makes the upload of a segment that is already in the catalog read each object first, and leave the intact ones unchanged.
type Comparison struct {
	// WritesDamaged makes the upload replace the objects that are damaged or missing. Otherwise it writes nothing.
	WritesDamaged bool
	// HasConflict means that an intact object differs from the upload's. Nothing is written from then on.
	HasConflict bool
	// WrittenCount is the number of objects that were replaced.
	WrittenCount int
}

// SetComparison must precede Append.
func (u *SegmentUpload) SetComparison(comparison *Comparison) {
	for _, upload := range u.uploads {
		upload.comparison = comparison
	}
}

func (u *Upload) compareObject(o object) {
	u.store.GetRange(o.firstPage.getObjectName(), 0, MaxObjectSize, func(stored []byte, err error) {
		switch {
		case err != nil && !IsDamage(err):
			u.finishAttempt(o, false)
		case err == nil && len(stored) == len(o.data) && hasValidPages(o.firstPage, stored):
			u.comparison.HasConflict = u.comparison.HasConflict || !bytes.Equal(stored, o.data)
			u.finishAttempt(o, true)
		case u.comparison.WritesDamaged && !u.comparison.HasConflict:
			u.writeObject(o)
		default:
			u.finishAttempt(o, true)
		}
	})
}

func hasValidPages(page pageID, stored []byte) bool {
	for encoded := range slices.Chunk(stored, PageSize) {
		if page.verifyPage(encoded) == nil {
			return false
		}
		page.index++
	}
	return true
}
