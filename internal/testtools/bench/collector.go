package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	// introductionTimeout keeps a connection that is not a part from blocking the others.
	introductionTimeout = 5 * time.Second
	// startDelay is the time for the start time to reach the parts, beyond the longest round trip.
	startDelay = 500 * time.Millisecond
)

// peerGroup holds the collector's connections to parts 1 and up. It is empty for a single generator.
type peerGroup []*peerConnection

// acceptPeers waits up to SettleTimeout for all other parts.
func (r *run) acceptPeers(ctx context.Context) (peerGroup, error) {
	if r.Part.Count == 0 {
		return nil, nil
	}
	r.progress.StartPhase("waiting for the other parts", progress.UnknownTotal)
	fingerprint, err := r.computeFingerprint()
	if err != nil {
		return nil, err
	}
	listener, err := (&net.ListenConfig{KeepAliveConfig: peerKeepAlive}).Listen(ctx, "tcp", r.Part.CollectorAddress)
	if err != nil {
		return nil, fmt.Errorf("collector: %w", err)
	}
	acceptCtx, stopAccepting := context.WithTimeout(ctx, r.SettleTimeout)
	defer stopAccepting()
	context.AfterFunc(acceptCtx, func() { _ = listener.Close() })

	peers := make(peerGroup, r.Part.Count-1)
	for slices.Contains(peers, nil) {
		socket, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("part %d has not joined within %v: %w", slices.Index(peers, nil)+1, r.SettleTimeout,
				errors.Join(ctx.Err(), err))
		}
		peer := newPeerConnection(ctx, socket)
		err = errors.Join(socket.SetDeadline(time.Now().Add(introductionTimeout)), peer.receiveMessage(&peer.introduction))
		switch {
		case err != nil:
		case peer.Fingerprint != fingerprint:
			err = errors.New("its version, API token, regions, workload, accounts, rate, surge, duration, interface, " +
				"client options, --allow-pending-credits, --reuse-accounts or part count differs from part 0's")
		case peer.Index < 1 || peer.Index > len(peers) || peers[peer.Index-1] != nil:
			err = fmt.Errorf("part %d has already joined or is out of range", peer.Index)
		default:
			err = socket.SetDeadline(time.Time{})
		}
		if err != nil {
			r.progress.StartPhase(fmt.Sprintf("rejected %s: %v", socket.RemoteAddr(), err), progress.UnknownTotal)
			_ = errors.Join(peer.sendMessage(assignment{Rejection: err.Error()}), socket.Close()) // The peer may be gone.
			continue
		}
		peers[peer.Index-1] = peer
	}
	return peers, nil
}

// divideWorkload returns the share of each part, from part 0. The parts of one region divide that region's traffic.
func (r *run) divideWorkload(peers peerGroup) ([]workload.Part, error) {
	regions, firstIndex := []string{r.Part.Region}, 0
	if r.Part.CollectOnly {
		firstIndex = 1
	}
	for _, peer := range peers {
		regions = append(regions, peer.Region)
	}
	parts, counts := make([]workload.Part, len(regions)), map[string]int{}
	for index := firstIndex; index < len(parts); index++ {
		parts[index] = workload.Part{Index: counts[regions[index]], Region: regions[index]}
		counts[regions[index]]++
	}
	for index := firstIndex; index < len(parts); index++ {
		parts[index].Count = counts[regions[index]]
		// Only an SDK client that is split among generators is divided by shard, so that each leader still has one stream of it.
		parts[index].SpansShards = r.Interface != InterfaceSDK || r.ClientCount >= parts[index].Count
	}
	if counts[""] > 0 && len(counts) > 1 || counts[""] == 0 && len(counts) != len(r.regions) {
		return nil, fmt.Errorf("the parts per region are %v, expected no part with a region, or at least one for each of %v", counts,
			r.regions)
	}
	return parts, nil
}

// startAllFleets has every part connect its clients. Connections from before the accounts' opening could expire before the load.
func (r *run) startAllFleets(ctx context.Context, peers peerGroup) error {
	if err := peers.visitPeers((*peerConnection).sendSignal); err != nil {
		return err
	}
	if err := r.startFleet(ctx); err != nil {
		return err
	}
	return peers.visitPeers((*peerConnection).receiveSignal)
}

// visitPeers calls visit concurrently for every part. The first error closes all connections and is returned.
func (g peerGroup) visitPeers(visit func(peer *peerConnection) error) (firstErr error) {
	var visits sync.WaitGroup
	var failure sync.Once
	for _, peer := range g {
		visits.Go(func() {
			if err := visit(peer); err != nil {
				failure.Do(func() {
					firstErr = fmt.Errorf("part %d: %w", peer.Index, err)
					for _, other := range g {
						_ = other.socket.Close()
					}
				})
			}
		})
	}
	visits.Wait()
	return firstErr
}

// announceStart measures the parts' clocks and returns the time at which all of them start the load.
func (g peerGroup) announceStart(local clock) (time.Duration, error) {
	err := g.visitPeers(func(peer *peerConnection) (err error) {
		peer.offset, err = peer.measureClockOffset(local)
		return err
	})
	start := local.Now() + generatorLeadTime
	if err != nil || len(g) == 0 {
		return start, err
	}
	start += startDelay + g.getClockError()
	return start, g.visitPeers(func(peer *peerConnection) error { return peer.sendMessage(start - (peer.offset.Min+peer.offset.Max)/2) })
}

// getClockError returns the widest uncertainty of a part's clock offset.
func (g peerGroup) getClockError() (widest time.Duration) {
	for _, peer := range g {
		widest = max(widest, peer.offset.Max-peer.offset.Min)
	}
	return widest
}

// collectRecords imports the parts' records into the run's checker, and returns their metrics.
func (r *run) collectRecords(peers peerGroup) ([]*loadMetrics, error) {
	headers := make([]checker.RecordHeader, len(peers))
	err := peers.visitPeers(func(peer *peerConnection) error {
		offset, err := peer.measureClockOffset(r.clock)
		if err != nil {
			return err
		}
		// While the clocks drift in one direction, the offset stays between its values before and after the load.
		peer.offset = checker.ClockOffset{Min: min(peer.offset.Min, offset.Min), Max: max(peer.offset.Max, offset.Max)}
		return peer.receiveMessage(&headers[peer.Index-1])
	})
	if err != nil {
		return nil, err
	}
	importers := make([]*checker.Importer, len(peers))
	for index, peer := range peers {
		if importers[index], err = r.checker.StartImport(headers[index], peer.offset); err != nil {
			return nil, fmt.Errorf("part %d: %w", peer.Index, err)
		}
	}
	metrics := make([]*loadMetrics, len(peers))
	return metrics, peers.visitPeers(func(peer *peerConnection) (err error) {
		importer := importers[peer.Index-1]
		if metrics[peer.Index-1], err = peer.receiveMetrics(r.Duration, importer); err != nil {
			return err
		}
		for chunk := []byte(nil); !importer.IsComplete(); {
			if err := peer.receiveMessage(&chunk); err != nil {
				return err
			}
			if err := importer.ImportChunk(chunk); err != nil {
				return err
			}
		}
		return peer.sendSignal()
	})
}
