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
	maxLineSize = 2 * server.MaxBodySize
	// maxLineErrors is the number of bad lines after which Parse stops.
	maxLineErrors = 20
	byteOrderMark = "\uFEFF"
)

// rejectionCodes are the errors that prove that an attempt had no effect. After any other, the outcome is unknown.
var rejectionCodes = []codes.Code{codes.InvalidArgument, codes.AlreadyExists, codes.Unauthenticated, codes.PermissionDenied}

var debitOperations = []wire.Operation{
	wire.Operation_WITHDRAW, wire.Operation_TRANSFER, wire.Operation_HOLD, wire.Operation_CAPTURE, wire.Operation_REFUND,
	wire.Operation_ADJUST_HOLD,
}

// Write is one line of a record.
type Write struct {
	File    string `json:"file"`
	Line    int    `json:"line"`
	Account string `json:"account_id"`
	// ID is Account for an opening.
	ID string `json:"id"`

	operation wire.Operation
	payees    []*pb.Payee
	// region owns ID.
	region    int
	timestamp uint64
	// holdDeadline is timestamp plus the timeout of a confirmed hold, or those of its last adjustment with a timeout, and otherwise 0.
	holdDeadline uint64
	// capturedAmount is 0 except for a capture.
	capturedAmount int64
	// mayNeedFunds marks a confirmed debit that is not known to have survived.
	mayNeedFunds bool
	// message lacks the answer if the request got no final one.
	message *pb.AnsweredWrite
}

type writeKey struct {
	account, id string
	isOpening   bool
}

func (w *Write) getKey() writeKey {
	return writeKey{w.Account, w.ID, w.operation == wire.Operation_OPEN}
}

// Parse returns the writes in the JSON lines of input, except those that the API rejected. Its error names each bad line.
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
		} else if write != nil {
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

// parseLine returns nil for a request that the API rejected, which may be malformed.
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
	if err != nil || isRejected {
		return nil, err
	}
	message, request := &pb.AnsweredWrite{Request: new(pb.Operation), Answer: answer}, new(wire.Request)
	if err := server.UnmarshalJSON(fields.Request, message.Request); err != nil {
		return nil, fmt.Errorf("request: %s", status.Convert(err).Message())
	}
	if message.Request.GetGetAccount() != nil || message.Request.GetGetPayment() != nil {
		return nil, errors.New("request is a read, expected a write")
	}
	if converter := server.NewConverter(cluster, 0); answer == nil {
		err = converter.ConvertOperation(message.Request, request)
	} else {
		err = converter.ConvertReplay(message, request)
	}
	if err != nil {
		return nil, err
	}
	write := &Write{
		Account: request.Account, ID: cmp.Or(request.PaymentId, request.Account), operation: request.Operation, payees: request.Payees,
		timestamp: request.Replay.GetTimestamp(), message: message,
	}
	isDebit := answer.GetStatus() == pb.Status_confirmed && slices.Contains(debitOperations, request.Operation)
	if isDebit && request.Operation == wire.Operation_HOLD {
		write.holdDeadline = write.timestamp + uint64(request.Terms.HoldTimeout)
	}
	if request.Operation == wire.Operation_CAPTURE {
		write.capturedAmount = request.Amount
	}
	owner, _ := ids.Split(write.ID)
	write.region, _ = cluster.FindRegion(owner)
	periods := cluster.Regions[write.region].Restore.LostPeriods
	hasSurvived := len(periods) > 0 && !slices.ContainsFunc(periods, func(period config.LostPeriod) bool { return period.After < write.timestamp })
	write.mayNeedFunds = isDebit && !hasSurvived
	return write, nil
}

// parseAnswer reads a WriteResponse, an OperationError, null or nothing. It returns a response only for the first.
func parseAnswer(text json.RawMessage) (response *pb.WriteResponse, isRejected bool, _ error) {
	if text == nil || string(text) == "null" {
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
