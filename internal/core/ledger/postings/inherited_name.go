package postings

import (
	"strconv"
	"strings"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// A successor posts the writes with IDs of a retired region in its own stream, under an inherited name: inheritedNameTag, the index of
// the ID's region as one hexadecimal digit, and then the ID's name. No ID has that tag. It needs version.V6, and the value is stored.
const (
	inheritedNameTag        = '/'
	inheritedNamePrefixSize = 2
)

// NewInheritedName returns the inherited name for the ID with the prefix of region and with name.
func NewInheritedName(region int, name string) string {
	return string(inheritedNameTag) + strconv.FormatInt(int64(region), config.MaxRegions) + name
}

// IsInheritedName reports whether name is a result of NewInheritedName.
func IsInheritedName[Text string | []byte](name Text) bool {
	return len(name) >= inheritedNamePrefixSize && name[0] == inheritedNameTag
}

// SplitStoredName returns the region and the name in the ID that a posting of origin stores as stored.
func SplitStoredName[Text string | []byte](origin int, stored Text) (region int, name Text) {
	if !IsInheritedName(stored) {
		return origin, stored
	}
	return max(0, strings.IndexByte("0123456789abcdef", stored[1])), stored[inheritedNamePrefixSize:]
}

// FormatID returns the ID that a posting of origin stores as stored.
func FormatID(cluster *config.Cluster, origin int, stored string) string {
	region, name := SplitStoredName(origin, stored)
	return cluster.Regions[region].Name + "." + name
}

// GetStoredName returns the name under which the region that now decides id stores it.
func GetStoredName(cluster *config.Cluster, id string) string {
	prefix, name := ids.Split(id)
	if region, found := cluster.FindRegion(prefix); found && cluster.Regions[region].Lifecycle.State == config.RegionRetired {
		return NewInheritedName(region, name)
	}
	return name
}

// hasNamePrefix reports whether the name in the ID of p starts with prefix.
func (p *Posting) hasNamePrefix(prefix string) bool {
	_, name := SplitStoredName(0, p.PaymentName.String())
	return strings.HasPrefix(name, prefix)
}

// ReplaceRelatedName changes the name of the hold or payment in the Detail of a follow-up, without modifying the previous Detail.
func (p *Posting) ReplaceRelatedName(name []byte) {
	reader := codec.NewReader(p.Detail)
	reader.ReadBytes()
	p.Detail = append(codec.AppendBytes(nil, name), reader.GetUnread()...)
}
