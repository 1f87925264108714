package history

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// ErrRegionAdded means that the replica must be reopened with the regions of the current configuration.
var ErrRegionAdded = errors.New("a region has been added")

// GetLifecycles returns the states of the regions in the shard's layout, which the caller must not modify.
func (s *Store) GetLifecycles() *config.Lifecycles { return &s.lifecycles }

// LacksLifecycles reports whether a region of the layout has a later state in lifecycles than in the layout.
func (s *Store) LacksLifecycles(lifecycles *config.Lifecycles) bool {
	for region, committed := range s.lifecycles[:s.regionCount] {
		if committed != lifecycles[region] && committed.Merge(lifecycles[region]) != committed {
			return true
		}
	}
	return false
}

// MergeLifecycles adopts the later states of a layout.
func (s *Store) MergeLifecycles(encoded []*wire.RegionLifecycle) error {
	for region, value := range encoded {
		lifecycle := config.Lifecycle{State: config.RegionState(value.State), Successor: uint8(value.Successor), Version: value.Version}
		lifecycle.Generation, lifecycle.FinalTimestamp = value.Generation, value.FinalTimestamp
		if region >= s.regionCount || !lifecycle.State.IsValid() || int(value.Successor) >= config.MaxRegions {
			return fmt.Errorf("%w: region %d of %d has the lifecycle {%v}", codec.ErrMalformed, region, s.regionCount, value)
		}
		s.lifecycles[region] = s.lifecycles[region].Merge(lifecycle)
	}
	return nil
}

// LacksRetiredHistory reports whether a posting of a region that lifecycles has as retired may be unknown here, as it can be after a restore.
func (s *Store) LacksRetiredHistory(lifecycles *config.Lifecycles) bool {
	for region := range s.origins {
		// An added region is no successor while it lacks the history before its seed, so it needs only the accounts.
		if final := lifecycles[region].FinalTimestamp; final != 0 && s.GetHistoryFloor(region) < final &&
			(!s.LacksSeededHistory(region) || s.cut.Vector[region] < final) {
			return true
		}
	}
	return false
}
