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

var testSchema = Schema{Regions: []string{"us", "eu"}, IgnoredColumns: []string{"name", "note", "street", "status"}}

func addColumn(name string) string { return strings.TrimSuffix(plainHeader, "\n") + "," + name + "\n" }

// readAll returns the rows without their locations.
func readAll(input io.Reader) (rows []Row, err error) {
	reader, err := NewReader(input, testSchema)
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); err == nil {
			row.Line, row.IDColumn = 0, 0
			rows = append(rows, row)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return rows, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const plain = plainHeader + "us.a,USD,9007199254740993\neu.b,EUR,0\n"
	const first, second = "\uFEFF" + plainHeader + "us.a,USD,9007199254740993", "\uFEFF" + plainHeader + "eu.b,EUR,0\n"
	joinedUTF16, err := unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(first + "\r\n" + second)
	require.NoError(t, err)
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
		"header spelling":  "Opening Balance, Name, \"ID\",Currency,\n 9007199254740993 ,\"A, B\", us.a,usd,\n0,,eu.b,EUR,\n",

		"line break in the header":            strings.Replace(plain, "opening_balance", "\"Opening\r\n\r\nBalance\"", 1),
		"line breaks in a title and a header": "Accounts, as of \"January\n\"Report\n7\",,\n\"ID\n\",currency,\"Opening\nBalance\"\n" + plain[len(plainHeader):],

		"joined":                      first + "\n" + second,
		"joined UTF-16":               joinedUTF16,
		"joined without a line break": first + second,
		"joined with empty files":     "\uFEFF" + first + "\n\uFEFF" + second + "\uFEFF",
		"joined with another layout":  first + "\n\uFEFFAccounts in eu\n\"Opening Balance\";ID;Currency\n0;eu.b;EUR\n",
		"joined with another order":   first + "\ncurrency,opening_balance,id\nEUR,0,eu.b\n",
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := readAll(strings.NewReader(text))
			require.NoError(t, err)
			require.Equal(t, []Row{{ID: "us.a", Currency: "USD", OpeningBalance: 9007199254740993}, {ID: "eu.b", Currency: "EUR"}}, rows)
		})
	}
}

func TestOptionalColumns(t *testing.T) {
	rows, err := readAll(strings.NewReader(addColumn("Frozen,Reference,Metadata,metadata.Branch,status") +
		"us.a,USD,1,TRUE,\"Müller,\uFEFF \"\"A\"\"\nline 2\",\"{\"\"tier\"\":\"\"gold\"\"}\",007,frozen\n" +
		"us.b,USD,2,no,=1+1,{},,active\nus.c,USD,3,,,,,\n"))
	require.NoError(t, err)
	require.Equal(t, []Row{
		{
			ID: "us.a", Currency: "USD", OpeningBalance: 1, Frozen: true, Reference: "Müller,\uFEFF \"A\"\nline 2",
			Metadata: map[string]string{"tier": "gold", "Branch": "007"},
		},
		{ID: "us.b", Currency: "USD", OpeningBalance: 2, Reference: "=1+1"},
		{ID: "us.c", Currency: "USD", OpeningBalance: 3},
	}, rows)
}

func TestRightsRegionsColumn(t *testing.T) {
	rows, err := readAll(strings.NewReader(addColumn("Rights Regions") + "us.a,USD,1,EU us\nus.b,USD,1,\"us, eu\"\nus.c,USD,1,\n"))
	require.NoError(t, err)
	require.Equal(t, [][]string{{"eu", "us"}, {"us", "eu"}, nil}, [][]string{rows[0].RightsRegions, rows[1].RightsRegions, rows[2].RightsRegions})
}

func TestErrorsNameLineAndColumn(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                 "found no header",
		"us.a,USD,1\n":                     "found no header",
		"title\nid,currency,balance\n":     `line 2: the header has no column "opening_balance"`,
		"id,ID,currency,opening_balance\n": `line 1: the header has the column "id" twice`,
		"title\n" + plainHeader + "\nus.a,USD,12.50":  `line 4, column 3: opening_balance is "12.50", expected a whole number of minor units`,
		"opening_balance;id;currency\n12,50;us.a;USD": `line 2, column 1: opening_balance is "12,50"`,
		plainHeader + "us.a,USD,1,250":                "line 2, column 4: the row has 4 cells, expected 3",
		plainHeader + "us.a,USD,9E+15":                `line 2, column 3: opening_balance is "9E+15"`,
		plainHeader + "us.a,USD,-1":                   `line 2, column 3: opening_balance is "-1"`,
		plainHeader + "us.a,USD,9223372036854775808":  "to 9223372036854775807",
		plainHeader + "us.a,USD":                      "line 2, column 3: the row has 2 cells, expected 3",
		plainHeader + "us.a,$,1":                      `line 2, column 2: currency is "$"`,
		plainHeader + "xx.a,USD,1":                    `line 2, column 1: id is "xx.a": unknown region prefix`,
		plainHeader + "us.a,\"USD,1":                  "line 2, column 2: extraneous or missing",
		plainHeader + strings.Repeat("x", 1<<17):      "line 2 exceeds the limit",

		addColumn("note") + "us.a,USD,1,250,\n":                                "line 2, column 5: the row has 5 cells, expected 4",
		addColumn("note") + "us.a,USD,1\n":                                     "line 2, column 4: the row has 3 cells, expected 4",
		addColumn("") + "us.a,USD,1,250\n":                                     `line 2, column 4: "250" is in a column without a header`,
		"id,currency,street,opening_balance,note\nus.a,USD,Main St,12,5000,\n": "line 2, column 6: the row has 6 cells, expected 5",
		plainHeader + "us.a,USD, \n":                                           "line 2, column 3: opening_balance is empty",
		"eu.b,EUR,1\n" + plainHeader + "us.a,USD,1\n":                          "before the account on line 1",
		plainHeader + "us.a,USD,1\n\uFEFFeu.b,EUR,1\n" + plainHeader:           "before the account on line 3",
		plainHeader + "us.a,USD,12\uFEFF50\n":                                  `line 2 has a byte order mark (U+FEFF) before "50"`,
		plainHeader + "us.a,USD,1\uFEFF" + plainHeader + "us.b,USD,x\n":        `line 3, column 3: opening_balance is "x"`,

		addColumn("rights_regions") + "us.a,USD,1,us us\n": `line 2, column 4: rights_regions is "us us"`,
		addColumn("rights_regions") + "us.a,USD,1,mars\n":  `line 2, column 4: rights_regions is "mars"`,
		addColumn("rights_regions") + "us.a,USD,1,us":      `line 2, column 4: rights_regions is "us" and has no line break`,
		addColumn("frozen") + "us.a,USD,1,maybe\n":         `line 2, column 4: frozen is "maybe"`,
		addColumn("frozen") + "us.a,USD,1,":                `line 2, column 4: frozen is "" and has no line break`,
		addColumn("Is Frozen") + "us.a,USD,1,true\n":       `line 1: the columns ["Is Frozen"] are unknown`,
		plainHeader + addColumn("blocked"):                 `line 2: the columns ["blocked"] are unknown`,

		addColumn("reference") + "us.a,USD,1,M\xfcller\n":                   "save the file as CSV UTF-8",
		addColumn("reference") + "us.a,USD,1," + strings.Repeat("x", 257):   "at most 256 bytes",
		addColumn("metadata") + "us.a,USD,1,tier=gold\n":                    `line 2, column 4: metadata is "tier=gold", expected a JSON object`,
		addColumn("metadata") + `us.a,USD,1,"{""a"":1}"`:                    `expected a JSON string for the key "a"`,
		addColumn("metadata") + `us.a,USD,1,"{""a"":""1"",""a"":""2""}"`:    "with distinct keys",
		addColumn("metadata,metadata.a") + `us.a,USD,1,"{""a"":""1""}",2`:   `line 2, column 5: the metadata key "a" is also in`,
		addColumn("metadata.a") + "us.a,USD,1," + strings.Repeat("x", 1024): "1024 bytes in total",
		addColumn("metadata.a,Metadata.a"):                                  `the header has the column "Metadata.a" twice`,
	} {
		_, err := readAll(strings.NewReader(text))
		require.ErrorContains(t, err, expected, "%.80q", text)
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(plainHeader + "us.a,USD,1\n\"eu.b\",eur,\r"))
	f.Add([]byte(addColumn("note,frozen,metadata") + "us.a,USD,1,250,y,\"{\"\"a\"\":\"\"b\"\"}\"\uFEFFid;currency;opening_balance\neu.b;EUR;2"))
	f.Add([]byte("\"title\n\"ID\n\",currency,\"opening\nbalance\",METADATA.İ\nus.a,USD,12\uFEFF50\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := readAll(bytes.NewReader(data))
		for _, row := range rows {
			require.Regexp(t, `^(us|eu)\.[\w.-]{1,64}$`, row.ID)
			require.Regexp(t, `^[A-Z]{3}$`, row.Currency)
			require.GreaterOrEqual(t, row.OpeningBalance, int64(0))
		}
	})
}
