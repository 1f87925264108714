package client

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
)

// sessionToken is the component-wise maximum of the consistency tokens that a client has seen.
type sessionToken [token.MaxComponents]atomic.Uint64

func (t *sessionToken) merge(text string) error {
	timestamps, err := parseToken(text)
	for region, timestamp := range timestamps {
		for current := t[region].Load(); current < timestamp; current = t[region].Load() {
			t[region].CompareAndSwap(current, timestamp)
		}
	}
	return err
}

// replaceLostToken moves past the writes that failure reports as lost, if any, so that only calls in flight fail too.
func (t *sessionToken) replaceLostToken(failure *attemptError) {
	if errors.Is(failure, ErrRestored) {
		_ = t.merge(token.FindReplacement(failure.message)) // The caller gets failure in either case.
	}
}

func (t *sessionToken) format() string {
	var timestamps [token.MaxComponents]uint64
	for region := range t {
		timestamps[region] = t[region].Load()
	}
	return token.Format(timestamps[:])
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
func (c *Client) MergeConsistencyToken(text string) error {
	if c.options.DisableConsistencyToken {
		return fmt.Errorf("%w: the client has the option DisableConsistencyToken", ErrInvalid)
	}
	return c.token.merge(text)
}

// tokenChoice is the token that a call sends: the client's own, as of the time of sending, or a fixed text.
type tokenChoice struct {
	isFixed bool
	text    string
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
	if o.writeID != "" {
		return tokenChoice{isFixed: o.call.token.isFixed}
	}
	return o.call.token
}

// recordToken merges the token of a confirmed write in result into the client's, and a fixed token of the call into result. The token of
// a refusal can name a timestamp that this region lacks, although a read has nothing to wait for.
func (c *Client) recordToken(pending *operation, result *pb.Result) error {
	write, payment := result.GetWrite(), result.GetPayment()
	text := cmp.Or(write.GetConsistencyToken(), payment.GetConsistencyToken())
	// A node merges the token of a lookup into the payment's.
	hasCallToken := payment != nil && pending.call.token.text != ""
	if text != "" && !hasCallToken && !c.options.DisableConsistencyToken && write.GetStatus() != Refused && payment.GetStatus() != Refused {
		if err := c.token.merge(text); err != nil {
			return err
		}
	}
	if write == nil || pending.call.token.text == "" {
		return nil
	}
	merged := new(sessionToken)
	err := errors.Join(merged.merge(text), merged.merge(pending.call.token.text))
	write.ConsistencyToken = merged.format()
	return err
}
