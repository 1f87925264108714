package turn

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// alarmLifetime is how long an alarm is reported after it was last raised.
const alarmLifetime = 10 * time.Second

// RaiseAlarm reports a condition that needs an operator.
func (c *Context) RaiseAlarm(message string) {
	if raised, found := c.alarms[message]; !found || c.Now-raised > alarmLifetime {
		c.Logger.Error("alarm", "cause", message)
	}
	c.alarms[message] = c.Now
}

// ListAlarms returns the current alarms, sorted.
func (c *Context) ListAlarms() []string {
	maps.DeleteFunc(c.alarms, func(_ string, raised time.Duration) bool { return c.Now-raised > alarmLifetime })
	return slices.Sorted(maps.Keys(c.alarms))
}

// RecordFailure stops the node at the end of the turn, before anything more is sent or stored. A nil err is ignored.
// For a damaged file of a shard, only that replica stops.
func (c *Context) RecordFailure(err error) {
	if err == nil {
		return
	}
	if damage := FindShardDamage(err); damage != nil {
		c.Damages = append(c.Damages, damage)
	}
	if c.Err == nil || FindShardDamage(c.Err) != nil {
		c.Err = err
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
func (c *Context) DropUndecodable(records []byte) []byte {
	if err := postings.ValidateRecords(records, c.RegionCount); err != nil {
		c.RaiseAlarm(fmt.Sprintf("a peer's stream cannot be decoded, and is stopped: %v", err))
		return nil
	}
	return records
}
