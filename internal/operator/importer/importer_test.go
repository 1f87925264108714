package importer

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
)

// scriptedLedger opens accounts, except for deniedID.
type scriptedLedger struct {
	mutex    sync.Mutex
	opened   map[string]bool
	deniedID string
}

func (l *scriptedLedger) reset(opened map[string]bool, deniedID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.opened, l.deniedID = opened, deniedID
}

func (l *scriptedLedger) countAccounts() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.opened)
}

func (l *scriptedLedger) handleOperation(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opening := operation.GetCreateAccount()
	if opening.GetId() == l.deniedID {
		return clienttest.NewErrorResult(codes.PermissionDenied, "scripted failure")
	}
	l.opened[opening.GetId()] = true
	return clienttest.Confirm(batch, operation)
}

func newImportOptions(t *testing.T, text string) (Options, *scriptedLedger) {
	ledger := &scriptedLedger{opened: map[string]bool{}}
	return Options{
		Input: strings.NewReader(text), Timeout: time.Minute,
		Endpoints: clienttest.StartNodes(t, "us", &clienttest.Node{Name: "us-1", HandleOperation: ledger.handleOperation}),
	}, ledger
}

func TestRepeatedImportOpensAccountsThatARestoreLost(t *testing.T) {
	const rowCount, failedRow = 3 * batchSize, batchSize + 5
	text := []byte(plainHeader)
	for index := range rowCount {
		text = fmt.Appendf(text, "us.a%d,USD,1\n", index)
	}
	options, ledger := newImportOptions(t, string(text))
	ledger.reset(map[string]bool{}, fmt.Sprint("us.a", failedRow))
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, fmt.Sprintf("line %d:", failedRow+2))
	require.ErrorContains(t, err, "run the same command")

	// Shards lose different suffixes of their history, so the last confirmed account can survive alone.
	ledger.reset(map[string]bool{fmt.Sprint("us.a", failedRow-1): true}, "")
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, rowCount, result.ConfirmedCount)
	require.Equal(t, rowCount, ledger.countAccounts())
}

func TestInvalidFileOpensNothing(t *testing.T) {
	options, ledger := newImportOptions(t, plainHeader+"us.a,USD,1\nus.b,USD,2\nus.b,USD,2\nus.a,USD,3\nus.c,USD,0.5\n")
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "2 invalid rows:\nline 5, column 1: line 2 has the id \"us.a\" with other values\n"+
		"line 6, column 3:")
	require.Empty(t, ledger.opened)
}

func TestRepeatedIDMustHaveTheSameOptionalColumns(t *testing.T) {
	for _, column := range []string{"frozen", "reference", "metadata.key"} {
		options, ledger := newImportOptions(t, addColumn(column)+"us.a,USD,1,\nus.a,USD,1,true\n")
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, `line 3, column 1: line 2 has the id "us.a" with other values`)
		require.Empty(t, ledger.opened)
	}
}

func TestTotalsCountEachAccountOnce(t *testing.T) {
	options, ledger := newImportOptions(t, addColumn("frozen")+"us.a,HUF,123456,1\nus.b,IQD,5,0\nus.a,HUF,123456,1\nus.a,HUF,123456,1\n"+
		"us.c,JPY,9223372036854775807,0\nus.d,JPY,9223372036854775807,1\n")
	options.CheckOnly = true
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, Result{RowCount: 6, AccountCount: 4, Seconds: result.Seconds, Totals: []CurrencyTotal{
		{"HUF", 1, 1, "123456", "1234.56"}, {"IQD", 1, 0, "5", "0.005"}, {"JPY", 2, 1, "18446744073709551614", "18446744073709551614"},
	}}, result)
	require.Empty(t, ledger.opened)
}

func TestWholeFileIsCheckedBeforeAnyOpening(t *testing.T) {
	const complete = plainHeader + "us.a,EUR,7\nus.b,USD,125000\n"
	totals, splitAmount := []string{"usd=125000", "EUR=7"}, addColumn("reference")+"us.a,USD,1,250\n"
	for name, test := range map[string]struct {
		text, expectedError    string
		count                  *int
		totals, ignoredColumns []string
	}{
		"complete":          {text: complete, count: new(2), totals: totals},
		"truncated amount":  {text: strings.TrimSuffix(complete, "5000\n"), totals: totals, expectedError: "the USD total is 12 minor units, expected 125000"},
		"missing currency":  {text: plainHeader + "us.a,EUR,7\n", totals: totals, expectedError: "the USD total is 0 minor units, expected 125000"},
		"unlisted currency": {text: complete, totals: totals[:1], expectedError: "the EUR total is 7 minor units, and no --expect-total"},
		"other count":       {text: complete, count: new(0), expectedError: "the account count is 2, expected 0"},

		"split amount":                {text: splitAmount + "us.b,USD,900,north\n", expectedError: "line 2, column 3: 1,250 is either one amount"},
		"decimal comma":               {text: addColumn("reference") + "us.a,EUR,1200,5\nus.b,EUR,7,x\n", expectedError: "line 2, column 3: 1200,5 is either one amount"},
		"decimal comma beside groups": {text: addColumn("reference") + "us.b,USD,\"9000\",251\nus.c,USD,12,50\n", expectedError: "12,50 is either one amount"},
		"decimals with a total":       {text: addColumn("reference") + "us.a,EUR,12,50\nus.b,EUR,7,x\n", totals: []string{"EUR=19"}},
		"column of digit groups":      {text: splitAmount + "us.b,USD,9000,251\n", expectedError: "1,250 is either one amount"},
		"three decimals":              {text: addColumn("reference") + "us.a,TND,1250,500\n", expectedError: "1250,500 is either one amount"},
		"four decimals":               {text: addColumn("reference") + "us.a,EUR,12,5000\n", expectedError: "12,5000 is either one amount"},
		"trailing space":              {text: addColumn("reference") + "us.a,USD,1,250 \n", expectedError: "is either one amount"},
		"currency sign":               {text: addColumn("reference") + "us.a,EUR,12,50 €\n", expectedError: "is either one amount"},
		"trailing minus":              {text: addColumn("reference") + "us.a,USD,1,250.00-\n", expectedError: "is either one amount"},
		"exponent":                    {text: addColumn("reference") + "us.a,EUR,1,25E+11\n", expectedError: "is either one amount"},
		"date and UUID":               {text: addColumn("reference") + "us.a,EUR,1,2020-01-31\nus.b,EUR,1,550e8400-e29b-41d4-a716-446655440000\n"},
		"digit group with a total":    {text: splitAmount + "us.b,USD,2,251\n", totals: []string{"USD=3"}},
		"digit group after quotes":    {text: addColumn("reference") + "us.a,USD,\"1\",250\nus.b,USD,2,\n"},
		"explicitly ignored columns": {
			text:           addColumn("Was Frozen,status,metadata") + "us.a,USD,1,x,frozen,x\nus.b,USD,1,,,\n",
			ignoredColumns: []string{"was_frozen", "status", "metadata"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, ledger := newImportOptions(t, test.text)
			balances, err := ParseBalances(test.totals)
			require.NoError(t, err)
			options.ControlTotals, options.IgnoredColumns = ControlTotals{test.count, balances}, test.ignoredColumns
			if _, err = Run(t.Context(), options); test.expectedError == "" {
				require.NoError(t, err)
				require.Equal(t, 2, ledger.countAccounts())
			} else {
				require.ErrorContains(t, err, test.expectedError)
				require.Zero(t, ledger.countAccounts())
			}
		})
	}
}

func TestInvalidControlTotals(t *testing.T) {
	for _, values := range []string{"USD", "USD=12.50", "USD=1,250", "USD=-1", "US=1", "125", "USD=1 usd=1"} {
		_, err := ParseBalances(strings.Fields(values))
		require.ErrorContains(t, err, "--expect-total", values)
	}
}

// replacedFile has the content replacement once it has been read to its end.
type replacedFile struct {
	*strings.Reader
	replacement string
}

func (f replacedFile) Read(buffer []byte) (int, error) {
	count, err := f.Reader.Read(buffer)
	if err == io.EOF {
		f.Reset(f.replacement)
	}
	return count, err
}

func TestRowsThatChangedAfterTheCheckAreNotOpened(t *testing.T) {
	const checked = plainHeader + "us.a,USD,12\n"
	for _, replacement := range []string{plainHeader + "us.a,USD,125000\n", checked + "us.b,USD,1\n", plainHeader} {
		options, ledger := newImportOptions(t, "")
		options.Input = replacedFile{strings.NewReader(checked), replacement}
		_, err := Run(t.Context(), options)
		require.ErrorIs(t, err, errFileChanged)
		require.Zero(t, ledger.countAccounts())
	}
}
