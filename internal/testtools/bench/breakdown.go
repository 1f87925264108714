package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// worstRowCount is the number of shards, and of nodes, that the text report lists by latency.
const worstRowCount = 5

// ShardReport describes the payments that one region received for the payers of one shard.
type ShardReport struct {
	Region string `json:"region"`
	Shard  int    `json:"shard"`
	Summary
	ShardTimeline
	// Leader is the node that led the shard in most samples during the load, or empty.
	Leader string `json:"leader"`
	// NodeRates is that of the whole leader, which may lead other shards too.
	NodeRates
	// Followers is keyed by the names of the shard's other replicas.
	Followers map[string]MachineUse[float64] `json:"followers"`
	Lateness  Lateness                       `json:"lateness"`

	payments *accumulator
}

// shardIndex numbers the shards of all regions, region by region. config.MaxRegions times config.MaxShardCount fits.
type shardIndex uint16

// shardAccumulators is indexed by shardIndex. A shard without payments has nil.
type shardAccumulators [math.MaxUint16 + 1]*accumulator

func (a *shardAccumulators) getAccumulator(index shardIndex) *accumulator {
	if a[index] == nil {
		a[index] = newCoarseAccumulator()
	}
	return a[index]
}

// newCoarseAccumulator has two significant digits, which take a seventh of the memory of three.
func newCoarseAccumulator() *accumulator {
	return &accumulator{
		latency:      latencyHistogram{hdrhistogram.New(1, math.MaxUint32, 2)},
		localLatency: latencyHistogram{hdrhistogram.New(1, math.MaxUint32, 2)},
	}
}

// buildShardReports lists the shards, the highest local p99 first.
func (r *run) buildShardReports(byShard *shardAccumulators, timelines []timelineBuilder) (reports []ShardReport) {
	for index, payments := range byShard {
		if payments != nil {
			reports = append(reports, ShardReport{
				Region: r.regions[index/r.shardCount], Shard: index % r.shardCount, Summary: payments.buildSummary(r.Duration), payments: payments,
				ShardTimeline: timelines[index].buildTimeline(r.Duration), Followers: map[string]MachineUse[float64]{},
			})
		}
	}
	slices.SortStableFunc(reports, func(a, b ShardReport) int { return cmp.Compare(b.LocalP99Ms, a.LocalP99Ms) })
	return reports
}

// assignLeaders joins PerShard and PerNode.
func (r *Report) assignLeaders(duration time.Duration) {
	paymentsByNode := map[*NodeUsage]*accumulator{}
	for index := range r.PerShard {
		shard := &r.PerShard[index]
		leader := r.findLeader(shard)
		if leader == nil {
			continue
		}
		shard.Leader, shard.NodeRates, leader.LedShards = leader.Name, leader.NodeRates, append(leader.LedShards, shard.Shard)
		if paymentsByNode[leader] == nil {
			paymentsByNode[leader] = newCoarseAccumulator()
		}
		paymentsByNode[leader].merge(shard.payments)
	}
	for node, payments := range paymentsByNode {
		slices.Sort(node.LedShards)
		node.Summary = payments.buildSummary(duration)
	}
}

func (r *Report) findLeader(shard *ShardReport) (leader *NodeUsage) {
	highestCount := 0
	for index := range r.PerNode {
		if node := &r.PerNode[index]; node.Region == shard.Region && node.leaderSampleCounts[shard.Shard] > highestCount {
			leader, highestCount = node, node.leaderSampleCounts[shard.Shard]
		}
	}
	return leader
}

func (r *Report) formatWorstShards() string {
	text := "\nWORST SHARDS\tLEADER\tCONFIRMED/S\tON TIME\tLOCAL P50\tLOCAL P99\tMEAN MS PER STAGE\n"
	for _, shard := range r.PerShard[:min(len(r.PerShard), worstRowCount)] {
		text += formatShardRow(fmt.Sprintf("%s/%d", shard.Region, shard.Shard), shard.Leader, shard.Summary, shard.StageMeanMs)
	}
	return text + formatShardRow(fmt.Sprintf("all %d", len(r.PerShard)), "", r.Summary, r.StageMeanMs)
}

func formatShardRow(name, leader string, s Summary, stageMeans map[string]float64) string {
	var stages []string
	for _, stage := range slices.Sorted(maps.Keys(stageMeans)) {
		stages = append(stages, fmt.Sprintf("%s %.2f", stage, stageMeans[stage]))
	}
	return fmt.Sprintf("%s\t%s\t%.0f\t%.2f%%\t%.1f ms\t%.1f ms\t%s\n",
		name, leader, s.ConfirmedPerSecond, 100*s.OnTimeShare, s.LocalP50Ms, s.LocalP99Ms, strings.Join(stages, ", "))
}

var nodeColumns = []struct {
	title, format string
	getValue      func(*NodeUsage) float64
}{
	{"LOCAL P99", "%.1f ms", func(u *NodeUsage) float64 { return u.LocalP99Ms }},
	{"CPU", "%.0f%%", func(u *NodeUsage) float64 { return 100 * u.CPUShare }},
	{"MACHINE", "%.0f%%", func(u *NodeUsage) float64 { return 100 * u.MachineCPUShare }},
	{"STOLEN", "%.1f%%", func(u *NodeUsage) float64 { return 100 * u.StolenCPUShare }},
	{"PACKETS OUT/S", "%.0f", func(u *NodeUsage) float64 { return u.PacketsSentPerSecond }},
	{"IN/S", "%.0f", func(u *NodeUsage) float64 { return u.PacketsReceivedPerSecond }},
	{"SWITCHES/S", "%.0f", func(u *NodeUsage) float64 { return u.ContextSwitchesPerSecond }},
	{"SYNCS/S", "%.0f", func(u *NodeUsage) float64 { return u.SyncsPerSecond }},
	{"ROUNDS/S", "%.0f", func(u *NodeUsage) float64 { return u.RoundsPerSecond }},
}

// formatWorstNodes lists the slowest leaders, the node with the maximum of each column, and the medians.
func (r *Report) formatWorstNodes() string {
	var leaders, followers []*NodeUsage
	for index := range r.PerNode {
		if node := &r.PerNode[index]; len(node.LedShards) > 0 {
			leaders = append(leaders, node)
		} else if !node.isGateway {
			followers = append(followers, node)
		}
	}
	if len(leaders)+len(followers) == 0 {
		return ""
	}
	slices.SortStableFunc(leaders, func(a, b *NodeUsage) int { return cmp.Compare(b.LocalP99Ms, a.LocalP99Ms) })
	text, nodes, listed := "\nWORST NODES\tLEADS", slices.Concat(leaders, followers), slices.Clone(leaders[:min(len(leaders), worstRowCount)])
	for _, column := range nodeColumns {
		text += "\t" + column.title
		highest := slices.MaxFunc(nodes, func(a, b *NodeUsage) int { return cmp.Compare(column.getValue(a), column.getValue(b)) })
		if !slices.Contains(listed, highest) {
			listed = append(listed, highest)
		}
	}
	text += "\n"
	for _, node := range listed {
		text += formatMedianRow(node.Name, strings.Trim(fmt.Sprint(node.LedShards), "[]"), node)
	}
	return text + formatMedianRow("median leader", "", leaders...) + formatMedianRow("median follower", "", followers...)
}

func formatMedianRow(name, shards string, nodes ...*NodeUsage) string {
	if len(nodes) == 0 {
		return ""
	}
	text, values := name+"\t"+shards, make([]float64, len(nodes))
	for _, column := range nodeColumns {
		for index, node := range nodes {
			values[index] = column.getValue(node)
		}
		slices.Sort(values)
		text += "\t" + fmt.Sprintf(column.format, values[len(values)/2])
	}
	return text + "\n"
}
