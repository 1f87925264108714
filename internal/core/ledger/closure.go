package ledger

import (
	"encoding/binary"
	"math"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// MarkSuccessorClosed makes the ledger refuse the closure w, unless it is a retry.
func (w *Write) MarkSuccessorClosed() { w.Derived = []byte{1} }

// prepareClosure is checkWrite for a closure.
func (l *Ledger) prepareClosure(write *Write, exists bool) Result {
	result := l.checkWrite(write, write.Account, exists)
	if result.IsConfirmed() && len(write.Derived) > 0 {
		result.Refusal = pb.Reason_successor_closed
	}
	return result
}

// Forwarding is the command that transfers all of a closed account's local share to its successor. It has no effect unless the account's
// closure still has ClosureOrigin and ClosureTimestamp.
type Forwarding struct {
	Account          postings.AccountKey
	ClosureOrigin    int
	ClosureTimestamp cut.Timestamp
	SuccessorShard   int
	SuccessorKey     postings.AccountKey
	Annotation       []byte
	// IgnoresRestrictions is set in the entries of a replay at version.V6, for a transfer from before a freeze or a later closure. It leaves KeptAmount.
	IgnoresRestrictions bool
	KeptAmount          int64
}

// ForwardingResult answers one Forwarding. Amount is 0 if there was nothing to forward.
type ForwardingResult struct {
	Account        postings.AccountKey
	SuccessorShard int
	Amount         int64
}

// AppendForwarding appends a command. Applying it adds one ForwardingResult. It needs version.V6.
func AppendForwarding(entry []byte, command *Forwarding) []byte {
	entry = binary.AppendUvarint(append(entry, commandForwarding), uint64(command.Account))
	entry = binary.LittleEndian.AppendUint64(append(entry, byte(command.ClosureOrigin)), command.ClosureTimestamp)
	entry = binary.AppendUvarint(binary.AppendUvarint(entry, uint64(command.SuccessorShard)), uint64(command.SuccessorKey))
	var flag byte
	if command.IgnoresRestrictions {
		flag = 1
	}
	return binary.AppendUvarint(append(codec.AppendBytes(entry, command.Annotation), flag), uint64(command.KeptAmount))
}

// GetForwardingResults is GetResults for the Forwarding commands.
func (l *Ledger) GetForwardingResults() []ForwardingResult { return l.forwardings }

// GetForwardableAmount returns what a Forwarding would transfer now. It leaves what a transaction has reserved. A region that is being
// retired grants its shares to another, which forwards them.
func (l *Ledger) GetForwardableAmount(key postings.AccountKey) int64 {
	if !l.Accounts.HasAccount(key) || l.Accounts.IsForeign(key) || l.Accounts.GetRow(key).IsFrozen() {
		return 0
	}
	return l.GetClosedShare(key)
}

// GetClosedShare is GetForwardableAmount for one of the shard's own accounts, whether or not it is frozen.
func (l *Ledger) GetClosedShare(key postings.AccountKey) int64 {
	if l.pendingSplit != nil || !l.History.GetLifecycles().IsOpen(l.options.Region) {
		return 0
	}
	return max(0, l.getSpendableShare(key).Clamp())
}

func (l *Ledger) applyForwarding(reader *codec.Reader) error {
	command := Forwarding{
		postings.AccountKey(reader.ReadUvarint(math.MaxUint32)), int(reader.ReadUint8()), reader.ReadUint64(),
		int(reader.ReadUvarint(uint64(l.CountShards() - 1))), postings.AccountKey(reader.ReadUvarint(math.MaxUint32)), reader.ReadBytes(),
		reader.ReadUint8() != 0, int64(reader.ReadUvarint(math.MaxInt64)),
	}
	if err := reader.Err(); err != nil {
		return err
	}
	result := ForwardingResult{Account: command.Account, SuccessorShard: command.SuccessorShard}
	closures, getAmount := l.Accounts.ListClosures(command.Account), l.GetForwardableAmount
	index := slices.IndexFunc(closures, func(closure accounts.Closure) bool {
		return closure.Origin == command.ClosureOrigin && closure.Timestamp == command.ClosureTimestamp
	})
	if command.IgnoresRestrictions {
		getAmount = l.GetClosedShare
	}
	if index == 0 || index > 0 && command.IgnoresRestrictions {
		result.Amount = max(0, getAmount(command.Account)-command.KeptAmount)
	}
	if l.forwardings = append(l.forwardings, result); result.Amount == 0 {
		return nil
	}
	l.clock++
	debit := postings.Posting{
		Kind: postings.KindDebit, Timestamp: l.clock, Account: command.Account, Amount: result.Amount, PaymentName: postings.NewForwardingName(l.clock),
		Detail: postings.AppendPayeeList(nil, []*pb.Payee{{To: closures[index].SuccessorID}}), Annotation: command.Annotation,
	}
	if err := l.AppendPosting(&debit); err != nil {
		return err
	}
	credit := debit.NewCredit(l.Accounts.GetAccountID(command.Account), debit.Timestamp)
	credit.Account, credit.Amount = command.SuccessorKey, debit.Amount
	return l.issueRecord(&credit, command.SuccessorShard)
}
