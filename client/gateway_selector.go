package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
)

const (
	// minGatewayCount is the number of working gateways to which a client has streams, so that it can leave one without a handshake.
	minGatewayCount = 2
	// replacementDelay is how long a gateway may connect or be silent before the client connects to another. Most stalls are
	// shorter, and each handshake costs a gateway as much as 30 requests. A gateway that is not serving is probed as often.
	replacementDelay = time.Second
	// earlyRepeatInterval is the least time between two early repeats, and saturatedPercent the load from which a gateway gets none.
	earlyRepeatInterval, saturatedPercent = time.Second, 85
)

// gatewaySelector sends an operation to the gateway that GetGatewayRoutes has named for its account. While that is unknown or does not work, it
// uses another of the routes or, failing that, of its own random ranking. Only selectGateway and routes are safe for concurrent use.
type gatewaySelector struct {
	random *rand.Rand
	// routes has an element per shard, which is nil for a gateway that the client does not know.
	routes atomic.Pointer[[]*node]
	// selected lists the gateways that need a stream, those of routes first.
	selected atomic.Pointer[[]*node]

	ranking    []*rankedGateway
	buffer     []*node
	repeatTime time.Time
}

type rankedGateway struct {
	*node
	// usableTime is when the gateway was last usable, or was selected.
	usableTime time.Time
}

func loadNodes(pointer *atomic.Pointer[[]*node]) []*node {
	if nodes := pointer.Load(); nodes != nil {
		return *nodes
	}
	return nil
}

// selectGateway returns the gateway for an attempt on accountID that follows one on previous, or nil.
func (s *gatewaySelector) selectGateway(accountID string, previous *node) *node {
	if routes := loadNodes(&s.routes); len(routes) > 0 && accountID != "" {
		if routed := routes[ids.GetShard(accountID, len(routes))]; routed != nil && routed != previous && routed.isUsable() {
			return routed
		}
	}
	for _, candidate := range loadNodes(&s.selected) {
		if candidate != previous && candidate.isUsable() {
			return candidate
		}
	}
	return nil
}

// addGateway gives gateway a random rank.
func (s *gatewaySelector) addGateway(gateway *node) {
	s.ranking = slices.Insert(s.ranking, s.random.IntN(len(s.ranking)+1), &rankedGateway{node: gateway})
}

// updateStreams must run several times a second. It selects the gateways of the routes, and as many of the ranking as minGatewayCount needs.
func (s *gatewaySelector) updateStreams(now time.Time) {
	s.ranking = slices.DeleteFunc(s.ranking, func(gateway *rankedGateway) bool { return gateway.isRemoved.Load() })
	routes, usableCount, expectedCount := loadNodes(&s.routes), 0, 0
	s.buffer = s.buffer[:0]
	for _, isRouted := range [...]bool{true, false} {
		for _, gateway := range s.ranking {
			if slices.Contains(routes, gateway.node) != isRouted {
				continue
			}
			isUsable := gateway.isUsable()
			if !isRouted && (usableCount >= minGatewayCount || !isUsable && usableCount+expectedCount >= minGatewayCount) {
				gateway.setSelected(false)
				continue
			}
			if isUsable || !gateway.isSelected.Load() {
				gateway.usableTime = now
			}
			if s.buffer = append(s.buffer, gateway.node); isUsable {
				usableCount++
			} else if gateway.isAwaited() && now.Sub(gateway.usableTime) < replacementDelay {
				expectedCount++
			}
			gateway.setSelected(true)
		}
	}
	if !slices.Equal(s.buffer, loadNodes(&s.selected)) {
		s.selected.Store(new(slices.Clone(s.buffer)))
	}
}

// admitEarlyRepeat reports whether the operations of a stalled gateway may move before the silence timeout. In an overload, every
// gateway seems stalled, and the repeats would add to it.
func (s *gatewaySelector) admitEarlyRepeat(stalled *node, now time.Time) bool {
	if other := s.selectGateway("", stalled); other == nil || other.loadPercent.Load() >= saturatedPercent || now.Before(s.repeatTime) {
		return false
	}
	s.repeatTime = now.Add(earlyRepeatInterval)
	return true
}
