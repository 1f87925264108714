package archiving

import (
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// rebuilder rewrites the damaged objects of a segment from the replica's logs. It builds the segment twice. The first pass writes
// nothing, and confirms that the result has the sizes in the catalog and the bytes of the intact objects.
type rebuilder struct {
	turn   Environment
	ledger *ledger.Ledger

	// builder is nil between two segments.
	builder    *lookup.SegmentBuilder
	upload     *archive.SegmentUpload
	comparison *archive.Comparison
	// conflicts has the segments whose first pass has failed.
	conflicts map[uint64]bool
}

func (r *rebuilder) isRebuilding(number uint64) bool {
	return r.builder != nil && r.builder.Objects.Number == number
}

func (r *rebuilder) isLocal(number uint64) bool {
	return r.ledger.Files.IsCurrent() && number >= uint64(r.ledger.History.GetArchiveProgress().DeletedCount)
}

// tryStart reports whether the replica can rebuild an uploaded segment, now or after the running one.
func (r *rebuilder) tryStart(number uint64) bool {
	if !r.isLocal(number) || r.conflicts[number] {
		return false
	}
	if r.builder == nil {
		r.startPass(number, false, false)
	}
	return true
}

func (r *rebuilder) startPass(number uint64, omitsForeignPayments, writesDamaged bool) {
	r.builder, r.comparison = r.ledger.Index.NewUploadedSegmentBuilder(int(number)), &archive.Comparison{WritesDamaged: writesDamaged}
	r.upload = archive.NewSegmentUpload(r.ledger.History.GetArchive().GetStore(), r.builder.GetLocation())
	r.upload.SetComparison(r.comparison)
	r.builder.OmitsForeignPayments = omitsForeignPayments
}

// handleTick ends the rebuild unless isHealthy is set.
func (r *rebuilder) handleTick(isHealthy bool) {
	if r.builder == nil || !isHealthy || !r.isLocal(r.builder.Objects.Number) {
		r.builder, r.upload = nil, nil
		return
	}
	built, expected := r.builder.Objects, r.builder.End.Objects
	switch r.upload.Tick(r.turn.Now); {
	case r.upload.HasRoom():
		// No later segment is deleted meanwhile, so one step per tick exceeds the budget.
		r.runStep()
		r.turn.Background.OfferStep(r.runStep)
	case !r.upload.IsVerified():
	case built.FilterKeyCount > expected.FilterKeyCount && !r.builder.OmitsForeignPayments:
		r.startPass(built.Number, true, false)
	case r.comparison.HasConflict || built.IndexEntryCount != expected.IndexEntryCount || built.FilterKeyCount != expected.FilterKeyCount:
		r.turn.Logger.Warn("the local history does not reproduce a segment of the archive", "shard", built.Shard, "segment", built.Number)
		r.builder, r.upload, r.conflicts[built.Number] = nil, nil, true
	case !r.comparison.WritesDamaged:
		r.startPass(built.Number, r.builder.OmitsForeignPayments, true)
	default:
		if count := r.comparison.WrittenCount; count > 0 {
			r.turn.Logger.Warn("rebuilt objects of the archive from the local history", "shard", built.Shard, "segment", built.Number, "object_count", count)
			r.turn.Counters["archive_repairs"] += uint64(count)
		}
		r.builder, r.upload = nil, nil
	}
}

func (r *rebuilder) runStep() (hasMore bool) {
	return r.builder != nil && r.isLocal(r.builder.Objects.Number) && appendSegmentStep(r.turn, r.builder, r.upload)
}
