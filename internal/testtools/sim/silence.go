package sim

import (
	"slices"
	"time"
)

const (
	silenceSampleInterval = 100 * time.Millisecond
	// silenceSlack covers the time from a heal until an answer has crossed the link.
	silenceSlack = time.Second
)

// silenceMonitor samples the true state of the nodes and links. It excuses rights_unavailable only if the deciding region may have
// had no answer from any node of another region.
type silenceMonitor struct {
	// silenceTimes holds, by deciding region, the time of the last such sample. It is nil while the monitor is stopped.
	silenceTimes []time.Duration
}

func (s *simulation) startSilenceMonitor() {
	s.silenceMonitor.silenceTimes = slices.Repeat([]time.Duration{-time.Hour}, len(s.regions))
	s.sampleSilence()
}

func (s *simulation) sampleSilence() {
	if s.silenceMonitor.silenceTimes == nil {
		return
	}
	s.scheduleAfter(silenceSampleInterval, s.sampleSilence)
	for index, home := range s.regions {
		for _, observer := range home.servers {
			isSilent := func(peer *region) bool {
				return peer != home && !slices.ContainsFunc(peer.servers, func(target *node) bool { return s.canAnswer(target, observer) })
			}
			if observer.process != nil && slices.ContainsFunc(s.regions[:len(s.cluster.ListCommittedRegions())], isSilent) {
				s.silenceMonitor.silenceTimes[index] = s.now
			}
		}
	}
}

// canAnswer reports whether target runs, and its links with observer have no fault.
func (s *simulation) canAnswer(target, observer *node) bool {
	isIntact := func(path *link) bool {
		return path.blocked+path.lossy+path.reordering == 0 && path.bottleneck == nil && path.delayQueue == nil
	}
	return target.process != nil && s.now >= target.pausedUntil &&
		observer.cluster.GetNode(target.id) != nil && target.cluster.GetNode(observer.id) != nil &&
		isIntact(&s.network.links[observer.index][target.index]) && isIntact(&s.network.links[target.index][observer.index])
}

// checkRightsUnavailable takes a payment that has just been refused with that reason.
func (s *simulation) checkRightsUnavailable(refused *payment) {
	times := s.silenceMonitor.silenceTimes
	if times == nil || refused.LocalOnly {
		return
	}
	if s.counters["sim_rights_unavailable_checked"]++; times[s.getOwner(refused.ID)] < refused.startTime-silenceSlack {
		failRun("payment %s, sent at %v, is refused with rights_unavailable, although a node of every region answered", refused.ID, refused.startTime)
	}
}
