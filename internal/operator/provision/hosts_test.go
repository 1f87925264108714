package provision

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

const hostsText = `
# region address options
us a.example zone=east-a
us b.example peer_port=9000,http_port=9001 grpc_port=9002
us c.example # no options
eu d.example
eu e.example name=paris
eu 2001:db8::1
eu f.example witness
`

func TestHostsBecomeAValidCluster(t *testing.T) {
	hosts, err := ParseHosts(hostsText)
	require.NoError(t, err)
	cluster, err := NewCluster(hosts, 0)
	require.NoError(t, err)
	_, err = Write(t.TempDir(), cluster)
	require.NoError(t, err)
	require.Equal(t, 4, cluster.ShardCount)
	require.Equal(t, []config.Node{
		{Name: "us-1", Zone: "east-a", PeerAddress: "a.example:7000", HTTPAddress: "a.example:7100", GRPCAddress: "a.example:7200"},
		{Name: "us-2", Zone: "b.example", PeerAddress: "b.example:9000", HTTPAddress: "b.example:9001", GRPCAddress: "b.example:9002"},
		{Name: "us-3", Zone: "c.example", PeerAddress: "c.example:7000", HTTPAddress: "c.example:7100", GRPCAddress: "c.example:7200"},
		{Name: "us-witness", Zone: "c.example", Witness: true, PeerAddress: "c.example:7001"},
	}, cluster.Regions[0].Nodes)
	eu := cluster.Regions[1].Nodes
	require.Equal(t, "paris", eu[1].Name)
	require.Equal(t, "[2001:db8::1]:7000", eu[2].PeerAddress)
	require.Equal(t, []config.Node{{Name: "eu-witness", Zone: "f.example", Witness: true, PeerAddress: "f.example:7001"}}, eu[3:])
}

func TestParseHostsNamesTheInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		"\nus":                 `line 2: host is "us"`,
		"us a:7000":            `address is "a:7000"`,
		"us 010.0.0.1":         `without leading zeros`,
		"us 10.1":              `four numbers`,
		"us 0.0.0.0":           `the address of one host`,
		"us https://a/":        `address is "https://a/"`,
		"us a\r\r\nus":         `line 3: host is "us"`,
		"us a rack=1":          `option is "rack=1"`,
		"us a zone=":           `option is "zone="`,
		"us a peer_port=65536": `peer_port is "65536"`,
	} {
		_, err := ParseHosts(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestHostsAcceptAnyLineEnding(t *testing.T) {
	expected, err := ParseHosts(hostsText)
	require.NoError(t, err)
	for _, ending := range []string{"\r", "\r\n", "\r\r\n", "\u0085", "\u2028"} {
		hosts, err := ParseHosts(strings.ReplaceAll(hostsText, "\n", ending))
		require.NoError(t, err)
		require.Equal(t, expected, hosts, "%q", ending)
	}
}

func TestHostsNeedThreeIndependentReplicas(t *testing.T) {
	for lines, expectedError := range map[string]string{
		"us db1.example\nus DB1.Example. peer_port=1 http_port=2 grpc_port=3":                              "in 2 zones",
		"us 10.0.0.1\nus ::ffff:10.0.0.1 peer_port=1 http_port=2 grpc_port=3":                              "in 2 zones",
		"us 2001:db8::1\nus [2001:DB8:0::01] peer_port=1 http_port=2 grpc_port=3":                          "in 2 zones",
		"us db1 zone=a\nus DB1. zone=b":                                                                    "both on the host db1",
		"us db1 zone=a\nus db1":                                                                            "both on the host db1",
		"us db1 zone=us-east-1a\nus db2 zone=US_East_01A":                                                  "expected one spelling",
		"us db1 zone=a\nus db2 zone=\"a\u200b\"":                                                           "expected one spelling",
		"us LOCALHOST\nus 127.0.0.2":                                                                       "loopback addresses for all nodes or for none",
		"us 10.0.1.11\nus 10.0.11.1":                                                                       "",
		"us 10.0.1.1\nus 10.1.0.1":                                                                         "",
		"us db1 zone=rack1\nus db2 zone=rack10\nus db1 zone=x gateway peer_port=1 http_port=2 grpc_port=3": "",
	} {
		hosts, err := ParseHosts(lines + "\nus other.example")
		require.NoError(t, err)
		cluster, err := NewCluster(hosts, 0)
		if err == nil {
			err = ValidateNew(cluster)
		}
		if expectedError == "" {
			require.NoError(t, err, lines)
		} else {
			require.ErrorContains(t, err, expectedError, lines)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add(hostsText)
	f.Fuzz(func(t *testing.T, text string) {
		hosts, err := ParseHosts(text)
		if err != nil {
			return
		}
		cluster, err := NewCluster(hosts, 0)
		if err != nil {
			return
		}
		if cluster.ID = "fuzz"; cluster.Validate() == nil {
			for region := range cluster.Regions {
				require.Greater(t, len(cluster.Regions[region].Nodes), config.ReplicaCount)
				require.Len(t, cluster.PlaceGroups(region), cluster.ShardCount+1)
			}
		}
	})
}
