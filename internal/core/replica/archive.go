package replica

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// observedStore counts and logs the requests of a node to its archive.
type observedStore struct {
	store    archive.Store
	turn     *turn.Context
	logTimer timing.Timer
}

// newArchiveCache returns nil if store is nil.
func newArchiveCache(context *turn.Context, store archive.Store) *archive.Cache {
	if store == nil {
		return nil
	}
	context.Counters["archive_failures"], context.Counters["archive_damages"], context.Counters["archive_repairs"] = 0, 0, 0
	return archive.NewCache(&observedStore{store: store, turn: context}, func(objectName string, err error) {
		if context.Counters["archive_reads"]++; archive.IsDamage(err) {
			context.Counters["archive_damages"]++
			context.RaiseAlarm(fmt.Sprintf("object %s of the archive is damaged or missing", objectName))
		} else if err != nil {
			context.RaiseAlarm("the archive's store is down: reads are failing")
		}
	})
}

func (s *observedStore) PutObject(name string, data []byte, done func(err error)) {
	s.store.PutObject(name, data, func(err error) { done(s.observeResult(name, err)) })
}

func (s *observedStore) GetRange(name string, offset, length int, done func(data []byte, err error)) {
	s.store.GetRange(name, offset, length, func(data []byte, err error) { done(data, s.observeResult(name, err)) })
}

func (s *observedStore) DeleteObject(name string, done func(err error)) {
	s.store.DeleteObject(name, func(err error) { done(s.observeResult(name, err)) })
}

func (s *observedStore) observeResult(name string, err error) error {
	if err == nil || archive.IsEmptySlot(name, err) {
		return err
	}
	if s.turn.Counters["archive_failures"]++; s.logTimer.TryFire(s.turn.Now, timing.AlarmLifetime) {
		s.turn.Logger.Warn("a request to the archive failed", "object", name, "error", err)
	}
	return err
}
