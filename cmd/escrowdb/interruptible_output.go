package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// interruptedWriteTimeout is how long a write may block once the command has been interrupted, which still prints its last messages.
	interruptedWriteTimeout = 2 * time.Second
	// outputChunkSize is the most that a reader must take within that time.
	outputChunkSize = 64 << 10
)

var errStalledOutput = errors.New("interrupted while the reader of the output was stalled")

// interruptibleOutput is a pipe or a socket whose reader cannot keep an interrupted command from ending. It is safe for concurrent use.
type interruptibleOutput struct {
	output      io.Writer
	interrupted <-chan struct{}

	mutex sync.Mutex
	// isAbandoned means that a write to output is still blocked.
	isAbandoned bool
}

// makeInterruptible returns a terminal or a regular file unchanged.
func makeInterruptible(ctx context.Context, file *os.File) io.Writer {
	if info, err := file.Stat(); err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return file
	}
	return &interruptibleOutput{output: file, interrupted: ctx.Done()}
}

func (o *interruptibleOutput) Write(data []byte) (size int, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for chunk := range slices.Chunk(data, outputChunkSize) {
		if err := o.writeChunk(bytes.Clone(chunk)); err != nil {
			return size, err
		}
		size += len(chunk)
	}
	return size, nil
}

// writeChunk takes ownership of chunk.
func (o *interruptibleOutput) writeChunk(chunk []byte) error {
	if o.isAbandoned {
		return errStalledOutput
	}
	result := make(chan error, 1)
	go func() {
		_, err := o.output.Write(chunk)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-o.interrupted:
	}
	select {
	case err := <-result:
		return err
	case <-time.After(interruptedWriteTimeout):
		o.isAbandoned = true
		return errStalledOutput
	}
}
