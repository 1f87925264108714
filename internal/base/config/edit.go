package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// CheckEdit is CheckSuccessor for a file that an operator has edited. It also requires that merging the file into c
// results in exactly that file, so an accepted edit has the effect that it shows.
func (c *Cluster) CheckEdit(next *Cluster) error {
	next = next.ReplaceHistory(c.History) // Nodes ignore that of a file.
	if err := c.CheckSuccessor(next); err != nil {
		return err
	}
	switch {
	case next.Version <= c.Version:
		return fmt.Errorf("version is %d, expected more than the running version %d", next.Version, c.Version)
	case next.ShardCount != c.ShardCount:
		return fmt.Errorf("shard_count is %d, expected %d: only `escrowdb cluster split-shards` changes it", next.ShardCount, c.ShardCount)
	case len(next.Regions) != len(c.Regions) || next.GetLifecycles() != c.GetLifecycles():
		return errors.New("the list of regions or a lifecycle differs: only `escrowdb cluster add-region` and `retire-region` change them")
	case next.GetClusterVersion() < c.GetClusterVersion():
		return fmt.Errorf("cluster_version is %d, expected at least %d", next.GetClusterVersion(), c.GetClusterVersion())
	}
	if err := cmp.Or(c.checkOmittedCredentials(next), c.checkArchiveEdit(next), c.CheckAdminRemains(next)); err != nil {
		return err
	}
	if merged := c.Merge(next); merged.ComputeDigest() != next.ComputeDigest() {
		return explainDiscardedEdit(merged, next)
	}
	return nil
}

// checkOmittedCredentials returns an error if Merge would keep a token or a revoked certificate of c that next omits.
func (c *Cluster) checkOmittedCredentials(next *Cluster) error {
	for _, token := range c.MergeCredentials(next).Tokens {
		if next.indexToken(token.SHA256) < 0 {
			return fmt.Errorf("token %q would stay valid, since issued_tokens lacks it too; to revoke it, delete only its entry in tokens. "+
				"Otherwise %w", token.Name, ErrConcurrentChange)
		}
	}
	for _, serialNumber := range c.RevokedCertificates {
		if !slices.Contains(next.RevokedCertificates, serialNumber) {
			return fmt.Errorf("certificate %s would stay revoked, although revoked_certificates lacks it; to replace it, reissue it. "+
				"Otherwise %w", serialNumber, ErrConcurrentChange)
		}
	}
	return nil
}

// ErrLastAdmin reports a change after which no command could change the configuration for good.
var ErrLastAdmin = errors.New("the last admin token that does not expire; create another first")

func isPermanentAdmin(token Token) bool {
	return token.Scope == ScopeAdmin && token.ExpireTime.IsZero()
}

func (c *Cluster) hasPermanentAdmin() bool { return slices.ContainsFunc(c.Tokens, isPermanentAdmin) }

// CheckTokenNames returns an error if a token that next adds or renames has a control character in its name, or another token's name.
// Only a merge may result in equal names.
func (c *Cluster) CheckTokenNames(next *Cluster) error {
	for _, token := range next.Tokens {
		if index := c.indexToken(token.SHA256); index >= 0 && c.Tokens[index].Name == token.Name {
			continue
		}
		if strings.ContainsFunc(token.Name, unicode.IsControl) {
			return fmt.Errorf("token %q has a control character in its name", token.Name)
		}
		if slices.ContainsFunc(next.Tokens, func(other Token) bool { return other.Name == token.Name && other.SHA256 != token.SHA256 }) {
			return fmt.Errorf("two tokens are named %q, so `escrowdb token revoke` could not tell them apart", token.Name)
		}
	}
	return nil
}

// CheckAdminRemains returns ErrLastAdmin if c has an admin token without an expiry, and next has none.
func (c *Cluster) CheckAdminRemains(next *Cluster) error {
	if index := slices.IndexFunc(c.Tokens, isPermanentAdmin); index >= 0 && !next.hasPermanentAdmin() {
		return fmt.Errorf("token %q is %w", c.Tokens[index].Name, ErrLastAdmin)
	}
	return nil
}

// IsRestrictedBy reports whether next refuses a certificate or a request that c accepts.
func (c *Cluster) IsRestrictedBy(next *Cluster) bool {
	return len(next.RevokedCertificates) > len(c.RevokedCertificates) || slices.ContainsFunc(c.Tokens, func(token Token) bool {
		index := next.indexToken(token.SHA256)
		return index < 0 || !next.Tokens[index].Scope.Allows(token.Scope) || !next.Tokens[index].ExpireTime.Equal(token.ExpireTime)
	})
}

// explainDiscardedEdit names a setting in which merged differs from edited.
func explainDiscardedEdit(merged, edited *Cluster) error {
	if !maps.Equal(merged.FailoverRegions, edited.FailoverRegions) {
		return fmt.Errorf("failover_regions is outdated: %w", ErrConcurrentChange)
	}
	if merged.RightsPolicy != edited.RightsPolicy {
		return fmt.Errorf("rights_policy is outdated: %w", ErrConcurrentChange)
	}
	if merged.ArchiveStamp != edited.Clone().ArchiveStamp {
		return fmt.Errorf("archive is outdated: %w", ErrConcurrentChange)
	}
	for _, token := range edited.Tokens {
		if index := merged.indexToken(token.SHA256); index < 0 {
			return fmt.Errorf("token %q is revoked, and cannot return", token.Name)
		} else if kept := merged.Tokens[index]; kept.Name != token.Name || kept.Scope != token.Scope || !kept.ExpireTime.Equal(token.ExpireTime) {
			return fmt.Errorf("token %q is outdated: %w", token.Name, ErrConcurrentChange)
		}
	}
	for id, node := range edited.IterateNodes() {
		if kept := merged.GetNode(id); kept == nil || kept.hashAddresses() != node.hashAddresses() {
			return fmt.Errorf("the addresses of node %q are outdated: %w", node.Name, ErrConcurrentChange)
		}
	}
	for index, region := range edited.Regions {
		if !region.HasSameMembership(&merged.Regions[index]) {
			return fmt.Errorf("the nodes, groups or restore of region %s are outdated: %w", region.Name, ErrConcurrentChange)
		}
	}
	return fmt.Errorf("issued_tokens, a stamp or another field that nodes maintain is edited or outdated: %w", ErrConcurrentChange)
}
