package objectstore

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// startMockStore returns the URL of a bucket that handler serves. It disables every source of credentials except static ones.
func startMockStore(t *testing.T, handler http.HandlerFunc) string {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", metadataDisabledVariable: "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_MAX_ATTEMPTS": "1",
	} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return "s3://bucket?region=test&use_path_style=true&endpoint=" + server.URL
}

func newFixedHandler(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func requireOutageError(t *testing.T, err error) {
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrNotExist)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}

func TestResponseOfAProxyIsAnOutage(t *testing.T) {
	const page = "<html><body>Down for maintenance</body></html>"
	for name, handler := range map[string]http.HandlerFunc{
		"404 with text":   newFixedHandler(http.StatusNotFound, "no route for this host"),
		"404 with HTML":   newFixedHandler(http.StatusNotFound, page),
		"404 and no body": newFixedHandler(http.StatusNotFound, ""),
		"403":             newFixedHandler(http.StatusForbidden, page),
		"301":             newFixedHandler(http.StatusMovedPermanently, ""),
		"416":             newFixedHandler(http.StatusRequestedRangeNotSatisfiable, ""),
		"archived object": newFixedHandler(http.StatusForbidden, "<Error><Code>ObjectNotInActiveTierError</Code></Error>"),
		"200 with HTML":   newFixedHandler(http.StatusOK, page),
		"200 and no body": newFixedHandler(http.StatusOK, ""),
		"307 to a page in S3": func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path != "/index.html":
				http.Redirect(writer, request, "/index.html", http.StatusTemporaryRedirect)
			case request.Method == http.MethodGet && !strings.HasPrefix(request.Header.Get("Range"), "bytes=0-"):
				newFixedHandler(http.StatusRequestedRangeNotSatisfiable, "<Error><Code>InvalidRange</Code></Error>")(writer, request)
			default:
				http.ServeContent(writer, request, "index.html", time.Time{}, strings.NewReader(page))
			}
		},
		"307 to a missing key": func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/index.html" {
				http.Redirect(writer, request, "/index.html", http.StatusTemporaryRedirect)
			} else {
				newFixedHandler(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")(writer, request)
			}
		},
		"206 with HTML": func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "index.html", time.Time{}, strings.NewReader(page))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := openBucket(t, startMockStore(t, handler), testKey)
			for _, offset := range []int{0, archive.PageSize} {
				_, err := bucket.GetRange(t.Context(), testName, offset, archive.PageSize)
				requireOutageError(t, err)
			}
			if !strings.HasPrefix(name, "20") && name != "307 to a page in S3" {
				requireOutageError(t, bucket.DeleteObject(t.Context(), testName))
			}
		})
	}
}

func TestOnlyTheSizeOfAnObjectProvesItsEnd(t *testing.T) {
	bucket := openBucket(t, startMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.Header.Get("Range"), "bytes=0-") {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(make([]byte, 2*storedPageSize)))
		} else {
			newFixedHandler(http.StatusRequestedRangeNotSatisfiable, "<Error><Code>InvalidRange</Code></Error>")(writer, request)
		}
	}), testKey)
	_, err := bucket.GetRange(t.Context(), testName, archive.PageSize, archive.PageSize)
	requireOutageError(t, err)
	data, err := bucket.GetRange(t.Context(), testName, 2*archive.PageSize, archive.PageSize)
	require.NoError(t, err)
	require.Empty(t, data)
}

func TestStoreProvesAMissingOrDamagedObject(t *testing.T) {
	bucket := openBucket(t, startMockStore(t, newFixedHandler(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")), testKey)
	_, err := bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, bucket.DeleteObject(t.Context(), testName))

	bucket = openBucket(t, startMockStore(t, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(make([]byte, 100)))
	}), testKey)
	_, err = bucket.GetRange(t.Context(), testName, 0, archive.PageSize)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestMissingCredentialFileIsAnOutage(t *testing.T) {
	url, missingPath := startMockStore(t, newFixedHandler(http.StatusInternalServerError, "")), filepath.Join(t.TempDir(), "missing")
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_WEB_IDENTITY_TOKEN_FILE": missingPath, "AWS_ROLE_ARN": "test",
		"AWS_ENDPOINT_URL": strings.Split(url, "endpoint=")[1],
	} {
		t.Setenv(name, value)
	}
	_, err := openBucket(t, url, testKey).GetRange(t.Context(), testName, 0, archive.PageSize)
	require.ErrorContains(t, err, missingPath)
	requireOutageError(t, err)

	t.Setenv("AWS_CA_BUNDLE", missingPath)
	_, err = Open(t.Context(), url, testPrefix, testKey)
	requireOutageError(t, err)
}
