package admin

import (
	"log"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

// stateFenced stands for a closed region that satisfies IsFenced.
const stateFenced config.RestoreState = "fenced"

// newRestoredOperator returns a session without nodes, whose regions us, eu and sa have states. One with the empty state was never restored.
func newRestoredOperator(t *testing.T, states [3]config.RestoreState) *Operator {
	cluster := configtest.NewCluster(1, 3, 3, "us", "eu", "sa").NewSuccessor()
	for region, state := range states {
		if state != "" {
			cluster.MarkRestored(region)
		}
		if restore := &cluster.Regions[region].Restore; state == stateFenced {
			restore.DownVersion = cluster.Version
		} else {
			restore.State = state
		}
	}
	for region := range cluster.Regions {
		cluster.Regions[region].Nodes = nil
	}
	return &Operator{Cluster: cluster, logger: log.New(t.Output(), "", 0)}
}

func TestReplaySelectsAllClosedRegionsOrElseTheRestrictedOnes(t *testing.T) {
	const closed, replayed, open, restricted = config.RestoreClosed, config.RestoreReplayed, config.RestoreOpen, config.RestoreRestricted
	for _, test := range []struct {
		states        [3]config.RestoreState
		name          string
		expected      []int
		expectedError string
	}{
		{states: [3]config.RestoreState{closed, open, stateFenced}, expected: []int{0}},
		{states: [3]config.RestoreState{closed, open, stateFenced}, name: "us", expected: []int{0}},
		{states: [3]config.RestoreState{replayed, closed, restricted}, expected: []int{0, 1}},
		{states: [3]config.RestoreState{restricted, open, restricted}, expected: []int{0, 2}},
		{states: [3]config.RestoreState{restricted, open, restricted}, name: "sa", expected: []int{2}},
		{states: [3]config.RestoreState{closed, closed}, name: "us", expectedError: "region eu is closed"},
		{states: [3]config.RestoreState{restricted, closed}, name: "us", expectedError: "region eu is closed"},
		{states: [3]config.RestoreState{open, open}, expectedError: "no selected region is closed or restricted"},
		{states: [3]config.RestoreState{open, restricted}, name: "us", expectedError: "no selected region is closed or restricted"},
		{states: [3]config.RestoreState{stateFenced}, name: "us", expectedError: "no selected region is closed or restricted"},
	} {
		regions, err := newRestoredOperator(t, test.states).SelectReplayRegions(t.Context(), test.name)
		if require.Equal(t, test.expected, regions, "%+v", test); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestOpeningNeedsTheReplayOfEveryClosedRegion(t *testing.T) {
	for states, expectedError := range map[[3]config.RestoreState]string{
		{config.RestoreClosed}:                         "in region us",
		{config.RestoreReplayed, config.RestoreClosed}: "in region eu",
		{config.RestoreReplayed, "", stateFenced}:      "in region sa, which is fenced",
	} {
		err := newRestoredOperator(t, states).OpenRegions(t.Context(), []string{"us"}, false, true)
		require.ErrorIs(t, err, ErrNotReplayed)
		require.ErrorContains(t, err, expectedError)
	}
	require.NoError(t, checkReplayStates(newRestoredOperator(t, [3]config.RestoreState{config.RestoreReplayed, config.RestoreRepaying, config.RestoreOpen}).Cluster))
}
