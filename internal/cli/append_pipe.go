package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"time"
)

// errPipeEnded replaces io.EOF after a partial line. A pipe ends in the same way whether its writer finished or died.
var errPipeEnded = errors.New("the pipe ended without a newline, " + unterminatedLineRemedy)

// pipeReader keeps the death of the writer from looking like the end of the input.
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
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	if r.isWhole {
		// Ctrl-C ends the writer too.
		select {
		case <-r.interrupted:
			err = context.Canceled
		case <-time.After(signalDelay):
		}
	} else if r.hasPartialLine {
		err = errPipeEnded
	}
	return count, err
}
