package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousFileOpensNothing(t *testing.T) {
	const joinedExport = "\uFEFF" + plainHeader + "us.b,USD,0\n"
	for name, test := range map[string]struct {
		text, expectedError string
		count               *int
		totals              []string
	}{
		"unknown columns": {
			text:          addColumn("dr_cr,post_no_debit") + "us.x2,USD,5000,DR,Y\n",
			expectedError: `--ignore-column "dr_cr" --ignore-column "post_no_debit"`,
		},
		"unknown column in a joined export": {text: plainHeader + "us.a,USD,1\n\uFEFF" + addColumn("sign"), expectedError: `--ignore-column "sign"`},
		"unnamed column before the balance": {
			text: "id,currency,,opening_balance\nus.a,USD,DR,5000\n", expectedError: `line 2, column 3: "DR" is in a column without a header`,
		},
		"unit in a column name": {text: "id,currency,opening_balance ($)\nus.a,USD,12\n", expectedError: `no column "opening_balance"`},
		"unknown currency":      {text: plainHeader + "us.a,USD,1\nus.b,uds,1\n", expectedError: "--allow-currency UDS"},
		"unknown currency with its total": {
			text: plainHeader + "us.a,UDS,1\n", totals: []string{"UDS=1"}, expectedError: "line 2, column 2: currency is \"UDS\"",
		},

		"truncated amount":              {text: plainHeader + "us.a,USD,12", expectedError: "line 2, column 3: the line has no line break, so the file may be truncated"},
		"truncated amount with a count": {text: plainHeader + "us.a,USD,12", count: new(1), expectedError: "--expect-total"},
		"truncated before a complete export": {
			text: plainHeader + "us.a,USD,12\uFEFF" + plainHeader + `us.b,USD,"1"`, expectedError: "line 2, column 3: the line has no line break",
		},
		"truncated after the header": {text: "id,currency,opening_balance", expectedError: "line 1, column 3: the line has no line break"},
		"truncated first export":     {text: plainHeader + "us.a,USD,12" + joinedExport, expectedError: "line 2, column 3: the line has no line break"},
		"truncated ID": {
			text: "currency,opening_balance,id\nUSD,12,us.a", totals: []string{"USD=12"}, expectedError: "line 2, column 3: id is \"us.a\" and has no line break",
		},
		"truncated reference": {
			text: addColumn("reference") + "us.a,USD,12,Car", totals: []string{"USD=12"}, expectedError: "line 2, column 4: reference is \"Car\" and has no",
		},

		"byte order mark in an amount": {text: plainHeader + "us.a,USD,12\uFEFF50\n" + joinedExport, expectedError: "line 2 has a byte order mark"},
		"byte order mark in an amount with a total": {
			text: plainHeader + "us.a,USD,12\uFEFF50\n" + joinedExport, totals: []string{"USD=12"}, expectedError: "line 2 has a byte order mark",
		},
		"header with an unclosed quote":       {text: addColumn(`"note`) + "us.a,USD,1\n", expectedError: "line 1: the header is not valid CSV"},
		"upper-case account above the header": {text: "US.A,USD,1\n" + plainHeader, expectedError: "before the account on line 1"},

		"upper-case metadata column":  {text: addColumn("METADATA.OPENED") + "us.a,USD,1,x\n", expectedError: `"metadata.opened" or "metadata.OPENED"`},
		"capitalized metadata column": {text: addColumn("Metadata.Opened") + "us.a,USD,1,x\n", expectedError: `"metadata.opened" or "metadata.Opened"`},
		"metadata column in two cases": {
			text: addColumn("metadata.opened,metadata.OPENED") + "us.a,USD,1,x,y\n", expectedError: `the column "metadata.OPENED" twice`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			options, ledger := newImportOptions(t, test.text)
			balances, err := ParseBalances(test.totals)
			require.NoError(t, err)
			options.ControlTotals = ControlTotals{test.count, balances}
			_, err = Run(t.Context(), options)
			require.ErrorContains(t, err, test.expectedError)
			require.Zero(t, ledger.countAccounts())
		})
	}
}

func TestOptionsResolveAmbiguities(t *testing.T) {
	options, ledger := newImportOptions(t, addColumn("METADATA.OPENED,\"Debit or\ncredit\"")+"us.a,PTS,5,2020,CR\nus.b,USD,12,2021,CR")
	options.IgnoredColumns, options.AllowedCurrencies = []string{"metadata.opened", "Debit or credit"}, []string{"pts"}
	var err error
	options.ControlTotals.Balances, err = ParseBalances([]string{"PTS=5", "USD=12"})
	require.NoError(t, err)
	_, err = Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, 2, ledger.countAccounts())
}

func TestCompleteLastCellNeedsNoLineBreak(t *testing.T) {
	for _, text := range []string{
		plainHeader + `us.a,USD,"12"`,
		"id,opening_balance,currency\nus.a,12,USD",
		addColumn("frozen") + "us.a,USD,12,no",
		addColumn("reference") + `us.a,USD,12,"Carol, Ltd"`,
		addColumn("metadata") + `us.a,USD,12,"{""a"":""b""}"`,
		addColumn("note") + "us.a,USD,12,ignored",
	} {
		options, ledger := newImportOptions(t, text)
		options.IgnoredColumns = []string{"note"}
		_, err := Run(t.Context(), options)
		require.NoError(t, err, text)
		require.Equal(t, 1, ledger.countAccounts())
	}
}

func TestUpperCaseMetadataPrefix(t *testing.T) {
	for header, expectedKey := range map[string]string{
		"ID,CURRENCY,OPENING_BALANCE,METADATA.TIER":       "tier",
		"id,currency,opening_balance,METADATA.tier":       "tier",
		"ID,CURRENCY,OPENING_BALANCE,METADATA.customerId": "customerId",
	} {
		rows, err := readAll(strings.NewReader(header + "\nus.a,USD,1,x\n"))
		require.NoError(t, err)
		require.Equal(t, map[string]string{expectedKey: "x"}, rows[0].Metadata)
	}
}
