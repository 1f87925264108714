package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"woodhaven.example/escrowdb/internal/base/version"
)

var (
	regionNamePattern   = regexp.MustCompile(`^[a-z0-9-]{1,16}$`)
	nodeNamePattern     = regexp.MustCompile(`^[a-z0-9-]{1,63}$`)
	hostNamePattern     = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,253}$`)
	clusterIDPattern    = regexp.MustCompile(`^[A-Za-z0-9-]{1,64}$`)
	serialNumberPattern = regexp.MustCompile(`^[0-9a-f]{40}$`)
	sha256Pattern       = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Validate returns an error that names the first invalid field. Concurrent changes can give two nodes the same name or
// address, and their Merge must be valid, so that is an error only in the change that causes it.
func (c *Cluster) Validate() error {
	switch {
	case !clusterIDPattern.MatchString(c.ID):
		return fmt.Errorf("id is %q, expected 1 to 64 of A-Za-z0-9-", c.ID)
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return fmt.Errorf("shard_count is %d, expected 1 to %d", c.ShardCount, MaxShardCount)
	case len(c.Regions) < 1 || len(c.Regions) > MaxRegions:
		return fmt.Errorf("regions has %d entries, expected 1 to %d", len(c.Regions), MaxRegions)
	}
	if err := version.GetSupported().Check("cluster_version", c.GetClusterVersion()); err != nil {
		return err
	}
	if err := cmp.Or(c.validateInitialCounts(), c.RightsPolicy.Validate(), c.validateFailoverRegions()); err != nil {
		return err
	}
	if err := c.validateNodeNames(); err != nil {
		return err
	}
	for index := range c.Regions {
		if err := c.validateRegion(index); err != nil {
			return fmt.Errorf("region %q: %w", c.Regions[index].Name, err)
		}
	}
	addressOwners := map[string]*Node{}
	for _, node := range c.IterateNodes() {
		if err := c.validateNode(node, addressOwners); err != nil {
			return fmt.Errorf("node %q: %w", node.Name, err)
		}
	}
	return cmp.Or(ValidateSerialNumbers(c.RevokedCertificates), c.validateTokens(), c.validateArchive())
}

// ValidateSerialNumbers checks a list of revoked certificates.
func ValidateSerialNumbers(serialNumbers []string) error {
	for index, serialNumber := range serialNumbers {
		if !serialNumberPattern.MatchString(serialNumber) {
			return fmt.Errorf("revoked_certificates[%d] is %q, expected 40 lower-case hexadecimal digits", index, serialNumber)
		}
	}
	return nil
}

func (c *Cluster) validateNodeNames() error {
	idsByName := map[string]NodeID{}
	for regionIndex, region := range c.Regions {
		for index, node := range region.Nodes[:min(len(region.Nodes), MaxNodesPerRegion)] {
			if id, found := idsByName[node.Name]; found && (id.Region() == regionIndex || node.isEdited() || c.GetNode(id).isEdited()) {
				if c.GetNode(id).State == NodeRemoved || node.State == NodeRemoved {
					return fmt.Errorf("node name %q belongs to a removed node and cannot be reused; choose another name", node.Name)
				}
				return fmt.Errorf("node name %q is used twice", node.Name)
			}
			idsByName[node.Name] = NewNodeID(regionIndex, index)
		}
	}
	return nil
}

func (c *Cluster) validateRegion(index int) error {
	region := &c.Regions[index]
	if !regionNamePattern.MatchString(region.Name) {
		return errors.New("name must be 1 to 16 of a-z0-9-")
	}
	if first, _ := c.FindRegion(region.Name); first != index {
		return errors.New("name is used twice")
	}
	if len(region.Nodes) > MaxNodesPerRegion {
		return fmt.Errorf("nodes has %d entries, the limit is %d", len(region.Nodes), MaxNodesPerRegion)
	}
	if region.Version > c.Version {
		return fmt.Errorf("membership_version is %d, expected at most version %d", region.Version, c.Version)
	}
	if restore := region.Restore; restore.Count > MaxRestoreCount || restore.Version > region.Version {
		return fmt.Errorf("restore is %+v, expected a count of at most %d and a version of at most %d", restore, MaxRestoreCount, region.Version)
	}
	if !region.Restore.hasValidTokenShifts() {
		return fmt.Errorf("the token shifts in restore.lost_periods exceed %d; check the clock of the machine that restores", maxTotalTokenShift)
	}
	if state := region.Restore.State; state != "" && (!slices.Contains(restoreStates, state) || region.Restore.Count == 0) {
		return fmt.Errorf("restore.state is %q, expected one of %q, and only in a restored region", state, restoreStates[1:])
	}
	if (region.Restore.State == RestoreReplayed || region.Restore.ReplayRound > 0) && c.GetClusterVersion() < version.V6 {
		return fmt.Errorf("restore.state %q and restore.replay_round need cluster version %d", RestoreReplayed, version.V6)
	}
	zones := region.groupByZone()
	nodeCount := 0
	for _, zone := range zones {
		nodeCount += len(zone)
	}
	if len(zones) < ReplicaCount {
		return fmt.Errorf("has %d active nodes for replicas in %d zones, expected at least %d nodes in %[3]d zones",
			nodeCount, len(zones), ReplicaCount)
	}
	return cmp.Or(c.validateLifecycle(index), c.validateDecision(region), c.validateGroups(region))
}

// validateNode records the node's addresses in addressOwners to detect duplicates.
func (c *Cluster) validateNode(node *Node, addressOwners map[string]*Node) error {
	switch {
	case !nodeNamePattern.MatchString(node.Name):
		return errors.New("name must be 1 to 63 of a-z0-9-")
	case node.Gateway && node.Witness:
		return errors.New("a node cannot be both a gateway and a witness")
	case node.Gateway && c.GetClusterVersion() < version.V6:
		return version.Require(c.GetClusterVersion(), version.V6, "a gateway")
	case node.Zone == "" && node.CanHostReplicas():
		return errors.New("zone is empty")
	case node.Witness && node.HTTPAddress+node.GRPCAddress != "":
		return errors.New("a witness serves no API: remove http_address and grpc_address")
	}
	listeners := []struct{ field, address string }{
		{"peer_address", node.PeerAddress}, {"http_address", node.HTTPAddress}, {"grpc_address", node.GRPCAddress},
	}
	if node.Witness {
		listeners = listeners[:1]
	}
	for _, listener := range listeners {
		if err := validateAddress(listener.field, listener.address); err != nil {
			return err
		}
		// Nodes behind NAT may have equal private addresses, and so may loopback API listeners of different hosts.
		key := listener.address
		if len(node.PeerAddressFrom) > 0 || IsLoopback(listener.address) && !IsLoopback(node.PeerAddress) {
			key += " " + node.Name
		}
		if owner, found := addressOwners[key]; found && (owner.isEdited() || node.isEdited()) {
			return fmt.Errorf("%s %q is already used by node %q", listener.field, listener.address, owner.Name)
		}
		addressOwners[key] = node
	}
	// Clients choose TLS by address, and a node has one TLS setting for both listeners.
	if IsLoopback(node.HTTPAddress) != IsLoopback(node.GRPCAddress) {
		return fmt.Errorf("http_address is %q and grpc_address is %q, expected both or neither on loopback",
			node.HTTPAddress, node.GRPCAddress)
	}
	for region, address := range node.PeerAddressFrom {
		// A decision or a merge can replace an aborted region before the nodes' addresses follow.
		if _, found := c.FindRegion(region); !found && node.isEdited() {
			return fmt.Errorf("peer_address_from names the unknown region %q", region)
		}
		if err := validateAddress("peer_address_from."+region, address); err != nil {
			return err
		}
	}
	return nil
}

func validateAddress(field, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port", field, address)
	}
	if ip, err := netip.ParseAddr(host); ip.IsUnspecified() || err != nil && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("%s is %q, expected a DNS name or an IP address that other hosts can dial", field, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s is %q, expected a port from 1 to 65535", field, address)
	}
	return nil
}

func (c *Cluster) validateTokens() error {
	hashes := map[string]bool{}
	for index, token := range c.Tokens {
		switch {
		case token.Name == "":
			return fmt.Errorf("tokens[%d].name is empty", index)
		case !token.Scope.isValid():
			return fmt.Errorf("token %q: scope must be one or more of %s", token.Name, strings.Join(ScopeNames, ", "))
		case token.ExpireTime.UTC().Year() < 1 || token.ExpireTime.UTC().Year() > 9999:
			return fmt.Errorf("token %q: expire_time is %v, expected a year from 1 to 9999", token.Name, token.ExpireTime.UTC())
		case !sha256Pattern.MatchString(token.SHA256):
			// The value is omitted because it may be a secret pasted by mistake.
			return fmt.Errorf("token %q: sha256 must be 64 lower-case hexadecimal digits", token.Name)
		case hashes[token.SHA256]:
			return fmt.Errorf("token %q: sha256 is used twice", token.Name)
		}
		hashes[token.SHA256] = true
	}
	return nil
}
