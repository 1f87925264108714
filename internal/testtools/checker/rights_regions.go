package checker

import (
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// listRightsRegions accepts nil.
func (t *Terms) listRightsRegions() []string {
	if t == nil {
		return nil
	}
	return strings.Fields(t.RightsRegions)
}

// applyRightsRegions takes an opening or a rights change. The latest rights change holds, and without one the opening.
func (c *FeedConsumer) applyRightsRegions(account *rebuiltAccount, change *pb.Payment) {
	switch current := account.rightsChange; {
	case current.GetKind() != pb.PaymentKind_rights_change:
		// A restore may list an opening in two parts, of which one has the regions.
		if len(change.GetRightsRegions()) > 0 || change.GetKind() == pb.PaymentKind_rights_change {
			account.rightsChange = change
		}
	case change.GetKind() == pb.PaymentKind_rights_change && c.compareChanges(change, current) > 0:
		account.rightsChange = change
	}
}

// GetRightsRegions returns the rights regions that the changes so far give an account.
func (c *FeedConsumer) GetRightsRegions(accountID string) []string {
	return c.getAccount(accountID).rightsChange.GetRightsRegions()
}
