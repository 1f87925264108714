package objectstore

import (
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketPassesTheCheckOnlyWithAnObjectBelowItsPrefix(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>segment</Key><LastModified>2026-01-01T00:00:00Z</LastModified><Size>1</Size></Contents></ListBucketResult>"
	for name, test := range map[string]struct {
		hasProbe bool
		// listing is denied if it is empty.
		listing, expectedError string
	}{
		"probe":           {hasProbe: true},
		"earlier release": {listing: listing},
		"empty":           {listing: "<ListBucketResult></ListBucketResult>", expectedError: "has no object below"},
		"denied":          {expectedError: "its listing failed"},
	} {
		t.Run(name, func(t *testing.T) {
			url := startMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
				switch isListing := request.URL.Query().Has("list-type"); {
				case isListing && test.listing != "":
					_, _ = io.WriteString(writer, test.listing)
				case isListing:
					writer.WriteHeader(http.StatusForbidden)
				case !test.hasProbe:
					writer.WriteHeader(http.StatusNotFound)
				}
			})
			err := openBucket(t, url, testKey).CheckPrefix(t.Context(), regionNodes)
			if test.expectedError == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, test.expectedError)
			require.NotErrorIs(t, err, os.ErrNotExist)
		})
	}
}
