package httpio

import (
	"encoding/binary"
	"math"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// The representations of RFC 7541 that responses use. They never refer to the dynamic table, so the encoder has no state.
const (
	hpackStatusOK       = 0x88
	hpackEmptyTable     = 0x20
	hpackUnindexedField = 0x00
)

func appendFrameHeader(data []byte, kind http2.FrameType, flags http2.Flags, streamID uint32, size int) []byte {
	return binary.BigEndian.AppendUint32(append(data, byte(size>>16), byte(size>>8), byte(size), byte(kind), byte(flags)), streamID)
}

func (h *http2Connection) sendFrameLocked(kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	output := h.getOutputLocked()
	*output = append(appendFrameHeader(*output, kind, flags, streamID, len(payload)), payload...)
}

func (h *http2Connection) sendSettingsLocked() {
	var payload []byte
	for _, setting := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: uint32(h.server.limits.StreamsPerConnection)},
		{ID: http2.SettingInitialWindowSize, Val: streamWindowSize},
		{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderSize},
	} {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	h.sendFrameLocked(http2.FrameSettings, 0, 0, payload)
	h.sendWindowUpdateLocked(0, connectionWindowSize-initialWindowSize)
}

func (h *http2Connection) sendWindowUpdateLocked(streamID uint32, increment int) {
	h.sendFrameLocked(http2.FrameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(increment)))
}

func (h *http2Connection) sendResetLocked(streamID uint32, code http2.ErrCode) {
	h.lastResetID = max(h.lastResetID, streamID)
	h.sendFrameLocked(http2.FrameRSTStream, 0, streamID, binary.BigEndian.AppendUint32(make([]byte, 0, 4), uint32(code)))
}

// sendGoAwayLocked sends at most one frame, since a later one must not name a higher stream.
func (h *http2Connection) sendGoAwayLocked(code http2.ErrCode) {
	if !h.isShuttingDown {
		h.isShuttingDown = true
		h.sendFrameLocked(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, h.lastStreamID), uint32(code)))
	}
}

// appendStringSize appends the size of an HPACK string without Huffman coding.
func appendStringSize(data []byte, size int) []byte {
	const prefixLimit = 127
	if size < prefixLimit {
		return append(data, byte(size))
	}
	return binary.AppendUvarint(append(data, prefixLimit), uint64(size-prefixLimit))
}

func appendField(data []byte, name, value string) []byte {
	data = appendStringSize(append(data, hpackUnindexedField), len(name))
	for index := range len(name) {
		if letter := name[index]; letter >= 'A' && letter <= 'Z' {
			data = append(data, letter-'A'+'a')
		} else {
			data = append(data, letter)
		}
	}
	return appendFieldValue(appendStringSize(data, len(value)), value)
}

func appendFields(data []byte, fields []Field) []byte {
	for _, field := range fields {
		data = appendField(data, field.Name, field.Value)
	}
	return data
}

// sendHeaderLocked sends fields as a trailer or an interim response, or as the header of first if that is not nil.
func (h *http2Connection) sendHeaderLocked(request *Request, first *Response, fields []Field, flags http2.Flags) {
	block := make([]byte, 0, 512)
	if h.mustResetHeaderTable {
		block, h.mustResetHeaderTable = append(block, hpackEmptyTable), false
	}
	if first != nil && first.Status == http.StatusOK {
		block = append(block, hpackStatusOK)
	} else if first != nil {
		block = appendField(block, ":status", strconv.Itoa(first.Status))
	}
	if first != nil && !h.endpoint.IsGRPC {
		if block = appendField(block, "date", *h.server.date.Load()); first.IsLast && allowsBody(first.Status) {
			block = appendField(block, "content-length", strconv.Itoa(len(first.Body)))
		}
	}
	if first != nil && first.encodedHeader != nil {
		block = append(block, first.encodedHeader...)
	} else {
		block = appendFields(block, fields)
	}
	kind := http2.FrameHeaders
	for ; len(block) > maxFrameSize; kind, flags, block = http2.FrameContinuation, 0, block[maxFrameSize:] {
		h.sendFrameLocked(kind, flags, request.streamID, block[:maxFrameSize])
	}
	h.sendFrameLocked(kind, flags|http2.FlagHeadersEndHeaders, request.streamID, block)
}

func (h *http2Connection) sendLocked(request *Request, part *Response) {
	body := part.Body
	if request.Method == http.MethodHead {
		body = nil
	}
	if !request.hasSentHeader {
		if part.IsLast && len(body) == 0 && len(part.Trailer) == 0 {
			h.sendHeaderLocked(request, part, part.Header, http2.FlagHeadersEndStream)
			h.closeStreamLocked(request)
			return
		}
		h.sendHeaderLocked(request, part, part.Header, 0)
	}
	if !request.isBlocked {
		if body = h.sendBodyLocked(request, body, part.Trailer, part.IsLast); len(body) == 0 {
			return
		}
		h.setBlockedLocked(request, true)
		request.waitStart, h.blocked = h.server.getUptime(), append(h.blocked, request)
	}
	request.unsentBody.appendBytes(h.connection, body, math.MaxInt)
	request.unsentTrailer = slices.Clone(part.Trailer)
}

// setBlockedLocked charges a blocked stream, which can outlive its request.
func (h *http2Connection) setBlockedLocked(request *Request, isBlocked bool) {
	if isBlocked && !request.isBlocked {
		h.addHeldSizeLocked(request.getBaseCharge())
	} else if !isBlocked && request.isBlocked {
		h.addHeldSizeLocked(-request.getBaseCharge())
	}
	request.isBlocked = isBlocked
}

// sendBodyLocked returns the part of body that flow control holds back. If there is none and isLast, it closes the stream.
func (h *http2Connection) sendBodyLocked(request *Request, body []byte, trailer []Field, isLast bool) []byte {
	endsWithBody := isLast && len(trailer) == 0
	if len(body) == 0 && endsWithBody {
		h.sendFrameLocked(http2.FrameData, http2.FlagDataEndStream, request.streamID, nil)
	}
	for len(body) > 0 {
		size := min(len(body), maxFrameSize, h.sendWindow, request.sendWindow)
		if size <= 0 {
			return body
		}
		var flags http2.Flags
		if size == len(body) && endsWithBody {
			flags = http2.FlagDataEndStream
		}
		h.sendFrameLocked(http2.FrameData, flags, request.streamID, body[:size])
		h.sendWindow, request.sendWindow, body = h.sendWindow-size, request.sendWindow-size, body[size:]
		h.observeSentDataLocked(size)
	}
	if isLast {
		if !endsWithBody {
			h.sendHeaderLocked(request, nil, trailer, http2.FlagHeadersEndStream)
		}
		h.closeStreamLocked(request)
	}
	return nil
}

// sendBlockedLocked continues the blocked streams. One that stays blocked goes to the end, so that a large response delays no others.
func (h *http2Connection) sendBlockedLocked() {
	for count := len(h.blocked); count > 0 && h.sendWindow > 0; count-- {
		request := h.blocked[0]
		h.blocked[0], h.blocked = nil, h.blocked[1:]
		if request.isCanceled {
			continue
		}
		rest := h.sendBodyLocked(request, request.unsentBody.data, request.unsentTrailer, request.isEnded)
		if sentSize := len(request.unsentBody.data) - len(rest); sentSize > 0 {
			request.unsentBody.consume(h.connection, sentSize)
			request.waitStart = h.server.getUptime()
		}
		if h.setBlockedLocked(request, len(rest) > 0); request.isBlocked {
			h.blocked = append(h.blocked, request)
		}
	}
}

// closeStreamLocked follows the last frame of a response. A reset would stop the rest of the body, but curl 7 and Java 17 then lose the response.
func (h *http2Connection) closeStreamLocked(request *Request) {
	if request.isInputClosed || h.endpoint.IsGRPC {
		h.removeStreamLocked(request, !request.isInputClosed)
		return
	}
	request.isLingering, request.waitStart = true, h.server.getUptime()
	h.addHeldSizeLocked(request.getBaseCharge())
	request.discardInputLocked()
	h.extendWindowLocked(request)
}

func (h *http2Connection) removeStreamLocked(request *Request, stopsBody bool) {
	if stopsBody {
		h.sendResetLocked(request.streamID, http2.ErrCodeNo)
	}
	if request.isLingering {
		h.addHeldSizeLocked(-request.getBaseCharge())
	}
	delete(h.streams, request.streamID)
	h.interruptIfFinishedLocked()
}

func (h *http2Connection) abortLocked(request *Request) {
	if !request.isCanceled {
		h.sendResetLocked(request.streamID, http2.ErrCodeInternal)
		h.discardStreamLocked(request)
	}
}

func (h *http2Connection) discardStreamLocked(request *Request) {
	request.isCanceled = true
	request.unsentBody.discard(h.connection)
	h.setBlockedLocked(request, false)
	request.discardInputLocked()
	h.removeStreamLocked(request, false)
	// Canceled requests leave the list in bulk, which takes constant time for each.
	if len(h.blocked) > 2*len(h.streams) {
		h.blocked = slices.DeleteFunc(h.blocked, func(blocked *Request) bool { return blocked.isCanceled })
	}
	h.changed.Broadcast()
}
