package httpio

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func sendRequest(ctx context.Context, client *http.Client, url string, body io.Reader, fields ...string) (status int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return 0, nil, err
	}
	for index := 0; index < len(fields); index += 2 {
		request.Header.Set(fields[index], fields[index+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}

func TestConcurrentBodiesOfEverySizeArriveWhole(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, f *fixture, client *http.Client, baseURL string) {
		var group errgroup.Group
		for _, size := range []int{0, 1, readBufferSize, maxFrameSize + 1, initialWindowSize + 1, streamWindowSize + 1, maxTestBodySize} {
			for _, hasLength := range []bool{true, false} {
				group.Go(func() error {
					var body io.Reader = bytes.NewReader(generateBytes(size))
					if !hasLength {
						body = io.MultiReader(body)
					}
					_, content, err := sendRequest(t.Context(), client, baseURL+"/echo", body)
					if err == nil && !bytes.Equal(content, generateBytes(size)) {
						return fmt.Errorf("the echo of %d bytes differs, and has %d", size, len(content))
					}
					return err
				})
			}
		}
		require.NoError(t, group.Wait())
		f.waitUntil(func() bool { return f.server.heldSize.Load() == 0 })
	})
}

func TestOversizedInputIsRefusedAndTheClientGoesOn(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, _ *fixture, client *http.Client, baseURL string) {
		oversized := generateBytes(maxTestBodySize + 1)
		for _, body := range []io.Reader{bytes.NewReader(oversized), io.MultiReader(bytes.NewReader(oversized))} {
			_, content, err := sendRequest(t.Context(), client, baseURL+"/echo", body)
			require.NoError(t, err)
			require.Equal(t, ErrBodyTooLarge.Error(), string(content))
		}
		for _, size := range []int{10, maxTestBodySize} {
			status, _, err := sendRequest(t.Context(), client, baseURL+"/reject", bytes.NewReader(generateBytes(size)))
			require.NoError(t, err)
			require.Equal(t, http.StatusUnauthorized, status)
		}
		_, content, err := sendRequest(t.Context(), client, baseURL+"/echo", strings.NewReader("a"), "Large", strings.Repeat("b", MaxHeaderSize*3/4))
		require.NoError(t, err)
		require.Equal(t, "a", string(content))
	})
}

func TestStandardHandlerStreamsAndAborts(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, f *fixture, client *http.Client, baseURL string) {
		const partCount, partSize = 100, 50_000
		f.standard.HandleFunc("/download/{end}", func(writer http.ResponseWriter, request *http.Request) {
			writer.WriteHeader(http.StatusAccepted)
			for range partCount {
				_, _ = writer.Write(generateBytes(partSize))
			}
			if request.PathValue("end") == "abort" {
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(writer, request.Header.Get("Suffix"))
		})
		status, content, err := sendRequest(t.Context(), client, baseURL+"/download/complete", nil, "suffix", "end")
		require.NoError(t, err)
		require.Equal(t, http.StatusAccepted, status)
		require.True(t, bytes.Equal(append(bytes.Repeat(generateBytes(partSize), partCount), "end"...), content))
		_, _, err = sendRequest(t.Context(), client, baseURL+"/download/abort", nil)
		require.Error(t, err)
	})
}

func TestCallLearnsThatItsClientHasGone(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, f *fixture, client *http.Client, baseURL string) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _, _ = sendRequest(ctx, client, baseURL+"/manual", nil) }()
		request := <-f.requests
		cancel()
		require.Same(t, request, <-f.canceled)
		request.Abort()
		f.waitUntil(func() bool { return f.server.heldSize.Load() == 0 })
	})
}

func TestStopWaitsForResponses(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, f *fixture, client *http.Client, baseURL string) {
		var group errgroup.Group
		var content []byte
		group.Go(func() (err error) {
			_, content, err = sendRequest(t.Context(), client, baseURL+"/manual", nil)
			return err
		})
		request := <-f.requests
		group.Go(func() error {
			f.server.Stop(t.Context())
			return nil
		})
		f.waitUntil(func() bool {
			request.connection.mutex.Lock()
			defer request.connection.mutex.Unlock()
			return request.connection.isShuttingDown
		})
		require.NoError(t, request.Send(&Response{Status: http.StatusOK, Body: generateBytes(8 << 20), IsLast: true}))
		require.NoError(t, group.Wait())
		require.Len(t, content, 8<<20)
	})
}

func TestPlaintextEndpointAcceptsHTTP2WithPriorKnowledge(t *testing.T) {
	f := startFixture(t, testLimits, false)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	_, content, err := sendRequest(t.Context(), &http.Client{Transport: transport}, "http://"+f.addresses[0]+"/echo", strings.NewReader("a"))
	require.NoError(t, err)
	require.Equal(t, "a", string(content))
}

func TestHTTP1Exchanges(t *testing.T) {
	f := startFixture(t, testLimits, false)
	for text, expected := range map[string]struct {
		status   int
		body     string
		isClosed bool
	}{
		"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab":                            {200, "ab", false},
		"POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n":  {200, "a", false},
		"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nab\r\n":                        {200, "ab", false},
		"POST http://node/echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\na":                  {200, "a", false},
		"GET /size/1 HTTP/1.0\r\n\r\n":                                                             {200, "0", true},
		"GET /size/1 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n":                                   {200, "0", false},
		"GET /size/1 HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n":                             {200, "0", true},
		"POST /reject HTTP/1.1\r\nHost: a\r\nContent-Length: 22\r\n\r\nGET /echo HTTP/1.1\r\n\r\n": {401, "", false},
		"POST /reject HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n":    {401, "", true},
		"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length : 1\r\n\r\na":                            {400, "well-formed", true},
		"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab":       {400, "well-formed", true},
		"POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nx\r\n":                {400, "chunk", true},
		"GET /echo HTTP/2.0\r\n\r\n":                                                               {400, "well-formed", true},
		"GET /echo HTTP/1.1\r\nHost: a\r\nA: " + strings.Repeat("a", 2*MaxHeaderSize) + "\r\n\r\n": {431, "limit of 32768", true},
	} {
		connection, name := f.dialEndpoint(0), text[:min(len(text), 80)]
		response, body := f.exchangeText(connection, text) //nolint:bodyclose // exchangeText closes it.
		require.Equal(t, expected.status, response.StatusCode, name)
		require.Contains(t, body, expected.body, name)
		require.Empty(t, response.Header.Get("Injected"), name)
		if require.Equal(t, expected.isClosed, response.Close, name); expected.isClosed {
			f.requireClosed(connection)
		} else {
			_, body = f.exchangeText(connection, "GET /size/3 HTTP/1.1\r\nHost: a\r\n\r\n") //nolint:bodyclose // As above.
			require.Equal(t, "012", body, name)
		}
	}
}

func TestClientThatExpectsContinueGetsItsResponse(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, _ *fixture, client *http.Client, baseURL string) {
		hasContinued := false
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { hasContinued = true }})
		_, content, err := sendRequest(ctx, client, baseURL+"/echo", strings.NewReader("a"), "Expect", "100-Continue")
		require.NoError(t, err)
		require.Equal(t, "a", string(content))
		require.True(t, hasContinued)
	})
}

func TestHTTP1ClientThatExpectsContinueIsAskedForItsBody(t *testing.T) {
	f := startFixture(t, testLimits, false)
	connection := f.dialEndpoint(0)
	response, _ := f.exchangeText(connection, "POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n") //nolint:bodyclose // It is closed.
	require.Equal(t, http.StatusContinue, response.StatusCode)
	response, body := f.exchangeText(connection, "a") //nolint:bodyclose // It is closed.
	require.Equal(t, "a", body)
	require.False(t, response.Close)
}

func TestStopWaitsForAnHTTP1RequestWhoseHeaderHasBegun(t *testing.T) {
	f := startFixture(t, testLimits, false)
	connection := f.dialEndpoint(0)
	// The first response shows that the server has read the start of the second request.
	f.exchangeText(connection, "GET /size/1 HTTP/1.1\r\nHost: a\r\n\r\nPOST /echo HTTP/1.1\r\nHost: a\r\n") //nolint:bodyclose // exchangeText closes it.
	served := f.server.listConnections()[0]
	f.waitUntil(func() bool {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		return served.readTimeout == headerTimeout
	})
	served.beginShutdown()
	response, body := f.exchangeText(connection, "Content-Length: 1\r\n\r\na") //nolint:bodyclose // As above.
	require.Equal(t, "a", body)
	require.True(t, response.Close)
	f.requireClosed(connection)
}
