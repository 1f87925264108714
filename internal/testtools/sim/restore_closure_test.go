package sim

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Both sides of a partition close and freeze a few accounts, while us takes deposits, holds and debits. An account's successor has a higher
// number, so there is no cycle. No account has more closures than its table keeps.
func TestReplayFundsEveryDebitAmongConcurrentClosures(t *testing.T) {
	skipUnlessLongTestsFit(t)
	const accountCount, stepCount, maxClosureCount = 5, 24, 4
	for seed := range 40 * *restoreSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var openings []string
			for account := range accountCount {
				openings = append(openings, fmt.Sprintf(`create_account {id: "us.%d" currency: "USD" rights_regions: "us"}`, account))
			}
			f, random := startReplayFixture(t, openings...), rand.New(rand.NewPCG(seed, 0))
			readBalance := func(account int) int {
				balance, err := strconv.Atoi(f.readAccount(fmt.Sprint("us.", account)).Balance)
				require.NoError(t, err)
				return balance
			}
			var writes []*replayedWrite
			var closureCounts [accountCount]int
			for step := range stepCount {
				account, region := random.IntN(accountCount), regionUS
				kind, fields := "deposit", fmt.Sprint("amount: ", 1+random.IntN(100))
				switch choice, balance := random.IntN(10), readBalance(account); {
				case choice < 3 && account < accountCount-1 && closureCounts[account] < maxClosureCount:
					closureCounts[account]++
					kind, fields, region = "close_account", fmt.Sprintf(`successor: "us.%d"`, account+1+random.IntN(accountCount-1-account)), random.IntN(2)
				case choice == 3:
					kind, fields, region = "freeze_account", "", random.IntN(2)
				case choice == 4 && balance > 0:
					kind, fields = "create_hold", `to: "us.a" amount: 1 timeout {seconds: 900} local_only: true`
				case choice < 8 && balance > 0:
					kind, fields = "withdraw", fmt.Sprint("local_only: true amount: ", 1+random.IntN(balance))
				}
				text := fmt.Sprintf(`%s {account_id: "us.%d" id: "%s.step-%d" %s}`, kind, account, f.cluster.Regions[region].Name, step, fields)
				if region != regionUS {
					operation := new(pb.Operation)
					require.NoError(t, prototext.Unmarshal([]byte(text), operation))
					t.Log(text, blockingCluster{f.simulation}.Execute(region, []*pb.Operation{operation})[0].GetWrite().GetStatus())
				} else if write, _ := f.executeWrite(text); write.answer.GetStatus() == pb.Status_confirmed {
					t.Log(text)
					writes = append(writes, write)
				}
				f.runFor(200 * time.Millisecond)
			}
			sumBalances := func() (sum int) {
				for account := range accountCount {
					sum += readBalance(account)
				}
				return sum
			}
			expected := sumBalances()
			f.loseAndRestore()
			require.Empty(t, f.replayLines(writes...))
			require.Equal(t, expected, sumBalances())
		})
	}
}
