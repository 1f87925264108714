package exporter

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/spreadsheet"
)

const header = "id,currency,balance\n"

// part is the rows of one partition.
type part struct {
	partition    ids.Partition
	file         *os.File
	totals       totalsByCurrency
	isFinal      bool
	accountCount int
	progress     float64
}

func (p *part) writePage(page *pb.ListAccountsResponse) error {
	writer := csv.NewWriter(p.file)
	for _, account := range page.GetAccounts() {
		balance, err := money.ParseSum(account.GetBalance())
		if err != nil {
			return fmt.Errorf("balance of account %q: %w", account.GetId(), err)
		}
		p.totals.addTotal(account.GetCurrency(), runningTotal{1, balance})
		if err := writer.Write([]string{spreadsheet.ProtectText(account.GetId()), account.GetCurrency(), account.GetBalance()}); err != nil {
			return err
		}
	}
	p.isFinal = page.GetFinal()
	writer.Flush()
	return writer.Error()
}

// moveTo frees the disk space of the rows once output has them.
func (p *part) moveTo(output io.Writer) error {
	if _, err := p.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if _, err := io.Copy(output, p.file); err != nil {
		return err
	}
	return p.file.Truncate(0)
}

// CurrencyTotal sums the rows of one currency.
type CurrencyTotal struct {
	Currency     string `json:"currency"`
	AccountCount int    `json:"account_count"`
	// MinorUnits is the sum of the balances, and MajorUnits the same with the currency's decimal places.
	MinorUnits string `json:"minor_units"`
	MajorUnits string `json:"major_units"`
}

type runningTotal struct {
	accountCount int
	balance      money.Sum
}

// totalsByCurrency is keyed by currency code.
type totalsByCurrency map[string]runningTotal

func (t totalsByCurrency) addTotal(currency string, addition runningTotal) {
	total := t[currency]
	t[currency] = runningTotal{total.accountCount + addition.accountCount, total.balance.Add(addition.balance)}
}

func (t totalsByCurrency) addTotals(other totalsByCurrency) {
	for currency, total := range other {
		t.addTotal(currency, total)
	}
}

func (t totalsByCurrency) listTotals() []CurrencyTotal {
	totals := []CurrencyTotal{}
	for _, currency := range slices.Sorted(maps.Keys(t)) {
		total := t[currency]
		totals = append(totals, CurrencyTotal{currency, total.accountCount, total.balance.String(), total.balance.FormatMajorUnits(currency)})
	}
	return totals
}

// compareWithAudit returns an error that lists every difference from the account count and the net inflows of a final audit.
func (t totalsByCurrency) compareWithAudit(audit *pb.Audit) error {
	inflows, accountCount := map[string]string{}, 0
	for currency, total := range t {
		inflows[currency], accountCount = "0", accountCount+total.accountCount // An audit omits a total of 0.
	}
	for _, total := range audit.GetTotals() {
		inflows[total.GetCurrency()] = total.GetNetInflow()
	}
	var errs []error
	if uint64(accountCount) != audit.GetAccountCount() {
		errs = append(errs, fmt.Errorf("the account count is %d, expected %d", accountCount, audit.GetAccountCount()))
	}
	for _, currency := range slices.Sorted(maps.Keys(inflows)) {
		if sum := t[currency].balance.String(); sum != inflows[currency] {
			errs = append(errs, fmt.Errorf("the %s total is %s minor units, expected the net inflow of %s", currency, sum, inflows[currency]))
		}
	}
	if len(errs) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was written, because the balances differ from the audit:\n%w", errors.Join(errs...))
}
