package httpio

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"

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
	// lastResetID is the highest stream that the node has reset. The client may have sent frames for it, or a lower one, before it knew.
	lastResetID uint32
	// blocked lists the requests with an unsentBody, in the order in which they get the connection's window.
	blocked                                     []*Request
	sendWindow, receiveWindow, streamSendWindow int
	mustResetHeaderTable                        bool
	ping                                        deferredPing
	// The payload of a ping of ProbeClient is its number, from 1.
	sentPingCount, answeredPingNumber uint64
	// hasWaitingProbe means that a ProbeClient needs the next ping.
	hasWaitingProbe bool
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
		if h.isForIdleStream(frame.Header()) {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			err = h.receiveHeaders(frame)
		case *http2.DataFrame:
			h.receiveData(frame.StreamID, frame.Data(), int(frame.Length), frame.StreamEnded())
		case *http2.RSTStreamFrame:
			h.cancelStream(frame.StreamID, http2.ErrCodeNo)
		default:
			err = h.receiveControlFrame(frame)
		}
		if streamErr, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			h.cancelStream(streamErr.StreamID, streamErr.Code)
		} else if err != nil {
			return err
		}
	}
}

// isForIdleStream reports whether a frame needs a stream that the client has not opened. Only this goroutine changes lastStreamID.
func (h *http2Connection) isForIdleStream(frame http2.FrameHeader) bool {
	needsStream := frame.Type == http2.FrameData || frame.Type == http2.FrameRSTStream || frame.Type == http2.FrameWindowUpdate && frame.StreamID != 0
	return needsStream && (frame.StreamID > h.lastStreamID || frame.StreamID%2 == 0)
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
			h.sendProbePingLocked()
		}
	case *http2.WindowUpdateFrame:
		window := &h.sendWindow
		if request := h.streams[frame.StreamID]; request != nil {
			window = &request.sendWindow
		} else if frame.StreamID != 0 {
			return nil
		}
		if *window += int(frame.Increment); *window > math.MaxInt32 && frame.StreamID == 0 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		} else if *window > math.MaxInt32 {
			return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeFlowControl}
		}
		h.sendBlockedLocked()
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return nil
		}
		return h.applySettingsLocked(frame)
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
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
	if streamID%2 == 0 || frame.Priority.StreamDep == streamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if streamID <= h.lastStreamID {
		return h.receiveTrailer(streamID, isLast)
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
	h.runLocked(func() { h.attachCallLocked(request, call) })
	if isLast && !request.IsStreamed {
		call.HandleBody(nil, nil)
	}
	return nil
}

func (h *http2Connection) attachCallLocked(request *Request, call Call) {
	if request.isEnded {
		return
	}
	request.call, request.awaitsBody, request.waitStart = call, !request.IsStreamed && !request.isInputClosed, h.server.getUptime()
	if request.awaitsBody && request.expectsContinue() {
		h.sendHeaderLocked(request, nil, []Field{{":status", "100"}}, 0)
	}
	if request.IsStreamed {
		request.addChargeLocked(streamCharge)
	}
}

// receiveTrailer takes a header block for a stream that is not idle, and ignores its fields.
func (h *http2Connection) receiveTrailer(streamID uint32, isLast bool) error {
	var isOpen, mayBeReset bool
	h.runLocked(func() {
		request := h.streams[streamID]
		isOpen, mayBeReset = request != nil && !request.isInputClosed, streamID <= h.lastResetID
	})
	switch {
	case isOpen && h.block.isValidTrailer(isLast):
		h.receiveData(streamID, nil, 0, true)
	case isOpen:
		h.cancelStream(streamID, http2.ErrCodeProtocol)
	case !mayBeReset:
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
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
	case block.size <= MaxHeaderSize && !block.isValidRequest(isInputClosed):
		h.sendResetLocked(streamID, http2.ErrCodeProtocol)
	default:
		request := h.openRequestLocked(block.method, block.target)
		request.streamID, request.isInputClosed = streamID, isInputClosed
		request.missingSize, request.hasContentLength = block.contentLength, block.hasContentLength
		request.sendWindow, request.receiveWindow = h.streamSendWindow, streamWindowSize
		h.streams[streamID] = request
		return request
	}
	return nil
}

// receiveData handles a part of a body. chargedSize includes the padding.
func (h *http2Connection) receiveData(streamID uint32, data []byte, chargedSize int, isLast bool) {
	var violation http2.ErrCode
	var call Call
	var err error
	h.runLocked(func() {
		var request *Request
		if request, violation = h.admitDataLocked(streamID, len(data), chargedSize, isLast); request != nil {
			call, data, err = h.storeDataLocked(request, data)
		}
	})
	if violation != http2.ErrCodeNo {
		h.cancelStream(streamID, violation)
	} else if call != nil {
		call.HandleBody(data, err)
	}
}

// admitDataLocked returns the request that takes a DATA frame, if any, or else the error of an open stream.
func (h *http2Connection) admitDataLocked(streamID uint32, size, chargedSize int, isLast bool) (*Request, http2.ErrCode) {
	// The limit on heldSize bounds the connection's input, so its window never closes.
	if h.receiveWindow -= chargedSize; h.receiveWindow < connectionWindowSize/2 {
		h.sendWindowUpdateLocked(0, connectionWindowSize-h.receiveWindow)
		h.receiveWindow = connectionWindowSize
	}
	request := h.streams[streamID]
	if request == nil {
		if streamID > h.lastResetID {
			h.sendResetLocked(streamID, http2.ErrCodeStreamClosed)
		}
		return nil, http2.ErrCodeNo
	}
	request.receiveWindow, request.missingSize = request.receiveWindow-chargedSize, request.missingSize-int64(size)
	switch {
	case request.isInputClosed:
		return nil, http2.ErrCodeStreamClosed
	case request.receiveWindow < 0:
		return nil, http2.ErrCodeFlowControl
	// After a whole response, a client may end its body early.
	case request.hasContentLength && !request.isLingering && (request.missingSize < 0 || isLast && request.missingSize > 0):
		return nil, http2.ErrCodeProtocol
	}
	if request.isInputClosed = isLast; request.isLingering && isLast {
		h.removeStreamLocked(request, false)
	} else if request.isLingering {
		h.extendWindowLocked(request)
	}
	return request, http2.ErrCodeNo
}

// storeDataLocked returns the arguments of HandleBody, with its Call if that is due.
func (h *http2Connection) storeDataLocked(request *Request, data []byte) (call Call, body []byte, err error) {
	// A body in one frame is not copied.
	if (request.awaitsBody || request.IsStreamed && !request.isEnded) && (request.IsStreamed || !request.isInputClosed || len(request.input.data) > 0) {
		h.appendInputLocked(request, data)
		data = request.input.data
	}
	if len(data) > request.MaxBodySize {
		err = ErrBodyTooLarge
	}
	if request.awaitsBody && (request.isInputClosed || err != nil) {
		call = request.takeBodyCallLocked()
	}
	return call, data, err
}

func (h *http2Connection) appendInputLocked(request *Request, data []byte) {
	if !request.IsStreamed {
		request.neededSize = request.MaxBodySize + 1
	}
	request.input.appendBytes(h.connection, data, max(request.neededSize, streamWindowSize))
	h.extendWindowLocked(request)
	if request.inputChanged != nil && (len(request.input.data) >= request.neededSize || request.isInputClosed) {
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
	allowedSize := len(request.input.data) + request.receiveWindow
	if increment := max(streamWindowSize, request.neededSize) - allowedSize; increment >= streamWindowSize/4 || request.neededSize > allowedSize {
		request.receiveWindow += increment
		h.sendWindowUpdateLocked(request.streamID, increment)
	}
}

// cancelStream closes a stream before its response is complete. It sends a reset unless code is http2.ErrCodeNo.
func (h *http2Connection) cancelStream(streamID uint32, code http2.ErrCode) {
	var awaitsBody bool
	var call Call
	h.runLocked(func() {
		request := h.streams[streamID]
		if request == nil {
			return
		}
		if code != http2.ErrCodeNo {
			h.sendResetLocked(streamID, code)
		}
		awaitsBody = request.awaitsBody // takeBodyCallLocked clears it.
		call = request.takeBodyCallLocked()
		h.discardStreamLocked(request)
	})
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
		h.cancelStream(streamID, http2.ErrCodeNo)
	}
}

func (h *http2Connection) enforceTimeouts() {
	lateCalls, stalledIDs := h.scanStreams()
	for _, call := range lateCalls {
		call.HandleBody(nil, ErrBodyTimeout)
	}
	for _, streamID := range stalledIDs {
		h.cancelStream(streamID, http2.ErrCodeCancel)
	}
}

// scanStreams returns the calls whose body is late, and the streams whose client has stopped reading.
func (h *http2Connection) scanStreams() (lateCalls []Call, stalledIDs []uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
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
	return lateCalls, stalledIDs
}
