package holds

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// State is all that the expiry of an open hold needs: its account, its name and the Progress of the expiry, without Progress.Hold. It takes
// about 12 bytes more than the name. Images store it.
type State string

// EncodeState returns the State of the hold with the given name, whose last change has left the progress last.
func EncodeState(account postings.AccountKey, name []byte, last *postings.Progress) State {
	var buffer [2 * ids.MaxNameLength]byte
	next := last.GetNext(0, false)
	next.Hold = postings.OpenHold{}
	return State(next.AppendTo(codec.AppendBytes(binary.AppendUvarint(buffer[:0], uint64(account)), name)))
}

// DecodeExpiry returns the expiry of the hold without its Timestamp and Derived, and the progress to store in that. It may use buffer.
func (i Item) DecodeExpiry(buffer []byte) (expiry postings.Posting, progress postings.Progress) {
	reader := codec.NewReader(append(buffer[:0], i.State...))
	expiry = postings.Posting{Kind: postings.KindExpiry, Account: postings.AccountKey(reader.ReadUvarint(math.MaxUint32))}
	rest := reader.GetUnread()
	reader.ReadBytes()
	expiry.Detail = rest[:len(rest)-len(reader.GetUnread())]
	progress = (&postings.Posting{Derived: reader.GetUnread()}).GetProgress()
	progress.Hold = i.OpenHold
	return expiry, progress
}
