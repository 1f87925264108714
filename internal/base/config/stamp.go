package config

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Stamp orders the values of a setting that any region may change. It holds a digest of the value, so a value that was
// edited in a file is recognized without the previous file. Its text form is VERSION:DIGEST.
type Stamp struct {
	// Version is at least the Cluster.Version that set the value.
	Version uint64
	Digest  uint64
}

const stampFormat = "%d:%016x"

// MarshalText implements encoding.TextMarshaler.
func (s Stamp) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, stampFormat, s.Version, s.Digest), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Stamp) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), stampFormat, &s.Version, &s.Digest); err != nil {
		return fmt.Errorf("stamp is %q, expected VERSION:DIGEST as the program wrote it", text)
	}
	return nil
}

func (s Stamp) isAfter(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Version, other.Version), cmp.Compare(s.Digest, other.Digest)) > 0
}

// recordValue advances the stamp unless it has the digest already.
func (s *Stamp) recordValue(digest, clusterVersion uint64) {
	if *s == (Stamp{}) {
		*s = Stamp{clusterVersion, digest}
	} else if s.Digest != digest {
		*s = Stamp{max(clusterVersion, s.Version+1), digest}
	}
}

func hashValues(values ...any) uint64 { return xxhash.Sum64(encodeJSON(values)) }

func (n *Node) hashAddresses() uint64 {
	fields := []string{n.Name, n.PeerAddress, n.HTTPAddress, n.GRPCAddress, strconv.FormatBool(n.APITLS)}
	if len(n.PeerAddressFrom) > 0 {
		fields = append(fields, string(encodeJSON(n.PeerAddressFrom)))
	}
	return xxhash.Sum64String(strings.Join(fields, " "))
}

// isEdited reports whether the node is new, or its name or addresses have changed, since it was last encoded.
func (n *Node) isEdited() bool { return n.Stamp.Digest != n.hashAddresses() }

// recordEdits stamps the settings that have changed, and sorts the sets. Equal configurations then have equal encodings.
func (c *Cluster) recordEdits() {
	c.RightsPolicyStamp.recordValue(c.hashRightsSettings(), c.Version)
	c.recordArchiveEdits()
	for _, region := range c.Regions {
		for index := range region.Nodes {
			node := &region.Nodes[index]
			node.Stamp.recordValue(node.hashAddresses(), c.Version)
		}
	}
	for index := range c.Tokens {
		token := &c.Tokens[index]
		token.ExpireTime = token.ExpireTime.UTC()
		token.Stamp.recordValue(token.hashSettings(), c.Version)
		c.IssuedTokens = append(c.IssuedTokens, token.SHA256)
	}
	c.Tokens = slices.SortedFunc(slices.Values(c.Tokens), func(a, b Token) int {
		return cmp.Or(cmp.Compare(a.Stamp.Version, b.Stamp.Version), cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.SHA256, b.SHA256))
	})
	c.IssuedTokens = slices.Compact(slices.Sorted(slices.Values(c.IssuedTokens)))
	c.RevokedCertificates = slices.Compact(slices.Sorted(slices.Values(c.RevokedCertificates)))
}
