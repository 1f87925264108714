package main

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptEndsAWriteToAStalledPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	output := makeInterruptible(ctx, writer)
	interrupt()
	_, err = io.WriteString(output, "a last message")
	require.NoError(t, err, "a pipe with room takes the output of an interrupted command")
	_, err = output.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, errStalledOutput)
}
