package transport

import (
	"crypto/rand"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// A presence probe is a UDP datagram that any node echoes without a connection. It shows within a round trip that a silent region is
// still cut off, whereas a reconnection takes up to three. A forged echo can only delay a refusal (journal/refusal-after-heal.md).
const (
	// The token of these probes is the prober's secret, the probed region, and the send time in microseconds.
	presenceRequest, presenceEcho = 3, 4
	presenceSecretSize            = 7
	// One round probes presenceTargetCount nodes, and presenceRoundCount rounds without an echo are evidence of silence.
	presenceTargetCount, presenceRoundCount = 2, 2
	// presenceDemandTimeout ends the rounds after the last GetProbeSilence. It is also how long an echo counts.
	presenceDemandTimeout = 1500 * time.Millisecond
	// calibrationInterval is the time between two rounds while a region has never echoed, because UDP may be blocked.
	calibrationInterval = 2 * time.Second
	// UDP may also become blocked later. So traffic on a connection starts a round once the last echo is recalibrationAge old, and
	// unanswered probes are no evidence after traffic that has arrived calibrationLifetime after that echo.
	recalibrationAge, calibrationLifetime = 10 * time.Second, 15 * time.Second
	// echoMargin is added to an eighth more than the round trip, before a probe counts as unanswered.
	echoMargin = 10 * time.Millisecond
)

// presenceProber probes the other regions. Its times count from startTime.
type presenceProber struct {
	startTime time.Time
	secret    [presenceSecretSize]byte
	mutex     sync.Mutex
	regions   [config.MaxRegions]regionPresence
}

type regionPresence struct {
	// roundTrip is 0 until the first echo.
	roundTrip, echoTime, demandTime time.Duration
	// demandStartTime is that of the first GetProbeSilence after presenceDemandTimeout without one.
	demandStartTime, tcpAnswerTime time.Duration
	// trafficTime is when a connection last received from the region, and calibrationTime when that last started a round.
	trafficTime, calibrationTime time.Duration
	isProbing                    bool
	// rounds holds those of the last presenceDemandTimeout, oldest first.
	rounds []*presenceRound
}

func (t *Transport) startPresenceProber() {
	t.presence.startTime = time.Now()
	_, _ = rand.Read(t.presence.secret[:])
	t.presence.mutex.Lock()
	defer t.presence.mutex.Unlock()
	for region := range t.getCluster().Regions {
		if region != t.options.Node.Region() && t.getCluster().GetNodeOrTombstone(t.options.Node).CanHostReplicas() {
			t.startProbingLocked(region)
		}
	}
}

func (t *Transport) startProbingLocked(region int) {
	if state := &t.presence.regions[region]; !state.isProbing {
		state.isProbing = true
		go t.probeRegion(region)
	}
}

// observeRegionTraffic is called at each maintenance tick before which a connection to region has received data.
func (t *Transport) observeRegionTraffic(region int) {
	t.presence.mutex.Lock()
	defer t.presence.mutex.Unlock()
	state, now := &t.presence.regions[region], time.Since(t.presence.startTime)
	if state.trafficTime = now; state.roundTrip > 0 && now-state.echoTime >= recalibrationAge && now-state.calibrationTime >= calibrationInterval {
		state.calibrationTime = now
		t.startProbingLocked(region)
	}
}

// GetProbeSilence reports whether the probes to region show that it was unreachable at the time age ago, and has not answered since. It
// is false if UDP to region may be blocked. The probes run for as long as the calls continue.
func (t *Transport) GetProbeSilence(region int) (age time.Duration, isSilent bool) {
	if t.prober.socket == nil {
		return 0, false
	}
	t.presence.mutex.Lock()
	defer t.presence.mutex.Unlock()
	state, now := &t.presence.regions[region], time.Since(t.presence.startTime)
	if !state.isDemanded(now) {
		state.demandStartTime = now
	}
	state.demandTime = now
	t.startProbingLocked(region)
	return state.getSilence(now)
}

func (r *regionPresence) isDemanded(now time.Duration) bool {
	return r.demandTime != 0 && now-r.demandTime < presenceDemandTimeout
}

func (r *regionPresence) mayBlockUDP() bool {
	return r.roundTrip == 0 || r.trafficTime-r.echoTime >= calibrationLifetime
}

func (r *regionPresence) getAnswerTime() time.Duration { return max(r.echoTime, r.tcpAnswerTime) }

func (r *regionPresence) getEchoTimeout() time.Duration {
	return r.roundTrip + r.roundTrip/8 + echoMargin
}

func (r *regionPresence) getSilence(now time.Duration) (age time.Duration, isSilent bool) {
	unansweredCount := slices.IndexFunc(r.rounds, func(round *presenceRound) bool {
		return now-round.sendTime <= r.getEchoTimeout() || round.isConnected && now-round.sendTime <= 2*r.getEchoTimeout()
	})
	if unansweredCount < 0 {
		unansweredCount = len(r.rounds)
	}
	if r.mayBlockUDP() || now-r.getAnswerTime() < presenceDemandTimeout || unansweredCount < presenceRoundCount {
		return 0, false
	}
	// Without a proxy, the first accepted connection shows a heal one round trip before its answer.
	evidence := r.rounds[unansweredCount-presenceRoundCount:]
	if !evidence[0].isConnected && slices.ContainsFunc(evidence, func(round *presenceRound) bool { return round.isConnected }) {
		return 0, false
	}
	return now - evidence[0].sendTime, true
}

// probeRegion sends rounds until region has echoed once, and nothing demands them. Their targets alternate the zones, so that the loss
// of one zone is no silence.
func (t *Transport) probeRegion(region int) {
	addresses := map[string]*net.UDPAddr{}
	// A recalibration has only one round, so consecutive ones start at different nodes.
	firstPosition := t.options.Node.Index() + presenceTargetCount*int(time.Since(t.presence.startTime)/calibrationInterval)
	for round := 0; t.context.Err() == nil; round++ {
		cluster, sentCount := t.getCluster(), 0
		for index := range cluster.Regions[region].GetZones().IterateNodeIndexes(firstPosition + round*presenceTargetCount) {
			address := cluster.Regions[region].Nodes[index].GetDialAddress(cluster.Regions[t.options.Node.Region()].Name)
			if !t.sendPresenceProbe(region, address, addresses) {
				continue
			}
			if sentCount++; sentCount == 1 {
				t.startTCPProbe(config.NewNodeID(region, index), addresses[address].String())
			} else if sentCount == presenceTargetCount {
				break
			}
		}
		delay, continues := t.presence.finishRound(region)
		if !continues {
			return
		}
		timing.WaitFor(t.context, delay)
	}
}

// sendPresenceProbe reports whether address has resolved. A failed write is a lost probe, as without a route.
func (t *Transport) sendPresenceProbe(region int, address string, resolved map[string]*net.UDPAddr) bool {
	if resolved[address] == nil {
		target, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return false
		}
		resolved[address] = target
	}
	probe := append(append([]byte{presenceRequest}, t.presence.secret[:]...), byte(region))
	_, _ = t.prober.socket.WriteTo(binary.LittleEndian.AppendUint64(probe, uint64(time.Since(t.presence.startTime).Microseconds())), resolved[address])
	return true
}

// finishRound returns the delay until the next round, or false if there is none.
func (p *presenceProber) finishRound(region int) (delay time.Duration, continues bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, now := &p.regions[region], time.Since(p.startTime)
	state.rounds = slices.DeleteFunc(state.rounds, func(round *presenceRound) bool { return now-round.sendTime > presenceDemandTimeout })
	switch {
	case state.roundTrip == 0:
		return calibrationInterval, true
	case !state.isDemanded(now):
		state.isProbing, state.rounds = false, nil
		return 0, false
	}
	return probeInterval, true
}

// receiveEcho ignores a token that this process has not sent.
func (p *presenceProber) receiveEcho(token probeToken) {
	region, now := int(token[presenceSecretSize]), time.Since(p.startTime)
	sendTime := time.Duration(binary.LittleEndian.Uint64(token[presenceSecretSize+1:])) * time.Microsecond
	if [presenceSecretSize]byte(token[:]) != p.secret || region >= len(p.regions) || sendTime < 0 || sendTime >= now {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An echo that a stall has delayed would postpone the evidence of the whole next outage.
	state := &p.regions[region]
	if state.echoTime = now; state.roundTrip == 0 || now-sendTime < state.roundTrip {
		state.roundTrip = now - sendTime
	}
}
