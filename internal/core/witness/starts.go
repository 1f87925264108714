package witness

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// A witness that is down, or that a failing node never reaches with its position, keeps a record of one start while any number of
// others follow. The functions here retain such a start beyond the last maxStarts, so that the witness can still vouch.

// RecordWitnessedStarts notes in record which starts the record of witness can name after its answer to this check. It reports whether
// that has changed.
func (c *Check) RecordWitnessedStarts(record *wire.NodeRecord, witness config.NodeID, answer *wire.WitnessAnswer) bool {
	if answer.Nonce != c.nonce || len(c.starts) == 0 {
		return false
	}
	startNumber := c.starts[len(c.starts)-1].StartNumber
	if !c.isStarted {
		startNumber++
	}
	index := slices.IndexFunc(record.WitnessedStarts, func(known *wire.WitnessedStarts) bool { return config.NodeID(known.Witness) == witness })
	if index < 0 {
		index, record.WitnessedStarts = len(record.WitnessedStarts), append(record.WitnessedStarts, &wire.WitnessedStarts{Witness: uint32(witness)})
	}
	known := record.WitnessedStarts[index]
	isChanged := known.ReceivingStartNumber != startNumber
	known.ReportedStartNumber, known.ReceivingStartNumber = answer.Record.GetStartNumber(), startNumber
	return isChanged
}

// SetStarts replaces record.Starts with starts, a result of BeginStart, and retains the earlier starts that a witness may still name.
func SetStarts(record *wire.NodeRecord, starts []*wire.DiskPosition) {
	record.RetainedStarts = slices.DeleteFunc(slices.Concat(record.RetainedStarts, record.Starts), func(start *wire.DiskPosition) bool {
		return start.StartNumber >= starts[0].StartNumber || !slices.ContainsFunc(record.WitnessedStarts, func(known *wire.WitnessedStarts) bool {
			return start.StartNumber == known.ReportedStartNumber || start.StartNumber == known.ReceivingStartNumber
		})
	})
	record.Starts = starts
}
