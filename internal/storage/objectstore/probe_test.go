package objectstore

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/archive"
)

// The probe is readable, and a policy denies the object testName.
func TestDeniedObjectNeverCountsAsMissing(t *testing.T) {
	denyRequest := newFixedHandler(http.StatusForbidden, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
	for _, mayListBucket := range []bool{true, false} {
		bucket := openBucket(t, startMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPut || strings.HasSuffix(request.URL.Path, probeName):
				_, _ = io.Copy(io.Discard, request.Body)
			case strings.HasSuffix(request.URL.Path, testName) || !mayListBucket:
				denyRequest(writer, request)
			default:
				newFixedHandler(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")(writer, request)
			}
		}), testKey)
		for _, bucket.NodeName = range []string{"", "us-1"} {
			_, err := bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
			requireOutageError(t, err)
			require.ErrorContains(t, err, "s3:GetObject")
			requireOutageError(t, bucket.DeleteObject(t.Context(), testName))

			if _, err = bucket.GetRange(t.Context(), "missing", 0, archive.PageSize); mayListBucket {
				require.ErrorIs(t, err, os.ErrNotExist)
			} else {
				requireOutageError(t, err)
				require.ErrorContains(t, err, "s3:ListBucket")
			}
		}
	}
}
