package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestUploadsMoveToTheOtherFollowerIfTheSelectedOneIsDown(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	uploaders := map[*node]bool{}
	f.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
		if sent.from.id.Region() == regionUS && slices.ContainsFunc(envelope.SegmentUploads, func(reply *wire.SegmentUpload) bool { return reply.Objects != nil }) {
			uploaders[sent.from] = true
		}
	}
	f.archiveHistory()
	require.Len(t, uploaders, 1, "the uploader changes only if it fails")
	leader := f.getLeaderLedger(regionUS)
	killProcesses(slices.Collect(maps.Keys(uploaders))...)
	f.regions[regionUS].servers = slices.DeleteFunc(slices.Clone(f.regions[regionUS].servers), func(server *node) bool { return uploaders[server] })

	sealedCount := leader.History.GetArchiveProgress().SealedCount
	for range 8 {
		f.growHistory()
	}
	f.runFor(convergenceLimit)
	progress := leader.History.GetArchiveProgress()
	require.Greater(t, progress.SealedCount, sealedCount)
	require.Equal(t, progress.SealedCount, progress.UploadedCount)
}
