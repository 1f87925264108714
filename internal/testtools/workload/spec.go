// Package workload defines the workload file format and generates accounts and timed operations from it.
//
// Generation is a pure function of the file, the region names and a seed. It uses no clock, goroutine or socket, so
// the load generator and the simulator share it. [Spec] is the format, and builtin/ has examples.
package workload

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Limits on a workload.
const (
	MaxFileSize     = 1 << 16
	MaxAccountCount = 1_000_000_000
	MaxRate         = 10_000_000
	// MaxAmount bounds every generated amount, so that realistic sums fit in 64 bits.
	MaxAmount = 1_000_000_000_000_000
	// MaxHotAccountCount bounds one hot account group.
	MaxHotAccountCount = 1000
	// MaxDelay bounds the read and retry delays, and with them the generator's queue.
	MaxDelay = time.Minute
)

// Spec is a workload file. It needs a name, accounts, a rate and populations. A share is 0 to 1, a duration is written as
// 100ms or 25s, and amounts are in minor units.
type Spec struct {
	// Extends names a built-in workload that supplies every top-level field absent from this file.
	Extends string `yaml:"extends"`
	Name    string `yaml:"name"`
	// Currency defaults to USD.
	Currency string `yaml:"currency"`
	// AccountCount is the default total, hot accounts included.
	AccountCount int `yaml:"accounts"`
	// Rate is the default number of payments per second. In a closed loop it only spaces the operations' times.
	Rate float64 `yaml:"rate"`
	// ClosedLoop tells the runner to ignore the operations' times and send as fast as answers arrive.
	ClosedLoop  bool         `yaml:"closed_loop"`
	Populations []Population `yaml:"populations"`
	Classes     []Class      `yaml:"classes"`
	HotAccounts []HotAccount `yaml:"hot_accounts"`
}

// Weights maps region names to relative weights. Empty means equal weights. Regions that are not named inherit the
// weights of the names that the cluster lacks, largest first, or else get 0.
type Weights map[string]float64

// Population is a set of accounts with one balance distribution.
type Population struct {
	Name string `yaml:"name"`
	// Count fixes the size. Populations with a Weight instead divide the remaining accounts.
	Count   int          `yaml:"count"`
	Weight  float64      `yaml:"weight"`
	Balance Distribution `yaml:"balance"`
	Homes   Weights      `yaml:"homes"`
	Travel  Travel       `yaml:"travel"`
}

// Travel keeps Share of a population in a region other than its home, for Stay at a time.
type Travel struct {
	Share float64       `yaml:"share"`
	Stay  time.Duration `yaml:"stay"`
}

// Selection draws an account from a population, with the Zipf exponent Zipf. Exponent 0 is uniform, and 5 the maximum.
type Selection struct {
	Population string  `yaml:"population"`
	Zipf       float64 `yaml:"zipf"`
}

// Class is one kind of traffic. Its customer is the payer or, for a deposit, the payee.
type Class struct {
	Name string `yaml:"name"`
	// Kind is transfer, deposit, withdrawal, hold or transaction. A deposit has no Payer, and a withdrawal no Payee.
	Kind Kind `yaml:"kind"`
	// Weight divides the rate that the hot accounts leave.
	Weight float64      `yaml:"weight"`
	Payer  Selection    `yaml:"payer"`
	Payee  Selection    `yaml:"payee"`
	Amount Distribution `yaml:"amount"`
	// SecondPayer applies to the kind Transaction. It pays the same amount, and has the first payer's home if possible.
	SecondPayer Selection `yaml:"second_payer"`
	// AwayShare of the payments arrive in a random region other than the customer's home.
	AwayShare float64 `yaml:"away_share"`
	// Regions, if present, chooses the region of arrival regardless of the customer.
	Regions Weights `yaml:"regions"`
	// AtPayeeHome makes a payment arrive in its payee's home region.
	AtPayeeHome bool    `yaml:"at_payee_home"`
	Reads       Reads   `yaml:"reads"`
	Retries     Retries `yaml:"retries"`
	// Settlement applies to the kind Hold.
	Settlement Settlement `yaml:"settlement"`
	// OnConfirmation applies to the kind Transfer.
	OnConfirmation OnConfirmation `yaml:"on_confirmation"`
}

// Reads are balance reads of the customer's account, Delay before or after a payment.
type Reads struct {
	BeforeShare      float64       `yaml:"before_share"`
	AfterShare       float64       `yaml:"after_share"`
	Delay            time.Duration `yaml:"delay"`
	OtherRegionShare float64       `yaml:"other_region_share"`
}

// Retries are duplicates of a payment, sent up to MaxDelay after it whether or not it has been answered.
type Retries struct {
	Share            float64       `yaml:"share"`
	MaxDelay         time.Duration `yaml:"max_delay"`
	OtherRegionShare float64       `yaml:"other_region_share"`
}

// HotAccount is a group of Count accounts that divide a share of the rate equally.
type HotAccount struct {
	Name string `yaml:"name"`
	// Count defaults to 1.
	Count int     `yaml:"count"`
	Homes Weights `yaml:"homes"`
	// RateShare of the workload's rate goes to this group, up to MaxRate per second if that is set.
	RateShare float64 `yaml:"rate_share"`
	MaxRate   float64 `yaml:"max_rate"`
	// Payee, Amount and Regions describe the debits. Without a Payee they are withdrawals.
	Payee   Selection    `yaml:"payee"`
	Amount  Distribution `yaml:"amount"`
	Regions Weights      `yaml:"regions"`
	Drift   Drift        `yaml:"drift"`
	// OpeningDemand is the opening balance, as a duration of the account's mean debit volume.
	OpeningDemand time.Duration `yaml:"opening_demand"`
	TopUp         TopUp         `yaml:"top_up"`
	Credits       Credits       `yaml:"credits"`
	Retries       Retries       `yaml:"retries"`
	// ReadRate is the number of balance reads per second of each account, in its home region.
	ReadRate float64 `yaml:"read_rate"`
}

// Drift multiplies each region's weight by a new lognormal(1, Sigma) factor every Period.
type Drift struct {
	Period time.Duration `yaml:"period"`
	Sigma  float64       `yaml:"sigma"`
}

// TopUp deposits Demand of the mean debit volume, Delay after the first debit that the balance does not cover.
type TopUp struct {
	Demand  time.Duration `yaml:"demand"`
	Delay   time.Duration `yaml:"delay"`
	Regions Weights       `yaml:"regions"`
}

// Credits turns Share of a hot account's payments into credits: transfers from Payer, or deposits without a Payer.
type Credits struct {
	Share   float64      `yaml:"share"`
	Payer   Selection    `yaml:"payer"`
	Amount  Distribution `yaml:"amount"`
	Regions Weights      `yaml:"regions"`
}

//go:embed builtin/*.yaml
var builtinFiles embed.FS

// ListBuiltins returns the names of the built-in workloads, sorted.
func ListBuiltins() []string {
	entries, _ := fs.ReadDir(builtinFiles, "builtin") // The directory is embedded.
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = strings.TrimSuffix(entry.Name(), ".yaml")
	}
	return names
}

func readBuiltin(name string) (data []byte, found bool) {
	data, err := builtinFiles.ReadFile("builtin/" + name + ".yaml")
	return data, err == nil
}

// Load returns the built-in workload named nameOrPath, or else parses the file at that path.
func Load(nameOrPath string) (*Spec, error) {
	data, found := readBuiltin(nameOrPath)
	if !found {
		file, err := os.Open(nameOrPath)
		if err != nil {
			return nil, fmt.Errorf("workload %q is neither built in (%s) nor a readable file: %w",
				nameOrPath, strings.Join(ListBuiltins(), ", "), err)
		}
		defer file.Close()
		if data, err = io.ReadAll(io.LimitReader(file, MaxFileSize+1)); err != nil {
			return nil, err
		}
	}
	spec, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", nameOrPath, err)
	}
	return spec, nil
}

// Parse decodes and validates a YAML or JSON workload. Unknown and duplicate fields are errors.
func Parse(data []byte) (*Spec, error) {
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes", MaxFileSize)
	}
	spec := &Spec{Currency: "USD"}
	if err := decodeSpec(data, spec); err != nil {
		return nil, err
	}
	if spec.Extends != "" {
		baseData, found := readBuiltin(spec.Extends)
		if !found {
			return nil, fmt.Errorf("extends is %q, expected one of %s", spec.Extends, strings.Join(ListBuiltins(), ", "))
		}
		var err error
		if spec, err = Parse(baseData); err != nil {
			return nil, err
		}
		if err := decodeSpec(data, spec); err != nil {
			return nil, err
		}
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	return spec, nil
}

func decodeSpec(data []byte, spec *Spec) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(spec); errors.Is(err, io.EOF) {
		return errors.New("file is empty")
	} else if err != nil {
		return err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.New("file has content after its first YAML document")
	}
	return nil
}
