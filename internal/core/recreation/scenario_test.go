package recreation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/recreation"
	"woodhaven.example/escrowdb/internal/wire"
)

// testRegion answers a Monitor's polls, and commits its plans.
type testRegion struct {
	cluster *config.Cluster
	monitor *recreation.Monitor
	now     time.Duration
	// conditions maps a node's name to "up", "down", "low-memory", "low-disk", "slow", "slower", "busy" or "large".
	conditions map[string]string
	// voters is indexed by group.
	voters          [][]config.Replica
	unmetConditions []string
}

// The commands are:
//
//	init nodes=N zones=Z shards=S      node nI is in zone z((I-1) mod Z)
//	up|down|low-memory|low-disk NODE...
//	slow|slower|busy NODE...           late for 20% or 60% of the time, or for 20% through the load
//	large NODE...                      its replicas have 2 GiB
//	drain NODE
//	commit-split                       without children, as after a concurrent abort
//	catch-up                           every group commits its target membership
//	elect                              the coordinator has a new leader
//	run|pause DURATION                 with or without ticks
//	show
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, (&testRegion{conditions: map[string]string{}}).runCommands)
	})
}

// runCommands runs the directive, and then each line of its input.
func (r *testRegion) runCommands(t *testing.T, data *datadriven.TestData) string {
	output := r.runCommand(t, data)
	for line := range strings.Lines(data.Input) {
		command, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
		require.NoError(t, err)
		output += r.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
	return output
}

func (r *testRegion) runCommand(t *testing.T, data *datadriven.TestData) string {
	var output strings.Builder
	switch data.Cmd {
	case "init":
		r.createCluster(t, data)
		r.commitPlacement()
		fallthrough
	case "elect":
		r.monitor = recreation.NewMonitor(0, recreation.DefaultDelay, r.now)
	case "up", "down", "low-memory", "low-disk", "slow", "slower", "busy", "large":
		for _, argument := range data.CmdArgs {
			r.conditions[argument.Key] = data.Cmd
		}
	case "drain":
		id, _ := r.cluster.FindNode(data.CmdArgs[0].Key)
		r.cluster = r.cluster.NewRegionSuccessor(0)
		r.cluster.GetNode(id).State = config.NodeDraining
	case "commit-split":
		r.cluster = r.cluster.NewSuccessor()
		r.cluster.ClusterVersion = version.V6
		r.cluster.CommitSplit(2 * r.cluster.ShardCount)
	case "catch-up":
		r.commitPlacement()
	case "run", "pause":
		duration, err := time.ParseDuration(data.CmdArgs[0].Key)
		require.NoError(t, err)
		for end := r.now + duration; r.now < end; r.now += 50 * time.Millisecond {
			if data.Cmd == "run" {
				r.runTick(t, &output)
			}
		}
	case "show":
		for index, group := range r.cluster.GetGroups(0) {
			fmt.Fprintln(&output, r.cluster.GetGroupTable(0).GetGroupName(index), group.Replicas, "departing", group.Departing)
		}
	default:
		t.Fatalf("unknown command %q", data.Cmd)
	}
	return output.String()
}

func (r *testRegion) createCluster(t *testing.T, data *datadriven.TestData) {
	var nodeCount, zoneCount int
	r.cluster = &config.Cluster{ID: "test", Regions: []config.Region{{Name: "us"}}}
	data.ScanArgs(t, "nodes", &nodeCount)
	data.ScanArgs(t, "zones", &zoneCount)
	data.ScanArgs(t, "shards", &r.cluster.ShardCount)
	nodes := make([]config.Node, nodeCount)
	for index := range nodes {
		name := fmt.Sprintf("n%d", index+1)
		nodes[index] = config.Node{
			Name: name, Zone: fmt.Sprintf("z%d", index%zoneCount),
			PeerAddress: name + ".invalid:1", HTTPAddress: name + ".invalid:2", GRPCAddress: name + ".invalid:3",
		}
	}
	r.cluster.Regions[0].Nodes = slices.Concat(nodes, []config.Node{{Name: "witness", Zone: "z0", Witness: true, PeerAddress: "witness.invalid:1"}})
}

func (r *testRegion) commitPlacement() {
	r.voters = nil
	for _, group := range r.cluster.GetGroups(0) {
		r.voters = append(r.voters, group.Replicas)
	}
}

func (r *testRegion) runTick(t *testing.T, output *strings.Builder) {
	plan := r.monitor.Tick(r.now, r.cluster, r.answerPoll)
	if plan == nil {
		return
	}
	for _, line := range slices.Concat(plan.Changes, plan.UnmetConditions) {
		if !slices.Contains(r.unmetConditions, line) {
			fmt.Fprintf(output, "%v: %s\n", r.now, line)
		}
	}
	if r.unmetConditions = plan.UnmetConditions; plan.Next != nil {
		require.NoError(t, plan.Next.Validate())
		_, err := r.cluster.CheckRequest(plan.Next, 0)
		require.NoError(t, err)
		r.cluster = plan.Next
	}
}

// answerPoll reports the first running voter of a group with a majority as its leader. A shard needs 1 byte of each resource.
func (r *testRegion) answerPoll(id config.NodeID) {
	name := r.cluster.GetNode(id).Name
	report := &wire.NodeReport{MembershipVersion: r.cluster.Regions[0].Version, AvailableMemory: 1, AvailableDisk: 1 << 40}
	switch r.conditions[name] {
	case "down":
		return
	case "low-memory":
		report.AvailableMemory = 0
	case "low-disk":
		report.AvailableDisk = 0
	case "slow", "busy":
		report.Lateness, report.NeedsReplacement = &wire.Lateness{IsSlow: true, LateShare: 0.2}, r.conditions[name] == "slow"
	case "slower":
		report.Lateness, report.NeedsReplacement = &wire.Lateness{IsSlow: true, LateShare: 0.6}, true
	}
	for index, group := range r.cluster.GetGroups(0) {
		member, isMember := group.FindMember(name)
		if !isMember {
			continue
		}
		running := slices.DeleteFunc(slices.Clone(r.voters[index]), func(voter config.Replica) bool { return r.conditions[voter.Node] == "down" })
		replica := &wire.ReplicaReport{
			Group: uint32(index), IsLeader: len(running) > 1 && running[0] == member, IsVoter: slices.Contains(running, member),
			IsPlaced: !slices.ContainsFunc(group.Replicas, func(target config.Replica) bool { return !slices.Contains(r.voters[index], target) }),
		}
		if replica.IsVoter && index < r.cluster.ShardCount {
			replica.MemorySize, replica.DiskSize = 1, 1
		}
		if r.conditions[name] == "large" {
			replica.DiskSize = 2 << 30
		}
		report.Replicas = append(report.Replicas, replica)
	}
	r.monitor.ReceiveReport(id, report)
}
