package holds

import (
	"encoding/binary"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// State is all that the expiry of an open hold needs: its account, its name and the Progress of the expiry, without Progress.Hold. It takes
// about 12 bytes more than the name. Images store it.
type State []byte

// AppendState appends the State of the hold with the given name, whose last change has left the progress last.
func AppendState(buffer []byte, account postings.AccountKey, name []byte, last *postings.Progress) State {
	next := last.GetNext(0, false)
	next.Hold = postings.OpenHold{}
	return next.AppendTo(codec.AppendBytes(binary.AppendUvarint(buffer, uint64(account)), name))
}

func (s State) getAccount() postings.AccountKey {
	account, _ := binary.Uvarint(s)
	return postings.AccountKey(account)
}

// DecodeExpiry returns the expiry of hold without its Timestamp and Derived, and the progress to store in that. Both refer to s.
func (s State) DecodeExpiry(hold postings.OpenHold) (expiry postings.Posting, progress postings.Progress) {
	reader := codec.NewReader(s)
	expiry = postings.Posting{Kind: postings.KindExpiry, Account: postings.AccountKey(reader.ReadUvarint(math.MaxUint32))}
	rest := reader.GetUnread()
	reader.ReadBytes()
	expiry.Detail = rest[:len(rest)-len(reader.GetUnread())]
	progress = (&postings.Posting{Derived: reader.GetUnread()}).GetProgress()
	progress.Hold = hold
	return expiry, progress
}
