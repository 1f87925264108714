package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestBacklogOfOneClientDelaysNoOtherByAnIteration(t *testing.T) {
	const backlogSize = 10*maxRequestsPerIteration + 7
	queue := newInbox()
	addRequests := func(client uint32, count int) {
		added := new(submission)
		for index := range count {
			added.requests = append(added.requests, &wire.Request{Client: client, Amount: int64(index)})
		}
		require.True(t, queue.addSubmission(added))
	}
	addRequests(1, backlogSize)
	var batch inputs
	for takenCount := int64(0); takenCount < backlogSize; {
		addRequests(2, 3)
		queue.takeInputs(&batch)
		countsByClient := map[uint32]int{}
		for _, part := range batch.submissions {
			for _, request := range part.requests[part.start:part.end] {
				if countsByClient[request.Client]++; request.Client == 1 {
					require.Equal(t, takenCount, request.Amount)
					takenCount++
				}
			}
		}
		require.Equal(t, 3, countsByClient[2])
		require.LessOrEqual(t, countsByClient[1], maxRequestsPerIteration)
	}
	require.Zero(t, queue.requestCount)
}

func TestBacklogOfGatewayFramesDelaysNoOtherFrameByAnIteration(t *testing.T) {
	const frameCount, frameSize, busyGateway, lightGateway, follower = 100, maxGatewaySizePerIteration / 4, 1, 2, 3
	queue := newInbox()
	for range frameCount {
		queue.addFrame(busyGateway, make([]byte, frameSize), true)
	}
	var batch inputs
	for takenCount := 0; takenCount < frameCount; takenCount += len(batch.frames) - 2 {
		require.Len(t, queue.ready, 1)
		queue.addFrame(lightGateway, nil, true)
		queue.addFrame(follower, nil, false)
		queue.takeInputs(&batch)
		require.EqualValues(t, follower, batch.frames[0].from)
		require.Contains(t, batch.frames, frame{from: lightGateway})
		require.LessOrEqual(t, len(batch.frames), 2+maxGatewaySizePerIteration/frameSize)
	}
	require.Empty(t, queue.ready)
}
