package archiving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

func TestWritesThatQueueOnTheLinkShrinkTheWindow(t *testing.T) {
	c := mirrorCopier{maxWindow: maxGuardWindow, minProbeDuration: 200 * time.Millisecond}
	for range 2 * maxGuardWindow {
		c.finishWrite(archive.MirrorPartSize, 300*time.Millisecond)
	}
	require.Equal(t, maxGuardWindow, c.extraWriteCount)
	for range 4 {
		c.finishWrite(archive.MirrorPartSize, time.Second)
	}
	require.Zero(t, c.extraWriteCount)
}
