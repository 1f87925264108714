package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketPassesTheCheckOnlyWithAnObjectBelowItsPrefix(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>segment</Key><LastModified>2026-01-01T00:00:00Z</LastModified><Size>1</Size></Contents></ListBucketResult>"
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", metadataDisabledVariable: "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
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
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch isListing := request.URL.Query().Has("list-type"); {
				case isListing && test.listing != "":
					_, _ = io.WriteString(writer, test.listing)
				case isListing:
					writer.WriteHeader(http.StatusForbidden)
				case !test.hasProbe:
					writer.WriteHeader(http.StatusNotFound)
				}
			}))
			defer server.Close()
			err := openBucket(t, "s3://bucket?region=test&use_path_style=true&endpoint="+server.URL, testKey).CheckPrefix(t.Context(), regionNodes)
			if test.expectedError == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, test.expectedError)
			require.NotErrorIs(t, err, os.ErrNotExist)
		})
	}
}
