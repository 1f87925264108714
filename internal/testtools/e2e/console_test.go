//go:build external

package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

var screenshotPath = flag.String("screenshot", "", "file to which TestConsoleScreenshot writes the console of a cluster under load")

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context

	mutex sync.Mutex
	// messages holds the page's exceptions, policy violations and other console output.
	messages []string
}

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	// The resolver rule keeps the browser from contacting any other host.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 900)), "this test needs chromium")
	b, messages := &browser{t: t, ctx: ctx}, chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			b.mutex.Lock()
			b.messages = append(b.messages, message.Text)
			b.mutex.Unlock()
		}
	}()
	return b
}

func runInBrowser[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, operationTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	require.NoError(b.t, err)
	return result
}

// enabledSuffix restricts a selector to the buttons that the console has not disabled.
const enabledSuffix = ":not([aria-disabled=true])"

func (b *browser) click(selector string) {
	b.t.Helper()
	runInBrowser(b, chromedp.Steps(chromedp.WaitVisible(chromedp.CSS(selector+enabledSuffix)), chromedp.Click(chromedp.CSS(selector))))
}

func (b *browser) setValue(selector, value string) {
	b.t.Helper()
	runInBrowser(b, chromedp.SetValue(chromedp.CSS(selector), value))
}

func (b *browser) countElements(selector string) int {
	return runInBrowser(b, chromedp.Evaluate[int](fmt.Sprintf("document.querySelectorAll(%q).length", selector)))
}

// These match a cluster and a region without a fault. On a saturated host, the console rightly reports slow nodes instead, which
// hide no other state. TestConsoleNamesASlowNode requires the exact texts.
const healthyPattern, readyPattern = "^(Healthy|Slow node)$", "^(Ready|Slow node)$"

// waitForText waits until the text of a visible element matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	expression := fmt.Sprintf("(element => element?.checkVisibility() ? element.textContent : '')(document.querySelector(%q))", selector)
	var text string
	defer func() {
		if b.t.Failed() {
			b.t.Logf("%s has the text %q; the page logged %q", selector, text, b.listProblems())
		}
	}()
	waitUntil(b.t, selector+" matches "+pattern, func() bool {
		text = runInBrowser(b, chromedp.Evaluate[string](expression))
		return regexp.MustCompile(pattern).MatchString(text)
	})
}

// listProblems leaves out the browser's notes on HTTP status codes, such as that of a refusal.
func (b *browser) listProblems() (problems []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, message := range b.messages {
		if !strings.Contains(message, "the server responded with a status of") {
			problems = append(problems, message)
		}
	}
	return problems
}

// openDevConsole opens the URL that dev printed.
func (b *browser) openDevConsole(cluster *devCluster) {
	var match [][]byte
	waitUntil(b.t, "dev prints the console's URL", func() bool {
		output, err := os.ReadFile(filepath.Join(cluster.directory, "dev.log"))
		require.NoError(b.t, err)
		match = regexp.MustCompile(`Web console: (\S+)\n`).FindSubmatch(output)
		return match != nil
	})
	runInBrowser(b, chromedp.Steps(chromedp.Navigate(string(match[1])), chromedp.WaitVisible(chromedp.CSS("#dev-send"))))
}

func TestDevConsolePaysAndPartitions(t *testing.T) {
	cluster, b := getSharedCluster(t), startBrowser(t)
	b.openDevConsole(cluster)
	require.NotContains(t, runInBrowser(b, chromedp.Location()), "token")
	b.waitForText("#health", healthyPattern)
	require.Equal(t, 10, b.countElements("#topology .direct"))
	require.Equal(t, 25, b.countElements("#shards .leader"))

	payer := newID("us")
	b.setValue("#dev-from", payer)
	b.setValue("#dev-to", newID("eu"))
	b.click("#dev-open")
	b.waitForText("#account-balance", `^\$1,000\.00$`)
	b.setValue("#dev-amount", "60000")
	b.click("#dev-send")
	b.waitForText("#dev-result", "Confirmed .* after waiting for another region")
	b.waitForText("#account-balance", `^\$400\.00$`)
	b.waitForText("#entries", `transfer.*-\$600\.00.*opening`)
	b.waitForText("#rights", `us\$[\d.]+eu\$`)

	b.click(`[data-region="af"] circle`)
	b.waitForText("#health", "Partitioned")
	waitUntil(t, "four links are unreachable", func() bool { return b.countElements("#topology .unreachable") == 4 })
	b.setValue("#dev-amount", "40001")
	b.click("#dev-send")
	b.waitForText("#dev-result", "Refused .* rights_unavailable")
	b.waitForText("#account-message", "^Stale: af is .* behind us, eu, sa, ap,")
	b.waitForText(getRegionCell("eu", "data"), "^Stale: .* behind af$")
	b.click("#dev-heal")
	b.waitForText("#health", healthyPattern)
	b.click(`[data-link="us eu"] text`)
	b.waitForText(`[data-link="us eu"]`, "relayed")
	b.click("#dev-heal")
	b.waitForText("#health", healthyPattern)
	require.Empty(t, b.listProblems())
}

func TestNodeConsoleShowsDataAsText(t *testing.T) {
	const markup = `<img src="/injected" onerror="console.error('injected')"><b>bold</b>`
	cluster, b, accountID := getSharedCluster(t), startBrowser(t), newID("us")
	post := func(path string, body jsonObject) {
		response := cluster.sendHTTP(t, httpRequest{region: "us", path: path, body: body})
		require.Equal(t, "confirmed", response.body["status"], response.body)
	}
	post("/v1/accounts", jsonObject{
		"id": accountID, "currency": "JPY", "opening_balance": "9007199254740993", "metadata": jsonObject{"note": markup},
	})
	post("/v1/accounts/"+accountID+"/deposits", jsonObject{
		"id": newID("us"), "amount": "2", "reference": "<i>reference</i>", "metadata": jsonObject{"note": markup},
	})

	runInBrowser(b, chromedp.Navigate(cluster.endpoints.Regions["us"].Nodes[0].HTTP))
	b.setValue("#token", "wrong")
	b.click("#sign-in button")
	b.waitForText("#sign-in-error", "unknown token")
	readToken, err := os.ReadFile(filepath.Join(cluster.directory, "credentials", "read.token"))
	require.NoError(t, err)
	b.setValue("#token", strings.TrimSpace(string(readToken)))
	b.click("#sign-in button")
	b.waitForText("#summary", "15 of 15 nodes ready")

	b.setValue("#account-id", "<b>bold</b>")
	b.click("#account-form button")
	b.waitForText("#account-message", "bold")
	b.setValue("#account-id", accountID)
	b.click("#account-form button")
	b.waitForText("#account-balance", "^¥9,007,199,254,740,995$")
	b.waitForText("#account-details", regexp.QuoteMeta(markup))
	b.waitForText("#entries", regexp.QuoteMeta("<i>reference</i> note: "+markup))
	require.Zero(t, b.countElements("main img, main b, #entries i, #dev-controls, #dev-faults"))

	waitUntil(t, "the account is listed as hot", func() bool {
		post("/v1/accounts/"+accountID+"/withdrawals", jsonObject{"id": newID("us"), "amount": "1"})
		return b.countElements(fmt.Sprintf("#hot-accounts [data-account=%q]", accountID)) == 1
	})
	b.waitForText("#figure-confirmed", "[1-9]")
	b.waitForText("#figure-latency", `\d m?s`)
	require.Empty(t, b.listProblems())
}

// TestConsoleScreenshot regenerates docs/console.png.
func TestConsoleScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("the flag -screenshot is not set")
	}
	cluster, b := getSharedCluster(t), startBrowser(t)
	bench := newCommand(t, "bench", "--endpoints", filepath.Join(cluster.directory, "endpoints.json"),
		"--workload", "peak", "--accounts", "100000", "--rate", "2000", "--duration", "90s")
	require.NoError(t, bench.Start())
	defer func() { _, _ = bench.Process.Kill(), bench.Wait() }()
	b.openDevConsole(cluster)
	b.waitForText("#hot-accounts", `\d`)
	runInBrowser(b, chromedp.Steps(chromedp.Sleep(5*time.Second), chromedp.Reload(), chromedp.WaitVisible(chromedp.CSS("#dev-send"))))
	b.click("#dev-open")
	b.waitForText("#account-balance", `1,000`)
	for _, payment := range [][2]string{{"us", "1250"}, {"eu", "8990"}, {"ap", "4500"}, {"af", "40000"}} {
		b.setValue("#dev-region", payment[0])
		b.setValue("#dev-amount", payment[1])
		b.click("#dev-send")
		runInBrowser(b, chromedp.Sleep(5*time.Second))
	}
	b.click("#entries [data-payment]")
	b.waitForText("#payment-outcome", "confirmed")
	b.click(`[data-link="us sa"] text`)
	defer cluster.applyFault(t, "heal")
	runInBrowser(b, chromedp.Steps(chromedp.MouseEvent("mouseMoved", 0, 0), chromedp.Sleep(8*time.Second)))
	require.NoError(t, os.WriteFile(*screenshotPath, runInBrowser(b, chromedp.FullScreenshot(100)), 0o600))
}
