// Package wire holds the protobuf messages that nodes exchange and store.
package wire

// Marshal encodes message. Encoding fails only if the message is modified concurrently, which is a bug.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// maxSpareCapacity is the most unused capacity with which MarshalInto reuses a buffer, so that one large message pins no memory.
const maxSpareCapacity = 256 << 10

// sizedMessage is a message that can be encoded into a given buffer.
type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// MarshalInto is Marshal that overwrites buffer if its capacity suits the message.
func MarshalInto(buffer []byte, message sizedMessage) []byte {
	size := message.SizeVT()
	if size > cap(buffer) || cap(buffer)-size > maxSpareCapacity {
		buffer = make([]byte, size)
	}
	if _, err := message.MarshalToSizedBufferVT(buffer[:size]); err != nil {
		panic(err)
	}
	return buffer[:size]
}

// NewFailure returns a response with the given code and message.
func NewFailure(code Code, message string) *Response { return &Response{Code: code, Message: message} }

// NewJoiningFailure returns the answer of a region that is being added.
func NewJoiningFailure(regionName string) *Response {
	return NewFailure(Code_UNAVAILABLE, "region "+regionName+" is not open yet; use another region until `escrowdb cluster add-region` has ended")
}
