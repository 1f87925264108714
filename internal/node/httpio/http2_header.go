package httpio

import (
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// headerBlock is the state of the header or trailer that is being decoded. It makes the checks of RFC 9113, sections 8.2 and 8.3.
type headerBlock struct {
	method, target string
	// contentLength is valid with hasContentLength.
	contentLength int64
	// size is counted as for SETTINGS_MAX_HEADER_LIST_SIZE.
	size int
	// pseudoFields has the bits of the pseudo-header fields so far.
	pseudoFields                                   uint8
	hasRegularField, hasContentLength, isMalformed bool
}

const (
	pseudoMethod uint8 = 1 << iota
	pseudoScheme
	pseudoPath
	pseudoAuthority
)

func (h *http2Connection) addField(field hpack.HeaderField) {
	block := &h.block
	if block.size += int(field.Size()); block.size > MaxHeaderSize {
		return
	}
	isValid := httpguts.ValidHeaderFieldValue(field.Value)
	if field.IsPseudo() {
		isValid = block.addPseudoField(field) && isValid
	} else {
		isValid = block.addRegularField(field) && isValid
		h.header.add(field.Name, field.Value)
	}
	block.isMalformed = block.isMalformed || !isValid
}

// addPseudoField reports whether field is valid at its position.
func (b *headerBlock) addPseudoField(field hpack.HeaderField) bool {
	var bit uint8
	switch field.Name {
	case ":method":
		bit, b.method = pseudoMethod, field.Value
	case ":scheme":
		bit = pseudoScheme
	case ":path":
		bit, b.target = pseudoPath, field.Value
	case ":authority":
		bit = pseudoAuthority
	}
	isValid := bit != 0 && b.pseudoFields&bit == 0 && !b.hasRegularField
	b.pseudoFields |= bit
	return isValid
}

// addRegularField reports whether HTTP/2 allows field.
func (b *headerBlock) addRegularField(field hpack.HeaderField) bool {
	b.hasRegularField = true
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return false
	case "te":
		return strings.EqualFold(field.Value, "trailers")
	case "content-length":
		length, err := strconv.ParseUint(field.Value, 10, 63)
		isValid := err == nil && (!b.hasContentLength || b.contentLength == int64(length))
		b.contentLength, b.hasContentLength = int64(length), true
		return isValid
	}
	return httpguts.ValidHeaderFieldName(field.Name) && strings.ToLower(field.Name) == field.Name
}

// isValidRequest takes whether the header ends its stream.
func (b *headerBlock) isValidRequest(isLast bool) bool {
	return !b.isMalformed && b.pseudoFields&pseudoScheme != 0 && httpguts.ValidHeaderFieldName(b.method) && strings.HasPrefix(b.target, "/") &&
		(!isLast || b.contentLength == 0)
}

// isValidTrailer is isValidRequest for the second block of a stream.
func (b *headerBlock) isValidTrailer(isLast bool) bool {
	return isLast && !b.isMalformed && b.pseudoFields == 0
}
