// Package servertiming converts the stages of a sampled request to and from the Server-Timing header.
package servertiming

import (
	"math"
	"strconv"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Header is the name of the HTTP header, and of the gRPC response metadata.
const Header = "server-timing"

// StageNames lists the stages that nodes measure, in the order of GetStages.
var StageNames = [...]string{"gateway", "forward", "round", "replication", "barrier", "reply"}

// GetStages returns the fields of timing that nodes measure.
func GetStages(timing *pb.Timing) [len(StageNames)]*uint32 {
	return [...]*uint32{&timing.GatewayUs, &timing.ForwardUs, &timing.RoundUs, &timing.ReplicationUs, &timing.BarrierUs, &timing.ReplyUs}
}

// SumStages returns the microseconds from a request's arrival at its first node until that node's response.
func SumStages(timing *pb.Timing) (sum int64) {
	for _, stage := range GetStages(timing) {
		sum += int64(*stage)
	}
	return sum
}

// Format returns the header's value. A node's name needs no escapes.
func Format(timing *pb.Timing) string {
	text := append(append(append(make([]byte, 0, 192), `node;desc="`...), timing.Node...), '"')
	for index, stage := range GetStages(timing) {
		text = append(append(append(text, ", "...), StageNames[index]...), ";dur="...)
		text = strconv.AppendFloat(text, float64(*stage)/1000, 'f', -1, 64)
	}
	return string(text)
}

// Parse is the inverse of Format. It skips unknown metrics, which a proxy may add, and returns nil if text names no node.
func Parse(text string) *pb.Timing {
	if text == "" {
		return nil
	}
	timing := new(pb.Timing)
	for metric := range strings.SplitSeq(text, ",") {
		metric = strings.TrimSpace(metric)
		if name, found := strings.CutPrefix(metric, "node;desc="); found {
			timing.Node = strings.Trim(name, `"`)
		}
		name, value, _ := strings.Cut(metric, ";dur=")
		milliseconds, err := strconv.ParseFloat(value, 64)
		for index, stage := range GetStages(timing) {
			if name == StageNames[index] && err == nil && milliseconds >= 0 {
				*stage = uint32(min(math.Round(milliseconds*1000), math.MaxUint32))
			}
		}
	}
	if timing.Node == "" {
		return nil
	}
	return timing
}
