package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideCPUs(t *testing.T) {
	cpus := []int{0, 1, 4, 5, 6, 7, 9}
	require.Equal(t, [][]int{{1, 4}, {5, 6}, {7, 9}}, divideCPUs(cpus, 3))
	require.Nil(t, divideCPUs(cpus, 4))
	require.Nil(t, divideCPUs(nil, 3))
}
