package config_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
)

func newThreeRegions() *config.Cluster {
	return &config.Cluster{ClusterVersion: version.V6, ShardCount: 1, Regions: []config.Region{{Name: "us"}, {Name: "eu"}, {Name: "sa"}}}
}

func TestInvalidRetirementChangesNothing(t *testing.T) {
	cluster := newThreeRegions()
	require.ErrorContains(t, cluster.StartRetirement(2, 2), "expected another region")
	cluster.ClusterVersion = version.V5
	require.ErrorContains(t, cluster.StartRetirement(2, 1), "version")
	cluster.ClusterVersion = version.V6
	require.Equal(t, newThreeRegions(), cluster)

	require.NoError(t, cluster.StartRetirement(2, 1))
	require.ErrorContains(t, cluster.StartRetirement(0, 1), "finish or abort")
	cluster.FinishRetirement(2, 100)
	require.ErrorContains(t, cluster.StartRetirement(0, 2), `the successor sa has the state "retired"`)
	require.NoError(t, cluster.StartRetirement(1, 0))
	cluster.FinishRetirement(1, 200)
	require.Equal(t, map[string]string{"eu": "us", "sa": "us"}, cluster.GetSuccessorNames())
	require.Error(t, cluster.StartRetirement(0, 1), "the last region has no successor")
}

func TestCommitSupersedesAnAbortAndARestoreTheCommit(t *testing.T) {
	aborted := newThreeRegions()
	require.NoError(t, aborted.StartRetirement(2, 1))
	committed := aborted.Clone()
	aborted.AbortRetirement(2)
	committed.SetRegionState(2, config.RegionStopping)
	restored := committed.Clone()
	restored.ResumeDraining(2)
	committed.FinishRetirement(2, 100)
	require.Equal(t, config.RegionRetired, aborted.Regions[2].Lifecycle.Merge(committed.Regions[2].Lifecycle).State)
	require.Equal(t, config.RegionDraining, committed.Regions[2].Lifecycle.Merge(restored.Regions[2].Lifecycle).State)
}

// Tools such as jq 1.6 round every JSON number to a float64, and `cluster apply` rejects a changed lifecycle.
func TestFinalTimestampSurvivesAnEditWithFloatNumbers(t *testing.T) {
	cluster := newThreeRegions()
	require.NoError(t, cluster.StartRetirement(2, 1))
	cluster.FinishRetirement(2, 1799598707622540659)
	var document any
	require.NoError(t, json.Unmarshal(cluster.Regions[2].Encode(), &document))
	content, err := json.Marshal(document)
	require.NoError(t, err)
	var edited config.Region
	require.NoError(t, config.DecodeJSON(content, &edited))
	require.Equal(t, cluster.Regions[2].Lifecycle, edited.Lifecycle)
}

func TestStoredConfigurationFinishesOnlyTheSameRetirement(t *testing.T) {
	sealed := configtest.NewCluster(1, 3, 3, "us", "eu")
	require.NoError(t, sealed.StartRetirement(1, 0))
	sealed.SetRegionState(1, config.RegionSealed)
	retired, sealedAgain := sealed.NewSuccessor(), sealed.NewSuccessor()
	retired.FinishRetirement(1, 7)
	sealedAgain.ResumeDraining(1)
	sealedAgain.SetRegionState(1, config.RegionSealed)
	require.Equal(t, retired.GetLifecycles(), sealed.IncludeFinishedRetirements(retired).GetLifecycles())
	require.Equal(t, sealedAgain.GetLifecycles(), sealedAgain.IncludeFinishedRetirements(retired).GetLifecycles())
}
