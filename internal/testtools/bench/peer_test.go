package bench

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

func findFreeAddress(t *testing.T) string {
	t.Helper()
	return fmt.Sprint("127.0.0.1:", porttest.FindFreePort(t))
}

// runParts runs one generator for each of parts, and returns the report of part 0 and the error of each.
func runParts(t *testing.T, options Options, parts ...PartOptions) (*Report, []error) {
	t.Helper()
	address, reports, errs := findFreeAddress(t), make([]*Report, len(parts)), make([]error, len(parts))
	var group sync.WaitGroup
	for index, part := range parts {
		partOptions := options
		part.Index, part.Count, part.CollectorAddress = index, len(parts), address
		partOptions.Part, partOptions.Seed = part, options.Seed+uint64(index)
		group.Go(func() { reports[index], errs[index] = Run(t.Context(), partOptions) })
	}
	group.Wait()
	return reports[0], errs
}

func TestPartsTogetherSendTheUndividedWorkload(t *testing.T) {
	t.Parallel()
	undivided, err := Run(t.Context(), newTestOptions(t, &fakeLedger{}, "peak"))
	require.NoError(t, err)
	for name, parts := range map[string][]PartOptions{
		"by customer": {{}, {}, {}},
		"by client":   {{CollectOnly: true}, {Region: "east"}, {Region: "north"}, {Region: "west"}, {Region: "east"}},
		"by region":   {{CollectOnly: true}, {Region: "east"}, {Region: "north"}, {Region: "west"}, {Region: "east"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(t, &fakeLedger{lostAnswerInterval: 13}, "peak")
			options.Exclusive, options.AssumeHealthy = true, true
			if name == "by client" {
				options.Interface, options.ClientCount = InterfaceGRPC, 5
			}
			report, errs := runParts(t, options, parts...)
			require.Equal(t, make([]error, len(parts)), errs)
			require.Empty(t, report.Violations)
			require.Equal(t, len(parts), report.PartCount)
			require.Positive(t, report.ClockErrorMs)
			require.Equal(t, undivided.ReadCount, report.ReadCount)
			require.Equal(t, undivided.PaymentCount, report.ConfirmedCount+report.JustifiedRefusalCount)
			require.Equal(t, report.LocalP99Ms, report.WorstWindowLocalP99Ms)
			require.Len(t, report.PerShard, 2*len(fakeRegions))
			require.Len(t, report.PerNode, len(fakeRegions))
			require.NotNil(t, report.ConvergenceSeconds)
		})
	}
}

func TestCollectorFindsViolationsInOtherPartsRecords(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{skipDeduplication: true}, "circular")
	options.Spec.Classes[0].Retries.Share = 0.2
	report, errs := runParts(t, options, PartOptions{CollectOnly: true}, PartOptions{}, PartOptions{})
	require.NoError(t, errs[0])
	require.Positive(t, report.ViolationCount)
}

// cancelingObserver cancels its run at the start of the load.
type cancelingObserver struct{ cancel context.CancelFunc }

func (cancelingObserver) ObserveStall(string)              {}
func (o cancelingObserver) ObserveLoadStart()              { o.cancel() }
func (cancelingObserver) ObserveConfirmation(Confirmation) {}

func TestPartsReportTheirOwnPaymentsWhenAnotherFails(t *testing.T) {
	t.Parallel()
	options, address := newTestOptions(t, &fakeLedger{}, "retail"), findFreeAddress(t)
	var reports [3]*Report
	var errs [3]error
	var group sync.WaitGroup
	for index := range reports {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		partOptions := options
		if partOptions.Part = (PartOptions{Index: index, Count: len(reports), CollectorAddress: address}); index == 2 {
			partOptions.Observer = cancelingObserver{cancel}
		}
		group.Go(func() { reports[index], errs[index] = Run(ctx, partOptions) })
	}
	group.Wait()
	require.ErrorContains(t, errs[0], "part 2")
	for index, report := range reports[:2] {
		require.Error(t, errs[index])
		require.Positive(t, report.ConfirmedCount)
		require.False(t, report.Checked)
		require.False(t, report.Valid)
	}
}

func TestRegionWithoutAPartFailsEveryPart(t *testing.T) {
	t.Parallel()
	_, errs := runParts(t, newTestOptions(t, &fakeLedger{}, "retail"), PartOptions{Region: "east"}, PartOptions{Region: "west"})
	require.ErrorContains(t, errs[0], "at least one for each of [east north west]")
	require.Error(t, errs[1])
}

func TestPartWithOtherParametersIsRejected(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{}, "retail")
	options.Part = PartOptions{Count: 2, CollectorAddress: findFreeAddress(t)}
	member := options
	member.Part.Index = 1
	collectorErr := make(chan error)
	go func() {
		_, err := Run(t.Context(), options)
		collectorErr <- err
	}()
	mismatched := member
	mismatched.Duration = time.Second
	_, err := Run(t.Context(), mismatched)
	require.ErrorContains(t, err, "differs from part 0's")
	_, err = Run(t.Context(), member)
	require.NoError(t, err)
	require.NoError(t, <-collectorErr)
}

func TestClockOffsetContainsTheTrueOffset(t *testing.T) {
	localSocket, remoteSocket := net.Pipe()
	local := clock{time.Now()}
	go func() {
		_ = newPeerConnection(t.Context(), remoteSocket).answerClockSamples(clock{local.epoch.Add(time.Hour)})
	}()
	offset, err := newPeerConnection(t.Context(), localSocket).measureClockOffset(local)
	require.NoError(t, err)
	require.LessOrEqual(t, offset.Min, time.Hour)
	require.GreaterOrEqual(t, offset.Max, time.Hour)
}

func TestRegionalPartKeepsFewNodesOfOtherRegions(t *testing.T) {
	nodes := client.RegionEndpoints{Nodes: make([]client.NodeEndpoint, 10)}
	endpoints := &client.Endpoints{Regions: map[string]client.RegionEndpoints{"us": nodes, "eu": nodes}}
	selected := selectEndpoints(endpoints, PartOptions{Index: 3, Region: "us"})
	require.Len(t, selected.Regions["us"].Nodes, 10)
	require.Len(t, selected.Regions["eu"].Nodes, remoteNodeCount)
	require.Equal(t, endpoints, selectEndpoints(endpoints, PartOptions{Region: "us"}))
}
