//go:build external

package e2e

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

//go:embed testdata/intercept_fetch.js
var interceptFetchScript string

func (b *browser) runScript(script string) {
	b.t.Helper()
	runInBrowser(b, chromedp.Evaluate[bool](script+"; true"))
}

func (b *browser) isVisible(selector string) bool {
	return runInBrowser(b, chromedp.Evaluate[bool](fmt.Sprintf("document.querySelector(%q).checkVisibility()", selector)))
}

func (b *browser) showAccount(accountID string) {
	b.t.Helper()
	b.setValue("#account-id", accountID)
	b.click("#account-form button")
}

// saveScreenshot writes a file that `go test -artifacts` keeps.
func (b *browser) saveScreenshot(name string) {
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), runInBrowser(b, chromedp.FullScreenshot(100)), 0o600))
}

// listClippedTexts returns the texts of the elements that extend beyond the right edge of their scroll container or card.
func (b *browser) listClippedTexts(selector string) []string {
	return runInBrowser(b, chromedp.Evaluate[[]string](fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((element) => {
		const container = element.closest('.scroll, .card');
		return element.getBoundingClientRect().right > container.getBoundingClientRect().left + container.clientWidth + 1;
	}).map((element) => element.textContent)`, selector)))
}

func getRegionCell(region, column string) string {
	return fmt.Sprintf("[data-rates=%q] [data-column=%q]", region, column)
}

// openTLSConsole signs in to the first node's console, in a browser that trusts only the key that the cluster's authority certified for it.
func openTLSConsole(t *testing.T, d *deployment) *browser {
	url := d.endpoints.Regions["us"].Nodes[0].HTTP
	response, err := d.httpClient.Get(url + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	keyHash := sha256.Sum256(response.TLS.PeerCertificates[0].RawSubjectPublicKeyInfo)
	b := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	runInBrowser(b, chromedp.Steps(chromedp.Navigate(url), chromedp.WaitVisible(chromedp.CSS("#token"))))
	b.setValue("#token", d.endpoints.Token)
	b.click("#sign-in button")
	b.waitForText("#summary", "3 of 3 nodes ready")
	b.runScript(interceptFetchScript)
	t.Cleanup(func() { require.Empty(t, b.listProblems()) })
	return b
}

func TestConsoleOverTLS(t *testing.T) {
	d := startDeployment(t)
	ledger, err := client.New(d.endpoints, client.Options{Region: "us", Timeout: operationTimeout})
	require.NoError(t, err)
	defer ledger.Close()
	openAccount := func(t *testing.T, currency string, balance int64) string {
		id := newID("us")
		_, err := ledger.CreateAccount(newContext(t), id, currency, balance)
		require.NoError(t, err)
		return id
	}

	t.Run("ISO 4217 exponents", func(t *testing.T) {
		b := openTLSConsole(t, d)
		for currency, expected := range map[string]string{
			"HUF": "1,234.56", "IDR": "1,234.56", "COP": "1,234.56", "USD": "1,234.56", "IQD": "123.456", "CLF": "12.3456",
			"JPY": "123,456", "XAU": "123,456", "PTS": "123,456",
		} {
			b.showAccount(openAccount(t, currency, 123456))
			for _, selector := range []string{"#account-balance", "#rights .number", "#entries .number"} {
				b.waitForText(selector, `^\D+`+regexp.QuoteMeta(expected)+"$")
			}
		}
	})

	t.Run("long IDs do not clip numbers", func(t *testing.T) {
		b, payerID, payeeID := openTLSConsole(t, d), "us."+strings.Repeat("M", 64), "us."+strings.Repeat("W", 64)
		for _, id := range []string{payerID, payeeID} {
			_, err := ledger.CreateAccount(newContext(t), id, "USD", math.MaxInt64)
			require.NoError(t, err)
		}
		b.showAccount(payerID)
		for _, width := range []int64{1280, 960, 375} {
			runInBrowser(b, chromedp.EmulateViewport(width, 900))
			waitUntil(t, "the payer is listed as hot", func() bool {
				_, err := ledger.Transfer(newContext(t), payerID, payeeID, 123450, client.WithReference("Invoice 17"))
				require.NoError(t, err)
				return b.countElements("#hot-accounts [data-account]") > 0
			})
			b.waitForText("#entries .number", `^-\$1,234\.50$`)
			b.saveScreenshot(fmt.Sprint("console-", width))
			require.Empty(t, b.listClippedTexts("#account .number, #hot-accounts .number"), "width %d", width)
		}
	})

	t.Run("pending lookup", func(t *testing.T) {
		b, firstID, delayedID := openTLSConsole(t, d), openAccount(t, "USD", 100), openAccount(t, "USD", 200)
		b.showAccount(firstID)
		b.waitForText("#account-balance", `^\$1\.00$`)
		b.runScript(fmt.Sprintf("faults.delayedPattern = %q", delayedID))
		b.showAccount(delayedID)
		require.False(t, b.isVisible("#account-balance"))
		b.waitForText("#account-message", "Loading "+delayedID)
		b.runScript("removeFaults()")
		b.waitForText("#account-balance", `^\$2\.00$`)
		b.waitForText("#account-name", "^"+delayedID+"$")
	})

	t.Run("frozen account", func(t *testing.T) {
		b, id := openTLSConsole(t, d), openAccount(t, "HUF", 123456)
		_, err := ledger.FreezeAccount(newContext(t), id, client.WithID("us.court"), client.WithReference("<b>order</b> 17"))
		require.NoError(t, err)
		_, err = ledger.FreezeAccount(newContext(t), id, client.WithID("us.card"))
		require.NoError(t, err)
		b.showAccount(id)
		b.waitForText("#account-frozen", "Frozen")
		b.waitForText("#account-freezes", `^us\.court [-\d]+ [:\d]+ UTC <b>order</b> 17\s*us\.card `)
		b.saveScreenshot("console")
		_, err = ledger.UnfreezeAccount(newContext(t), id, client.WithFreezeID("us.court"))
		require.NoError(t, err)
		b.waitForText("#account-freezes", `^us\.card `)
		_, err = ledger.UnfreezeAccount(newContext(t), id)
		require.NoError(t, err)
		waitUntil(t, "the account is shown as not frozen", func() bool { return b.isVisible("#account") && !b.isVisible("#account-frozen") })
	})

	t.Run("closed account", func(t *testing.T) {
		b, id, successorID := openTLSConsole(t, d), openAccount(t, "USD", 500), openAccount(t, "USD", 0)
		_, err := ledger.CloseAccount(newContext(t), id, successorID, client.WithID("us.closure"))
		require.NoError(t, err)
		b.showAccount(id)
		b.waitForText("#account-closed", "Closed")
		b.waitForText("#account-details", `(?s)us\.closure.*successor\s*`+regexp.QuoteMeta(successorID)+`\s*applied in\s*us`)
		b.waitForText("#account-balance", `^\$0\.00$`)
		b.waitForText("#entries", `transfer us\.forward~\d+ of us\.closure`)
		b.runScript(`document.querySelector('#entries [data-payment^="us.forward"]').click()`)
		b.waitForText("#payment-details", `closure\s*us\.closure`)
		b.runScript(`document.querySelector('#account-details [data-payment]').click()`)
		b.waitForText("#payment-details", `successor\s*`+regexp.QuoteMeta(successorID))
	})

	t.Run("newest entry first", func(t *testing.T) {
		b, id := openTLSConsole(t, d), openAccount(t, "JPY", 1)
		for amount := int64(2); amount <= 205; amount++ {
			_, err := ledger.Deposit(newContext(t), id, amount)
			require.NoError(t, err)
		}
		waitForPage := func(first, last int) {
			b.waitForText("#entries tr:first-child .number", fmt.Sprintf("^¥%d$", first))
			b.waitForText("#entries tr:last-child .number", fmt.Sprintf("^¥%d$", last))
			require.Equal(t, first-last+1, b.countElements("#entries tr"))
		}
		b.showAccount(id)
		waitForPage(205, 106)
		_, err := ledger.Deposit(newContext(t), id, 206)
		require.NoError(t, err)
		waitForPage(206, 107)
		b.click("#older-entries")
		waitForPage(106, 7)
		b.click("#older-entries")
		waitForPage(6, 1)
		require.Zero(t, b.countElements("#older-entries"+enabledSuffix))
		b.click("#newer-entries")
		waitForPage(106, 7)
	})

	for _, fault := range []string{"lostPattern", "delayedPattern"} {
		t.Run("stale data with "+fault, func(t *testing.T) {
			b := openTLSConsole(t, d)
			b.showAccount(openAccount(t, "USD", 100))
			b.waitForText("#account-balance", `^\$1\.00$`)
			b.runScript("faults." + fault + " = '/'")
			b.waitForText("#staleness", "^Stale: last updated .* ago")
			b.waitForText("#account-message", "^Stale: last updated .* ago")
			b.waitForText("#health", "No answer")
			b.waitForText("#figure-confirmed", "^–$")
			b.saveScreenshot("console")
			b.runScript("removeFaults()")
			b.waitForText("#health", healthyPattern)
			waitUntil(t, "nothing is marked as stale", func() bool { return b.countElements(".stale") == 0 })
		})
	}
}

func TestConsoleSeparatesOutcomesByRegion(t *testing.T) {
	cluster, b, frozenID := getSharedCluster(t), startBrowser(t), newID("eu")
	cluster.requireConfirmed(t, httpRequest{region: "eu", path: "/v1/accounts", body: jsonObject{"id": frozenID, "currency": "USD"}})
	cluster.requireConfirmed(t, httpRequest{region: "eu", path: "/v1/accounts/" + frozenID + "/freezes", body: jsonObject{"id": newID("eu")}})
	cluster.waitForConvergence(t)
	cluster.applyFault(t, "kill us-2")
	cluster.applyFault(t, "kill us-3")

	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	stopLoad := func() { cancel(); senders.Wait() }
	defer stopLoad()
	for region, send := range map[string]func(*client.Client){
		"us": func(ledger *client.Client) { _, _ = ledger.Deposit(ctx, frozenID, 1) },
		"eu": func(ledger *client.Client) { _, _ = ledger.Deposit(ctx, frozenID, 1) },
		"sa": func(ledger *client.Client) { _, _ = ledger.Withdraw(ctx, frozenID, 1) },
	} {
		senders.Go(func() {
			for ctx.Err() == nil {
				send(cluster.clients[region])
			}
		})
	}
	b.openDevConsole(cluster)
	b.waitForText("#health", "^No majority in us$")
	b.waitForText(`[data-region="us"] .degraded`, "^No majority$")
	b.waitForText(getRegionCell("us", "state"), "^No majority$")
	b.waitForText(getRegionCell("eu", "state"), readyPattern)
	b.waitForText(getRegionCell("eu", "data"), "^Stale: .* behind us$")
	for outcome, expectedRegion := range map[string]string{"failed": "us", "confirmed": "eu", "refused": "sa"} {
		b.waitForText(getRegionCell(expectedRegion, outcome), "[1-9]")
		require.True(t, runInBrowser(b, chromedp.Evaluate[bool](fmt.Sprintf("document.querySelector(%q).textContent === document.querySelector(%q).textContent",
			"#figure-"+outcome, getRegionCell(expectedRegion, outcome)))), "the %s total differs from the rate in %s", outcome, expectedRegion)
		for _, region := range regions {
			if region != expectedRegion {
				b.waitForText(getRegionCell(region, outcome), "^0$")
			}
		}
	}
	b.saveScreenshot("console")
	stopLoad()

	cluster.applyFault(t, "kill us-1")
	b.waitForText(getRegionCell("us", "state"), "^No answer$")
	b.waitForText(getRegionCell("us", "failed"), "^–$")
	b.saveScreenshot("region-down")
	b.waitForText("#health.bad", "^No answer in us$")
	b.waitForText("#figure-failed.bad", "^Unknown$")
	b.waitForText("#figure-on-time", "^–$")
	b.waitForText("#figures-note", "^Incomplete: no answer from us-1, us-2, us-3$")
	cluster.applyFault(t, "start us-1")
	cluster.applyFault(t, "start us-2")
	b.waitForText(getRegionCell("us", "state"), "^Degraded$")
	cluster.applyFault(t, "start us-3")
	b.waitForText("#health", healthyPattern)
	b.waitForText("#figure-failed", `^\d`)
	b.waitForText("#figures-note", "at all nodes$")
	cluster.waitForConvergence(t)
	require.Empty(t, b.listProblems())
}

// openPaymentControls returns a dev console whose form pays $1 in us, from a new account with $1,000.
func openPaymentControls(t *testing.T) (b *browser, payerID string) {
	cluster := getSharedCluster(t)
	b, payerID = startBrowser(t), newID("us")
	b.openDevConsole(cluster)
	b.runScript(interceptFetchScript)
	for selector, value := range map[string]string{"#dev-from": payerID, "#dev-to": newID("us"), "#dev-amount": "100", "#dev-region": "us"} {
		b.setValue(selector, value)
	}
	b.click("#dev-open")
	b.waitForText("#account-balance", `^\$1,000\.00$`)
	t.Cleanup(func() { require.Empty(t, b.listProblems()) })
	return b, payerID
}

func TestDevConsoleDoubleClickPaysOnce(t *testing.T) {
	b, _ := openPaymentControls(t)
	countPayments := func() int { return runInBrowser(b, chromedp.Evaluate[int]("new Set(faults.transferIds).size")) }
	b.click("#dev-send")
	b.waitForText("#account-balance", `^\$999\.00$`)
	// The second click of a double click arrives after the confirmation.
	runInBrowser(b, chromedp.WaitVisible(chromedp.CSS("#dev-send"+enabledSuffix)))
	center := runInBrowser(b, chromedp.Evaluate[[]float64](
		"(box => [box.x + box.width / 2, box.y + box.height / 2])(document.querySelector('#dev-send').getBoundingClientRect())"))
	runInBrowser(b, chromedp.MouseClickXY(center[0], center[1], chromedp.ClickCount(2)))
	require.Equal(t, 1, countPayments())

	runInBrowser(b, chromedp.MouseClickXY(center[0], center[1]))
	b.waitForText("#account-balance", `^\$998\.00$`)
	require.Equal(t, 2, countPayments())
}

func TestDevConsoleShowsLostAnswerAsUnknown(t *testing.T) {
	b, payerID := openPaymentControls(t)
	b.runScript("faults.lostPattern = '/transfers'")
	b.click("#dev-send")
	b.waitForText("#dev-result.warning", "^Outcome unknown")
	b.waitForText("#account-balance", `^\$999\.00$`)
	b.runScript("removeFaults()")

	// Neither another payment in between nor another region changes the ID of the retry.
	b.setValue("#dev-amount", "1000")
	b.click("#dev-send")
	b.waitForText("#account-balance", `^\$989\.00$`)
	b.setValue("#dev-amount", "100")
	b.setValue("#dev-region", "eu")
	b.click("#dev-send")
	b.waitForText("#dev-result", `^Repeat of us\.\S+, not a new payment\. It is confirmed, and was paid once\.$`)
	ids := runInBrowser(b, chromedp.Evaluate[[]string]("faults.transferIds"))
	require.Equal(t, []string{ids[0], ids[1], ids[0]}, ids)
	getSharedCluster(t).requireBalances(t, map[string]int64{payerID: 98900})
}

func TestDevConsoleReportsExistingAccounts(t *testing.T) {
	b, payerID := openPaymentControls(t)
	b.waitForText("#dev-result", "^Opened "+payerID)
	otherBodyID := newID("eu")
	getSharedCluster(t).requireConfirmed(t, httpRequest{region: "eu", path: "/v1/accounts", body: jsonObject{"id": otherBodyID, "currency": "EUR"}})
	for _, existingID := range []string{payerID, otherBodyID} {
		payeeID := newID("eu")
		b.setValue("#dev-from", existingID)
		b.setValue("#dev-to", payeeID)
		b.click("#dev-open")
		b.waitForText("#dev-result", fmt.Sprintf(`^%s already exists, and is unchanged\. Opened %s\.$`, existingID, payeeID))
	}
}
