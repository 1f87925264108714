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

// NewFailure returns a response with the given code and message.
func NewFailure(code Code, message string) *Response { return &Response{Code: code, Message: message} }
