package client

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Test for these with [errors.Is].
var (
	// ErrRefused matches every [RefusedError].
	ErrRefused = errors.New("refused")
	// ErrUnknownOutcome matches every [UnknownOutcomeError].
	ErrUnknownOutcome = errors.New("outcome unknown")
	// ErrUnavailable means that a read got no answer in time. It can be repeated.
	ErrUnavailable = errors.New("no answer")
	// ErrConflict means that the ID was used before with another body. The call was not executed.
	ErrConflict = errors.New("conflict")
	// ErrNotFound means that the account or payment of a read does not exist.
	ErrNotFound = errors.New("not found")
	// ErrInvalid means that a field is malformed. The call was not executed.
	ErrInvalid = errors.New("invalid request")
	// ErrRestored means that the call refers to something that the restore of a region has lost, and was not executed. If that
	// is a write in the client's consistency token, the client has replaced the token, and the read can be repeated. If it is a
	// feed cursor, the consumer must rewind; see [Client.FollowChanges]. A write that the restore may have kept
	// ends with an [UnknownOutcomeError] instead.
	ErrRestored = errors.New("lost in a restore")
	// ErrUnauthorized means that the bearer token is wrong or does not permit the call, which was not executed.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrQueueFull means that the call was not sent, because it would exceed [Options.MaxPendingOperations].
	ErrQueueFull = errors.New("too many pending operations")
	// ErrClosed is the cause of the failure of calls during and after [Client.Close].
	ErrClosed = errors.New("client is closed")
)

// RefusedError reports a write that changed nothing, and never will under its ID. A new attempt needs a new ID.
// A blocking method returns it together with the response.
type RefusedError struct {
	// ID is the ID of the payment.
	ID     string
	Reason pb.Reason
	// Leg is the index of the leg that Reason is about, if the write is a transaction.
	Leg *uint32
}

func (e *RefusedError) Error() string {
	if e.Leg != nil {
		return fmt.Sprintf("%s was refused: %s in leg %d", e.ID, e.Reason, *e.Leg)
	}
	return fmt.Sprintf("%s was refused: %s", e.ID, e.Reason)
}

// Unwrap returns [ErrRefused].
func (e *RefusedError) Unwrap() error { return ErrRefused }

// UnknownOutcomeError reports a write that may or may not take effect. Repeat it with the same ID and body, in any
// region, to get its outcome. Repeating it with another ID makes a second payment.
type UnknownOutcomeError struct {
	// ID is the ID of the payment, or of the account for CreateAccount.
	ID string
	// Cause is why the client stopped retrying, for example [context.DeadlineExceeded].
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("outcome unknown, retry with ID %s: %v", e.ID, e.Cause)
}

// Unwrap returns [ErrUnknownOutcome] and the cause.
func (e *UnknownOutcomeError) Unwrap() []error { return []error{ErrUnknownOutcome, e.Cause} }

// finalErrors lists the status codes after which a call is known not to have been executed.
var finalErrors = map[codes.Code]error{
	codes.InvalidArgument:    ErrInvalid,
	codes.OutOfRange:         ErrInvalid,
	codes.AlreadyExists:      ErrConflict,
	codes.FailedPrecondition: ErrRestored,
	codes.NotFound:           ErrNotFound,
	codes.Unauthenticated:    ErrUnauthorized,
	codes.PermissionDenied:   ErrUnauthorized,
}

// attemptError is the failure of one attempt on one node.
type attemptError struct {
	node    string
	code    codes.Code
	message string
	// retryDelay is the least wait before a retry that the node asked for.
	retryDelay time.Duration
	details    *pb.ErrorDetails
}

// GetErrorDetails returns what a node has reported about the cause of err, such as the replacement for a lost consistency token. The
// result is nil if there is nothing; its getters accept that.
func GetErrorDetails(err error) *pb.ErrorDetails {
	if failure, found := errors.AsType[*attemptError](err); found {
		return failure.details
	} else if failure, found := errors.AsType[*lastAttemptError](err); found {
		return failure.attempt.details
	}
	return nil
}

// lastAttemptError has the text and the details of the attempt that ends a call. It matches none of the errors that rule out an
// execution, since an earlier attempt may have had one.
type lastAttemptError struct{ attempt *attemptError }

func (e *lastAttemptError) Error() string { return e.attempt.Error() }

func newAttemptError(node string, err error) *attemptError {
	converted := status.Convert(err)
	failure := &attemptError{node: node, code: converted.Code(), message: converted.Message(), details: pb.FindErrorDetails(err)}
	for _, detail := range converted.Details() {
		if info, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			failure.retryDelay = info.GetRetryDelay().AsDuration()
		}
	}
	return failure
}

func (e *attemptError) Error() string {
	if final := e.Unwrap(); final != nil {
		return fmt.Sprintf("%v: %s", final, e.message)
	}
	return fmt.Sprintf("node %s: %s: %s", e.node, e.code, e.message)
}

func (e *attemptError) Unwrap() error { return finalErrors[e.code] }

func (e *attemptError) isRetryable() bool { return e.Unwrap() == nil }

// withLastAttempt adds the failure of the last attempt, if there was one, to the text of cause.
func withLastAttempt(cause error, last *attemptError) error {
	if last == nil {
		return cause
	}
	return fmt.Errorf("%w (last error: %s)", cause, last.Error())
}

// newNoAnswerError returns the error of a write with the given ID, or of a read if writeID is empty.
func newNoAnswerError(writeID string, cause error) error {
	if writeID == "" {
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	}
	return &UnknownOutcomeError{ID: writeID, Cause: cause}
}
