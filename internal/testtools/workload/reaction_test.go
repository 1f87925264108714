package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReactionsFollowTheirShares(t *testing.T) {
	spec, err := Load("payee")
	require.NoError(t, err)
	source, err := New(spec, Options{Regions: []string{"us", "eu"}, Seed: 1})
	require.NoError(t, err)
	generator, err := source.NewGenerator(Part{})
	require.NoError(t, err)
	var transferCount, remoteCount float64
	readCounts, names := map[ReadKind]float64{}, source.ListClassNames()
	for range 20_000 {
		transfer := generator.GenerateOperation()
		spend := transfer.NewSpend()
		require.True(t, transfer.Reaction.HasSpend)
		require.Equal(t, names[transfer.Class]+"/spend", names[spend.Class])
		require.Equal(t, names[transfer.Class] == "local", spend.IsLocalOnly)
		if names[transfer.Class] == "transfer" {
			transferCount++
			if readCounts[transfer.Reaction.Read]++; spend.Region != transfer.Owner {
				remoteCount++
			}
		}
	}
	require.InDelta(t, 0.2, remoteCount/transferCount, 0.02)
	for kind, expected := range []float64{0.15, 0.7, 0.05, 0.05, 0.05} {
		require.InDelta(t, expected, readCounts[ReadKind(kind)]/transferCount, 0.02)
	}
}

func TestInvalidOnConfirmation(t *testing.T) {
	spec, err := Load("payee")
	require.NoError(t, err)
	spec.Classes[0].OnConfirmation.Read.Account, spec.Classes[1].OnConfirmation.Spend.SameRegion, spec.Classes[2].Kind = 1, -1, Hold
	err = spec.Validate()
	require.ErrorContains(t, err, "classes[0].on_confirmation.read has the shares [1 0.05 0.05 0.05]")
	require.ErrorContains(t, err, "classes[1].on_confirmation.spend has the shares [-1 1 0]")
	require.ErrorContains(t, err, "classes[2].on_confirmation is set, but applies only to the kind transfer")
}
