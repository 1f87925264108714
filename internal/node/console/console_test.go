package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServeFile(t *testing.T) {
	for _, test := range []struct {
		file, expectedType string
		expectedCode       int
	}{
		{"", "text/html", http.StatusOK},
		{"main.js", "javascript", http.StatusOK},
		{"exponents.json", "application/json", http.StatusOK},
		{"missing.js", "text/plain", http.StatusNotFound},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/"+test.file, nil), httptest.NewRecorder()
		request.SetPathValue("file", test.file)
		ServeFile(response, request)
		require.Equal(t, test.expectedCode, response.Code, test.file)
		require.Contains(t, response.Header().Get("Content-Type"), test.expectedType, test.file)
		require.Equal(t, contentSecurityPolicy, response.Header().Get("Content-Security-Policy"), test.file)
	}
}
