package server

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxQuotedLength is the number of bytes of an invalid value that an error message repeats.
const maxQuotedLength = 128

// newFieldError returns an INVALID_ARGUMENT status that names field and value.
func newFieldError(field string, value any, format string, arguments ...any) error {
	if text, isString := value.(string); isString {
		value = quoteValue(text)
	}
	return &detailedError{
		code: codes.InvalidArgument, message: fmt.Sprintf("invalid %s %v: %s", field, value, fmt.Sprintf(format, arguments...)),
		details: &pb.ErrorDetails{Cause: pb.ErrorCause_invalid_field, Field: strings.TrimSuffix(field, " length")},
	}
}

// detailedError is a status with ErrorDetails. Its text lacks the prefix "rpc error: code = ...", since other errors
// quote it.
type detailedError struct {
	code    codes.Code
	message string
	details *pb.ErrorDetails
}

func (e *detailedError) Error() string { return e.message }

// GRPCStatus omits the details if they cannot be encoded, as with a field name that is not UTF-8.
func (e *detailedError) GRPCStatus() *status.Status {
	plain := status.New(e.code, e.message)
	detailed, _ := plain.WithDetails(e.details)
	return cmp.Or(detailed, plain)
}

func quoteValue(text string) string {
	if len(text) > maxQuotedLength {
		return fmt.Sprintf("%q...", text[:maxQuotedLength])
	}
	return fmt.Sprintf("%q", text)
}

// ConvertError returns the gRPC status for the code of response, or nil if the code is OK.
func ConvertError(response *wire.Response) error {
	var code codes.Code
	switch response.Code {
	case wire.Code_OK:
		return nil
	case wire.Code_CONFLICT:
		code = codes.AlreadyExists
	case wire.Code_NOT_FOUND:
		code = codes.NotFound
	case wire.Code_INVALID:
		code = codes.InvalidArgument
	case wire.Code_RESTORED:
		code = codes.FailedPrecondition
	case wire.Code_OVERLOADED:
		code = codes.ResourceExhausted
	case wire.Code_TIMEOUT:
		code = codes.DeadlineExceeded
	default:
		code = codes.Unavailable
	}
	if response.Details != nil {
		return &detailedError{code, response.Message, response.Details}
	}
	if response.Message == "" {
		return status.Error(code, response.Code.String())
	}
	return status.Error(code, response.Message)
}

// convertRequestError is ConvertError for the response to request. FAILED_PRECONDITION means that a request was not executed, but a
// write may have been so before the restore.
func convertRequestError(request *wire.Request, response *wire.Response) error {
	if response.Code == wire.Code_RESTORED && request.IsWrite() {
		details := &pb.ErrorDetails{Cause: pb.ErrorCause_awaiting_replay}
		return &detailedError{codes.Unavailable, "the outcome is unknown after a restore: " + response.Message, details}
	}
	return ConvertError(response)
}

// selectRetryDelay returns the longer of the delays for the shard of response, which may be nil, and for the node.
func selectRetryDelay(response *wire.Response, nodeDelay time.Duration) time.Duration {
	return max(time.Duration(response.GetRetryDelayMs())*time.Millisecond, nodeDelay)
}

func newOperationError(err error, retryDelay time.Duration) *pb.OperationError {
	errorStatus := status.Convert(err)
	result := &pb.OperationError{Code: int32(errorStatus.Code()), Message: errorStatus.Message(), Details: pb.FindErrorDetails(err)}
	if errorStatus.Code() == codes.ResourceExhausted {
		result.RetryAfterMs = new(roundUpToMilliseconds(retryDelay))
	}
	return result
}

// addRetryInfo returns the status err with a RetryInfo detail.
func addRetryInfo(err error, retryDelay time.Duration) error {
	detailed, detailErr := status.Convert(err).WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelay)})
	if detailErr != nil {
		return err
	}
	return detailed.Err()
}
