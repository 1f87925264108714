package httpio

import "slices"

// heldBuffer is a queue of bytes that charges its whole array to a connection, since any remainder keeps that from being freed.
// The connection's mutex guards it.
type heldBuffer struct {
	data []byte
	// arraySize also counts the consumed bytes before data.
	arraySize int
}

// reserve makes room for size more bytes. The array doubles, but not beyond expectedSize unless it must.
func (b *heldBuffer) reserve(c *connection, size, expectedSize int) {
	if neededSize := len(b.data) + size; neededSize > cap(b.data) {
		b.replaceArray(c, append(make([]byte, 0, max(neededSize, min(2*len(b.data), expectedSize))), b.data...))
	}
}

func (b *heldBuffer) appendBytes(c *connection, data []byte, expectedSize int) {
	b.reserve(c, len(data), expectedSize)
	b.data = append(b.data, data...)
}

// consume removes the first size bytes, which stay valid. A remainder of up to a quarter of the array moves to its own.
func (b *heldBuffer) consume(c *connection, size int) {
	if b.data = b.data[size:]; len(b.data) == 0 {
		b.discard(c)
	} else if len(b.data) <= b.arraySize/4 && b.arraySize > requestCharge {
		b.replaceArray(c, slices.Clone(b.data))
	}
}

func (b *heldBuffer) discard(c *connection) { b.replaceArray(c, nil) }

func (b *heldBuffer) replaceArray(c *connection, data []byte) {
	c.addHeldSizeLocked(cap(data) - b.arraySize)
	b.data, b.arraySize = data, cap(data)
}
