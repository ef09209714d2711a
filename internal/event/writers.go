package event

import "github.com/quorlog/quorlog/internal/wire"

// MaxWriterBytes bounds Append.Writer.
const MaxWriterBytes = 255

// If any append of a batch has a writer, the directory starts with an entry that has no request ID,
// no events and the content hash 0. Its payload, which is compressed with the others, is a list of:
//
//	append count uvarint | writer bytes
//
// A client of v0.1.0 skips an entry without events.

// appendWriterRuns appends nothing if no append has a writer.
func appendWriterRuns(buffer []byte, appends []Append) []byte {
	encoder := wire.Encoder{Buffer: buffer}
	for start, end := 0, 0; start < len(appends); start = end {
		writer := appends[start].Writer
		for end++; end < len(appends) && appends[end].Writer == writer; {
			end++
		}
		if writer != "" || end-start < len(appends) {
			encoder.PutUvarint(uint64(end - start))
			encoder.PutString(writer)
		}
	}
	return encoder.Buffer
}

// writerReader reads the writers of a batch's appends in order.
type writerReader struct {
	runs wire.Decoder
	// writer is that of the next appendCount appends.
	writer      string
	appendCount int
}

// readWriter returns a string that aliases the runs.
func (r *writerReader) readWriter() (string, error) {
	if r.appendCount == 0 {
		if r.runs.Len() == 0 {
			return "", nil
		}
		r.appendCount, r.writer = readRunLength(&r.runs), r.runs.ReadAliasedString()
	}
	r.appendCount--
	return r.writer, r.runs.Err()
}
