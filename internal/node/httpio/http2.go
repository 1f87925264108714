package httpio

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The initial values of RFC 9113.
const (
	initialWindowSize = 65535
	maxFrameSize      = 16384
	headerTableSize   = 4096
)

// The windows that the node grants. They are fixed, since estimating the bandwidth takes a ping per round trip.
const (
	streamWindowSize     = 1 << 20
	connectionWindowSize = 16 << 20
)

// http2Connection is the part of a connection that speaks HTTP/2.
type http2Connection struct {
	*connection

	// These belong to the connection's goroutine.
	framer  *http2.Framer
	decoder *hpack.Decoder
	block   headerBlock

	// connection.mutex guards the other fields.
	// streams holds the requests that can still send or receive a frame.
	streams      map[uint32]*Request
	lastStreamID uint32
	// blocked lists the requests with an unsentBody, in the order in which they get the connection's window.
	blocked                                     []*Request
	sendWindow, receiveWindow, streamSendWindow int
	mustResetHeaderTable                        bool
	ping                                        deferredPing
	// The payload of a ping of ProbeClient is its number, from 1.
	sentPingCount, answeredPingNumber uint64
}

// headerBlock is the state of the header that is being decoded.
type headerBlock struct {
	method, target string
	// size is counted as for SETTINGS_MAX_HEADER_LIST_SIZE.
	size        int
	isMalformed bool
}

// serveHTTP2 cancels the open requests when it returns.
func (c *connection) serveHTTP2() {
	h := &http2Connection{
		connection: c, framer: http2.NewFramer(nil, c.reader), streams: map[uint32]*Request{},
		sendWindow: initialWindowSize, receiveWindow: connectionWindowSize, streamSendWindow: initialWindowSize,
	}
	h.framer.SetMaxReadFrameSize(maxFrameSize)
	h.framer.SetReuseFrames()
	h.decoder = hpack.NewDecoder(headerTableSize, h.addField)
	h.decoder.SetMaxStringLength(2 * MaxHeaderSize)
	c.mutex.Lock()
	c.http2 = h
	h.sendSettingsLocked()
	c.mutex.Unlock()
	defer h.cancelStreams()

	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.reader, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	c.setReadTimeout(0)
	code, isViolation := errors.AsType[http2.ConnectionError](h.readFrames())
	if c.mutex.Lock(); isViolation {
		h.sendGoAwayLocked(http2.ErrCode(code))
	}
	c.mutex.Unlock()
}

func (h *http2Connection) readFrames() error {
	for {
		frame, err := h.framer.ReadFrame()
		if streamErr, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			// The framer may have skipped a header, so the decoder's table could be wrong.
			return http2.ConnectionError(streamErr.Code)
		} else if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		} else if err != nil {
			return err
		}
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			err = h.receiveHeaders(frame)
		case *http2.DataFrame:
			err = h.receiveData(frame.StreamID, frame.Data(), int(frame.Length), frame.StreamEnded())
		case *http2.RSTStreamFrame:
			h.cancelStream(frame.StreamID, false)
		default:
			err = h.receiveControlFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (h *http2Connection) receiveControlFrame(frame http2.Frame) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waitForClientLocked()
	switch frame := frame.(type) {
	case *http2.PingFrame:
		if !frame.IsAck() {
			h.receivePingLocked(frame.Data)
		} else if number := binary.BigEndian.Uint64(frame.Data[:]); number <= h.sentPingCount {
			h.answeredPingNumber = max(h.answeredPingNumber, number)
		}
	case *http2.WindowUpdateFrame:
		window := &h.sendWindow
		if request := h.streams[frame.StreamID]; request != nil {
			window = &request.sendWindow
		} else if frame.StreamID != 0 {
			return nil
		}
		if *window += int(frame.Increment); *window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		h.sendBlockedLocked()
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return nil
		}
		return h.applySettingsLocked(frame)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (h *http2Connection) applySettingsLocked(frame *http2.SettingsFrame) error {
	previousWindow := h.streamSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			h.streamSendWindow = int(setting.Val)
		}
		h.mustResetHeaderTable = h.mustResetHeaderTable || setting.ID == http2.SettingHeaderTableSize
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	h.sendFrameLocked(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	if change := h.streamSendWindow - previousWindow; change != 0 {
		for _, request := range h.streams {
			request.sendWindow += change
		}
		h.sendBlockedLocked()
	}
	return nil
}

func (h *http2Connection) addField(field hpack.HeaderField) {
	block := &h.block
	block.size += int(field.Size())
	switch {
	case block.size > MaxHeaderSize:
	case field.Name == ":method":
		block.method, block.isMalformed = field.Value, block.isMalformed || block.method != ""
	case field.Name == ":path":
		block.target, block.isMalformed = field.Value, block.isMalformed || block.target != ""
	case !field.IsPseudo():
		h.header.add(field.Name, field.Value)
	}
}

// decodeHeader reads the continuations of first, whose order the framer checks.
func (h *http2Connection) decodeHeader(first *http2.HeadersFrame) error {
	h.block = headerBlock{}
	fragment, isLast := first.HeaderBlockFragment(), first.HeadersEnded()
	if !isLast {
		// heldSize does not count an unfinished header.
		h.setReadTimeout(headerTimeout)
		defer h.setReadTimeout(0)
	}
	for encodedSize := 0; ; {
		// Each frame counts, so that empty continuations also reach the limit.
		if encodedSize += frameHeaderSize + len(fragment); encodedSize > 4*MaxHeaderSize {
			return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		if _, err := h.decoder.Write(fragment); err != nil || isLast && h.decoder.Close() != nil {
			return http2.ConnectionError(http2.ErrCodeCompression)
		}
		if isLast {
			return nil
		}
		frame, err := h.framer.ReadFrame()
		if err != nil {
			return err
		}
		continuation := frame.(*http2.ContinuationFrame)
		fragment, isLast = continuation.HeaderBlockFragment(), continuation.HeadersEnded()
	}
}

func (h *http2Connection) receiveHeaders(frame *http2.HeadersFrame) error {
	defer h.header.reset()
	streamID, isLast := frame.StreamID, frame.StreamEnded()
	if err := h.decodeHeader(frame); err != nil {
		return err
	}
	if streamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	// Only this goroutine changes lastStreamID.
	if streamID <= h.lastStreamID {
		return h.receiveData(streamID, nil, 0, isLast) // The fields of a trailer are ignored.
	}
	request := h.openStream(streamID, isLast)
	if request == nil {
		return nil
	}
	if h.block.size > MaxHeaderSize {
		_ = request.Send(&Response{Status: http.StatusRequestHeaderFieldsTooLarge, IsLast: true})
		return nil
	}
	call := h.endpoint.Handler(request)
	if call == nil {
		return nil
	}
	h.mutex.Lock()
	if !request.isEnded {
		request.call, request.awaitsBody, request.waitStart = call, !request.IsStreamed && !isLast, h.server.getUptime()
		if request.awaitsBody && request.expectsContinue() {
			h.sendHeaderLocked(request, nil, []Field{{":status", "100"}}, 0)
		}
		if request.IsStreamed {
			request.charge += streamCharge
			h.addHeldSizeLocked(streamCharge)
		}
	}
	h.mutex.Unlock()
	if isLast && !request.IsStreamed {
		call.HandleBody(nil, nil)
	}
	return nil
}

// openStream returns nil if it refuses the stream.
func (h *http2Connection) openStream(streamID uint32, isInputClosed bool) *Request {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waitForClientLocked()
	h.lastStreamID = streamID
	block := &h.block
	switch {
	case h.isShuttingDown || len(h.streams) >= h.server.limits.StreamsPerConnection:
		h.sendResetLocked(streamID, http2.ErrCodeRefusedStream)
	case block.size <= MaxHeaderSize && (block.isMalformed || !httpguts.ValidHeaderFieldName(block.method) || !strings.HasPrefix(block.target, "/")):
		h.sendResetLocked(streamID, http2.ErrCodeProtocol)
	default:
		request := h.openRequestLocked(block.method, block.target)
		request.streamID, request.isInputClosed = streamID, isInputClosed
		request.sendWindow, request.receiveWindow = h.streamSendWindow, streamWindowSize
		h.streams[streamID] = request
		return request
	}
	return nil
}

// receiveData handles a part of a body. chargedSize includes the padding.
func (h *http2Connection) receiveData(streamID uint32, data []byte, chargedSize int, isLast bool) error {
	h.mutex.Lock()
	// The limit on heldSize bounds the connection's input, so its window never closes.
	if h.receiveWindow -= chargedSize; h.receiveWindow < connectionWindowSize/2 {
		h.sendWindowUpdateLocked(0, connectionWindowSize-h.receiveWindow)
		h.receiveWindow = connectionWindowSize
	}
	request := h.streams[streamID]
	if request == nil {
		h.mutex.Unlock()
		return nil
	}
	if request.receiveWindow -= chargedSize; request.isInputClosed || request.receiveWindow < 0 {
		h.mutex.Unlock()
		h.cancelStream(streamID, true)
		return nil
	}
	if request.isInputClosed = isLast; request.isLingering && isLast {
		h.removeStreamLocked(request, false)
	} else if request.isLingering {
		h.extendWindowLocked(request)
	}
	// A body in one frame is not copied.
	if (request.awaitsBody || request.IsStreamed && !request.isEnded) && (request.IsStreamed || !isLast || len(request.input) > 0) {
		h.appendInputLocked(request, data)
		data = request.input
	}
	var err error
	if len(data) > request.MaxBodySize {
		err = ErrBodyTooLarge
	}
	var call Call
	if request.awaitsBody && (isLast || err != nil) {
		call = request.takeBodyCallLocked()
	}
	h.mutex.Unlock()
	if call != nil {
		call.HandleBody(data, err)
	}
	return nil
}

func (h *http2Connection) appendInputLocked(request *Request, data []byte) {
	if len(request.input)+len(data) > cap(request.input) {
		request.input = slices.Grow(request.input, len(request.input)+len(data))
	}
	request.input = append(request.input, data...)
	h.addHeldSizeLocked(len(data))
	if !request.IsStreamed {
		request.neededSize = request.MaxBodySize + 1
	}
	h.extendWindowLocked(request)
	if request.inputChanged != nil && (len(request.input) >= request.neededSize || request.isInputClosed) {
		request.inputChanged.Signal()
	}
}

// takeBodyCallLocked returns the Call whose HandleBody the caller must now call.
func (r *Request) takeBodyCallLocked() Call {
	r.awaitsBody = false
	r.discardInputLocked()
	return r.call
}

// extendWindowLocked lets the client fill request.input up to streamWindowSize, or to neededSize if that is more.
func (h *http2Connection) extendWindowLocked(request *Request) {
	if request.receiveWindow >= streamWindowSize/2 || request.isInputClosed || request.isCanceled {
		return
	}
	allowedSize := len(request.input) + request.receiveWindow
	if increment := max(streamWindowSize, request.neededSize) - allowedSize; increment >= streamWindowSize/4 || request.neededSize > allowedSize {
		request.receiveWindow += increment
		h.sendWindowUpdateLocked(request.streamID, increment)
	}
}

// cancelStream closes a stream before its response is complete.
func (h *http2Connection) cancelStream(streamID uint32, sendsReset bool) {
	h.mutex.Lock()
	request := h.streams[streamID]
	if request == nil {
		h.mutex.Unlock()
		return
	}
	if sendsReset {
		h.sendResetLocked(streamID, http2.ErrCodeCancel)
	}
	awaitsBody, call := request.awaitsBody, request.takeBodyCallLocked()
	h.discardStreamLocked(request)
	h.mutex.Unlock()
	if awaitsBody {
		call.HandleBody(nil, ErrCanceled)
	} else if call != nil {
		call.Cancel()
	}
}

func (h *http2Connection) cancelStreams() {
	h.mutex.Lock()
	streamIDs := slices.Collect(maps.Keys(h.streams))
	h.mutex.Unlock()
	for _, streamID := range streamIDs {
		h.cancelStream(streamID, false)
	}
}

func (h *http2Connection) enforceTimeouts() {
	var lateCalls []Call
	var stalledIDs []uint32
	h.mutex.Lock()
	if h.ping.isPending && h.server.hasElapsed(h.ping.receiveTime, maxPingDelay) {
		h.sendDeferredPingLocked()
	}
	for streamID, request := range h.streams {
		switch {
		case request.awaitsBody && h.server.hasElapsed(request.waitStart, BodyTimeout):
			lateCalls = append(lateCalls, request.takeBodyCallLocked())
		case request.isBlocked && h.server.hasElapsed(request.waitStart, stallTimeout):
			stalledIDs = append(stalledIDs, streamID)
		case request.isLingering && h.server.hasElapsed(request.waitStart, lingerTimeout):
			h.removeStreamLocked(request, true)
		}
	}
	h.mutex.Unlock()
	for _, call := range lateCalls {
		call.HandleBody(nil, ErrBodyTimeout)
	}
	for _, streamID := range stalledIDs {
		h.cancelStream(streamID, true)
	}
}
