package httpio

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"net/textproto"

	"golang.org/x/net/http/httpguts"
)

var errMalformedHeader = errors.New("the request's header is malformed")

// readHTTP1Header is http.ReadRequest with the checks that net/http leaves to its server, or omits. It fills c.header.
func (c *connection) readHTTP1Header() (*http.Request, error) {
	buffered, _ := c.reader.Peek(c.reader.Buffered()) // The bytes are buffered.
	c.rawHeader, c.isRecordingHeader = append(c.rawHeader[:0], buffered...), true
	source, err := http.ReadRequest(c.reader)
	rawHeader := c.rawHeader
	if c.isRecordingHeader = false; cap(rawHeader) > maxKeptHeaderSize {
		c.rawHeader = nil
	}
	if err != nil {
		return nil, err
	}
	// ReadRequest deletes the fields that hasValidFraming needs, which only these requests can have wrong.
	needsFields := len(source.TransferEncoding) > 0 || source.ProtoMinor == 0 || source.Host == "" || source.URL.Host != ""
	if source.ProtoMajor != 1 || !httpguts.ValidHostHeader(source.Host) || needsFields && !hasValidFraming(rawHeader, source.ProtoMinor == 0) ||
		!c.adoptHeader(source.Header) {
		return nil, errMalformedHeader
	}
	return source, nil
}

// maxKeptHeaderSize is the largest connection.rawHeader that the next request reuses.
const maxKeptHeaderSize = 1 << 10

// hasValidFraming rejects what a proxy may have read as other requests, or as one for another host (RFC 9112, sections 3.2 and 6.1).
// rawHeader starts with a request that http.ReadRequest has accepted.
func hasValidFraming(rawHeader []byte, isHTTP10 bool) bool {
	_, fields, _ := bytes.Cut(rawHeader, []byte("\n"))
	header, err := textproto.NewReader(bufio.NewReaderSize(bytes.NewReader(fields), len(fields))).ReadMIMEHeader()
	if len(header["Transfer-Encoding"]) > 0 && (isHTTP10 || len(header["Content-Length"]) > 0) {
		return false
	}
	return err == nil && (isHTTP10 || len(header["Host"]) > 0)
}

// adoptHeader rejects a name with a space, which a proxy may have read differently.
func (c *connection) adoptHeader(source http.Header) bool {
	for name, values := range source {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
		for _, value := range values {
			c.header.add(name, value)
		}
	}
	return true
}
