package server

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// tokenBuffer keeps the positions of a usual token on the stack.
type tokenBuffer [2 * token.CompactSize]token.Position

func (c *Converter) getRunningCluster() *config.Cluster {
	if c.running != nil {
		return c.running.Load()
	}
	return c.cluster
}

// getServedCluster returns the configuration whose restores of this region precede the node's answers; see getTokenOrigin.
func (c *Converter) getServedCluster() *config.Cluster {
	if c.isGateway {
		return c.getRunningCluster()
	}
	return c.cluster
}

// ValidateToken returns an error that names field, unless text has only consistency tokens of this cluster.
func (c *Converter) ValidateToken(field, text string) error {
	_, err := c.normalizeToken(field, text)
	return err
}

// maxUnpaddedElementSize exceeds the usual size of an element with its separator.
const maxUnpaddedElementSize = 64

// normalizeToken is ValidateToken, and returns text without long runs of separators or spaces. Each read parses and sends its token's text.
func (c *Converter) normalizeToken(field, text string) (string, error) {
	if text == "" {
		return "", nil
	}
	var buffer tokenBuffer
	sent, err := token.Token{Positions: buffer[:0]}.AppendParsed(text)
	if err != nil {
		return "", newFieldError(field, text, "%v", err)
	}
	if len(text) > maxUnpaddedElementSize*sent.CountElements() {
		text = sent.String()
	}
	cluster := c.getRunningCluster()
	isForeignVector := func(vector token.Vector) bool { return cluster.IsForeignVector(vector, time.Now()) }
	if !slices.ContainsFunc(sent.Positions, cluster.IsForeignPosition) && !slices.ContainsFunc(sent.Vectors, isForeignVector) {
		return text, nil
	}
	var own, foreign token.Token
	own.Positions, foreign.Positions = partitionElements(sent.Positions, cluster.IsForeignPosition)
	own.Vectors, foreign.Vectors = partitionElements(sent.Vectors, isForeignVector)
	return "", &detailedError{
		code: codes.InvalidArgument, message: fmt.Sprintf("invalid %s %s: another cluster has issued it", field, quoteValue(text)),
		details: &pb.ErrorDetails{Cause: pb.ErrorCause_token_foreign, RejectedToken: foreign.String(), ReplacementToken: own.String()},
	}
}

func partitionElements[Element any](elements []Element, isForeign func(Element) bool) (own, foreign []Element) {
	for _, element := range elements {
		if isForeign(element) {
			foreign = append(foreign, element)
		} else {
			own = append(own, element)
		}
	}
	return own, foreign
}

// batchToken is the consistency token that the operations of a batch share, and the result of its validation.
type batchToken struct {
	text       string
	err        error
	isSeparate bool
}

func (c *Converter) newBatchToken(streamToken string, batch *pb.OperationBatch) batchToken {
	text, err := c.normalizeToken("consistency_token", token.Join(streamToken, batch.ConsistencyToken))
	return batchToken{text, err, batch.SeparateTokens}
}

// attachToken sets the consistency token of target, which has been converted from source.
func (c *Converter) attachToken(shared batchToken, source *pb.Operation, target *wire.Request) error {
	if shared.isSeparate && target.IsWrite() {
		return nil
	}
	err := shared.err
	if target.ConsistencyToken = shared.text; err == nil && source.ConsistencyToken != "" {
		target.ConsistencyToken, err = c.normalizeToken("consistency_token", token.Join(shared.text, source.ConsistencyToken))
	}
	target.OmitsSentToken = shared.isSeparate && target.ConsistencyToken != ""
	return err
}

// findTokenTimestamp returns the highest timestamp of region in a valid token.
func findTokenTimestamp(text string, region int) (timestamp uint64) {
	parsed, _ := token.Parse(text)
	for _, position := range parsed.Positions {
		if int(position.Region) == region {
			timestamp = max(timestamp, position.Timestamp)
		}
	}
	for _, vector := range parsed.Vectors {
		timestamp = max(timestamp, vector[region])
	}
	return timestamp
}

func includesSentToken(request *wire.Request) bool {
	return request.ConsistencyToken != "" && !request.OmitsSentToken
}

// parseSentToken returns the part of a response's token that comes from request.
func (c *Converter) parseSentToken(request *wire.Request, buffer *tokenBuffer) token.Token {
	merged := token.Token{Positions: buffer[:0]}
	if !includesSentToken(request) {
		return merged
	}
	var sentBuffer tokenBuffer
	sent, _ := token.Token{Positions: sentBuffer[:0]}.AppendParsed(request.ConsistencyToken) // ValidateToken has accepted it.
	for _, position := range sent.Positions {
		merged = merged.AddPosition(position)
	}
	for _, vector := range sent.Vectors {
		merged = c.getRunningCluster().AddVector(merged, vector)
	}
	return merged
}

// getTokenOrigin returns the origin of the writes of region that this node can answer with. A restore of its own region fences any
// node but a gateway, so whatever it still answers then precedes that.
func (c *Converter) getTokenOrigin(region int) token.Origin {
	if region == c.region && !c.isGateway {
		return c.ownOrigin
	}
	return c.getRunningCluster().GetTokenOrigin(region)
}

// formatWriteToken returns the consistency token for the outcome of a write, or of its lookup.
func (c *Converter) formatWriteToken(request *wire.Request, response *wire.Response) string {
	cluster := c.getRunningCluster()
	if cluster.GetClusterVersion() < version.V6 || response.Timestamp == 0 {
		var buffer tokenBuffer
		merged := c.parseSentToken(request, &buffer)
		if response.Timestamp != 0 {
			merged = cluster.AddWriteVector(merged, int(response.Origin), response.Timestamp)
		}
		return merged.String()
	}
	sourceID := request.Account
	if list := response.Payment.GetTransaction().GetLegs(); len(list) > 0 {
		sourceID = list[0].From
	}
	shard := uint16(ids.GetShard(sourceID, cluster.ShardCount))
	written := token.Position{
		Origin: c.getTokenOrigin(int(response.Origin)), ShardCount: uint16(cluster.ShardCount), Shard: shard, PayeeShard: shard, Timestamp: response.Timestamp,
	}
	payees, areKnown := listCreditedPayees(request, response)
	if !areKnown {
		written.PayeeShard = token.AllShards
	} else if len(payees) > 0 {
		written.PayeeShard, payees = uint16(ids.GetShard(payees[0].To, cluster.ShardCount)), payees[1:]
	}
	if len(payees) == 0 && !includesSentToken(request) {
		return written.String()
	}
	var buffer tokenBuffer
	merged := c.parseSentToken(request, &buffer).AddPosition(written)
	for _, payee := range payees {
		written.PayeeShard = uint16(ids.GetShard(payee.To, cluster.ShardCount))
		merged = merged.AddPosition(written)
	}
	return merged.Compact(token.CompactSize).String()
}

// formatReadToken returns the consistency token for a session read that a replica has answered at state.
func (c *Converter) formatReadToken(request *wire.Request, state *wire.Position) string {
	var buffer tokenBuffer
	merged, shardCount := c.parseSentToken(request, &buffer), c.getRunningCluster().ShardCount
	shard := uint16(ids.GetShard(request.Account, shardCount))
	merged = merged.AddPosition(token.Position{
		Origin: c.getTokenOrigin(c.region), ShardCount: uint16(shardCount), Shard: shard, PayeeShard: shard,
		Timestamp: state.GetLatestTimestamp(), ArrivalCount: state.GetArrivalCount(),
	})
	for region, timestamp := range state.GetCut() {
		if timestamp != 0 {
			merged = merged.AddPosition(token.Position{Origin: c.getTokenOrigin(region), Timestamp: timestamp})
		}
	}
	return merged.Compact(token.CompactSize).String()
}

// listCreditedPayees returns the accounts that a write has credited. A hold only names its payee, and a capture need not.
func listCreditedPayees(request *wire.Request, response *wire.Response) (payees []*pb.Payee, areKnown bool) {
	kind := response.Payment.GetKind()
	if response.Reason != pb.Reason_none || request.Operation == wire.Operation_HOLD || request.Operation == wire.Operation_CLOSE || kind == pb.PaymentKind_hold {
		return nil, true
	}
	if transaction := response.Payment.GetTransaction(); transaction != nil {
		return legs.ListChangedAccounts(transaction.Legs), true // A payer's part travels like a credit.
	}
	if payees = request.Payees; len(payees) == 0 {
		payees = response.Payment.GetPayees()
	}
	return payees, len(payees) > 0 || request.Operation != wire.Operation_CAPTURE && kind != pb.PaymentKind_capture
}
