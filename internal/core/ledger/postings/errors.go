package postings

import "errors"

// ErrInvariant means that committed input contradicts the ledger's state. The replica must stop.
var ErrInvariant = errors.New("ledger invariant broken")
