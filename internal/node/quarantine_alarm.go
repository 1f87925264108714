package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/rawio"
)

const quarantinePollInterval = time.Second

// quarantineAlarm reports the quarantined disks in the data directory until the operator deletes them. The subdirectories
// are its only state, so it survives restarts.
type quarantineAlarm struct{ names atomic.Pointer[[]string] }

// watchDirectory lists path until ctx ends. A status request must not wait for a stalled disk.
func (a *quarantineAlarm) watchDirectory(ctx context.Context, path string) {
	ticker := time.NewTicker(quarantinePollInterval)
	defer ticker.Stop()
	for {
		if names, err := rawio.ListDirectory(path); err == nil {
			names = slices.DeleteFunc(names, func(name string) bool {
				if !strings.HasPrefix(name, quarantinePrefix) {
					return true
				}
				info, err := rawio.GetInfo(filepath.Join(path, name))
				return err != nil || !info.IsDirectory
			})
			a.names.Store(&names)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (a *quarantineAlarm) describeQuarantines(status *pb.NodeStatus) {
	if names := a.names.Load(); names != nil {
		status.Counters["quarantined_disks"] = uint64(len(*names))
		for _, name := range *names {
			status.Alarms = append(status.Alarms, fmt.Sprintf("the disk was unusable, and its files are in %s", name))
		}
	}
}
