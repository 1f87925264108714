package rebuild

import (
	"bytes"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// lastOpening is an opening, or the completion of one, after which the region's stream has at most its freeze. A copy of a stream can
// end between the records of one write.
type lastOpening struct {
	// payload is empty if the stream ends with any other record.
	payload   []byte
	hasFreeze bool
}

func (o *lastOpening) observePosting(posting *postings.Posting, payload []byte) {
	switch {
	case !posting.IsRefused() && (posting.Kind == postings.KindOpening || posting.CompletesOpening()):
		o.payload, o.hasFreeze = append(o.payload[:0], payload...), false
	case len(o.payload) > 0 && posting.Kind == postings.KindFreeze && posting.Timestamp == postings.GetTimestamp(o.payload):
		o.hasFreeze = true
	default:
		o.payload = o.payload[:0]
	}
}

// finishLastOpening posts the freeze and the rights regions of an opening at the end of the stream, if they are lost.
func (r *Rebuilder) finishLastOpening() error {
	if len(r.lastOpening.payload) == 0 {
		return nil
	}
	var opening postings.Posting
	if err := opening.Decode(bytes.Clone(r.lastOpening.payload)); err != nil || r.Ledger.Accounts.IsForeign(opening.Account) {
		return err
	}
	var freezeName *postings.Name
	if opening.OpensFrozen && !r.lastOpening.hasFreeze {
		accountID := string(r.Ledger.Accounts.GetAccountID(opening.Account))
		if _, err := r.reportRepair(RepairFreeze, postings.Name{}, accountID, 0); err != nil {
			return err
		}
		prefix, _ := ids.Split(accountID)
		region, _ := r.Cluster.FindRegion(prefix)
		freezeName = ledger.NewOpeningFreezeName(opening.Account.GetOwner(), region)
	}
	return r.Ledger.FinishOpening(&opening, freezeName)
}
