package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/hostname"
)

// The default ports, all below the ephemeral ranges of common systems.
const (
	DefaultPeerPort    = 7000
	DefaultWitnessPort = 7001
	DefaultHTTPPort    = 7100
	DefaultGRPCPort    = 7200
)

// Host describes one node of a new cluster.
type Host struct {
	Region string
	// Address is a DNS name or an IP address, without a port.
	Address string
	// Name defaults to <region>-<position in the region, from 1>, <region>-gateway-<position among its gateways> or <region>-witness.
	Name string
	// Zone defaults to Address, or to the node's name if Address is a loopback address.
	Zone             string
	Witness, Gateway bool
	// TLS makes the API use TLS also on a loopback address.
	TLS                          bool
	PeerPort, HTTPPort, GRPCPort uint16
}

// lineBreakPattern matches the mandatory line breaks of Unicode. Each would otherwise separate fields, or continue a comment.
var lineBreakPattern = regexp.MustCompile(`\r\n|[\n\v\f\r\x{85}\x{2028}\x{2029}]`)

// ParseHosts parses one host per line with ParseHost. It skips blank lines, and comments that start with #.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	for index, line := range lineBreakPattern.Split(text, -1) {
		if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) == "" {
			continue
		}
		host, err := ParseHost(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// ParseHost parses "REGION ADDRESS [OPTION...]", separated by spaces or commas. The options are zone=, name=,
// peer_port=, http_port=, grpc_port=, tls, gateway and witness.
func ParseHost(text string) (Host, error) {
	fields := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if len(fields) < 2 {
		return Host{}, fmt.Errorf("host is %q, expected REGION,ADDRESS[,OPTION...]", text)
	}
	host := Host{Region: fields[0], Address: fields[1], PeerPort: DefaultPeerPort, HTTPPort: DefaultHTTPPort, GRPCPort: DefaultGRPCPort}
	if _, _, err := net.SplitHostPort(host.Address); err == nil {
		return Host{}, fmt.Errorf("address is %q, expected no port: use peer_port=, http_port= and grpc_port=", host.Address)
	}
	address, err := hostname.Normalize(host.Address)
	if err != nil {
		return Host{}, fmt.Errorf("address is %q, %w", host.Address, err)
	}
	// A final dot keeps a resolver from trying its search domains.
	if strings.HasSuffix(host.Address, ".") && address != "localhost" {
		address += "."
	}
	host.Address = address
	if slices.Contains(fields[2:], "witness") {
		host.Witness, host.PeerPort = true, DefaultWitnessPort
	}
	texts := map[string]*string{"zone": &host.Zone, "name": &host.Name}
	ports := map[string]*uint16{"peer_port": &host.PeerPort, "http_port": &host.HTTPPort, "grpc_port": &host.GRPCPort}
	for _, option := range fields[2:] {
		key, value, _ := strings.Cut(option, "=")
		switch {
		case option == "witness":
		case option == "gateway" && host.Witness:
			return Host{}, errors.New("the options are gateway and witness, expected at most one of them")
		case option == "gateway":
			host.Gateway = true
		case option == "tls":
			host.TLS = true
		case texts[key] != nil && value != "":
			*texts[key] = value
		case ports[key] != nil:
			port, err := strconv.ParseUint(value, 10, 16)
			if err != nil || port == 0 {
				return Host{}, fmt.Errorf("%s is %q, expected 1 to 65535", key, value)
			}
			*ports[key] = uint16(port)
		default:
			return Host{}, fmt.Errorf("option is %q, expected zone=, name=, peer_port=, http_port= or grpc_port= with a value, tls, gateway or witness", option)
		}
	}
	return host, nil
}

const minDefaultShardCount = 4

// NewCluster returns the configuration for hosts, to be validated by Write. A region of exactly three nodes gets a
// witness on its third host. A shardCount of 0 selects one replica per node of the largest region, since more shards
// cost more messages, and at least minDefaultShardCount to leave room for growth. Gateways count for neither.
func NewCluster(hosts []Host, shardCount int) (*config.Cluster, error) {
	if len(hosts) == 0 {
		return nil, errors.New("the list of hosts is empty")
	}
	cluster := &config.Cluster{ShardCount: shardCount}
	serverCounts, lastHosts := map[string]int{}, map[string]Host{}
	for _, host := range hosts {
		index, found := cluster.FindRegion(host.Region)
		if !found {
			index = len(cluster.Regions)
			cluster.Regions = append(cluster.Regions, config.Region{Name: host.Region})
		}
		region := &cluster.Regions[index]
		if host.Gateway {
			region.Nodes = append(region.Nodes, host.newNode(GetGatewayName(host.Region, len(region.ListGateways())+1)))
			continue
		}
		name := getWitnessName(host.Region)
		if !host.Witness {
			serverCounts[host.Region]++
			name = fmt.Sprintf("%s-%d", host.Region, serverCounts[host.Region])
		}
		if shardCount == 0 {
			cluster.ShardCount = max(cluster.ShardCount, minDefaultShardCount, serverCounts[host.Region]/config.ReplicaCount)
		}
		region.Nodes = append(region.Nodes, host.newNode(name))
		lastHosts[host.Region] = host
	}
	for _, node := range cluster.IterateNodes() {
		if err := CheckReachable(cluster.GetNode(0), node); err != nil {
			return nil, err
		}
	}
	for index := range cluster.Regions {
		if err := CheckZones(&cluster.Regions[index], 0); err != nil {
			return nil, err
		}
	}
	usedAddresses := map[string]bool{}
	for _, node := range cluster.IterateNodes() {
		usedAddresses[node.PeerAddress], usedAddresses[node.HTTPAddress], usedAddresses[node.GRPCAddress] = true, true, true
	}
	for index := range cluster.Regions {
		if region := &cluster.Regions[index]; NeedsWitness(region) {
			host, port := lastHosts[region.Name], uint16(DefaultWitnessPort)
			for usedAddresses[host.formatAddress(port)] {
				port++
			}
			usedAddresses[host.formatAddress(port)] = true
			region.Nodes = append(region.Nodes, NewWitness(region, host.formatAddress(port)))
		}
	}
	return cluster, nil
}

// CheckReachable returns an error if only one of two nodes has a loopback address.
func CheckReachable(first, second *config.Node) error {
	if config.IsLoopback(first.PeerAddress) == config.IsLoopback(second.PeerAddress) {
		return nil
	}
	return fmt.Errorf("%s is at %s and %s at %s, expected loopback addresses for all nodes or for none, since each must reach the other",
		first.Name, first.PeerAddress, second.Name, second.PeerAddress)
}

func (h Host) formatAddress(port uint16) string {
	return net.JoinHostPort(h.Address, strconv.Itoa(int(port)))
}

func (h Host) newNode(defaultName string) config.Node {
	node := config.Node{Name: cmp.Or(h.Name, defaultName), Zone: h.Zone, Witness: h.Witness, Gateway: h.Gateway, PeerAddress: h.formatAddress(h.PeerPort)}
	if !h.Witness {
		node.HTTPAddress, node.GRPCAddress = h.formatAddress(h.HTTPPort), h.formatAddress(h.GRPCPort)
		node.APITLS = h.TLS
	}
	if node.Zone == "" {
		node.Zone = strings.TrimSuffix(h.Address, ".")
		if config.IsLoopback(node.PeerAddress) {
			node.Zone = node.Name
		}
	}
	return node
}
