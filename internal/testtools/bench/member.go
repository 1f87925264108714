package bench

import (
	"context"
	"fmt"
	"net"
	"time"

	"woodhaven.example/escrowdb/internal/base/progress"
)

const redialInterval = 200 * time.Millisecond

// runMember is the run of a part other than the collector.
func (r *run) runMember(ctx context.Context) (*Report, error) {
	collector, assigned, err := r.joinCollector(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.acceptAssignment(assigned); err != nil {
		return nil, err
	}
	if err := r.openAccounts(ctx); err != nil {
		return nil, err
	}
	r.progress.StartPhase("waiting for the other parts", progress.UnknownTotal)
	if err := collector.sendSignal(); err != nil {
		return nil, err
	}
	if err := collector.receiveSignal(); err != nil {
		return nil, err
	}
	if err := r.startFleet(ctx); err != nil {
		return nil, err
	}
	if err := r.finishStep(collector); err != nil {
		return nil, err
	}
	var start time.Duration
	if err := collector.receiveMessage(&start); err != nil {
		return nil, err
	}
	dispatch := r.newDispatcher(r.fleet)
	dispatch.metrics = newLoadMetrics(start, r.Duration)
	if err := r.applyAndDrainLoad(ctx, dispatch); err != nil {
		return nil, err
	}
	err = r.sendRecord(collector, dispatch.metrics)
	return r.buildReport([]*loadMetrics{dispatch.metrics}, nil), err
}

func (r *run) sendRecord(collector *peerConnection, metrics *loadMetrics) error {
	r.progress.StartPhase("sending the record to part 0", progress.UnknownTotal)
	if err := r.finishStep(collector); err != nil {
		return err
	}
	if err := collector.sendMessage(r.checker.ExportHeader()); err != nil {
		return err
	}
	if err := collector.sendMetrics(metrics); err != nil {
		return err
	}
	if err := r.checker.ExportChunks(func(chunk []byte) error { return collector.sendMessage(chunk) }); err != nil {
		return err
	}
	return collector.receiveSignal()
}

// finishStep tells the collector that this part is ready, and waits until the collector has measured its clock.
func (r *run) finishStep(collector *peerConnection) error {
	if err := collector.sendSignal(); err != nil {
		return err
	}
	return collector.answerClockSamples(r.clock)
}

// joinCollector dials for up to SettleTimeout, so that the parts may start in any order.
func (r *run) joinCollector(ctx context.Context) (*peerConnection, assignment, error) {
	r.progress.StartPhase("joining part 0", progress.UnknownTotal)
	var assigned assignment
	fingerprint, err := r.computeFingerprint()
	if err != nil {
		return nil, assigned, err
	}
	dialer := net.Dialer{KeepAliveConfig: peerKeepAlive, Deadline: time.Now().Add(r.SettleTimeout)}
	socket, err := dialer.DialContext(ctx, "tcp", r.Part.CollectorAddress)
	for err != nil && sleepFor(ctx, redialInterval) && time.Now().Before(dialer.Deadline) {
		socket, err = dialer.DialContext(ctx, "tcp", r.Part.CollectorAddress)
	}
	if err != nil {
		return nil, assigned, fmt.Errorf("collector: %w", err)
	}
	collector := newPeerConnection(ctx, socket)
	if err := collector.sendMessage(introduction{r.Part.Index, r.Part.Region, fingerprint}); err != nil {
		return nil, assigned, err
	}
	if err = collector.receiveMessage(&assigned); err == nil && assigned.Rejection != "" {
		err = fmt.Errorf("part 0 rejected this part: %s", assigned.Rejection)
	}
	return collector, assigned, err
}
