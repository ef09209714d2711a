package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"
)

var errWriterStalled = errors.New("the input stalled and then ended without a newline, " + unterminatedLineRemedy)

// pipeReader keeps the death of the writer from looking like the end of the input, where it can tell them apart.
type pipeReader struct {
	input io.Reader
	// interrupted is closed by a signal.
	interrupted                              <-chan struct{}
	closeTimeout                             time.Duration
	isWhole, hasCompleteLine, hasPartialLine bool
}

// guardPipeInput returns input itself unless it is a pipe or a socket.
func guardPipeInput(ctx context.Context, input io.Reader, isWhole bool) io.Reader {
	if _, mode := inspectFile(input); mode == os.ModeNamedPipe || mode == os.ModeSocket {
		return &pipeReader{input: input, interrupted: ctx.Done(), closeTimeout: pipeCloseTimeout, isWhole: isWhole}
	}
	return input
}

func (r *pipeReader) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	count, err := r.input.Read(buffer)
	if count > 0 {
		r.hasCompleteLine = r.hasCompleteLine || bytes.IndexByte(buffer[:count], '\n') >= 0
		r.hasPartialLine = buffer[count-1] != '\n'
	}
	if errors.Is(err, io.EOF) && (r.isWhole || r.hasPartialLine) {
		if !r.isWhole && r.hasCompleteLine && time.Since(startTime) > r.closeTimeout {
			return count, errWriterStalled
		}
		// Ctrl-C ends the writer too.
		select {
		case <-r.interrupted:
			err = context.Canceled
		case <-time.After(signalDelay):
		}
	}
	return count, err
}
