package rebuild

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ErrRetirementUnknown means that the configuration of a restore is older than its sources.
var ErrRetirementUnknown = errors.New("pass a cluster.json from after that retirement as --config")

// checkDecider returns an error if posting has the ID of another region that r.Cluster does not have as retired. That region would decide it again.
func (r *Rebuilder) checkDecider(posting *postings.Posting) error {
	// The name of a summary is arbitrary bytes.
	if !posting.IsRequested() || !postings.IsInheritedName(posting.PaymentName.Text) {
		return nil
	}
	if owner, _ := postings.SplitStoredName(0, posting.PaymentName.Text); !r.Cluster.IsRetired(owner) {
		return fmt.Errorf("region %s has decided %q as the successor of %s, whose state in the configuration is %q: %w", r.Cluster.Regions[r.Ledger.GetRegion()].Name,
			r.formatID(posting.PaymentName), r.Cluster.Regions[owner].Name, r.Cluster.Regions[owner].Lifecycle.State, ErrRetirementUnknown)
	}
	return nil
}
