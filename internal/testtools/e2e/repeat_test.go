package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

func TestMessageThatIsRepeatedToAnotherRegion(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	accountID, shopID := c.openAccount(t, "us", 1000), c.openAccount(t, "us", 0)
	cursor := c.getJSON(t, "us", "/v1/changes?cursor=latest")["next_cursor"].(string)
	sendDeposit := func(region, name string) any {
		response := c.sendHTTP(t, httpRequest{
			region: region, path: "/v1/accounts/" + accountID + "/deposits", body: jsonObject{"id": region + "." + name, "amount": "7", "match_any_region": true},
		})
		require.Equal(t, http.StatusOK, response.statusCode, response.body)
		return response.body["id"]
	}
	require.Equal(t, "us.credit", sendDeposit("us", "credit"))
	require.Equal(t, "us.credit", c.getJSON(t, "eu", "/v1/accounts/"+accountID+"/payments/eu.credit?match_any_region=true")["id"])
	require.Equal(t, "us.credit", sendDeposit("eu", "credit"))
	require.Regexp(t, `us\.credit +confirmed`, c.runCommandLine(t, "deposit "+accountID+" 7 --id eu.credit --match-any-region"))

	_, err := c.clients["us"].CreateHold(ctx, accountID, shopID, 100, time.Hour, client.WithID("us.auth"), client.WithMatchAnyRegion())
	require.NoError(t, err)
	void, err := c.clients["eu"].VoidHold(ctx, accountID, "eu.auth", client.WithID("eu.reversal"), client.WithMatchAnyRegion(), client.WithAllowMissing())
	require.NoError(t, err)
	require.Equal(t, "us.reversal", void.GetId())
	require.Equal(t, "0", c.getJSON(t, "eu", "/v1/accounts/"+accountID)["held"])

	_, err = c.clients["us"].FreezeAccount(ctx, accountID, client.WithMatchAnyRegion())
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = c.newScopedClient(t, "no-repeats", "--scope payments").Deposit(ctx, accountID, 7, client.WithID("eu.credit"), client.WithMatchAnyRegion())
	require.ErrorContains(t, err, "requires scope funding")
	invalid := c.sendHTTP(t, httpRequest{region: "us", path: "/v1/accounts/" + accountID + "/deposits", body: jsonObject{"id": "us.bad", "amount": "7", "match_any_region": "yes"}})
	require.Contains(t, invalid.body["message"], "match_any_region")

	c.applyFault(t, "isolate eu")
	require.Equal(t, []any{"us.crossed", "eu.crossed"}, []any{sendDeposit("us", "crossed"), sendDeposit("eu", "crossed")})
	c.applyFault(t, "heal")
	c.waitForConvergence(t)
	c.requireBalances(t, map[string]int64{accountID: 1021})
	changes, _ := c.readFeed(t, cursor, 100)
	changes = slices.DeleteFunc(changes, func(change *pb.Payment) bool { return change.GetKind() != pb.PaymentKind_duplicate })
	require.Len(t, changes, 1)
	laterID, earlierID := changes[0].GetId(), changes[0].GetRelatedId()
	require.ElementsMatch(t, []string{"us.crossed", "eu.crossed"}, []string{laterID, earlierID})
	require.Contains(t, c.runCommandLine(t, "payment "+accountID+" "+laterID), "DUPLICATE OF\n"+earlierID)
	require.Contains(t, c.runCommandLine(t, "payment "+accountID+" ap.crossed --match-any-region"), earlierID)
}
