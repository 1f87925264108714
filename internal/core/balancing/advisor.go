package balancing

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A client asks for its routes again after minRefreshInterval, or later if the node would otherwise get more than one such call per refreshSpacing.
	minRefreshInterval, maxRefreshInterval = time.Second, 10 * time.Second
	refreshSpacing                         = 25 * time.Millisecond
)

// Advisor answers GetGatewayRoutes. It is safe for concurrent use, and its zero value knows no gateway.
//
// The gateways lie side by side on one line, each as long as its weight, and the shards divide that line by theirs. A client's gateway for
// a shard is one that overlaps the shard, with a probability in proportion to the overlap. The draw is a weighted rendezvous hash of the
// client's ID, so all nodes give the same answer, and a change of the weights moves no more clients than it must.
type Advisor struct {
	mutex sync.Mutex
	line  line
	// lastRefreshTime is the latest time at which a client has been told to ask again.
	lastRefreshTime time.Duration
}

// line is immutable. Its unit of length is one shard.
type line struct {
	shardCount int
	segments   []segment
}

type segment struct {
	name       string
	start, end float64
}

// SetWeights takes the region's nodes, and the result of Planner.ReceiveReport or nil. Weights that name none of the gateways, or another
// number of shards, count as equal. Weights that are all 0 mean that no gateway runs.
func (a *Advisor) SetWeights(nodes []config.Node, weights *wire.GatewayWeights, shardCount int) {
	shardWeights := weights.GetShards()
	if len(shardWeights) != shardCount {
		shardWeights = slices.Repeat([]uint32{1}, shardCount)
	}
	updated := newLine(nodes, weights.GetGateways(), shardWeights)
	if gateways := weights.GetGateways(); len(updated.segments) == 0 && (len(gateways) == 0 || slices.Max(gateways) > 0) {
		updated = newLine(nodes, slices.Repeat([]uint32{1}, len(nodes)), shardWeights)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.line = updated
}

// newLine requires positive shardWeights.
func newLine(nodes []config.Node, gatewayWeights, shardWeights []uint32) line {
	var segments []segment
	gatewayTotal, shardTotal := 0.0, 0.0
	for index, weight := range gatewayWeights[:min(len(gatewayWeights), len(nodes))] {
		if node := &nodes[index]; node.Gateway && node.State == "" && weight > 0 {
			gatewayTotal += float64(weight)
			segments = append(segments, segment{name: node.Name, end: gatewayTotal})
		}
	}
	for _, weight := range shardWeights {
		shardTotal += float64(weight)
	}
	shard, shardStart, start := 0, 0.0, 0.0
	for index := range segments {
		end := segments[index].end / gatewayTotal * shardTotal
		for ; shard < len(shardWeights)-1 && end > shardStart+float64(shardWeights[shard]); shard++ {
			shardStart += float64(shardWeights[shard])
		}
		segments[index].start, segments[index].end = start, float64(shard)+(end-shardStart)/float64(shardWeights[shard])
		start = segments[index].end
	}
	return line{len(shardWeights), segments}
}

// GetGatewayRoutes returns the routes of a client at the monotonic time now.
func (a *Advisor) GetGatewayRoutes(clientID uint64, now time.Duration) *pb.GatewayRoutes {
	a.mutex.Lock()
	a.lastRefreshTime = min(max(a.lastRefreshTime+refreshSpacing, now+minRefreshInterval), now+maxRefreshInterval)
	current, refreshInterval := a.line, (a.lastRefreshTime - now).Round(minRefreshInterval/4)
	a.mutex.Unlock()
	return &pb.GatewayRoutes{Gateways: current.selectGateways(clientID), RefreshMs: uint32(refreshInterval.Milliseconds())}
}

// selectGateways returns a name for each shard, or nil without gateways.
func (l line) selectGateways(clientID uint64) []string {
	if len(l.segments) == 0 {
		return nil
	}
	names, bestScores := make([]string, l.shardCount), make([]float64, l.shardCount)
	for _, gateway := range l.segments {
		key := computeKey(clientID, gateway.name)
		for shard := int(gateway.start); shard < l.shardCount && float64(shard) < gateway.end; shard++ {
			overlap := min(gateway.end, float64(shard+1)) - max(gateway.start, float64(shard))
			if score := overlap / key; score > bestScores[shard] {
				names[shard], bestScores[shard] = gateway.name, score
			}
		}
	}
	return names
}

// computeKey returns an exponentially distributed number above 0.
func computeKey(clientID uint64, gatewayName string) float64 {
	hash := xxhash.Sum64(append(binary.LittleEndian.AppendUint64(make([]byte, 0, 64), clientID), gatewayName...))
	return -math.Log((float64(hash>>12) + 0.5) / (1 << 52))
}
