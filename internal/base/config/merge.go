package config

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ComputeDigest returns a hash of the whole configuration.
func (c *Cluster) ComputeDigest() uint64 { return xxhash.Sum64(encodeJSON(c.Clone())) }

// Merge returns the configuration that has the changes of both c and other, which must pass CheckSameCluster. It
// returns c or other itself if that has both, and modifies neither. It is commutative, associative and idempotent, so
// nodes that exchange configurations in any order converge:
//
//   - A configuration from before a restore of all regions contributes only MergeStoredCredentials, since that restore may have
//     returned to a time before its other changes.
//   - A region's membership is that with the later restore, and then the higher Region.Version. The region's
//     coordinator commits one membership per version, so the later one descends from the earlier.
//   - A restored region is open if either side has opened it after that restore.
//   - An added region stays. Of two additions at one index, a committed one wins, and otherwise the later one.
//   - A region's Lifecycle is the later one, whichever membership is kept.
//   - A token stays unless either side has revoked it. Revoked certificates and the history are unions. Versions and ShardCount take the maximum.
//   - A node's addresses, a token's settings, the rights policy and each setting of the archive are those with the later Stamp.
//     A restore also replaces its region's addresses.
func (c *Cluster) Merge(other *Cluster) *Cluster {
	return c.mergeRegions(other, func(int) bool { return true })
}

// mergeRegions is Merge, except that it keeps c's membership of the regions for which isAccepted is false.
func (c *Cluster) mergeRegions(source *Cluster, isAccepted func(region int) bool) *Cluster {
	if historyID, sourceID := c.GetHistoryID(), source.GetHistoryID(); historyID > sourceID {
		return c.selectEqual(source, c.MergeStoredCredentials(source))
	} else if historyID < sourceID {
		return c.selectEqual(source, source.MergeStoredCredentials(c))
	}
	merged, other := c.MergeCredentials(source), source.Clone()
	if other.RightsPolicyStamp.isAfter(merged.RightsPolicyStamp) {
		merged.RightsPolicy, merged.FailoverRegions, merged.RightsPolicyStamp = other.RightsPolicy, other.FailoverRegions, other.RightsPolicyStamp
	}
	merged.mergeArchive(other)
	merged.CommitSplit(other.ShardCount)
	merged.appendMissingRegions(other)
	for index := range min(len(c.Regions), len(other.Regions)) {
		kept, discarded := &merged.Regions[index], &other.Regions[index]
		if kept.isOtherAddition(discarded) || !discarded.isOtherAddition(kept) && compareMemberships(kept, discarded) < 0 && isAccepted(index) {
			*kept, *discarded = *discarded, *kept
		}
		kept.mergeAddresses(discarded)
		kept.mergeRestoreState(discarded)
		kept.Lifecycle = kept.Lifecycle.Merge(discarded.Lifecycle)
	}
	merged.removeUnusedArchiveURLs()
	return c.selectEqual(source, merged)
}

// selectEqual completes merged, and returns c or source instead if that is equal to it.
func (c *Cluster) selectEqual(source, merged *Cluster) *Cluster {
	switch merged.recordEdits(); merged.ComputeDigest() {
	case c.ComputeDigest():
		return c
	case source.ComputeDigest():
		return source
	}
	return merged
}

// MergeCredentials returns a copy of c with the tokens, revocations and history of other merged in, and the cluster version
// that they may need.
func (c *Cluster) MergeCredentials(other *Cluster) *Cluster {
	merged, stamped := c.Clone(), *other
	stamped.Regions = nil
	other = stamped.Clone()
	merged.Tokens, merged.History = mergeTokens(merged, other), mergeHistories(c.History, other.History)
	merged.ClusterVersion = max(c.ClusterVersion, other.ClusterVersion)
	merged.IssuedTokens = append(merged.IssuedTokens, other.IssuedTokens...)
	merged.RevokedCertificates = append(merged.RevokedCertificates, other.RevokedCertificates...)
	merged.Version, merged.MigratedVersion = max(c.Version, other.Version), max(c.MigratedVersion, other.MigratedVersion)
	return merged
}

func mergeTokens(a, b *Cluster) (tokens []Token) {
	for _, token := range a.Tokens {
		if index := b.indexToken(token.SHA256); index >= 0 && b.Tokens[index].Stamp.isAfter(token.Stamp) {
			token = b.Tokens[index]
		}
		if !b.hasRevoked(token, a) {
			tokens = append(tokens, token)
		}
	}
	for _, token := range b.Tokens {
		if a.indexToken(token.SHA256) < 0 && !a.hasRevoked(token, b) {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// hasRevoked reports whether c has revoked a token of source. A file of format 1 revokes a token only by omitting it,
// so it has revoked those that only an older file of format 1 lists.
func (c *Cluster) hasRevoked(token Token, source *Cluster) bool {
	wasIssued := slices.Contains(c.IssuedTokens, token.SHA256) || token.IsMigrated && c.MigratedVersion > source.MigratedVersion
	return wasIssued && c.indexToken(token.SHA256) < 0
}

// compareMemberships is a total order. The digest decides only between files that were edited or migrated.
func compareMemberships(a, b *Region) int {
	if order := cmp.Or(compareRestores(a.Restore, b.Restore), cmp.Compare(a.Version, b.Version)); order != 0 {
		return order
	}
	return cmp.Compare(a.hashMembership(), b.hashMembership())
}

func (r *Region) hashMembership() uint64 {
	restore := r.Restore
	restore.State, restore.ReplayRound = "", 0
	values := []any{restore}
	if r.ShardCount > 0 {
		values = append(values, r.ShardCount)
	}
	if r.IsSplitLocked {
		values = append(values, SplitLocked)
	}
	if r.Decision != nil || r.SplitLockOwner != 0 {
		values = append(values, r.Decision, r.SplitLockOwner)
	}
	for _, group := range r.Groups {
		values = append(values, group)
	}
	for _, node := range r.Nodes {
		values = append(values, node.Name, node.Zone, node.Witness, node.State)
		if node.Gateway { // Earlier releases must compute the same hash of a region without gateways.
			values = append(values, "gateway")
		}
	}
	return hashValues(values...)
}

// HasSameMembership reports whether the regions differ at most in their nodes' addresses.
func (r *Region) HasSameMembership(other *Region) bool { return compareMemberships(r, other) == 0 }

func (r *Region) mergeAddresses(other *Region) {
	for index, node := range other.Nodes[:min(len(r.Nodes), len(other.Nodes))] {
		if kept := &r.Nodes[index]; r.hasSameRestore(other) && node.Name == kept.Name && node.Stamp.isAfter(kept.Stamp) {
			node.Zone, node.Witness, node.Gateway, node.State = kept.Zone, kept.Witness, kept.Gateway, kept.State
			*kept = node
		}
	}
}
