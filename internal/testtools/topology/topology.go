// Package topology describes the regions of a test cluster and the links between them.
package topology

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	maxFileSize    = 1 << 20
	maxDelayMillis = 10_000
	minBandwidth   = 0.1
	maxBandwidth   = 1_000_000
)

// Topology is the file that `escrowdb dev --topology` reads. It has exactly one link for each pair of regions.
type Topology struct {
	Regions []string `json:"regions"`
	Links   []Link   `json:"links"`
}

// Link describes the path between two regions. Both directions have the same properties.
type Link struct {
	Between         []string `json:"between"`
	RoundTripMillis float64  `json:"round_trip_ms"`
	// JitterMillis is the upper bound of a uniformly distributed addition to each one-way delay.
	JitterMillis float64 `json:"jitter_ms,omitempty"`
	// LossPercent is the share of packets lost in each direction.
	LossPercent float64 `json:"loss_percent,omitempty"`
	// BandwidthMbits caps each direction, in Mbit/s. Zero means no cap.
	BandwidthMbits float64 `json:"bandwidth_mbit_s,omitempty"`
}

// GetOneWayDelay returns half of the round trip.
func (l Link) GetOneWayDelay() time.Duration {
	return time.Duration(l.RoundTripMillis / 2 * float64(time.Millisecond))
}

// GetJitter returns JitterMillis as a duration.
func (l Link) GetJitter() time.Duration {
	return time.Duration(l.JitterMillis * float64(time.Millisecond))
}

// GetBytesPerSecond returns the bandwidth cap of one direction, or zero if there is none.
func (l Link) GetBytesPerSecond() float64 { return l.BandwidthMbits * 1e6 / 8 }

// NewDefault returns five regions with round trips typical of their continents, and no jitter, loss or bandwidth cap.
func NewDefault() *Topology {
	topology := &Topology{Regions: []string{"us", "eu", "sa", "ap", "af"}}
	roundTripsToLaterRegions := [][]float64{{80, 120, 180, 220}, {190, 160, 140}, {250, 240}, {200}}
	for from, roundTrips := range roundTripsToLaterRegions {
		for offset, roundTrip := range roundTrips {
			between := []string{topology.Regions[from], topology.Regions[from+1+offset]}
			topology.Links = append(topology.Links, Link{Between: between, RoundTripMillis: roundTrip})
		}
	}
	return topology
}

// LoadFile reads and validates a topology file.
func LoadFile(path string) (*Topology, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	topology, err := ParseJSON(data)
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return topology, nil
}

// ParseJSON decodes and validates a topology. Unknown fields and trailing data are errors.
func ParseJSON(data []byte) (*Topology, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxFileSize)
	}
	var topology Topology
	if err := config.DecodeJSON(data, &topology); err != nil {
		return nil, err
	}
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	return &topology, nil
}

// ReplaceLastRegion returns a copy with the first keptCount regions, and then the named one, which has roundTrip to each of them.
func (t *Topology) ReplaceLastRegion(keptCount int, name string, roundTrip time.Duration) *Topology {
	next := &Topology{Regions: append(slices.Clone(t.Regions[:keptCount]), name)}
	for first, firstName := range t.Regions[:keptCount] {
		for second := first + 1; second < keptCount; second++ {
			next.Links = append(next.Links, t.GetLink(first, second))
		}
		next.Links = append(next.Links, Link{Between: []string{firstName, name}, RoundTripMillis: float64(roundTrip) / float64(time.Millisecond)})
	}
	return next
}

// GetLink returns the link between Regions[from] and Regions[to]. Within one region it returns the zero Link.
func (t *Topology) GetLink(from, to int) Link {
	if index := t.findLink(t.Regions[from], t.Regions[to]); index >= 0 {
		return t.Links[index]
	}
	return Link{}
}

func (t *Topology) findLink(first, second string) int {
	return slices.IndexFunc(t.Links, func(link Link) bool {
		return slices.Equal(link.Between, []string{first, second}) || slices.Equal(link.Between, []string{second, first})
	})
}

// Validate checks that the regions are distinct, that each pair has exactly one link, and the links' values.
// The syntax of region names is checked by config.Cluster.Validate.
func (t *Topology) Validate() error {
	if len(t.Regions) == 0 || len(t.Regions) > config.MaxRegions {
		return fmt.Errorf("regions has %d entries, expected 1 to %d", len(t.Regions), config.MaxRegions)
	}
	for index, name := range t.Regions {
		if slices.Index(t.Regions, name) != index {
			return fmt.Errorf("regions[%d]: duplicate name %q", index, name)
		}
	}
	for index, link := range t.Links {
		if err := t.validateLink(link); err != nil {
			return fmt.Errorf("links[%d].%w", index, err)
		}
		if first := t.findLink(link.Between[0], link.Between[1]); first != index {
			return fmt.Errorf("links[%d].between %q duplicates links[%d]", index, link.Between, first)
		}
	}
	for index, first := range t.Regions {
		for _, second := range t.Regions[index+1:] {
			if t.findLink(first, second) < 0 {
				return fmt.Errorf("links has no entry between %q and %q", first, second)
			}
		}
	}
	return nil
}

func (t *Topology) validateLink(link Link) error {
	if len(link.Between) != 2 || link.Between[0] == link.Between[1] {
		return fmt.Errorf("between is %q, expected two different regions", link.Between)
	}
	for _, name := range link.Between {
		if !slices.Contains(t.Regions, name) {
			return fmt.Errorf("between names %q, expected one of %q", name, t.Regions)
		}
	}
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"round_trip_ms", link.RoundTripMillis, 0, maxDelayMillis},
		{"jitter_ms", link.JitterMillis, 0, maxDelayMillis},
		{"loss_percent", link.LossPercent, 0, 100},
		{"bandwidth_mbit_s", link.BandwidthMbits, minBandwidth, maxBandwidth},
	} {
		if field.value != 0 && !(field.value >= field.minimum && field.value <= field.maximum) {
			return fmt.Errorf("%s is %v, expected %v to %v", field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}
