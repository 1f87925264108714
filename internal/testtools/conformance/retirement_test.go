//go:build conformance

package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// TestDrainingHomeRegion uses one account for each client, so that some of its streams stay idle.
func TestDrainingHomeRegion(t *testing.T) {
	cluster, clients := startCluster(t), map[string]remoteClient{}
	for language, d := range startDrivers(t) {
		clients[language] = d.openClient(t, Command{Endpoints: cluster.getApplicationEndpointsPath(), Region: "us", FailoverRegions: []string{"eu"}})
		clients[language].requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{
			Id: "us." + language, Currency: "USD", OpeningBalance: trafficBalance, Durability: pb.Durability_two_regions,
		})
	}
	runCommand := func(arguments ...string) {
		output, err := cluster.runCommand(t, append([]string{"cluster", "retire-region", "us"}, arguments...)...)
		require.NoError(t, err, output)
	}
	requireRegion := func(step, region string) {
		runForEachLanguage(t, step, func(t *testing.T, language string) {
			waitUntil(t, "the current region is "+region, func() bool {
				// A client checks its region after a failure, and a draining one takes no hold.
				hold := &pb.CreateHoldRequest{AccountId: "us." + language, To: "us.absent", Amount: 1, Timeout: durationpb.New(waitTimeout)}
				clients[language].withTimeout(4*pollInterval).sendRequest("call", "CreateHold", hold)
				return clients[language].getState(t, "").Region == region
			})
			deposit := &pb.DepositRequest{AccountId: "us." + language, Amount: 1}
			require.Regexp(t, "^"+region+`\.`, clients[language].withTimeout(waitTimeout/2).requireConfirmation(t, "Deposit", deposit).Id)
		})
	}
	requireRegion("open", "us")
	runCommand("--successor", "eu", "--prepare-only")
	requireRegion("draining", "eu")

	otherNodes := []string{"eu-1", "eu-2", "eu-3", "eu-witness"}
	cluster.applyToNodes(t, "kill", otherNodes...)
	requireRegion("failover region lost", "us")
	cluster.applyToNodes(t, "start", otherNodes...)
	requireRegion("failover region back", "eu")

	runCommand("--abort")
	requireRegion("aborted", "us")
}
