package node

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
		if entries, err := os.ReadDir(path); err == nil {
			var names []string
			for _, entry := range entries {
				if entry.IsDir() && strings.HasPrefix(entry.Name(), quarantinePrefix) {
					names = append(names, entry.Name())
				}
			}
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
