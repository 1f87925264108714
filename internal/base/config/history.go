package config

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MaxHistoryLength is the number of changes that a configuration remembers. Each node keeps the earlier ones in its OlderHistory.
const MaxHistoryLength = 1000

// Change records who changed one setting. An operator sends a change to every node, and each records it, so a merge keeps only
// the earliest record of an ID.
type Change struct {
	ID               uint64 `json:"id,string"`
	Version          uint64 `json:"version"`
	UnixMilliseconds int64  `json:"unix_milliseconds"`
	// TokenName is empty for an edit of a node's file.
	TokenName   string `json:"token_name,omitempty"`
	Description string `json:"description"`
}

// RecordChanges returns c with a record of each setting in which next differs from previous. It returns c itself if there is
// none, or if the cluster version has no history.
func (c *Cluster) RecordChanges(previous, next *Cluster, tokenName string, now time.Time) *Cluster {
	return c.recordStampedChanges(previous.Clone(), next.Clone(), tokenName, now)
}

// ListChanges returns the records that RecordChanges would add, without its limit and at every cluster version.
func ListChanges(previous, next *Cluster, tokenName string, now time.Time) []Change {
	return listStampedChanges(previous.Clone(), next.Clone(), tokenName, now)
}

// listStampedChanges is ListChanges for the stamps that previous and next have now.
func listStampedChanges(previous, next *Cluster, tokenName string, now time.Time) (changes []Change) {
	describeChanges(previous, next, func(subjectVersion uint64, format string, arguments ...any) {
		description := fmt.Sprintf(format, arguments...)
		changes = append(changes, Change{hashValues(subjectVersion, description), next.Version, now.UnixMilli(), tokenName, description})
	})
	return changes
}

// recordStampedChanges is RecordChanges for the stamps that previous and next have now.
func (c *Cluster) recordStampedChanges(previous, next *Cluster, tokenName string, now time.Time) *Cluster {
	changes := listStampedChanges(previous, next, tokenName, now)
	if len(changes) == 0 {
		return c
	}
	return c.ReplaceHistory(mergeHistories(c.History, changes))
}

// MarkRelayed returns c with the author that claimed names on each record that previous lacks, and a note of the token that passed the
// change on. A merge with the original record, which is earlier, replaces it.
func (c *Cluster) MarkRelayed(previous *Cluster, claimed []Change) *Cluster {
	authors := map[uint64]string{}
	for _, change := range claimed {
		authors[change.ID] = change.TokenName
	}
	for _, change := range previous.History {
		delete(authors, change.ID)
	}
	history := slices.Clone(c.History)
	for index, change := range history {
		if author, isClaimed := authors[change.ID]; isClaimed && author != change.TokenName {
			history[index].TokenName, history[index].Description = author, fmt.Sprintf("%s, as relayed by token %q", change.Description, change.TokenName)
		}
	}
	if slices.Equal(history, c.History) {
		return c
	}
	return c.ReplaceHistory(mergeHistories(history, nil))
}

// revocationPrefix precedes the quoted name in the description of a token's revocation.
const revocationPrefix = "revoke token "

// HasRevokedName reports whether the history lists the revocation of a token with the given name.
func (c *Cluster) HasRevokedName(name string) bool {
	return slices.ContainsFunc(c.History, func(change Change) bool {
		return strings.HasPrefix(change.Description, revocationPrefix+strconv.Quote(name))
	})
}

// ReplaceHistory returns a copy of c with history.
func (c *Cluster) ReplaceHistory(history []Change) *Cluster {
	clone := c.Clone()
	clone.History = history
	return clone
}

// mergeHistories returns a new list, oldest first.
func mergeHistories(a, b []Change) []Change {
	merged, isListed := slices.Concat(a, b), map[uint64]bool{}
	slices.SortFunc(merged, func(x, y Change) int {
		return cmp.Or(cmp.Compare(x.UnixMilliseconds, y.UnixMilliseconds), cmp.Compare(x.Version, y.Version),
			cmp.Compare(x.Description, y.Description), cmp.Compare(x.TokenName, y.TokenName), cmp.Compare(x.ID, y.ID))
	})
	merged = slices.DeleteFunc(merged, func(change Change) (isRepeated bool) {
		isRepeated, isListed[change.ID] = isListed[change.ID], true
		return isRepeated
	})
	return merged[max(0, len(merged)-MaxHistoryLength):]
}

// changeRecorder takes the description of a change. subjectVersion separates the changes that have equal descriptions.
type changeRecorder func(subjectVersion uint64, format string, arguments ...any)

func describeChanges(previous, next *Cluster, record changeRecorder) {
	for _, token := range next.Tokens {
		if index := previous.indexToken(token.SHA256); index < 0 {
			record(token.Stamp.Version, "create token %s with %s", token.formatIdentity(), token.formatLimits())
		} else if previous.Tokens[index].Stamp != token.Stamp {
			record(token.Stamp.Version, "change token %s to %s", token.formatIdentity(), token.formatLimits())
		}
	}
	for _, token := range previous.Tokens {
		if next.indexToken(token.SHA256) < 0 {
			record(0, revocationPrefix+"%s", token.formatIdentity())
		}
	}
	for _, serialNumber := range next.RevokedCertificates {
		if !slices.Contains(previous.RevokedCertificates, serialNumber) {
			record(0, "revoke certificate %s", serialNumber)
		}
	}
	if previous.GetClusterVersion() != next.GetClusterVersion() {
		record(0, "raise the cluster version to %d", next.GetClusterVersion())
	}
	if previous.ShardCount < next.ShardCount {
		record(0, "commit the split into %d shards", next.ShardCount)
	}
	if previous.RightsPolicyStamp.Digest != next.RightsPolicyStamp.Digest {
		record(next.RightsPolicyStamp.Version, "%s", describeRightsChange(previous, next))
	}
	if previous.ArchiveStamp != next.ArchiveStamp {
		record(next.ArchiveStamp.Version, "change the archive settings")
	}
	for index := range next.Regions {
		region := &next.Regions[index]
		if index >= len(previous.Regions) || region.Restore.Count == 0 && !region.hasSameRestore(&previous.Regions[index]) {
			record(region.Restore.Version, "add region %s", region.Name)
			continue
		}
		if region.Lifecycle != previous.Regions[index].Lifecycle {
			record(uint64(region.Lifecycle.Version), "set the state of region %s to %s", region.Name, region.Lifecycle.State)
		}
		describeRegionChanges(&previous.Regions[index], region, describeGroupChange(previous, next, index), record)
	}
}

// describeGroupChange describes a change of a region's membership that changes no node.
func describeGroupChange(previous, next *Cluster, region int) string {
	switch hadChildren, hasChildren := previous.HasChildGroups(region), next.HasChildGroups(region); {
	case hasChildren && !hadChildren:
		return "prepare a split"
	case hadChildren && !hasChildren && previous.CountRegionShards(region) == next.CountRegionShards(region):
		return "abort the split"
	case previous.GetDecision().Version != next.GetDecision().Version:
		return "order a step of a split, an addition or a retirement"
	case hasChildren && next.Regions[region].IsSplitLocked &&
		(!previous.Regions[region].IsSplitLocked || previous.Regions[region].SplitLockOwner != next.Regions[region].SplitLockOwner):
		return "lock the split"
	case hasChildren && !next.Regions[region].IsSplitLocked && previous.Regions[region].IsSplitLocked:
		return "unlock the split"
	default:
		return "move replicas"
	}
}

func describeRegionChanges(previous, next *Region, groupChange string, record changeRecorder) {
	var steps []string
	for index, node := range next.Nodes {
		switch {
		case index >= len(previous.Nodes) || previous.Nodes[index].Name != node.Name:
			steps = append(steps, "add "+node.Name)
		case previous.Nodes[index].State != node.State:
			steps = append(steps, fmt.Sprintf("mark %s as %s", node.Name, cmp.Or(node.State, "active")))
		case previous.Nodes[index].Stamp != node.Stamp:
			record(node.Stamp.Version, "change the addresses of node %s", node.Name)
		}
	}
	switch {
	case !previous.hasSameRestore(next):
		record(next.Restore.Version, "restore region %s", next.Name)
	case previous.Restore.State != next.Restore.State:
		record(next.Restore.Version+next.Restore.ReplayRound<<48, "mark region %s as %s", next.Name, next.Restore.State)
	}
	if previous.hasSameRestore(next) && !previous.HasSameMembership(next) {
		record(0, "propose membership version %d of region %s: %s", next.Version, next.Name, cmp.Or(strings.Join(steps, ", "), groupChange))
	}
}
