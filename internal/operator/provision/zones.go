package provision

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/hostname"
)

// zoneWordPattern matches the runs of letters and of digits, without leading zeros.
var zoneWordPattern = regexp.MustCompile(`[\pL\pM]+|[1-9][0-9]*|0\b`)

// foldZone makes "us-east-1a", "US_East_1A" and "us-east-01-a" equal, and also with quotes or invisible characters around them.
func foldZone(zone string) string {
	return cmp.Or(strings.Join(zoneWordPattern.FindAllString(cases.Fold().String(norm.NFKC.String(zone)), -1), " "), zone)
}

// CheckZones returns an error if a node from firstIndex on could share a failure with a replica of another zone: their zones differ only in
// spelling, or they have one host. Nodes on loopback addresses are a test setup, and may share their host.
func CheckZones(region *config.Region, firstIndex int) error {
	nodesByZone, nodesByHost := map[string]*config.Node{}, map[string]*config.Node{}
	for index := range region.Nodes {
		node := &region.Nodes[index]
		if !node.CanHostReplicas() || node.State != "" {
			continue
		}
		zone := foldZone(node.Zone)
		host, _, _ := net.SplitHostPort(node.PeerAddress) // Cluster.Validate reports an invalid address.
		if normalized, err := hostname.Normalize(host); err == nil {
			host = normalized
		}
		if other := nodesByZone[zone]; index >= firstIndex && other != nil && other.Zone != node.Zone {
			return fmt.Errorf("%s is in zone %q and %s in zone %q, expected one spelling, or names that differ in more than case and punctuation",
				other.Name, other.Zone, node.Name, node.Zone)
		}
		if other := nodesByHost[host]; index >= firstIndex && other != nil && other.Zone != node.Zone && !config.IsLoopback(node.PeerAddress) {
			return fmt.Errorf("%s in zone %q and %s in zone %q are both on the host %s, expected one zone for a host, since its failure stops both",
				other.Name, other.Zone, node.Name, node.Zone, host)
		}
		nodesByZone[zone], nodesByHost[host] = node, node
	}
	return nil
}
