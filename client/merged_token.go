package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// maxCheckedTokens bounds mergeState.checkedTokens. A token that is forgotten is checked, and its loss reported, once more.
const maxCheckedTokens = 4096

// mergeState keeps the maximum of two tokens that the application merges from hiding a lost write.
type mergeState struct {
	// mutex serializes those merges, and guards checkedTokens. A response holds it for reading between its check and its merge.
	mutex sync.RWMutex
	// checkedTokens has the results of formatHiddenComponents that a node has accepted, or whose loss has been reported.
	checkedTokens map[string]bool
	// count is the number of merges. A call that has started before one has not sent its token.
	count atomic.Uint64
}

func (m *mergeState) recordCheckedToken(text string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.checkedTokens == nil || len(m.checkedTokens) >= maxCheckedTokens {
		m.checkedTokens = map[string]bool{}
	}
	m.checkedTokens[text] = true
}

// mergeApplicationToken adds the token text. It returns tokens with the unchecked components of text and of t that the result hides.
func (t *sessionToken) mergeApplicationToken(text string) (hiddenTokens []string, err error) {
	components, err := parseToken(text)
	if err != nil {
		return nil, err
	}
	t.merges.mutex.Lock()
	defer t.merges.mutex.Unlock()
	previous := t.loadComponents()
	err = t.merge(text, false)
	t.merges.count.Add(1)
	merged := t.loadComponents()
	for _, source := range [][]uint64{previous, components} {
		if hidden := formatHiddenComponents(source, merged); hidden != "" && !t.merges.checkedTokens[hidden] {
			hiddenTokens = append(hiddenTokens, hidden)
		}
	}
	return hiddenTokens, err
}

// formatHiddenComponents returns a token with the components of source for which a read may report a loss, but not with those of merged:
// the ones from before a restore, and a pending loss mark. It returns "" for a token of another history, which mergeOtherHistory handles.
func formatHiddenComponents(source, merged []uint64) string {
	historyID, historyIndex := token.FindHistoryID(source)
	if mergedID, _ := token.FindHistoryID(merged); mergedID != historyID {
		return ""
	}
	hidden := make([]uint64, len(source))
	for index, component := range source {
		isPendingMark := component < token.MinHistoryID && token.IsLossPending(component) && slices.Max(source) >= token.MinHistoryID
		if isPendingMark && !token.IsLossPending(merged[index]) || isComponentSeparatedByRestore(component, merged[index]) {
			hidden[index] = component
		}
	}
	if historyIndex >= 0 && slices.Max(hidden) != 0 {
		hidden[historyIndex] = historyID
	}
	return token.Format(hidden)
}

// checkHiddenToken returns ErrRestored unless a node confirms that its region has the writes of text. No later read can tell.
func (c *Client) checkHiddenToken(text string) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.options.AttemptTimeout)
	defer cancel()
	// This read names no account, so a region that is closed after its restore answers it too.
	request := &pb.ListChangesRequest{Cursor: LatestCursor, PageSize: 1}
	_, err := callUnary(ctx, c, pb.LedgerClient.ListChanges, request, c.options.AttemptTimeout, []CallOption{WithConsistencyToken(text)})
	if c.token.merges.recordCheckedToken(text); err == nil {
		return nil
	}
	// The cause is not wrapped, since the merge has taken effect. Nor does its replacement token apply to the client's.
	cause := "a node has rejected the earlier one"
	if !errors.Is(err, ErrRestored) {
		cause = "no node has checked that: " + err.Error()
	}
	return fmt.Errorf("%w: a restore may have lost a write of the merged consistency token, or of the client's; %s", ErrRestored, cause)
}
