package replica

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/ledger"
)

// dropUndecodable returns a peer's stream records, or none if they do not decode. That raises an alarm instead of stopping
// the node, since the peer would resend them to each next leader of the region.
func dropUndecodable(records []byte, regionCount int, raiseAlarm func(message string)) []byte {
	if err := ledger.ValidateRecords(records, regionCount); err != nil {
		raiseAlarm(fmt.Sprintf("a peer's stream cannot be decoded, and is stopped: %v", err))
		return nil
	}
	return records
}
