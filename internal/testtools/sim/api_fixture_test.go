package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

// apiFixture is a cluster of two regions and one shard, without load or faults.
type apiFixture struct {
	*simulation
	t *testing.T
}

func startAPIFixture(t *testing.T, firstRegion, secondRegion string, modifiers ...func(*scenario)) apiFixture {
	s, regions := newSimulation(Options{Seed: 1}), []string{firstRegion, secondRegion}
	s.scenario = drawScenario(s.random, s.options)
	s.scenario.topology = &topology.Topology{Regions: regions, Links: []topology.Link{{Between: regions, RoundTripMillis: 80}}}
	useOneShard(&s.scenario)
	for _, modifyScenario := range modifiers {
		modifyScenario(&s.scenario)
	}
	s.startCluster()
	s.waitUntilRecovered()
	return apiFixture{s, t}
}

// confirmOperations sends operations to a region concurrently.
func (f apiFixture) confirmOperations(region int, operations ...*pb.Operation) {
	for index, result := range (blockingCluster{f.simulation}).Execute(region, operations) {
		require.Equal(f.t, pb.Status_confirmed, result.GetWrite().GetStatus(), "%v: %v", operations[index], result)
	}
}

// confirmWrites sends operations in the protobuf text format to a region, one at a time.
func (f apiFixture) confirmWrites(region int, texts ...string) {
	for _, text := range texts {
		operation := new(pb.Operation)
		require.NoError(f.t, prototext.Unmarshal([]byte(text), operation))
		f.confirmOperations(region, operation)
	}
}

func executeRead[Message, Result any](
	f apiFixture, region int, message *Message,
	convert func(*server.Converter, *Message, *wire.Request) error, render func(*server.Converter, *wire.Request, *wire.Response) *Result,
) *Result {
	converter, request := f.regions[region].converter, new(wire.Request)
	require.NoError(f.t, convert(converter, message, request))
	response := f.callNode(f.drawServer(region), request)
	require.NoError(f.t, server.ConvertError(response))
	return render(converter, request, response)
}
