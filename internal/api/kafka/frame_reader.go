package kafkaapi

import (
	"bufio"
	"io"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
)

// frameReader consumes one frame in parts. After an error its methods do nothing.
type frameReader struct {
	source         *bufio.Reader
	remainingBytes int
	err            error
	// recordProgress, unless nil, follows each maxPartBytes of readBytes.
	recordProgress func()
	// fields would be allocated for each readFields as a local variable.
	fields kbin.Reader
}

// readFields consumes what decode reads, which must fit the buffer of source and must not alias it.
func (f *frameReader) readFields(decode func(*kbin.Reader)) {
	if f.err != nil {
		return
	}
	var buffered []byte
	if buffered, f.err = f.source.Peek(min(f.remainingBytes, f.source.Size())); f.err == nil {
		f.fields = kbin.Reader{Src: buffered}
		decode(&f.fields)
		f.err = f.fields.Complete()
		f.discardBytes(len(buffered) - len(f.fields.Src))
	}
}

func (f *frameReader) readBytes(byteCount int) (content []byte) {
	if f.takeBytes(byteCount) {
		content = make([]byte, byteCount)
		for chunk := range slices.Chunk(content, maxPartBytes) {
			if _, f.err = io.ReadFull(f.source, chunk); f.err != nil {
				break
			}
			if f.recordProgress != nil {
				f.recordProgress()
			}
		}
	}
	return content
}

func (f *frameReader) discardBytes(byteCount int) {
	if f.takeBytes(byteCount) {
		_, f.err = f.source.Discard(byteCount)
	}
}

func (f *frameReader) takeBytes(byteCount int) (isWithinFrame bool) {
	if f.remainingBytes -= byteCount; f.err == nil && f.remainingBytes < 0 {
		f.err = kbin.ErrNotEnoughData
	}
	return f.err == nil
}
