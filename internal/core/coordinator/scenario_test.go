package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// coordinatorScenario steps the coordinator's leader in a region with two shards. Its files give timestamps in milliseconds.
type coordinatorScenario struct {
	*shardtest.Scenario
	replica *Replica
}

// Commands:
//
//	report shard=N closed=T [applied=NUMBER] [latest=(T,T,T)] [eu=(NUMBER,T,T,T)] [ap=(NUMBER,T,T,T)]
//	new-shard-leader shard=N
//
// eu and ap are the last markers that the shard has committed of those regions.
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 2, func(base *shardtest.Scenario) shardtest.Component {
		s := &coordinatorScenario{Scenario: base, replica: NewReplica(NewEnvironment(base.Turn), base.Outbox)}
		return shardtest.Component{
			StartTerm: func() { s.replica.startTerm(s) }, Flush: s.endTurn, Apply: s.replica.Apply,
			Commands: map[string]func(){
				"report":           s.deliverReport,
				"new-shard-leader": func() { s.replica.ObserveNewLeader(int(s.GetInteger("shard"))) },
			},
		}
	})
}

const millisecond = cut.Timestamp(time.Millisecond)

func newTimestamps(milliseconds []int64) (timestamps []cut.Timestamp) {
	for _, value := range milliseconds {
		timestamps = append(timestamps, cut.Timestamp(value)*millisecond)
	}
	return timestamps
}

func (s *coordinatorScenario) Propose(entry []byte) bool {
	var proposed wire.Cut
	require.NoError(s.T, proposed.UnmarshalVT(entry))
	for origin := range proposed.Components {
		proposed.Components[origin] /= millisecond
	}
	s.LogEventf("propose cut %d: %v", proposed.Number, proposed.Components)
	return s.Scenario.Propose(entry)
}

func (s *coordinatorScenario) deliverReport() {
	report := &wire.ShardReport{Shard: uint32(s.GetInteger("shard")), Closed: cut.Timestamp(s.GetInteger("closed")) * millisecond}
	if s.Command.HasArg("applied") {
		report.AppliedCutNumber = uint64(s.GetInteger("applied"))
	}
	if s.Command.HasArg("latest") {
		report.Latest = newTimestamps(s.GetIntegers("latest"))
	}
	for _, name := range shardtest.RegionNames {
		marker := new(wire.Cut)
		if s.Command.HasArg(name) {
			values := s.GetIntegers(name)
			marker.Number, marker.Components = uint64(values[0]), newTimestamps(values[1:])
		}
		report.Markers = append(report.Markers, marker)
	}
	s.replica.ReceiveReport(report)
}

func (s *coordinatorScenario) endTurn() {
	s.replica.Flush()
	s.replica.FillAnswer(s.Outbox.GetLeaderEnvelope)
	for _, batch := range s.Outbox.TakeLocal().GetCutBatches() {
		var numbers []uint64
		for _, sent := range batch.Cuts {
			numbers = append(numbers, sent.Number)
		}
		s.LogEventf("to shard %d: cuts %v", batch.Shard, numbers)
	}
}
