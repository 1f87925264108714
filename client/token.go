package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// sessionToken is the component-wise maximum of the consistency tokens that a client has seen. A restore of all regions starts a new
// history, whose components are not ordered with the earlier ones, so it holds those of the newest history only.
type sessionToken struct {
	components [token.MaxLength]atomic.Uint64
	historyID  atomic.Uint64
	// mutex guards a change of historyID, and discarded, which is the maximum of the components from earlier histories.
	mutex     sync.Mutex
	discarded []uint64
	// hasUnmarkedLoss means that discarded has risen unchecked, and that components has no room for a loss mark.
	hasUnmarkedLoss atomic.Bool
	// deferred has the tokens of payments that lookups have found, and that would hide a loss in components.
	deferred atomic.Pointer[sessionToken]
	merges   mergeState
	gaps     gapState
}

// merge adds the token text. coversOwn means that a node has made it from t.
func (t *sessionToken) merge(text string, coversOwn bool) error {
	components, err := parseToken(text)
	if historyID, _ := token.FindHistoryID(components); len(components) > 0 && historyID != t.historyID.Load() {
		t.mergeOtherHistory(components, coversOwn)
	} else {
		t.raiseComponents(components)
	}
	return err
}

func (t *sessionToken) raiseComponents(components []uint64) {
	for index, component := range components {
		for {
			current := t.components[index].Load()
			if merged := t.mergeComponents(index, current, component); merged == current || t.components[index].CompareAndSwap(current, merged) {
				break
			}
		}
	}
}

// mergeOtherHistory keeps the newer of t and components. Every region has all that survives of the older one. Unless a node has checked
// that, the next read reports that it may be lost.
func (t *sessionToken) mergeOtherHistory(components []uint64, coversOwn bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	historyID, _ := token.FindHistoryID(components)
	older := components
	switch {
	case historyID == t.historyID.Load():
		t.raiseComponents(components)
		return
	case historyID > t.historyID.Load():
		older = t.loadComponents()
		for index, component := range token.Merge(make([]uint64, token.MaxLength), components) {
			t.components[index].Store(component)
		}
		t.historyID.Store(historyID)
	}
	previous := token.Format(t.discarded)
	t.discarded = token.Merge(t.discarded, older)
	if coversOwn || token.Format(t.discarded) == previous {
		return
	}
	if _, index := token.FindHistoryID(t.loadComponents()); index+1 >= token.MaxComponents {
		t.hasUnmarkedLoss.Store(true)
	} else {
		t.markLoss(index + 1)
	}
}

// markLoss makes the loss mark at index pending.
func (t *sessionToken) markLoss(index int) {
	t.raiseComponents(append(make([]uint64, index), token.MarkLoss(t.components[index].Load())))
}

// replaceLostToken moves past the writes that failure reports as lost, if any, so that only calls in flight fail too. sent is the
// token of the failed call.
func (t *sessionToken) replaceLostToken(failure *attemptError, sent tokenChoice) {
	if !errors.Is(failure, ErrRestored) {
		return
	}
	t.recordGapEnds(failure.message)
	if !sent.isFixed {
		previous := t.loadComponents()
		_ = t.merge(token.FindReplacement(failure.message), true) // The caller gets failure in either case.
		t.merges.recordCheckedToken(formatHiddenComponents(previous, t.loadComponents()))
		if deferred := t.deferred.Load(); deferred != nil && token.FindReplacement(failure.message) != "" {
			_ = t.merge(deferred.format(), true)
		}
	}
}

func (t *sessionToken) loadComponents() []uint64 {
	components := make([]uint64, token.MaxLength)
	for index := range components {
		components[index] = t.components[index].Load()
	}
	return components
}

func (t *sessionToken) format() string { return token.Format(t.loadComponents()) }

func (t *sessionToken) formatDiscarded() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return token.Format(t.discarded)
}

func parseToken(text string) ([]uint64, error) {
	timestamps, err := token.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%w: consistency_token %.200q: %w", ErrInvalid, text, err)
	}
	return timestamps, nil
}

// GetConsistencyToken returns a token that covers every write that this client has seen confirmed, and every token
// that was merged into it. Pass it to a client of another region to read those writes there.
func (c *Client) GetConsistencyToken() string {
	if c.options.DisableConsistencyToken {
		return ""
	}
	return c.token.format()
}

// MergeConsistencyToken makes all later reads of this client see the writes that text covers.
//
// If the restore of a region lies between text and the client's token, it asks a node whether the earlier one's writes have survived, which
// blocks for up to [Options.AttemptTimeout] per token. It returns [ErrRestored] once unless the node confirms that, since no later read can
// report the loss. With over 14 regions, it also does if a restore of all regions lies between them. The client then has the later token.
//
// If text does not fit the number of regions in the endpoints, it asks a node for that number, which can block likewise. It returns
// [ErrInvalid] for a token of a cluster with another number, and leaves the client's unchanged.
func (c *Client) MergeConsistencyToken(text string) error {
	if c.options.DisableConsistencyToken {
		return fmt.Errorf("%w: the client has the option DisableConsistencyToken", ErrInvalid)
	}
	if err := c.checkTokenCluster(text); err != nil {
		return err
	}
	hiddenTokens, err := c.token.mergeApplicationToken(text)
	for _, hidden := range hiddenTokens {
		err = cmp.Or(err, c.checkHiddenToken(hidden))
	}
	if err != nil || !c.token.hasUnmarkedLoss.Swap(false) {
		return err
	}
	// A write in flight may return a marked component, which only the gap ends in a node's rejection decode. The loss is reported anyway.
	_ = c.checkHiddenToken(c.token.formatDiscarded())
	return fmt.Errorf("%w: a restore of all regions may have lost the writes of the merged consistency token, or of the client's", ErrRestored)
}

// tokenChoice is the token that a call sends: the client's own, as of the time of sending, or a fixed text.
type tokenChoice struct {
	isFixed bool
	text    string
	// isCheckedByNode makes a write send text too.
	isCheckedByNode bool
	// sendsClientToken makes a write send the client's token instead of text.
	sendsClientToken bool
	// lookupResult is the caller's result of a lookup that recordLookupToken repeats. paymentToken is the payment's own token, once known.
	lookupResult *pb.Result
	paymentToken string
}

func (c *Client) resolveToken(choice tokenChoice) string {
	if choice.isFixed {
		return choice.text
	}
	return c.GetConsistencyToken()
}

// getToken returns the token to send. A write does not send a fixed one: the node would only merge it into the write's token, from
// which it would enter the client's.
func (o *operation) getToken() tokenChoice {
	if o.writeID != "" && !o.call.token.isCheckedByNode {
		return tokenChoice{isFixed: o.call.token.isFixed && !o.call.token.sendsClientToken}
	}
	if o.call.token.lookupResult != nil {
		return tokenChoice{isFixed: true, text: o.call.token.text} // Repeated lookups with one token share a batch.
	}
	return o.call.token
}

// recordToken merges the token of a confirmed write in result into the client's, and a fixed token of the call into result. The token of
// a refusal can name a timestamp that this region lacks, although a read has nothing to wait for.
func (c *Client) recordToken(pending *operation, result *pb.Result) error {
	if pending.call.token.isCheckedByNode {
		return nil
	}
	write, payment := result.GetWrite(), result.GetPayment()
	text := cmp.Or(write.GetConsistencyToken(), payment.GetConsistencyToken())
	if text != "" && !c.options.DisableConsistencyToken && write.GetStatus() != Refused && payment.GetStatus() != Refused {
		if payment != nil && pending.call.token.isFixed {
			return c.recordLookupToken(pending, result)
		}
		if err := c.mergeResponseToken(text, pending.call); payment != nil && errors.Is(err, errClientTokenNeedsNode) {
			return c.recordLookupToken(pending, result)
		} else if err != nil {
			return err
		}
	}
	if write == nil || pending.call.token.text == "" {
		return nil
	}
	written, err := parseToken(text)
	sent, _ := parseToken(pending.call.token.text) // newCall has checked it.
	if err == nil && isSeparatedByRestore(sent, written) {
		return errTokenNeedsNode
	}
	write.ConsistencyToken = token.Format(token.Merge(written, sent))
	return err
}

// mergeResponseToken merges text, the token of a call's response, into the client's. If the call has not sent that, and a restore lies
// between the two, their maximum could hide a lost write. A node must then merge them.
func (c *Client) mergeResponseToken(text string, source *call) error {
	c.token.merges.mutex.RLock()
	defer c.token.merges.mutex.RUnlock()
	choice := source.token
	// The call may have been sent before a merge by the application, and so without the client's present token.
	choice.isFixed = choice.isFixed || source.mergeCount != c.token.merges.count.Load()
	switch {
	case choice.sendsClientToken:
		// Only a change of the components that the response replaces counts, so other merges cannot repeat a write without end.
		components, err := parseToken(text)
		replaced := formatReplacedComponents(c.token.loadComponents(), components)
		if err == nil && replaced != "" && replaced != formatReplacedComponents(source.clientComponents, components) {
			return errClientTokenNeedsNode
		}
		return cmp.Or(c.token.merge(text, true), errTokenNeedsNode)
	case choice.isFixed:
		components, err := parseToken(text)
		if own := c.token.loadComponents(); err == nil && slices.Max(own) != 0 && isSeparatedByRestore(own, components) {
			return errClientTokenNeedsNode
		}
	}
	return c.token.merge(text, !choice.isFixed)
}

// errTokenNeedsNode means that only a node can merge the call's token into that of its write, since it may be of a lost write.
var errTokenNeedsNode = errors.New("a restore follows the consistency token of the call")

// errClientTokenNeedsNode is errTokenNeedsNode for the client's token.
var errClientTokenNeedsNode = errors.New("a restore follows the consistency token of the client")

// isSeparatedByRestore reports whether the merge of written into sent may replace a component from before a restore.
func isSeparatedByRestore(sent, written []uint64) bool {
	sentID, _ := token.FindHistoryID(sent)
	if writtenID, _ := token.FindHistoryID(written); sentID != writtenID {
		return true
	}
	for index := range min(len(sent), len(written)) {
		if isComponentSeparatedByRestore(sent[index], written[index]) {
			return true
		}
	}
	return false
}

func isComponentSeparatedByRestore(sent, written uint64) bool {
	return sent != 0 && written > sent && written-sent >= token.MinRestoreShift/2
}

// repeatWithCallToken sends the decided write pending again, now with the token of its call, or first with the client's if
// sendsClientToken is set. A node's sender may still read pending.call.
func (c *Client) repeatWithCallToken(pending *operation, sendsClientToken bool) {
	repeatedCall, repeated := *pending.call, *pending
	repeatedCall.token.isCheckedByNode, repeatedCall.token.sendsClientToken, repeated.call = !sendsClientToken, sendsClientToken, &repeatedCall
	repeatedCall.clientComponents = c.token.loadComponents()
	repeated.failureCount++ // No later error may claim that the write was not executed.
	repeated.lastNode, repeated.dueTime = nil, time.Now()
	c.addToRetryQueue([]*operation{&repeated})
}
