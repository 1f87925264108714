//go:build plantedbugs

package plantedbugs

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Int("seeds", 1000, "number of seeds within which each bug must be caught")

// sampleNames lists the bugs that -short selects. Few seeds catch each, and they break different promises.
var sampleNames = []string{"vote_before_sync", "confirm_before_sync", "apply_grant_twice", "forget_refusal", "keep_net_overlap"}

// writeOverlay returns the path of an overlay file that replaces the files in contents.
func writeOverlay(t *testing.T, contents map[string]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildSimulator builds escrowsim with the files in contents replaced.
func buildSimulator(t *testing.T, contents map[string]string) string {
	executable := filepath.Join(t.TempDir(), "escrowsim")
	output, err := exec.Command("go", "build", "-overlay", writeOverlay(t, contents), "-o", executable, "../../../cmd/escrowsim").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// corePool holds one token per running simulator. All bugs share it, so the last ones to be caught get every core.
type corePool chan struct{}

// findFailure starts seeds in ascending order, and returns the first to fail, with its message.
func (cores corePool) findFailure(t *testing.T, executable string, arguments []string) (failedSeed int, message string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var runs sync.WaitGroup
	var firstFailure sync.Once
	for seed := 1; seed <= *seedCount && ctx.Err() == nil; seed++ {
		cores <- struct{}{}
		runs.Go(func() {
			defer func() { <-cores }()
			output, err := runSeed(ctx, executable, arguments, seed)
			if line, _, _ := strings.Cut(output, "\n"); strings.HasPrefix(line, fmt.Sprintf("seed %d FAILED:", seed)) {
				firstFailure.Do(func() { failedSeed, message = seed, line })
				cancel()
			} else if err != nil && ctx.Err() == nil {
				t.Errorf("seed %d ended without a result: %v\n%s", seed, err, output)
				cancel()
			}
		})
	}
	runs.Wait()
	require.NotZero(t, failedSeed, "none of %d seeds caught the bug", *seedCount)
	return failedSeed, message
}

func runSeed(ctx context.Context, executable string, arguments []string, seed int) (string, error) {
	output, err := exec.CommandContext(ctx, executable, append([]string{"--seed", strconv.Itoa(seed)}, arguments...)...).CombinedOutput()
	return string(output), err
}

func selectBugs(t *testing.T) []plantedBug {
	if !testing.Short() {
		return plantedBugs
	}
	sample := slices.DeleteFunc(slices.Clone(plantedBugs), func(bug plantedBug) bool { return !slices.Contains(sampleNames, bug.name) })
	require.Len(t, sample, len(sampleNames))
	return sample
}

func TestSimulatorCatchesBug(t *testing.T) {
	unmodified, cores := buildSimulator(t, nil), make(corePool, runtime.GOMAXPROCS(0))
	// unmodifiedRuns has one run for each seed and arguments, since the first seeds catch many bugs.
	var unmodifiedRuns sync.Map
	for _, bug := range selectBugs(t) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var arguments []string
			if bug.faults != "" {
				arguments = []string{"--faults", bug.faults}
			}
			seed, message := cores.findFailure(t, buildSimulator(t, applySubstitutions(t, bug)), arguments)
			t.Logf("%s: %.200s", bug.name, message)
			runUnmodified, _ := unmodifiedRuns.LoadOrStore(fmt.Sprint(seed, arguments), sync.OnceValues(func() (string, error) {
				cores <- struct{}{}
				defer func() { <-cores }()
				return runSeed(t.Context(), unmodified, arguments, seed)
			}))
			output, err := runUnmodified.(func() (string, error))()
			require.NoError(t, err, "seed %d fails without the bug too:\n%s", seed, output)
		})
	}
}

const scenarioTestPattern = "^(TestBusyShardGetsMoreGateways|TestRelayRestartsANetChange.*|TestUploadsMoveToTheOtherFollower.*|TestScenarios|TestDecider.*|TestBalanceOfAFrozenPayer.*|TestClosedRegionKeepsAShare.*|TestReplayForwardsEarlierCredits.*|TestDurableTransferSurvives.*|TestRepeat(OfEveryKind|FindsArchived).*|TestCopiesThatCross.*|TestHoldThatCrossesItsReversal.*|TestOverwrittenAttempt.*|TestFirstTokenOfAReleasedHold.*|TestLeadersLeaveASilentHub.*|TestSessionReadsMove.*|TestPagesOfHolds.*|TestRequestsThatOvertakeACredit|TestOverloadOfAllLeadersMovesNone|TestEquallySlow.*|TestShardCommitsWithin.*|TestDeferralEnds.*|TestWithdrawal(s|Selects).*|TestDebitsOfADryPayer.*|TestMostDebitsOfAnOverdrawn.*|TestPayrollDelays.*|TestOverdueHoldsBehind.*|TestClientsWithoutABacklog.*|TestStallsDoNotShrink.*|TestCatchUp(Is|Outruns).*|TestOlderDebitKeeps.*|TestFailoverRegionServes.*|TestLossOfAZone.*|TestPlannerWaitsForAllReports.*|TestStallingGateway.*)$"

func TestScenarioCatchesBug(t *testing.T) {
	if testing.Short() {
		t.Skip("-short selects sampleNames only")
	}
	for _, bug := range scenarioBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := writeOverlay(t, applySubstitutions(t, bug))
			var output []byte
			// The simulator's tests take the longest, so they run only if the others pass.
			for _, packages := range [][]string{
				{"../../core/shard/...", "../../core/hub", "../../core/lateness", "../../core/raftgroup", "../../core/recreation", "../../core/withdrawal", "../../core/balancing"},
				{"../sim"},
			} {
				arguments := []string{"test", "-overlay", overlayPath, "-vet=off", "-failfast", "-timeout", "30m", "-run", scenarioTestPattern}
				if output, _ = exec.Command("go", append(arguments, packages...)...).CombinedOutput(); strings.Contains(string(output), "--- FAIL: ") {
					break
				}
				require.NotContains(t, string(output), "FAIL", "the tests have not run")
			}
			_, failure, hasFailed := strings.Cut(string(output), "--- FAIL: ")
			require.True(t, hasFailed, "no test caught the bug:\n%s", output)
			t.Logf("%s: %s", bug.name, strings.Fields(failure)[0])
		})
	}
}
