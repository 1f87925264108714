package client

import (
	"cmp"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// tokenBuffer keeps the positions of a usual token on the stack.
type tokenBuffer [token.CompactSize]token.Position

func parseToken(text string, buffer *tokenBuffer) (token.Token, error) {
	parsed, err := token.Token{Positions: buffer[:0]}.AppendParsed(text)
	if err != nil {
		return token.Token{}, newTokenError(text, err)
	}
	return parsed, nil
}

func newTokenError(text string, cause error) error {
	return fmt.Errorf("%w: consistency_token %.200q: %w", ErrInvalid, text, cause)
}

// GetConsistencyToken returns a token that covers every write that this client has seen confirmed, its session reads, and every token
// that was merged into it. Pass it to a client of another region to read those writes there.
func (c *Client) GetConsistencyToken() string { return c.token.formatAll() }

// MergeConsistencyToken makes all later reads of this client see the writes that text covers. It calls no node.
//
// It returns [ErrInvalid] for the token of another cluster. If the client cannot tell that yet, one read returns [ErrInvalid] instead,
// and removes the token. If a restore has lost a write of text, one read returns [ErrRestored].
func (c *Client) MergeConsistencyToken(text string) error {
	if c.options.DisableConsistencyToken {
		return fmt.Errorf("%w: the client has the option DisableConsistencyToken", ErrInvalid)
	}
	added, err := parseToken(text, new(tokenBuffer))
	if err != nil {
		return err
	}
	if err := c.token.mergeApplicationToken(added); err != nil {
		return newTokenError(text, err)
	}
	return nil
}

// MergeTokens returns a consistency token that covers the writes of all of texts.
func MergeTokens(texts ...string) (string, error) {
	var mergedBuffer, buffer tokenBuffer
	merged := token.Token{Positions: mergedBuffer[:0]}
	for _, text := range texts {
		added, err := parseToken(text, &buffer)
		if err != nil {
			return "", err
		}
		merged = merged.Merge(added).Compact(token.CompactSize)
	}
	return merged.String(), nil
}

// tokenChoice is the token that a call or a batch sends: the client's own, as of the time of sending, or a fixed text.
type tokenChoice struct {
	isFixed bool
	text    string
}

func (c *Client) resolveToken(choice tokenChoice) string {
	if choice.isFixed {
		return choice.text
	}
	return c.token.formatSummary()
}

// resolveBatchToken returns the token for the first count of attempts, which all have the same tokenChoice.
//
// A node of the previous release rejects a whole batch for several vectors, so writes, which need no token, then go without reads
// and without the token. That is decided at the time of sending, since a response can add a vector after a write's submission.
func (c *Client) resolveBatchToken(attempts []attempt) (text string, count int) {
	first := attempts[0].operation
	text = c.resolveToken(first.getToken())
	if first.getToken().isFixed || token.HasPosition(text) {
		return text, len(attempts)
	}
	if parsed, err := token.Parse(text); err != nil || len(parsed.Vectors) <= 1 {
		return text, len(attempts)
	}
	isWrite := first.writeID != ""
	for count < len(attempts) && (attempts[count].operation.writeID != "") == isWrite {
		count++
	}
	if isWrite {
		return "", count
	}
	return text, count
}

// assignToken sets the tokens of pending, which is the state of request.
//
// A write sends no fixed token, since the client merges that into its result. A read carries its own in its body, so that it shares a
// batch with those of other users. A node of cluster version 5 may ignore that field, so a token of format 1 goes with the batch.
func (c *Client) assignToken(pending *operation, request *pb.Operation) error {
	pending.token = pending.call.token
	if text := request.GetConsistencyToken(); text != "" {
		pending.token = tokenChoice{isFixed: true, text: token.Join(pending.token.text, text)}
		if _, err := parseToken(pending.token.text, new(tokenBuffer)); err != nil {
			return err
		}
	}
	pending.batchToken = tokenChoice{isFixed: pending.token.isFixed}
	switch {
	case pending.writeID != "": // Only resolveBatchToken omits the token of a write.
	case !pending.token.isFixed && request.GetGetAccount().GetConsistency() == pb.Consistency_session:
		if text := c.token.formatForAccount(pending.accountID); text == "" || token.HasPosition(text) {
			pending.batchToken.isFixed, pending.appendedToken = true, text
		}
	case !token.HasPosition(pending.token.text):
		pending.batchToken = pending.token
	case pending.token.text != request.GetConsistencyToken():
		pending.appendedToken = pending.token.text
	}
	return nil
}

// getToken returns the token of the batch that can carry o.
func (o *operation) getToken() tokenChoice { return o.batchToken }

// recordToken merges the token in result into the client's, and a fixed token of the call into result. The token of a refusal can
// name a timestamp that this region lacks, although a read has nothing to wait for.
func (c *Client) recordToken(pending *operation, result *pb.Result) (err error) {
	var text *string
	var isRecorded bool
	switch response := result.GetResponse().(type) {
	case *pb.Result_Write:
		text, isRecorded = &response.Write.ConsistencyToken, response.Write.Status != Refused
	case *pb.Result_Payment:
		text, isRecorded = &response.Payment.ConsistencyToken, response.Payment.Status != Refused
	case *pb.Result_Account:
		text, isRecorded = response.Account.ConsistencyToken, !pending.token.isFixed
	}
	if text == nil {
		return nil
	}
	if isRecorded && !c.options.DisableConsistencyToken {
		var buffer tokenBuffer
		added, err := parseToken(*text, &buffer)
		if err != nil {
			return err
		}
		c.token.mergeResponseToken(added)
	}
	if pending.token.text != "" {
		*text, err = MergeTokens(pending.token.text, *text)
	}
	return err
}

// replaceRejectedToken removes from the client's token what failure reports as lost or foreign, so that only calls in flight fail too.
func (c *Client) replaceRejectedToken(failure *attemptError, sent tokenChoice) {
	rejected, rejectedErr := token.Parse(failure.details.GetRejectedToken())
	replacement, replacementErr := token.Parse(failure.details.GetReplacementToken())
	if !sent.isFixed && rejected.CountElements() > 0 && cmp.Or(rejectedErr, replacementErr) == nil {
		c.token.replaceRejected(rejected, replacement)
	}
}
