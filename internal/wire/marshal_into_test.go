package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarshalIntoReusesOnlyASuitableBuffer(t *testing.T) {
	var buffer []byte
	for _, step := range []struct {
		size     int
		isReused bool
	}{{100, false}, {10, true}, {100, true}, {2 * maxSpareCapacity, false}, {10, false}} {
		record, previous := &GroupRecord{Term: 1, Files: make([]byte, step.size)}, buffer
		buffer = MarshalInto(buffer, record)
		require.Equal(t, Marshal(record), buffer)
		require.Equal(t, step.isReused, len(previous) > 0 && &previous[0] == &buffer[0], "size %d", step.size)
	}
}
