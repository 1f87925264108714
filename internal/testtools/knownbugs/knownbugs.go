// Package knownbugs marks the test of an open bug as expected to fail. See docs/testing.md.
package knownbugs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureRecorder is a require.TestingT that collects failures instead of reporting them.
type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { panic(r) }

func (r *failureRecorder) runCheck(check func(t require.TestingT)) {
	defer func() {
		if value := recover(); value != nil && value != r {
			panic(value)
		}
	}()
	check(r)
}

// ExpectFailure runs check, which asserts the promise that the open bug bugName breaks, and fails t unless an assertion in check
// fails. The setup belongs before the call, where its failure still fails t.
func ExpectFailure(t testing.TB, bugName string, check func(t require.TestingT)) {
	t.Helper()
	recorder := new(failureRecorder)
	recorder.runCheck(check)
	if len(recorder.messages) == 0 {
		t.Errorf("the bug %s no longer shows: make this a regular test, and remove the bug from docs/known-issues.md", bugName)
		return
	}
	t.Logf("expected failure of %s: %s", bugName, strings.Join(recorder.messages, "\n"))
}
