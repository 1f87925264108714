// Package replay reads the clients' record of requests and answers, and replays it after a restore.
package replay

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxLineSize is far above server.MaxBodySize, since a client also logs a request that the API rejects for its size.
	maxLineSize = 16 << 20
	// maxLineErrors is the number of bad lines after which Parse stops.
	maxLineErrors = 20
	byteOrderMark = "\uFEFF"
)

// rejectionCodes are the errors that prove that an attempt had no effect. After any other, the outcome is unknown.
var rejectionCodes = []codes.Code{codes.InvalidArgument, codes.AlreadyExists, codes.Unauthenticated, codes.PermissionDenied}

var debitOperations = []wire.Operation{
	wire.Operation_WITHDRAW, wire.Operation_TRANSFER, wire.Operation_HOLD, wire.Operation_CAPTURE, wire.Operation_REFUND,
	wire.Operation_ADJUST_HOLD, wire.Operation_TRANSACTION,
}

// Write is one line of a record.
type Write struct {
	File    string `json:"file"`
	Line    int    `json:"line"`
	Account string `json:"account_id"`
	// ID is Account for an opening.
	ID string `json:"id"`

	// sentID is the ID in the line's request. With match_any_region, the prefix of ID may differ.
	sentID    string
	operation wire.Operation
	payees    []*pb.Payee
	// transaction is set for one, and whole for each result of its listParts.
	transaction *pb.Transaction
	whole       *Write
	// region owns ID.
	region    int
	timestamp uint64
	// holdDeadline is timestamp plus the timeout of a confirmed hold or adjustment that has one, and otherwise 0.
	holdDeadline uint64
	// capturedAmount is 0 except for a capture.
	capturedAmount int64
	// isDebit marks a confirmed debit, and mayNeedFunds one that is not known to have survived.
	isDebit, mayNeedFunds bool
	// isLookedUp means that the answer is from the ledger, since the record has none.
	isLookedUp bool
	// isReposted means that this run has recorded or applied the write.
	isReposted bool
	// message lacks the answer if the request got no final one.
	message *pb.AnsweredWrite
	// matchedRequest is the line's request if sentID differs from ID.
	matchedRequest *pb.Operation
	// attempt is set if the line has a null answer or a rejection.
	attempt *attempt
	// unlistedFollowUps are those that the settlement of a reconciliation only counts, and survivingTimestamp is from its last result.
	unlistedFollowUps  []*Write
	survivingTimestamp uint64
}

// attempt describes a line that starts an attempt, or ends it with a rejection. Its Write has no message if the request is malformed.
type attempt struct {
	// request is equal for equal JSON values.
	request    string
	isRejected bool
	// defect says why the request is malformed.
	defect string
}

type writeKey struct {
	account, id string
	isOpening   bool
}

func (w *Write) getKey() writeKey {
	return writeKey{w.Account, w.ID, w.operation == wire.Operation_OPEN}
}

// Parse returns the writes in the JSON lines of input. Its error names each bad line.
func Parse(cluster *config.Cluster, fileName string, input io.Reader) (writes []*Write, _ error) {
	scanner, lineNumber := bufio.NewScanner(input), 1
	scanner.Buffer(nil, maxLineSize)
	var lineErrors []error
	for ; len(lineErrors) < maxLineErrors && scanner.Scan(); lineNumber++ {
		// Concatenated files have a byte order mark at the start of each.
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		if write, err := parseLine(cluster, line); err != nil {
			lineErrors = append(lineErrors, fmt.Errorf("%s:%d: %s", fileName, lineNumber, status.Convert(err).Message()))
		} else {
			write.File, write.Line = fileName, lineNumber
			writes = append(writes, write)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		lineErrors = append(lineErrors, fmt.Errorf("%s:%d: the line exceeds %d bytes, expected one request per line", fileName, lineNumber, maxLineSize))
	} else if err != nil {
		lineErrors = append(lineErrors, err)
	}
	if len(lineErrors) > 0 {
		return nil, errors.Join(lineErrors...)
	}
	return writes, nil
}

// parseLine accepts a malformed request unless it has a final answer, since a client logs a request before the API has validated it.
func parseLine(cluster *config.Cluster, line []byte) (*Write, error) {
	if !utf8.Valid(line) {
		return nil, errors.New("the line is not valid UTF-8")
	}
	var fields struct {
		Request json.RawMessage `json:"request"`
		Answer  json.RawMessage `json:"answer"`
	}
	if err := config.DecodeJSON(line, &fields); err != nil {
		return nil, fmt.Errorf(`expected {"request": ..., "answer": ...}: %w`, err)
	}
	if fields.Request == nil {
		return nil, errors.New("request is missing")
	}
	answer, isRejected, err := parseAnswer(fields.Answer)
	if err != nil {
		return nil, err
	}
	message := &pb.AnsweredWrite{Request: new(pb.Operation), Answer: answer}
	var write *Write
	if err = server.UnmarshalJSON(fields.Request, message.Request); err != nil {
		err = fmt.Errorf("request: %s", status.Convert(err).Message())
	} else if !isRejected && (message.Request.GetGetAccount() != nil || message.Request.GetGetPayment() != nil) {
		return nil, errors.New("request is a read, expected a write")
	} else {
		write, err = newWrite(cluster, message)
	}
	switch {
	case answer != nil:
		return write, err
	case err != nil:
		write = &Write{attempt: &attempt{defect: status.Convert(err).Message()}}
	case isRejected || isNull(fields.Answer):
		write.attempt = new(attempt)
	default:
		return write, nil
	}
	write.attempt.isRejected = isRejected
	write.attempt.request, err = normalizeJSON(fields.Request)
	return write, err
}

func isNull(text json.RawMessage) bool { return text == nil || string(text) == "null" }

// normalizeJSON returns text with sorted keys, and without white space.
func normalizeJSON(text json.RawMessage) (string, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return "", err
	}
	normalized, err := json.Marshal(value)
	return string(normalized), err
}

// dropRejectedAttempts returns writes without the rejections, and without one null line of the same request for each. Any further
// one stays, since that attempt may have been executed, unless the request is malformed.
func dropRejectedAttempts(writes []*Write) []*Write {
	rejectionCounts := map[string]int{}
	for _, write := range writes {
		if write.attempt != nil && write.attempt.isRejected {
			rejectionCounts[write.attempt.request]++
		}
	}
	return slices.DeleteFunc(slices.Clone(writes), func(write *Write) bool {
		if write.attempt == nil || write.attempt.isRejected || rejectionCounts[write.attempt.request] == 0 {
			return write.attempt != nil && write.attempt.isRejected
		}
		if write.message != nil {
			rejectionCounts[write.attempt.request]--
		}
		return true
	})
}

// newWrite validates message, whose answer may be nil.
func newWrite(cluster *config.Cluster, message *pb.AnsweredWrite) (*Write, error) {
	answer, request, converter := message.Answer, new(wire.Request), server.NewConverter(cluster, 0)
	if err := converter.ConvertReplay(message, request); err != nil {
		return nil, err
	}
	sent, sentRequest := request, message.Request
	if request.Terms.GetMatchAnyRegion() {
		sent = new(wire.Request)
		if err := converter.ConvertOperation(message.Request, sent); err != nil {
			return nil, err
		}
		message.Request = message.GetDecidedRequest()
	}
	write := &Write{
		sentID:  cmp.Or(sent.PaymentId, sent.Account),
		Account: request.Account, ID: cmp.Or(request.PaymentId, request.Account), operation: request.Operation, payees: request.Payees,
		timestamp: request.Replay.GetTimestamp(), message: message, transaction: request.Terms.GetTransaction(),
	}
	if write.sentID != write.ID {
		write.matchedRequest = sentRequest
	}
	isDebit := answer.GetStatus() == pb.Status_confirmed && slices.Contains(debitOperations, request.Operation)
	if isDebit && request.Terms.GetHoldTimeout() != 0 {
		write.holdDeadline = write.timestamp + uint64(request.Terms.HoldTimeout)
	}
	if request.Operation == wire.Operation_CAPTURE {
		write.capturedAmount = request.Amount
	}
	owner, _ := ids.Split(write.ID)
	write.region, _ = cluster.FindRegion(owner)
	write.region = new(cluster.GetLifecycles()).GetDeciderAt(write.region, write.timestamp)
	periods := cluster.Regions[write.region].Restore.LostPeriods
	hasSurvived := len(periods) > 0 && !slices.ContainsFunc(periods, func(period config.LostPeriod) bool { return period.After < write.timestamp })
	write.isDebit, write.mayNeedFunds = isDebit, isDebit && !hasSurvived
	return write, nil
}

// parseAnswer reads a WriteResponse, an OperationError, null or nothing. It returns a response only for the first.
func parseAnswer(text json.RawMessage) (response *pb.WriteResponse, isRejected bool, _ error) {
	if isNull(text) {
		return nil, false, nil
	}
	if failure := new(pb.OperationError); protojson.Unmarshal(text, failure) == nil && failure.GetCode() > 0 {
		return nil, slices.Contains(rejectionCodes, codes.Code(failure.GetCode())), nil
	}
	// The API writes the reason of a confirmed write as "", which is no name of the enum.
	response = new(pb.WriteResponse)
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, response); err != nil {
		return nil, false, fmt.Errorf("answer: expected the body of the API's response, or null: %w", err)
	}
	return response, false, nil
}
