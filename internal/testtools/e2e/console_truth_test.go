//go:build external

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/timing"
)

func (c *devCluster) isolateRegion(t *testing.T, region string) (heal func()) {
	c.waitForConvergence(t)
	c.applyFault(t, "isolate "+region)
	return func() {
		c.applyFault(t, "heal")
		c.waitForConvergence(t)
	}
}

func TestConsoleIsTruthfulDuringAPartition(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	payer, shop, frozen := c.openAccount(t, "us", 150000), c.openAccount(t, "ap", 0), c.openAccount(t, "us", 150000)
	_, err := c.clients["ap"].Transfer(ctx, payer, shop, 100, client.WithID("ap.order"))
	require.NoError(t, err)
	_, err = c.clients["ap"].CreateHold(ctx, payer, shop, 100, time.Hour, client.WithID("ap.hold"))
	require.NoError(t, err)
	defer c.isolateRegion(t, "ap")()
	_, err = c.clients["ap"].CaptureHold(ctx, payer, "ap.hold", 100)
	require.NoError(t, err)
	_, err = c.clients["ap"].Refund(ctx, shop, payer, "ap.order", 100)
	require.NoError(t, err)
	_, err = c.clients["us"].Withdraw(ctx, payer, 149000, client.WithID("us.large"))
	require.ErrorIs(t, err, client.ErrRefused)
	_, err = c.clients["us"].FreezeAccount(ctx, frozen)
	require.NoError(t, err)

	t.Run("a refusal states no shortfall", func(t *testing.T) {
		b := openNodeConsole(t, c, "payer="+payer+"&payment=us.large")
		b.waitForText("#payment-outcome", `because us had only \$[\d,.]+ of the rights of `+payer+
			`, and could not borrow enough: either a region was unreachable, or the request was local_only\.$`)
	})
	t.Run("a payment is marked as stale", func(t *testing.T) {
		b := openNodeConsole(t, c, "payer="+payer+"&payment=ap.order")
		b.waitForText("#payment-message.warning", `^Read in us at .* Stale: us is .* behind ap,`)
	})
	t.Run("a hold is marked as stale", func(t *testing.T) {
		b := openNodeConsole(t, c, "payer="+payer+"&payment=ap.hold")
		b.waitForText("#payment-outcome", `It holds \$1\.00 until`)
		b.waitForText("#payment-message.warning", `^Read in us at .* Stale: us is .* behind ap,`)
	})
	t.Run("a freeze may not have arrived", func(t *testing.T) {
		b := openNodeConsole(t, c, "account="+frozen)
		b.waitForText("#account-message", `may lack the freeze, and still take debits\.$`)
	})
}

func TestConsoleMarksAShownPaymentOnceItsRegionLags(t *testing.T) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "us", 100)
	_, err := c.clients["us"].Deposit(newContext(t), accountID, 500, client.WithID("us.salary"))
	require.NoError(t, err)
	b := openNodeConsole(t, c, "payer="+accountID+"&payment=us.salary")
	b.waitForText("#payment-message", "^Read in us at ")
	defer c.isolateRegion(t, "ap")()
	b.waitForText("#payment-message.warning", `^Read in us at .* Stale: us is .* behind `)
}

func TestDevConsoleReadsInTheSelectedRegion(t *testing.T) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "us", 100)
	defer c.isolateRegion(t, "af")()
	_, err := c.clients["us"].Deposit(newContext(t), accountID, 500, client.WithID("us.salary"))
	require.NoError(t, err)
	b, _ := openPaymentControls(t)
	b.findPayment(accountID, "us.salary")
	b.waitForSentence("#payment-outcome", "The deposit of $5.00 was confirmed.")
	runInBrowser(b, chromedp.Reload())
	b.waitForText("#payment-message", "^Read in us at ")
	b.waitForSentence("#payment-outcome", "The deposit of $5.00 was confirmed.")
	b.setValue("#dev-view-region", "af")
	b.waitForText("#payment-message", `is unreachable\. Stale: af is `)
}

func TestDevConsoleOpensEachAccountInItsOwnRegion(t *testing.T) {
	c, b, payerID, payeeID := getSharedCluster(t), startBrowser(t), newID("us"), newID("eu")
	b.openDevConsole(c)
	defer c.isolateRegion(t, "af")()
	for selector, value := range map[string]string{"#dev-from": payerID, "#dev-to": payeeID, "#dev-region": "af"} {
		b.setValue(selector, value)
	}
	b.click("#dev-open")
	b.waitForSentence("#dev-result", "Opened "+payerID+". Opened "+payeeID+".")
}

func TestConsoleStatesAnAdjustedHoldsTotal(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	ledger, payer := c.clients["us"], c.openAccount(t, "us", 10000)
	requireConfirmed := func(_ any, err error) { require.NoError(t, err) }
	requireConfirmed(ledger.CreateHold(ctx, payer, c.openAccount(t, "us", 0), 10000, time.Hour, client.WithID("us.stay")))
	requireConfirmed(ledger.AdjustHold(ctx, payer, "us.stay", 5000))
	requireConfirmed(ledger.CaptureHold(ctx, payer, "us.stay", 3000))
	b := openNodeConsole(t, c, "payer="+payer+"&payment=us.stay")
	b.waitForSentence("#payment-outcome", "The hold of $100.00 was confirmed. Its total is now $50.00. It is captured: it paid $30.00, and released $20.00.")
}

func TestConsoleSeparatesUsersTextFromTheLedgers(t *testing.T) {
	c, accountID := getSharedCluster(t), newID("us")
	_, err := c.clients["us"].CreateAccount(newContext(t), accountID, "USD", 100,
		client.WithReference("a\u202eb"), client.WithMetadata(map[string]string{"available": "$9.00"}))
	require.NoError(t, err)
	b := openNodeConsole(t, c, "account="+accountID)
	b.waitForSentence("#account-details", "available$1.00held$0.00referencea<U+202E>bmetadataavailable: $9.00")
	b.waitForText("#entries", `a<U\+202E>b available: \$9\.00`)
}

func TestConsoleOmitsTheRatesOfAPausedRegion(t *testing.T) { requireOmittedRates(t, "pause", "resume") }

func TestConsoleOmitsTheRatesOfAKilledRegion(t *testing.T) { requireOmittedRates(t, "kill", "start") }

func requireOmittedRates(t *testing.T, fault, recovery string) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "af", 1_000_000_000)
	b := openNodeConsole(t, c, "")
	isListed := func() bool { return b.countElements(`#hot-accounts [data-account="`+accountID+`"]`) == 1 }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go timing.RunPeriodically(ctx, 10*time.Millisecond, func() { _, _ = c.clients["af"].Withdraw(ctx, accountID, 1) })
	waitUntil(t, "the account is among the hottest", isListed)
	c.applyRegionFault(t, fault, "af")
	cancel()
	b.waitForSentence("#health", "No answer in af")
	b.waitForText(getRegionCell("us", "data"), "^Stale: .* behind af$")
	require.False(t, isListed())
	c.applyRegionFault(t, recovery, "af")
	b.waitForText("#health", healthyPattern)
	c.waitForConvergence(t)
}

func TestDevConsoleMarksOnlyThePausedRegion(t *testing.T) {
	const observationTime = 10 * time.Second
	c, b := getSharedCluster(t), startBrowser(t)
	b.openDevConsole(c)
	c.applyRegionFault(t, "pause", "af")
	b.waitForSentence("#health", "No answer in af")
	for endTime := time.Now().Add(observationTime); time.Now().Before(endTime); time.Sleep(pollInterval) {
		require.NotEqual(t, "No answer", runInBrowser(b, chromedp.Evaluate[string]("document.getElementById('health').textContent")))
	}
	c.applyRegionFault(t, "resume", "af")
	b.waitForText("#health", healthyPattern)
	c.waitForConvergence(t)
}

func TestDevConsoleTellsTheStateOfAnUnansweredPayment(t *testing.T) {
	b, _ := openPaymentControls(t)
	sendWithoutAnswer := func(amount string) {
		b.setValue("#dev-amount", amount)
		b.runScript("faults.lostPattern = '/transfers'")
		b.click("#dev-send")
		b.waitForText("#dev-result.warning", "^Outcome unknown")
		b.runScript("removeFaults()")
	}
	sendWithoutAnswer("1.50")
	b.click("#dev-send")
	b.waitForText("#dev-result.bad", "^Not paid: invalid amount")
	sendWithoutAnswer("150")
	runInBrowser(b, chromedp.Reload())
	b.waitForText("#dev-result.warning", `^Outcome unknown\. Payment us\.\S+ of 150 minor units from us\.\S+ to us\.\S+ may have been made\. To`)
}
