package backup

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// CheckCutWithoutChecksum is checkCut if the manifest had no checksum at Open.
func (a *Archive) CheckCutWithoutChecksum() error {
	if a.hasChecksum || a.Cut == nil {
		return nil
	}
	return a.checkCut()
}

// checkCut returns an error unless AdvanceCut yields a.Cut from markers of the streams. A checksum does not prove that, since the run that added
// it may have read a damaged manifest. It reads the streams only after an interrupted backup, or one of a region that lagged behind an earlier one.
func (a *Archive) checkCut() error {
	regionCount := len(a.Shards[0].Streams)
	for origin := range regionCount {
		if marker := a.GetOldestMarker(origin); marker.Number == a.Cut.Number && marker.Vector == a.Cut.Vector {
			return nil
		}
	}
	var mergedVector cut.Vector
	hasNumber := false
	observeRecord := func(payload []byte) error {
		if !postings.IsMarker(payload) {
			return nil
		}
		marker, err := postings.DecodeMarker(payload, regionCount)
		if a.Cut.Vector.Covers(&marker.Vector) {
			mergedVector.Merge(&marker.Vector)
			hasNumber = hasNumber || marker.Number == a.Cut.Number
		}
		return err
	}
	err := a.ForEachStream(func(shard, origin int) error {
		return a.VisitRecords(shard, origin, func(records []byte) error { return stream.VisitRecords(records, observeRecord) })
	})
	if err == nil && (!hasNumber || mergedVector != a.Cut.Vector) {
		err = fmt.Errorf("%s of %s is damaged: its cut %d has the timestamps %v, which no markers of its streams have; use another copy",
			manifestName, a.Directory, a.Cut.Number, a.Cut.Vector[:regionCount])
	}
	return err
}
