package spreadsheet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProtectText(t *testing.T) {
	for text, expected := range map[string]string{"": "", "rent": "rent", "@sum": "'@sum", "007": "'007", "'quoted": "''quoted"} {
		require.Equal(t, expected, ProtectText(text))
	}
}

func TestProtectTextCoversOtherLocales(t *testing.T) {
	for _, text := range []string{"$100", "€5", ",5", "＝1+1", "TRUE", "Jan 5", "March-21", "R$ 12,50", "kr 100"} {
		require.Equal(t, "'"+text, ProtectText(text))
	}
	for _, text := range []string{"Überweisung 17", "true story", "market fee 2", "inv-17"} {
		require.Equal(t, text, ProtectText(text))
	}
}
