package importer

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const plainHeader = "id,currency,opening_balance\n"

var testRegions = []string{"us", "eu"}

// readAll returns the rows without their line numbers.
func readAll(input io.Reader) (rows []Row, err error) {
	reader, err := NewReader(input, testRegions)
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); err == nil {
			rows = append(rows, Row{ID: row.ID, Currency: row.Currency, OpeningBalance: row.OpeningBalance})
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return rows, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const plain = plainHeader + "us.a,USD,9007199254740993\neu.b,EUR,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":            plain,
		"byte order mark":  "\uFEFF" + plain,
		"UTF-16 with tabs": utf16,
		"CRLF":             strings.ReplaceAll(plain, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(plain, "\n", "\r"),
		"semicolons":       "sep=;\n" + strings.ReplaceAll(plain, ",", ";"),
		"title":            "Accounts, as of \"January\n,,\n\n" + plain,
		"empty rows":       plainHeader + ",,\nus.a,USD,9007199254740993\n\n  \neu.b,EUR,0",
		"repeated header":  plainHeader + "us.a,USD,9007199254740993\n" + plainHeader + "eu.b,EUR,0\n",
		"header spelling":  "Opening Balance, Name, \"ID\",Currency,\n 9007199254740993 ,\"A, B\", us.a,usd,\n,,eu.b,EUR,\n",
	} {
		rows, err := readAll(strings.NewReader(text))
		require.NoError(t, err, name)
		require.Equal(t, []Row{{0, "us.a", "USD", 9007199254740993}, {0, "eu.b", "EUR", 0}}, rows, name)
	}
}

func TestErrorsNameLineAndColumn(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                 "found no header",
		"us.a,USD,1\n":                     "found no header",
		"title\nid,currency,balance\n":     `line 2: the header has no column "opening_balance"`,
		"id,ID,currency,opening_balance\n": `line 1: the header has the column "id" twice`,
		"title\n" + plainHeader + "\nus.a,USD,12.50":  `line 4, column 3: opening_balance is "12.50", expected a whole number of minor units`,
		"opening_balance;id;currency\n12,50;us.a;USD": `line 2, column 1: opening_balance is "12,50"`,
		plainHeader + "us.a,USD,1,250":                `line 2, column 4: "250" is in a column without a header`,
		plainHeader + "us.a,USD,9E+15":                `line 2, column 3: opening_balance is "9E+15"`,
		plainHeader + "us.a,USD,-1":                   `line 2, column 3: opening_balance is "-1"`,
		plainHeader + "us.a,USD,9223372036854775808":  "to 9223372036854775807",
		plainHeader + "us.a,USD":                      "line 2, column 3: the row ends before its opening_balance",
		plainHeader + "us.a,$,1":                      `line 2, column 2: currency is "$"`,
		plainHeader + "xx.a,USD,1":                    `line 2, column 1: id is "xx.a": unknown region prefix`,
		plainHeader + "us.a,\"USD,1":                  "line 2, column 2: extraneous or missing",
		plainHeader + strings.Repeat("x", 1<<17):      "exceeds the limit",
	} {
		_, err := readAll(strings.NewReader(text))
		require.ErrorContains(t, err, expected, "%.80q", text)
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(plainHeader + "us.a,USD,1\n\"eu.b\",eur,\r"))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := readAll(bytes.NewReader(data))
		for _, row := range rows {
			require.Regexp(t, `^(us|eu)\.[\w.-]{1,64}$`, row.ID)
			require.Regexp(t, `^[A-Z]{3}$`, row.Currency)
			require.GreaterOrEqual(t, row.OpeningBalance, int64(0))
		}
	})
}
