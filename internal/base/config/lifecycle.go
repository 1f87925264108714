package config

import (
	"cmp"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// RegionState is the step that a region has reached between its addition and its retirement. Layouts store its number.
type RegionState uint8

const (
	// RegionOpen is the state of a region that serves clients, as all initial ones do.
	RegionOpen RegionState = iota
	// RegionJoining means that the region copies the state of the others, which do not depend on it.
	RegionJoining
	// RegionAborted means that the addition was aborted. The region has never had a posting or a share.
	RegionAborted
	// RegionMember means that the addition is committed. The others count the region, which serves no client yet.
	RegionMember
	// RegionDraining means that the region passes its rights to the others.
	RegionDraining
	// RegionRetired means that the region's streams have ended, and that its successor is the home of its accounts.
	RegionRetired
	// RegionPreparing precedes RegionJoining: the nodes of the other regions reopen their replicas with room for the region.
	RegionPreparing
	// RegionStopping means that the retirement is committed. The region decides no write, and gets no rights.
	RegionStopping
	// RegionSealed means that the region has no share left, and ends its streams with a final cut.
	RegionSealed
)

// regionStates lists each state's name and rank. Within a Lifecycle.Generation, a region's rank never falls, so it can return to an earlier state only of the same rank.
var regionStates = [...]struct {
	name string
	rank int
}{
	RegionPreparing: {"preparing", 0}, RegionJoining: {"joining", 0}, RegionAborted: {"aborted", 0}, RegionMember: {"member", 1},
	RegionOpen: {"open", 2}, RegionDraining: {"draining", 2}, RegionStopping: {"stopping", 3}, RegionSealed: {"sealed", 4}, RegionRetired: {"retired", 5},
}

// IsValid reports whether s is one of the constants.
func (s RegionState) IsValid() bool { return int(s) < len(regionStates) }

func (s RegionState) String() string { return regionStates[s].name }

// MarshalText implements encoding.TextMarshaler.
func (s RegionState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *RegionState) UnmarshalText(text []byte) error {
	var names []string
	for _, state := range regionStates {
		names = append(names, state.name)
	}
	index := slices.Index(names, string(text))
	if index < 0 {
		return fmt.Errorf("a region's state is %q, expected one of %q", text, names)
	}
	*s = RegionState(index)
	return nil
}

// IsMember reports whether the region may have postings that the others lack. Barriers, freezes, clock majorities and final statements
// count exactly these regions.
func (s RegionState) IsMember() bool { return s.HasLinks() && s != RegionJoining }

// HasLinks reports whether the region's nodes run, and exchange streams with the others.
func (s RegionState) HasLinks() bool {
	return s != RegionPreparing && s != RegionAborted && s != RegionRetired
}

// IsCommitted reports whether the region is or has been a member.
func (s RegionState) IsCommitted() bool {
	return s != RegionPreparing && s != RegionJoining && s != RegionAborted
}

// IsBeforeOpening reports whether the region has been added, and has never been open.
func (s RegionState) IsBeforeOpening() bool { return !s.IsCommitted() || s == RegionMember }

// IsOpen reports whether the region takes new payments and accounts, and may be sent rights.
func (s RegionState) IsOpen() bool { return s == RegionOpen }

// IsChanging reports whether the region's addition or retirement has begun and not ended.
func (s RegionState) IsChanging() bool { return s.HasLinks() && !s.IsOpen() || s == RegionPreparing }

// Lifecycle is a region's state. It is no part of the region's membership, since it also changes while that region is down. The zero
// value is that of an initial region, and any other needs version.V6.
type Lifecycle struct {
	State RegionState `json:"state"`
	// Successor is the index of the region that takes over from one that is draining or retired.
	Successor uint8 `json:"successor_index,omitempty"`
	// Version rises by 1 with each change.
	Version uint32 `json:"version"`
	// Generation counts the calls of ResumeDraining that have withdrawn a commit.
	Generation uint32 `json:"generation,omitempty"`
	// FinalTimestamp is, with RegionRetired, the own component of the region's final cut, which covers all its postings.
	FinalTimestamp uint64 `json:"final_timestamp,string,omitempty"`
}

// Merge returns the later of two values: that with the higher Generation, then the higher rank, and then the higher Version.
func (l Lifecycle) Merge(other Lifecycle) Lifecycle {
	if cmp.Or(cmp.Compare(l.Generation, other.Generation), cmp.Compare(regionStates[l.State].rank, regionStates[other.State].rank), cmp.Compare(l.Version, other.Version),
		cmp.Compare(l.State, other.State), cmp.Compare(l.Successor, other.Successor), cmp.Compare(l.FinalTimestamp, other.FinalTimestamp)) < 0 {
		return other
	}
	return l
}

// Lifecycles has the Lifecycle of each region of a configuration or a layout. The elements after its regions are those of NewLifecycles.
type Lifecycles [MaxRegions]Lifecycle

// NewLifecycles returns the value for a cluster that was created with regionCount regions. The others have the least Lifecycle, so
// they are no members.
func NewLifecycles(regionCount int) (lifecycles Lifecycles) {
	for region := regionCount; region < MaxRegions; region++ {
		lifecycles[region].State = RegionPreparing
	}
	return lifecycles
}

// Merge returns the later Lifecycle of each region.
func (l *Lifecycles) Merge(other *Lifecycles) (merged Lifecycles) {
	for region := range merged {
		merged[region] = l[region].Merge(other[region])
	}
	return merged
}

// IsMember is RegionState.IsMember of a region.
func (l *Lifecycles) IsMember(region int) bool { return l[region].State.IsMember() }

// HasLinks is RegionState.HasLinks of a region.
func (l *Lifecycles) HasLinks(region int) bool { return l[region].State.HasLinks() }

// IsOpen is RegionState.IsOpen of a region.
func (l *Lifecycles) IsOpen(region int) bool { return l[region].State.IsOpen() }

// CountMembers returns the number of regions that satisfy IsMember.
func (l *Lifecycles) CountMembers() (count int) {
	for region := range l {
		if l.IsMember(region) {
			count++
		}
	}
	return count
}

// CountCommitted returns the number of regions that satisfy RegionState.IsCommitted. They are the first ones.
func (l *Lifecycles) CountCommitted() (count int) {
	for count < MaxRegions && l[count].State.IsCommitted() {
		count++
	}
	return count
}

// CountAdmitted returns the number of regions that a layout must cover: the committed ones, and one that is joining.
func (l *Lifecycles) CountAdmitted() int {
	count := l.CountCommitted()
	if count < MaxRegions && l[count].State == RegionJoining {
		count++
	}
	return count
}

// ListOtherMembers returns the members other than region, starting after it.
func (l *Lifecycles) ListOtherMembers(region int) (members []int) {
	for distance := 1; distance < MaxRegions; distance++ {
		if other := (region + distance) % MaxRegions; l.IsMember(other) {
			members = append(members, other)
		}
	}
	return members
}

// GetLifecycles returns the Lifecycle of each region.
func (c *Cluster) GetLifecycles() Lifecycles {
	lifecycles := NewLifecycles(len(c.Regions))
	for region := range c.Regions {
		lifecycles[region] = c.Regions[region].Lifecycle
	}
	return lifecycles
}

// SetRegionState modifies a result of NewSuccessor.
func (c *Cluster) SetRegionState(region int, state RegionState) {
	lifecycle := &c.Regions[region].Lifecycle
	lifecycle.State = state
	lifecycle.Version++
}

// CheckNoPendingChange returns an error while a split is pending, or a region other than exceptRegion, which may be -1, is being
// added or retired. Only one such change runs at a time, so that the majorities of regions before and after it overlap.
func (c *Cluster) CheckNoPendingChange(exceptRegion int) error {
	for index, region := range c.Regions {
		if region.Lifecycle.State.HasLinks() && c.GetSplitState(index) != "" {
			return fmt.Errorf("region %s has a pending split; finish or abort it with `escrowdb cluster split-shards`", region.Name)
		}
	}
	return c.CheckNoChangingRegion(exceptRegion)
}

// CheckNoChangingRegion is CheckNoPendingChange without the check for a split.
func (c *Cluster) CheckNoChangingRegion(exceptRegion int) error {
	for index, region := range c.Regions {
		if state := region.Lifecycle.State; index != exceptRegion && state.IsChanging() {
			command := "retire-region"
			if state.IsBeforeOpening() {
				command = "add-region"
			}
			return fmt.Errorf("region %s has the state %q; finish or abort that with `escrowdb cluster %s`", region.Name, state, command)
		}
	}
	return nil
}

func (c *Cluster) validateLifecycle(region int) error {
	switch lifecycle := c.Regions[region].Lifecycle; {
	case lifecycle == Lifecycle{}:
		return nil
	case int(lifecycle.Successor) >= len(c.Regions):
		return fmt.Errorf("lifecycle.successor_index is %d, expected less than %d", lifecycle.Successor, len(c.Regions))
	case region < len(c.Regions)-1 && !lifecycle.State.IsCommitted():
		return fmt.Errorf("lifecycle.state is %q, which only the last region can have", lifecycle.State)
	case region < c.GetInitialRegionCount() && lifecycle.Merge(Lifecycle{}) != lifecycle:
		return fmt.Errorf("lifecycle.state is %q, which an initial region cannot have", lifecycle.State)
	}
	return version.Require(c.GetClusterVersion(), version.V6, "a region's lifecycle")
}
