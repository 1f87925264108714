package server

import (
	"fmt"
	"syscall"

	"woodhaven.example/escrowdb/internal/node/httpio"
)

const (
	// maxHeldSize is the limit on the unprocessed requests and unread responses of all clients, in bytes.
	maxHeldSize = 256 << 20
	// reservedDescriptorCount is what clients must leave to the node's files and peers, unless that is over half of the limit.
	reservedDescriptorCount = 2048
)

// readLimits returns the limits for the process's RLIMIT_NOFILE.
func readLimits() (httpio.Limits, error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return httpio.Limits{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	return computeLimits(descriptors.Cur), nil
}

func computeLimits(descriptorLimit uint64) httpio.Limits {
	return httpio.Limits{
		Connections:            int(min(2*maxConnections, descriptorLimit-min(descriptorLimit/2, reservedDescriptorCount))),
		ConnectionsPerEndpoint: maxConnections, StreamsPerConnection: maxStreamsPerConnection, HeldSize: maxHeldSize,
	}
}
