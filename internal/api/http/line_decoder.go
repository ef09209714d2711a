package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/quorlog/quorlog/internal/api/eventjson"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	maxLineBytes  = eventjson.MaxLineBytes
	byteOrderMark = "\uFEFF"
)

var errLineTooLong = problem.Errorf(problem.TooLarge, "the line exceeds the limit of %d bytes; split the append", maxLineBytes)

// lineReader splits a body into JSON Lines.
type lineReader struct {
	reader   *bufio.Reader
	decoders budget.DecoderSlots
	line     []byte
	// err is what ended the body: io.EOF, or the reason why it is incomplete.
	err error
}

// readLine returns the next line that is not blank, valid until the next call, or nil once the
// body has ended. A line above maxLineBytes loses a part before its last fields, but stays above
// that length. A line that an error interrupts is dropped, even if what arrived of it is valid.
func (r *lineReader) readLine() []byte {
	for r.line = r.line[:0]; r.err == nil; {
		fragment, err := r.reader.ReadSlice('\n')
		r.appendFragment(fragment)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		if r.err = err; err != nil && !errors.Is(err, io.EOF) {
			break
		}
		if len(r.line) > maxLineBytes {
			return r.line
		}
		if line := bytes.Trim(bytes.TrimPrefix(r.line, []byte(byteOrderMark)), " \t\r\n"); len(line) > 0 {
			return line
		}
		r.line = r.line[:0]
	}
	return nil
}

func (r *lineReader) appendFragment(fragment []byte) {
	// The request_id precedes or follows the events, so findStatedIDs needs only the line's start and end.
	const retainedEndBytes = 2 * maxIDFieldBytes
	if len(r.line) > maxLineBytes+retainedEndBytes {
		r.line = append(r.line[:maxLineBytes], r.line[len(r.line)-retainedEndBytes:]...)
	}
	if length := len(r.line) + len(fragment); length > cap(r.line) {
		// append grows a large slice by a quarter, which leaves four times its size as garbage.
		r.line = append(make([]byte, 0, min(2*length, maxLineBytes+retainedEndBytes+r.reader.Size())), r.line...)
	}
	r.line = append(r.line, fragment...)
}

type decodedLine struct {
	request event.Append
	// These two are those of eventjson.AppendLine.
	acceptsAnyPredecessor, isExpectedStored bool
	err                                     error
	// statedIDs is set with err.
	statedIDs []string
}

// decodeGroup waits for one line, and adds those that have arrived with it. It returns none once the body has ended.
func (r *lineReader) decodeGroup() (group []decodedLine) {
	const maxGroupLines = 512
	for line := r.readLine(); line != nil; line = r.readLine() {
		parsed, err := decodeLine(line, r.decoders)
		decoded := decodedLine{request: parsed.Append, acceptsAnyPredecessor: parsed.AcceptsAnyPredecessor, isExpectedStored: parsed.IsExpectedStored, err: err}
		if err != nil {
			decoded.statedIDs = findStatedIDs(line)
		}
		if group = append(group, decoded); len(group) == maxGroupLines || !r.hasBufferedLine() {
			break
		}
	}
	return group
}

// hasBufferedLine is true only if readLine would not block.
func (r *lineReader) hasBufferedLine() bool {
	buffered, _ := r.reader.Peek(r.reader.Buffered()) // Buffered bytes need no read.
	return bytes.IndexByte(bytes.TrimLeft(buffered, " \t\r\n"+byteOrderMark), '\n') >= 0
}

var appendDecoderPool = sync.Pool{New: func() any { return new(eventjson.AppendDecoder) }}

func decodeLine(line []byte, decoders budget.DecoderSlots) (eventjson.AppendLine, error) {
	if len(line) > maxLineBytes {
		return eventjson.AppendLine{}, errLineTooLong
	}
	if len(line) >= budget.UnreservedBytes {
		decoders.Acquire()
		defer decoders.Release()
	}
	decoder := appendDecoderPool.Get().(*eventjson.AppendDecoder)
	defer appendDecoderPool.Put(decoder)
	return decoder.DecodeAppend(line)
}
