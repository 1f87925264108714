// Package spreadsheet keeps the text in a CSV file from being converted when a spreadsheet opens it.
package spreadsheet

import "regexp"

// convertibleTextPattern matches text that does not start with a letter, a Boolean, a date that starts with an English month, and an
// amount after a currency such as R$ or kr.
var convertibleTextPattern = regexp.MustCompile(`(?i)^(\PL|(true|false)\s*$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[\s./-]*\d[\d\s,./:-]*$|` +
	`\pL{1,3}(\p{Sc}\s*|\.?\s+)-?\d[\d\s,.]*$)`)

// ProtectText puts an apostrophe before text that a spreadsheet would evaluate as a formula or convert to a number
// or a date, and before text that starts with one, so that removing one leading apostrophe always restores it.
func ProtectText(text string) string {
	if convertibleTextPattern.MatchString(text) {
		return "'" + text
	}
	return text
}
