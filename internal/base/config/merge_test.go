package config_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func listTokenNames(cluster *config.Cluster) (names []string) {
	for _, token := range cluster.Tokens {
		names = append(names, token.Name)
	}
	return names
}

// modelState is a configuration, and the names of the credentials that its ancestors created and revoked.
type modelState struct {
	*config.Cluster
	createdTokens, revokedTokens, revokedCertificates []string
}

func (a modelState) mergeState(b modelState) modelState {
	return modelState{
		a.Merge(b.Cluster), slices.Concat(a.createdTokens, b.createdTokens), slices.Concat(a.revokedTokens, b.revokedTokens),
		slices.Concat(a.revokedCertificates, b.revokedCertificates),
	}
}

// drawChange returns a successor, which may be invalid. committed holds the membership versions that have been used.
func drawChange(t *rapid.T, base modelState, step int, committed map[string]bool) modelState {
	next, region := base.mergeState(modelState{Cluster: base.Cluster}), rapid.IntRange(0, 1).Draw(t, "region")
	next.Cluster = base.NewSuccessor()
	// Few values, so that concurrent changes choose the same node name or address.
	value := rapid.IntRange(1, 3).Draw(t, "value")
	switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
	case kind <= 2 && len(next.Tokens) == 0, kind == 0:
		next.Tokens = append(next.Tokens, config.Token{Name: fmt.Sprint(step), Scope: config.ScopeRead, SHA256: fmt.Sprintf("%064x", step)})
		next.createdTokens = append(next.createdTokens, fmt.Sprint(step))
	case kind == 1:
		next.Tokens, next.revokedTokens = next.Tokens[1:], append(next.revokedTokens, next.Tokens[0].Name)
	case kind == 2:
		next.Tokens[0].Scope = []config.Scope{config.ScopeRead, config.ScopeWrite, config.ScopeAdmin}[value-1]
	case kind == 3:
		next.RevokedCertificates = append(next.RevokedCertificates, fmt.Sprintf("%040x", value))
		next.revokedCertificates = append(next.revokedCertificates, fmt.Sprintf("%040x", value))
	case kind == 4:
		next.RightsPolicy = config.ListRightsPolicies()[value]
	case kind == 5:
		nodes := next.Regions[region].Nodes
		nodes[len(nodes)-value].PeerAddress = fmt.Sprintf("127.0.0.9:%d", 1+step%3)
	case kind == 6 && base.IsClosed(region) && value > 1:
		next.Cluster = base.NewRestoreSuccessor(config.RestoreOpen, region)
	case kind == 6:
		next.MarkRestored(region)
	default:
		next.Cluster = base.NewRegionSuccessor(region)
		changed := &next.Regions[region]
		if changed.FinishMoves(); kind == 7 {
			changed.Nodes[value].State = config.NodeDraining
		} else {
			changed.Nodes = append(changed.Nodes,
				config.Node{Name: fmt.Sprint("added-", value), Witness: true, PeerAddress: fmt.Sprint("127.0.0.8:", value)})
		}
		next.PlanMoves(region, 1)
	}
	if changed := next.Regions[region]; changed.Version != base.Regions[region].Version && next.Validate() == nil {
		key := fmt.Sprint(region, changed.Restore.Count, changed.Restore.Version, changed.Version)
		if committed[key] {
			return base
		}
		committed[key] = true
	}
	return next
}

func TestMergeIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		states, committed := []modelState{{Cluster: configtest.NewCluster(1, 5, 3, "us", "eu")}}, map[string]bool{}
		drawState := func() modelState { return states[len(states)-1-rapid.IntRange(0, len(states)-1).Draw(t, "age")] }
		for step := range 16 {
			base := drawState()
			if rapid.IntRange(0, 3).Draw(t, "merge") == 3 {
				base = base.mergeState(drawState())
			}
			if next := drawChange(t, base, step, committed); next.Validate() == nil {
				next.Cluster = next.Clone()
				states = append(states, next)
			}
		}
		a, b, c := drawState(), drawState(), drawState()
		merged := a.mergeState(b).mergeState(c)
		require.Same(t, a.Cluster, a.Merge(a.Clone()))
		require.Same(t, merged.Cluster, merged.Merge(b.Cluster))
		require.Equal(t, string(a.Merge(b.Cluster).Encode()), string(b.Merge(a.Cluster).Encode()))
		require.Equal(t, string(merged.Encode()), string(a.Merge(b.Merge(c.Cluster)).Encode()))

		_, err := config.Parse(merged.Encode())
		require.NoError(t, err)
		_, conflict := a.MergeAtNode(b.Cluster, 0)
		require.NoError(t, conflict)
		expectedTokens := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(merged.createdTokens))),
			func(name string) bool { return slices.Contains(merged.revokedTokens, name) })
		require.ElementsMatch(t, expectedTokens, listTokenNames(merged.Cluster))
		require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(merged.revokedCertificates))), merged.RevokedCertificates)
	})
}

// editFile changes the JSON of a configuration as an operator does, who leaves the stamps as they are.
func editFile(t *testing.T, cluster *config.Cluster, edit func(fields map[string]any), replacements ...string) *config.Cluster {
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(strings.NewReplacer(replacements...).Replace(string(cluster.Encode()))), &fields))
	fields["version"] = cluster.Version + 1
	edit(fields)
	content, err := json.Marshal(fields)
	require.NoError(t, err)
	edited, err := config.Parse(content)
	require.NoError(t, err)
	return edited
}

func TestEditedFileMergesWithConcurrentChanges(t *testing.T) {
	first := configtest.NewCluster(1, 4, 3, "us", "eu")
	first.AddToken("deleted", config.ScopeWrite)
	first.RevokedCertificates = []string{strings.Repeat("a", 40)}
	edited := editFile(t, first, func(fields map[string]any) {
		fields["tokens"], fields["revoked_certificates"], fields["rights_policy"] = nil, nil, "even"
	}, `"127.0.0.1:1"`, `"127.0.0.2:1"`)
	require.ErrorContains(t, first.CheckEdit(edited), "would stay revoked")
	concurrent := first.NewRegionSuccessor(0).NewRegionSuccessor(0)
	concurrent.GetNode(0).State = config.NodeDraining
	concurrent.AddToken("concurrent", config.ScopeRead)

	merged := concurrent.Merge(edited)
	require.Equal(t, []string{"concurrent"}, listTokenNames(merged))
	require.Equal(t, first.RevokedCertificates, merged.RevokedCertificates)
	require.Equal(t, config.RightsEven, merged.RightsPolicy)
	require.Equal(t, "127.0.0.2:1", merged.GetNode(0).PeerAddress)
	require.Equal(t, config.NodeDraining, merged.GetNode(0).State)

	outdated := editFile(t, concurrent, func(fields map[string]any) { fields["tokens"], fields["rights_policy"] = nil, "home" })
	require.ErrorContains(t, merged.CheckEdit(outdated), `the addresses of node "us-1" are outdated`)
}

func TestRestoreSupersedesWhatTheFencedRegionCommitted(t *testing.T) {
	first := configtest.NewCluster(1, 3, 3, "us", "eu")
	fence, fenced := first.NewSuccessor(), first.NewRegionSuccessor(0).NewRegionSuccessor(0)
	fence.MarkRestored(0)
	addNode(fenced, 1)
	merged, conflict := fenced.MergeAtNode(fence, 0)
	require.NoError(t, conflict)
	require.Equal(t, fence.Regions[0], merged.Regions[0])
}

func TestCheckRequestRejectsAMembershipThatSkipsTheCoordinator(t *testing.T) {
	running := configtest.NewCluster(1, 4, 3, "us", "eu").NewRegionSuccessor(0)
	unversioned := running.NewSuccessor()
	unversioned.GetNode(0).State = config.NodeDraining
	for expected, next := range map[string]*config.Cluster{
		"expected only a node of eu":       running.NewRegionSuccessor(1),
		"at version 1, expected version 2": unversioned,
		"at version 3, expected version 2": running.NewRegionSuccessor(0).NewRegionSuccessor(0),
	} {
		_, err := running.CheckRequest(next, 0)
		require.ErrorContains(t, err, expected)
	}
}
