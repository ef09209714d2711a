package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"time"
)

// signalDelay is how long after the writer of a pipe this process may get the same signal.
const signalDelay = 50 * time.Millisecond

// pipeReader keeps Ctrl-C, which ends the writer too, from looking like the end of the input.
type pipeReader struct {
	input io.Reader
	// interrupted is closed by a signal.
	interrupted             <-chan struct{}
	isWhole, hasPartialLine bool
}

// guardPipeInput returns input itself unless it is a pipe or a socket.
func guardPipeInput(ctx context.Context, input io.Reader, isWhole bool) io.Reader {
	if _, mode := inspectFile(input); mode == os.ModeNamedPipe || mode == os.ModeSocket {
		return &pipeReader{input: input, interrupted: ctx.Done(), isWhole: isWhole}
	}
	return input
}

func (r *pipeReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if count > 0 {
		r.hasPartialLine = buffer[count-1] != '\n'
	}
	if errors.Is(err, io.EOF) && (r.isWhole || r.hasPartialLine) {
		select {
		case <-r.interrupted:
			err = context.Canceled
		case <-time.After(signalDelay):
		}
	}
	return count, err
}
