package config_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
)

func TestAcceptedEditRevokesTheDeletedToken(t *testing.T) {
	first := configtest.NewCluster(1, 4, 3, "us", "eu")
	secret := first.AddToken("leaked", config.ScopeAdmin)
	first = first.Clone()
	edited := editFile(t, first, func(fields map[string]any) { delete(fields, "tokens"); delete(fields, "issued_tokens") })
	if first.CheckEdit(edited) == nil {
		_, isValid := first.Merge(edited).Authenticate(secret)
		require.False(t, isValid)
	}
}

// describeSettings returns what a reader of the file takes to be in effect.
func describeSettings(cluster *config.Cluster) []any {
	settings := []any{cluster.RightsPolicy, cluster.GetClusterVersion(), cluster.RevokedCertificates}
	tokens := map[string]string{}
	for _, token := range cluster.Tokens {
		tokens[token.SHA256] = fmt.Sprint(token.Name, token.Scope)
	}
	for _, region := range cluster.Clone().Regions {
		for index := range region.Nodes {
			region.Nodes[index].Stamp = config.Stamp{}
		}
		settings = append(settings, region)
	}
	return append(settings, tokens)
}

// mutateJSON deletes or replaces one value at any depth of value.
func mutateJSON(random *rand.Rand, value any) any {
	switch typed := value.(type) {
	case map[string]any:
		if len(typed) > 0 {
			key := slices.Sorted(maps.Keys(typed))[random.IntN(len(typed))]
			if typed[key] = mutateJSON(random, typed[key]); random.IntN(4) == 0 {
				delete(typed, key)
			}
		}
	case []any:
		if len(typed) > 0 {
			index := random.IntN(len(typed))
			if typed[index] = mutateJSON(random, typed[index]); random.IntN(4) == 0 {
				return slices.Delete(typed, index, index+1)
			}
		}
	case float64:
		return typed + float64(random.IntN(3)-1)
	case string:
		return strings.NewReplacer("127.0.0.1", "127.0.0.2", "read", "admin", "home", "even", "aa", "ab", "2:", "0:").Replace(typed)
	}
	return value
}

func TestAcceptedEditHasTheEffectThatItShows(t *testing.T) {
	first := configtest.NewCluster(1, 4, 3, "us", "eu")
	first.Tokens = []config.Token{{Name: "first", Scope: config.ScopeRead, SHA256: strings.Repeat("a", 64)}}
	second := first.NewRegionSuccessor(0)
	second.GetNode(0).State, second.RevokedCertificates = config.NodeDraining, []string{strings.Repeat("a", 40)}
	running := second.NewSuccessor()
	running.Tokens = append(running.Tokens, config.Token{Name: "second", Scope: config.ScopeRead, SHA256: strings.Repeat("b", 64)})
	running.RightsPolicy, running.GetNode(1).PeerAddress = config.RightsHome, "127.0.0.1:999"
	running.MarkRestored(1)
	running = running.Clone()

	random, acceptedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		var fields map[string]any
		require.NoError(t, json.Unmarshal([]*config.Cluster{first, second, running, running}[random.IntN(4)].Encode(), &fields))
		fields["version"] = float64(running.Version + 1)
		for range 1 + random.IntN(3) {
			mutateJSON(random, fields)
		}
		content, err := json.Marshal(fields)
		require.NoError(t, err)
		if edited, err := config.Parse(content); err == nil && running.CheckEdit(edited) == nil {
			acceptedCount++
			require.Equal(t, describeSettings(edited), describeSettings(running.Merge(edited)))
		}
	}
	require.Greater(t, acceptedCount, 100)
}

func TestRequestMustNotOmitCredentials(t *testing.T) {
	running := configtest.NewCluster(1, 3, 3, "us")
	running.AddToken("leaked", config.ScopeAdmin)
	running.RevokedCertificates = []string{strings.Repeat("a", 40)}
	for expected, edit := range map[string]func(map[string]any){
		`token "leaked" would stay valid`: func(fields map[string]any) { fields["tokens"], fields["issued_tokens"] = nil, nil },
		"would stay revoked":              func(fields map[string]any) { fields["revoked_certificates"] = nil },
	} {
		_, err := running.CheckRequest(editFile(t, running, edit), 0)
		require.ErrorContains(t, err, expected)
	}
}

// A node that starts has no previous file with which to compare its own.
func TestLoadRejectsEditedIssuedTokens(t *testing.T) {
	cluster, path := configtest.NewCluster(1, 3, 3, "us"), filepath.Join(t.TempDir(), "cluster.json")
	cluster.AddToken("leaked", config.ScopeWrite)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(cluster.Encode(), &fields))
	loadWithout := func(key string) error {
		delete(fields, key)
		content, err := json.Marshal(fields)
		require.NoError(t, errors.Join(err, config.WriteFile(path, content)))
		_, err = config.Load(path)
		return err
	}
	require.NoError(t, loadWithout("tokens"))
	require.ErrorContains(t, loadWithout("issued_tokens"), "issued_tokens was edited")
}

func TestOnlyOneRegionCanAddAName(t *testing.T) {
	addName := func(running *config.Cluster, region int, name string) error {
		next := running.NewRegionSuccessor(region)
		next.Regions[region].Nodes = append(next.Regions[region].Nodes, config.Node{Name: name, Witness: true, PeerAddress: "127.0.0.2:1"})
		_, err := running.CheckRequest(next, region)
		return err
	}
	running := configtest.NewCluster(1, 3, 3, "us", "us-east", "eu")
	for name, expectedRegion := range map[string]int{"us-4": 0, "us-eastern": 0, "us-east-4": 1, "eu-db": 2, "added": -1, "usa": -1} {
		for region := range running.Regions {
			require.Equal(t, region == expectedRegion, addName(running, region, name) == nil, "name %s in region %d", name, region)
		}
	}
	require.NoError(t, addName(configtest.NewCluster(1, 3, 3, "us"), 0, "added"))
}
