package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// The roles of nodes. A follower has a replica of a shard and leads none. Any other node that is no gateway has roleOther.
const (
	roleLeader   = "leader"
	roleFollower = "follower"
	roleGateway  = "gateway"
	roleOther    = "other"
)

var roleNames = []string{roleLeader, roleFollower, roleGateway, roleOther}

// MachineUse divides the time of all cores of a node's Linux machine. Idle is the remainder.
type MachineUse[T any] struct {
	// Process excludes the node's SystemCalls.
	Process     T `json:"process"`
	SystemCalls T `json:"system_calls"`
	// RestOfMachine is the other processes, and the kernel's work for interrupts and the network.
	RestOfMachine T `json:"rest_of_machine"`
	DiskWait      T `json:"disk_wait"`
	// Stolen is the time that a virtual machine's host has taken.
	Stolen T `json:"stolen"`
	Idle   T `json:"idle"`
}

var machineUseTitles = [...]string{"process", "its system calls", "rest of the machine", "waiting for the disk", "taken by the host", "idle"}

// listFields is indexed like machineUseTitles.
func (u *MachineUse[T]) listFields() [len(machineUseTitles)]*T {
	return [...]*T{&u.Process, &u.SystemCalls, &u.RestOfMachine, &u.DiskWait, &u.Stolen, &u.Idle}
}

// computeMachineUse takes the rate of each counter. It returns zero for a machine that reports no cpuCount.
func computeMachineUse(getRate func(counterName string) float64, cpuCount uint64) MachineUse[float64] {
	if cpuCount == 0 {
		return MachineUse[float64]{}
	}
	getShare := func(counterName string) float64 { return getRate(counterName) / 1e6 / float64(cpuCount) }
	process, system := getShare(cpuCounter), getShare("cpu_system_microseconds")
	use := MachineUse[float64]{
		Process: max(process-system, 0), SystemCalls: system, RestOfMachine: max(getShare("machine_cpu_microseconds")-process, 0),
		DiskWait: getShare("machine_disk_wait_microseconds"), Stolen: getShare("machine_stolen_microseconds"),
	}
	use.Idle = max(1-process-use.RestOfMachine-use.DiskWait-use.Stolen, 0)
	return use
}

func listReplicatedShards(status *pb.NodeStatus) (shards []int) {
	for _, replica := range status.GetReplicas() {
		if shard, err := strconv.Atoi(strings.TrimPrefix(replica.GetGroup(), "shard-")); err == nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

// RoleUsage describes the nodes of one role.
type RoleUsage struct {
	NodeCount int `json:"node_count"`
	MachineUse[Spread]
	// PacketsPerSecond counts both directions.
	PacketsPerSecond Spread `json:"packets_per_second"`
}

func (u *NodeUsage) selectRole() string {
	switch {
	case u.isGateway:
		return roleGateway
	case len(u.LedShards) > 0:
		return roleLeader
	case len(u.replicatedShards) > 0:
		return roleFollower
	default:
		return roleOther
	}
}

// addRoles requires assignLeaders.
func (r *Report) addRoles() {
	byRole := map[string][]*NodeUsage{}
	for index := range r.PerNode {
		node := &r.PerNode[index]
		node.Role, node.ClientLateness = node.selectRole(), r.TimeSplit.byNode[node.Name]
		byRole[node.Role] = append(byRole[node.Role], node)
		for index := range r.PerShard {
			if shard := &r.PerShard[index]; shard.Region == node.Region && shard.Leader != node.Name && slices.Contains(node.replicatedShards, shard.Shard) {
				shard.Followers[node.Name] = node.MachineUse
			}
		}
	}
	r.PerRole = map[string]RoleUsage{}
	for role, nodes := range byRole {
		usage := RoleUsage{NodeCount: len(nodes), PacketsPerSecond: computeSpread(nodes, (*NodeUsage).getPacketRate)}
		for index, field := range usage.listFields() {
			*field = computeSpread(nodes, func(node *NodeUsage) float64 { return *node.MachineUse.listFields()[index] })
		}
		r.PerRole[role] = usage
	}
	r.ShardLateShare = computeSpread(r.PerShard, ShardReport.getLateShare)
	r.GatewayLateShare = computeSpread(r.listCalledNodes(roleGateway), func(node NodeUsage) float64 { return node.ClientLateness.LateShare })
}

func (u *NodeUsage) getPacketRate() float64 {
	return u.PacketsSentPerSecond + u.PacketsReceivedPerSecond
}

func (s ShardReport) getLateShare() float64 {
	if s.payments.localCount == 0 {
		return 0
	}
	return 1 - s.LocalOnTimeShare
}

// listCalledNodes returns the nodes of role that have sampled a client's payment, the highest late share first.
func (r *Report) listCalledNodes(role string) []NodeUsage {
	nodes := slices.DeleteFunc(slices.Clone(r.PerNode), func(node NodeUsage) bool { return node.Role != role || node.ClientLateness.SampleCount == 0 })
	slices.SortStableFunc(nodes, func(a, b NodeUsage) int { return cmp.Compare(b.ClientLateness.LateShare, a.ClientLateness.LateShare) })
	return nodes
}

func (s Spread) format(factor float64, precision int) string {
	return fmt.Sprintf("%.*f / %.*f / %.*f", precision, factor*s.Median, precision, factor*s.P90, precision, factor*s.Max)
}

func (r *Report) formatRoles() string {
	if len(r.PerRole) == 0 {
		return ""
	}
	rows := slices.Concat([]string{"\n% OF CORES, MEDIAN / P90 / MAX"}, machineUseTitles[:], []string{"packets/s"})
	for _, role := range roleNames {
		usage, found := r.PerRole[role]
		if !found {
			continue
		}
		rows[0] += fmt.Sprintf("\t%s (%d)", strings.ToUpper(role), usage.NodeCount)
		for index, field := range usage.listFields() {
			rows[1+index] += "\t" + field.format(100, 0)
		}
		rows[len(rows)-1] += "\t" + usage.PacketsPerSecond.format(1, 0)
	}
	return strings.Join(rows, "\n") + "\n"
}

func formatMachine(name string, use MachineUse[float64]) string {
	return fmt.Sprintf("%s %.0f%% + %.0f%%", name, 100*(use.Process+use.SystemCalls+use.RestOfMachine), 100*use.Stolen)
}

// formatLateShards lists the shards and the gateways with the highest late shares, beside their causes.
func (r *Report) formatLateShards() string {
	if len(r.PerNode) == 0 {
		return ""
	}
	shards := slices.SortedStableFunc(slices.Values(r.PerShard), func(a, b ShardReport) int { return cmp.Compare(b.getLateShare(), a.getLateShare()) })
	text := "\nSHARDS BY LATE SHARE\tLOCAL LATE\tMAIN CAUSE\tCONFIRMED/S\tLEADER, BUSY + STOLEN\tFOLLOWERS\n"
	for _, shard := range shards[:min(len(shards), worstRowCount)] {
		var followers []string
		for name, use := range shard.Followers {
			followers = append(followers, formatMachine(name, use))
		}
		slices.Sort(followers)
		text += fmt.Sprintf("%s/%d\t%.1f%%\t%s\t%.0f\t%s\t%s\n", shard.Region, shard.Shard, 100*shard.getLateShare(), shard.Lateness.formatMainCause(),
			shard.ConfirmedPerSecond, formatMachine(shard.Leader, shard.MachineUse), strings.Join(followers, ", "))
	}
	text += fmt.Sprintf("median / p90 / max\t%s%%\t\t\t\t\n", r.ShardLateShare.format(100, 1))
	gateways := r.listCalledNodes(roleGateway)
	if len(gateways) == 0 {
		return text
	}
	text += "\nGATEWAYS, BUSY + STOLEN\tLOCAL LATE\tMAIN CAUSE\tSAMPLES\tPACKETS/S\n"
	for _, node := range gateways[:min(len(gateways), worstRowCount)] {
		text += fmt.Sprintf("%s\t%.1f%%\t%s\t%d\t%.0f\n", formatMachine(node.Name, node.MachineUse), 100*node.ClientLateness.LateShare,
			node.ClientLateness.formatMainCause(), node.ClientLateness.SampleCount, node.getPacketRate())
	}
	return text + fmt.Sprintf("median / p90 / max\t%s%%\t\t\t\n", r.GatewayLateShare.format(100, 1))
}
