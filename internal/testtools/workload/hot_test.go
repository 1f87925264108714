package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMerchantIsReadAtItsReadRateByAllPartsTogether(t *testing.T) {
	spec, err := Load("merchant")
	require.NoError(t, err)
	traffic, err := New(spec, Options{Regions: []string{"eu", "us"}, Seed: 1})
	require.NoError(t, err)
	merchant, readCount, paymentCount := spec.AccountCount-1, 0, 0
	for _, part := range []Part{{Count: 2, Region: "us"}, {Index: 1, Count: 2, Region: "us"}, {Count: 1, Region: "eu"}} {
		generator, err := traffic.NewGenerator(part)
		require.NoError(t, err)
		for operation := generator.GenerateOperation(); operation.At < 20*time.Second; operation = generator.GenerateOperation() {
			switch {
			case operation.Kind == Read && operation.Account == merchant:
				readCount++
			case operation.Kind == Transfer && operation.Payee == merchant:
				require.Equal(t, "merchant/credit", traffic.ListClassNames()[operation.Class])
				paymentCount++
			default:
				continue
			}
			require.Equal(t, traffic.GetHome(merchant), operation.Region)
		}
	}
	require.InEpsilon(t, 2000, readCount, 0.1)
	require.InEpsilon(t, 400, paymentCount, 0.2)
}
