package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// proxyServiceTime gives a sharedProxy about four times the message rate between three idle regions.
const proxyServiceTime = 800 * time.Microsecond

// sharedProxy forwards all messages between regions in FIFO order, one per proxyServiceTime, like a dev cluster's process without spare CPU.
type sharedProxy struct {
	*clockRun
	queue                       []message
	isStalled, dropsRelayFrames bool
}

func startSharedProxy(r *clockRun) *sharedProxy {
	p := &sharedProxy{clockRun: r}
	for region := range r.regions {
		r.setBlockedCount(region, 1)
	}
	r.network.observe = p.enqueueMessage
	p.setStalled(false)
	p.forwardMessages()
	return p
}

// setStalled applies to the UDP probes too.
func (p *sharedProxy) setStalled(isStalled bool) {
	p.isStalled = isStalled
	for _, links := range p.network.links {
		for index := range links {
			links[index].isReconnecting = !isStalled
		}
	}
}

func (p *sharedProxy) enqueueMessage(sent message) {
	if sent.from.id.Region() == sent.to.id.Region() {
		return
	}
	var envelope wire.Envelope
	require.NoError(p.t, envelope.UnmarshalVT(sent.payload))
	if envelope.RelayFrame == nil || !p.dropsRelayFrames {
		p.queue = append(p.queue, sent)
	}
}

func (p *sharedProxy) forwardMessages() {
	if !p.isStalled && len(p.queue) > 0 {
		sent := p.queue[0]
		p.queue = p.queue[1:]
		p.network.deliverAfter(p.network.links[sent.from.index][sent.to.index].delay, sent)
	}
	p.scheduleAfter(proxyServiceTime, p.forwardMessages)
}

// measureDrainDuration stalls the proxy for stallDuration, and returns the time from then until its queue is empty.
func (p *sharedProxy) measureDrainDuration(stallDuration time.Duration) time.Duration {
	p.runFor(3 * time.Second)
	p.setStalled(true)
	p.runFor(stallDuration)
	p.setStalled(false)
	startTime := p.now
	p.runUntil(time.Minute, func() bool { return len(p.queue) == 0 })
	require.Empty(p.t, p.queue)
	return p.now - startTime
}

func TestRelayProbesDoNotProlongTheOverloadOfASharedProxy(t *testing.T) {
	const stallDuration = 5 * time.Second
	p := startSharedProxy(startClockRun(t, 3))
	p.dropsRelayFrames = true
	baseline := p.measureDrainDuration(stallDuration)
	p.dropsRelayFrames = false
	duration := p.measureDrainDuration(stallDuration)
	t.Logf("the queue drains in %v, and in %v without probes", duration, baseline)
	p.requireProgress(2 * time.Second)
	knownbugs.ExpectFailure(t, "relay-probes-prolong-proxy-overload", func(t require.TestingT) { require.LessOrEqual(t, duration, baseline*11/10) })
}
