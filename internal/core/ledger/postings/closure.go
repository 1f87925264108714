package postings

import (
	"strconv"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// A forwarding transfer moves one region's share of a closed account to the successor. It is an ordinary KindDebit with its credit, whose
// reference is the closure's ID. Only its name tells it from a client's, so a restore can reconstruct either half from the other.

// NewForwardingName returns the name of the forwarding transfer with timestamp.
func NewForwardingName(timestamp cut.Timestamp) Name {
	return Name{Text: strconv.AppendUint([]byte(ids.ForwardingPrefix), timestamp, 10)}
}

// IsForwarding reports whether p is either half of a forwarding transfer. No client has a record of one, so it counts as no payment.
func (p *Posting) IsForwarding() bool {
	text := p.PaymentName.Text
	return len(text) > len(ids.ForwardingPrefix) && string(text[:len(ids.ForwardingPrefix)]) == ids.ForwardingPrefix
}
