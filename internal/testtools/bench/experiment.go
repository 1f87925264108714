package bench

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/experiment"
	"woodhaven.example/escrowdb/internal/base/ids"
)

var (
	gatewayRanking = strings.Fields(os.Getenv("EXP_RANKING"))
	requestLog     struct {
		sync.Mutex
		*bufio.Writer
	}
)

func rankGateways(nodes []client.NodeEndpoint) {
	slices.SortFunc(nodes, func(a, b client.NodeEndpoint) int {
		return slices.Index(gatewayRanking, a.Name) - slices.Index(gatewayRanking, b.Name)
	})
}

func getOperationShard(operation *pb.Operation) int {
	return ids.GetShard(operation.GetTransfer().GetAccountId()+operation.GetDeposit().GetAccountId()+operation.GetWithdraw().GetAccountId()+operation.GetGetAccount().GetId(), 4)
}

// chooseVariantNode uses the first n gateways in sets, and of those the least busy of k.
func (c *unaryClient) chooseVariantNode(shard int) (chosen int) {
	count, setCount, choiceCount := int(experiment.GetValue("n", 17)), int(experiment.GetValue("sets", 1)), int(experiment.GetValue("k", 1))
	setSize := count / setCount
	for choice := range choiceCount {
		candidate := (c.index+choice*(1+c.index/setSize%3))%setSize*setCount + shard*setCount/4
		if choice == 0 || c.nodes[candidate].inFlightCount.Load() < c.nodes[chosen].inFlightCount.Load() {
			chosen = candidate
		}
	}
	return chosen
}

func logRequest(start time.Time, gateway, shard int, result *pb.Result) {
	kind := "w"
	if result.GetWrite() == nil {
		kind = "r"
	} else if result.GetWrite().GetCrossRegion() {
		return
	}
	latency, t := time.Since(start), result.GetTiming()
	requestLog.Lock()
	defer requestLog.Unlock()
	if requestLog.Writer == nil {
		file, _ := os.Create(os.Getenv("EXP_LOG"))
		requestLog.Writer = bufio.NewWriterSize(file, 1<<16)
	}
	if t != nil {
		fmt.Fprintln(requestLog, kind, start.UnixMilli(), gateway, shard, latency.Microseconds(), t.GatewayUs, t.ForwardUs, t.RoundUs, t.ReplicationUs, t.ReplyUs)
	} else if kind == "w" {
		fmt.Fprintln(requestLog, kind, start.UnixMilli(), gateway, shard, latency.Microseconds())
	}
}
