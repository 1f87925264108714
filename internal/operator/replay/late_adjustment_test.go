package replay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// probeAfterLateAdjustment summarizes an extension of a hold, and keeps the steps before lossStart. Only the second of two replays has the extension.
func probeAfterLateAdjustment(t *testing.T, lossStart int, capture *pb.Operation) (expected, actual []string) {
	f, reference := newLedgerFixture(t), newLedgerFixture(t)
	steps := []*pb.Operation{newHold(300), newAdjustment("late", 400, time.Hour), capture}
	f.loseSteps(steps, holdLoss{summaryStart: 1, summaryEnd: 2, lossStart: lossStart})
	record := f.record
	f.record = slices.DeleteFunc(slices.Clone(record), func(line string) bool { return strings.Contains(line, `"us.late"`) })
	require.Less(t, len(f.record), len(record))
	f.replayRecord()
	f.record = record
	require.Empty(t, f.replayRecord())
	f.advanceTime(expiryDelay)
	reference.openAccounts()
	reference.runSteps(append(steps, nil)...)
	return reference.probeHold(), f.probeHold()
}

func TestHoldKeepsASummarizedExtensionThatTheFirstReplayLacks(t *testing.T) {
	expected, actual := probeAfterLateAdjustment(t, 3, newCapture("a", 100, keepOpen))
	require.Equal(t, expected, actual)
}

func TestClosedHoldGetsASummarizedAmountThatTheFirstReplayLacks(t *testing.T) {
	expected, actual := probeAfterLateAdjustment(t, 2, newCapture("a", 350, 0))
	require.Equal(t, expected, actual)
}
