package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"woodhaven.example/escrowdb/internal/base/money"
)

// CurrencyTotal sums the accounts of one currency in a file. A repeated row counts once.
type CurrencyTotal struct {
	Currency     string `json:"currency"`
	AccountCount int    `json:"account_count"`
	FrozenCount  int    `json:"frozen_count"`
	// MinorUnits is the sum of the opening balances, and MajorUnits the same with the currency's decimal places.
	MinorUnits string `json:"minor_units"`
	MajorUnits string `json:"major_units"`
}

type runningTotal struct {
	accountCount, frozenCount int
	balance                   money.Sum
}

// totalsByCurrency is keyed by currency code.
type totalsByCurrency map[string]runningTotal

// addRow adds row if sign is 1, and subtracts it if sign is -1.
func (t totalsByCurrency) addRow(row *Row, sign int) {
	total := t[row.Currency]
	total.accountCount, total.balance = total.accountCount+sign, total.balance.AddAmount(int64(sign)*row.OpeningBalance)
	if row.Frozen {
		total.frozenCount += sign
	}
	t[row.Currency] = total
}

func (t totalsByCurrency) listTotals() []CurrencyTotal {
	totals := []CurrencyTotal{}
	for _, currency := range slices.Sorted(maps.Keys(t)) {
		total := t[currency]
		totals = append(totals,
			CurrencyTotal{currency, total.accountCount, total.frozenCount, total.balance.String(), total.balance.FormatMajorUnits(currency)})
	}
	return totals
}

// ControlTotals are what the exporting system says that the file contains.
type ControlTotals struct {
	// AccountCount is not checked if it is nil.
	AccountCount *int
	// Balances has the sum in minor units for every currency of the file. It is not checked if it is empty.
	Balances map[string]money.Sum
}

// ParseBalances parses values such as "USD=125000" into ControlTotals.Balances.
func ParseBalances(values []string) (map[string]money.Sum, error) {
	balances := map[string]money.Sum{}
	for _, value := range values {
		currency, amount, _ := strings.Cut(strings.ToUpper(value), "=")
		sum, err := money.ParseSum(amount)
		if err != nil || sum.Clamp() < 0 || !money.IsCurrencyCode(currency) {
			return nil, fmt.Errorf("--expect-total is %q, expected one currency and a whole number of minor units, such as USD=125000", value)
		}
		if _, exists := balances[currency]; exists {
			return nil, fmt.Errorf("--expect-total has the currency %s twice", currency)
		}
		balances[currency] = sum
	}
	return balances, nil
}

// checkTotals returns an error that lists every difference from a file with accountCount accounts and the sums actual.
func (c ControlTotals) checkTotals(accountCount int, actual totalsByCurrency) error {
	var errs []error
	if c.AccountCount != nil && *c.AccountCount != accountCount {
		errs = append(errs, fmt.Errorf("the account count is %d, expected %d", accountCount, *c.AccountCount))
	}
	for _, currency := range slices.Sorted(maps.Keys(c.Balances)) {
		if sum, expected := actual[currency].balance, c.Balances[currency]; sum != expected {
			errs = append(errs, fmt.Errorf("the %s total is %v minor units, expected %v", currency, sum, expected))
		}
	}
	for _, total := range actual.listTotals() {
		if _, isListed := c.Balances[total.Currency]; !isListed && len(c.Balances) > 0 {
			errs = append(errs, fmt.Errorf("the %s total is %s minor units, and no --expect-total has that currency", total.Currency, total.MinorUnits))
		}
	}
	if len(errs) == 0 {
		return nil
	}
	return fmt.Errorf("no account was opened, because the file differs from the control totals:\n%w", errors.Join(errs...))
}
