package client

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// errLookupRepeated means that recordLookupToken has scheduled another attempt, which completes the operation.
var errLookupRepeated = errors.New("the lookup is repeated with another consistency token")

// recordLookupToken merges the token of the confirmed payment in result into the client's, for a lookup that has not sent that.
//
// A node merges the call's token into the payment's, so the lookup is repeated without one, unless the client's covers both. If the
// payment's token would replace components from before a restore, the lookup is repeated with those, so that a node checks them.
func (c *Client) recordLookupToken(pending *operation, result *pb.Result) error {
	choice := pending.call.token
	text := cmp.Or(choice.paymentToken, result.GetPayment().GetConsistencyToken())
	components, err := parseToken(text)
	if err != nil {
		return err
	}
	c.token.merges.mutex.RLock()
	unlock := sync.OnceFunc(c.token.merges.mutex.RUnlock)
	defer unlock()
	own := c.token.loadComponents()
	next := tokenChoice{isFixed: true, lookupResult: cmp.Or(choice.lookupResult, result)}
	if choice.text != "" && choice.paymentToken == "" {
		if !isSeparatedByRestore(own, components) && slices.Equal(own, token.Merge(own, components)) {
			return nil
		}
	} else if next.text, next.paymentToken = formatReplacedComponents(own, components), text; next.text == "" || next.text == choice.text {
		return c.token.merge(text, next.text != "")
	}
	// A closed client calls the application's callback at once.
	unlock()
	repeatedCall, repeated := *pending.call, *pending // A node's sender may still read pending.call.
	repeatedCall.token, repeated.call = next, &repeatedCall
	repeated.lastNode, repeated.dueTime = nil, time.Now()
	c.addToRetryQueue([]*operation{&repeated})
	return errLookupRepeated
}

// formatReplacedComponents returns a token with the components of own that precede a restore, and that a merge of found would replace.
// It omits the others, which could make a read wait for a cut-off region.
func formatReplacedComponents(own, found []uint64) string {
	if !isSeparatedByRestore(own, found) {
		return ""
	}
	ownID, historyIndex := token.FindHistoryID(own)
	if foundID, _ := token.FindHistoryID(found); foundID != ownID {
		return token.Format(own)
	}
	replaced := make([]uint64, len(own))
	for index := range min(len(own), len(found)) {
		if index == historyIndex || isComponentSeparatedByRestore(own[index], found[index]) {
			replaced[index] = own[index]
		}
	}
	return token.Format(replaced)
}

// deferLookupToken handles a node's rejection of the client's components in a repeated lookup. Every read with the client's token then
// fails. The payment's enters it with the loss mark or the gap ends in message, or without those once a read has reported the loss.
func (c *Client) deferLookupToken(pending *operation, message string) {
	choice := pending.call.token
	c.token.deferred.CompareAndSwap(nil, new(sessionToken))
	_ = c.token.deferred.Load().merge(choice.paymentToken, true) // recordLookupToken has parsed it.
	components, _ := parseToken(choice.paymentToken)
	c.token.recordGapEnds(message)
	if marked := formatMarkedToken(choice.paymentToken, message); marked != "" {
		_ = c.token.merge(marked, true)
	} else if formatReplacedComponents(c.token.loadComponents(), components) == choice.text {
		// The client's token has changed if a concurrent read has reported the loss.
		c.token.mergeWithLossMark(choice.paymentToken, token.FindLossMark(message))
	} else if c.recordLookupToken(pending, choice.lookupResult) != nil {
		return
	}
	c.completeWithResult(pending, choice.lookupResult)
}

// mergeWithLossMark sets the loss mark that ends markToken, and then adds the token text. It does nothing if markToken is "" or invalid.
func (t *sessionToken) mergeWithLossMark(text, markToken string) {
	marked, _ := parseToken(markToken)
	if len(marked) == 0 {
		return
	}
	_ = t.merge(markToken, true)
	// The node has not seen the client's mark, which may be higher.
	t.markLoss(len(marked) - 1)
	_ = t.merge(text, true)
}
