// Package conformance tests every client library against one real cluster, through a driver process for each. Its tests need the build
// tag conformance. README.md defines the protocol between the suite and a driver.
package conformance

import "encoding/json"

// Command is one line to a driver.
type Command struct {
	Tag             int      `json:"tag"`
	Command         string   `json:"command"`
	Client          string   `json:"client,omitempty"`
	Endpoints       string   `json:"endpoints,omitempty"`
	Region          string   `json:"region,omitempty"`
	FailoverRegions []string `json:"failover_regions,omitempty"`
	Record          string   `json:"record,omitempty"`
	GatewaysOnly    bool     `json:"gateways_only,omitempty"`

	Method           string          `json:"method,omitempty"`
	Request          json.RawMessage `json:"request,omitempty"`
	TimeoutMs        int64           `json:"timeout_ms,omitempty"`
	CancelAfterMs    int64           `json:"cancel_after_ms,omitempty"`
	ConsistencyToken *string         `json:"consistency_token,omitempty"`

	MergeToken string   `json:"merge_token,omitempty"`
	Tokens     []string `json:"tokens,omitempty"`
	*Load
}

// Load has the fields of the command load.
type Load struct {
	ClientCount   int     `json:"client_count"`
	Rate          float64 `json:"rate"`
	WarmupMs      int64   `json:"warmup_ms"`
	DurationMs    int64   `json:"duration_ms"`
	AccountPrefix string  `json:"account_prefix"`
	AccountCount  int     `json:"account_count"`
}

// Reply is one line from a driver.
type Reply struct {
	Tag      int               `json:"tag"`
	Error    *Error            `json:"error,omitempty"`
	Response json.RawMessage   `json:"response,omitempty"`
	Items    []json.RawMessage `json:"items,omitempty"`
	Token    string            `json:"token,omitempty"`
	Region   string            `json:"region,omitempty"`
	*LoadReport
}

// LoadReport is the reply to the command load.
type LoadReport struct {
	PaymentCount int     `json:"payment_count"`
	OnTimeCount  int     `json:"on_time_count"`
	ErrorCount   int     `json:"error_count"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
	LagP99Ms     float64 `json:"lag_p99_ms"`
}

// Error is the failure of a command.
type Error struct {
	Kind         string `json:"kind"`
	Message      string `json:"message"`
	ID           string `json:"id,omitempty"`
	Reason       string `json:"reason,omitempty"`
	RewindCursor string `json:"rewind_cursor,omitempty"`
}

// GetKind returns "" if e is nil.
func (e *Error) GetKind() string {
	if e == nil {
		return ""
	}
	return e.Kind
}
