//go:build !linux

package httpio

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// inspectSocket knows nothing without TCP_INFO.
func inspectSocket(rawio.ControlFunc) (timeSinceReceive time.Duration, isHungUp bool) {
	return 0, false
}

// inspectSentData takes all written data for acknowledged.
func inspectSentData(rawio.ControlFunc) (isAcknowledged, isReset bool) { return true, false }

func getAcceptQueueLength(rawio.ControlFunc) int { return 0 }

func getAcknowledgedSize(rawio.ControlFunc) uint64 { return 0 }
