package turn

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// Diagnostics takes the log records, alarms and failures of a node.
type Diagnostics struct {
	Logger *slog.Logger
	// Err is the failure that stops the node, and Damages the damaged files that readers have found in this turn.
	Err     error
	Damages []*storage.DamageError
	// alarms maps each alarm to the time when it was last raised.
	alarms map[string]time.Duration
	clock  *Clock
}

// RaiseAlarm reports a condition that needs an operator.
func (d *Diagnostics) RaiseAlarm(message string) {
	if raised, found := d.alarms[message]; !found || d.clock.Now-raised > timing.AlarmLifetime {
		d.Logger.Error("alarm", "cause", message)
	}
	d.alarms[message] = d.clock.Now
}

// ListAlarms returns the current alarms, sorted.
func (d *Diagnostics) ListAlarms() []string {
	maps.DeleteFunc(d.alarms, func(_ string, raised time.Duration) bool { return d.clock.Now-raised > timing.AlarmLifetime })
	return slices.Sorted(maps.Keys(d.alarms))
}

// RecordFailure stops the node at the end of the turn, before anything more is sent or stored. A nil err is ignored.
// For a damaged file of a shard, only that replica stops.
func (d *Diagnostics) RecordFailure(err error) {
	if err == nil {
		return
	}
	if damage := FindShardDamage(err); damage != nil {
		d.Damages = append(d.Damages, damage)
	}
	if d.Err == nil || FindShardDamage(d.Err) != nil {
		d.Err = err
	}
}

// FindShardDamage returns the damage of a shard's file that err wraps, or nil.
func FindShardDamage(err error) *storage.DamageError {
	if miss := archive.FindMiss(err); miss != nil {
		return checkpoint.NewArchiveDamage(miss)
	}
	if damage := storage.FindDamage(err); damage != nil {
		if _, _, isShardFile := checkpoint.ParseFileName(damage.Name); isShardFile {
			return damage
		}
	}
	return nil
}

// DropUndecodable returns a peer's stream records, or none if they do not decode. That raises an alarm instead of stopping
// the node, since the peer would resend them to each next leader of the region.
func (d *Diagnostics) DropUndecodable(records []byte, regionCount int) []byte {
	if err := postings.ValidateRecords(records, regionCount); err != nil {
		d.RaiseAlarm(fmt.Sprintf("a peer's stream cannot be decoded, and is stopped: %v", err))
		return nil
	}
	return records
}
