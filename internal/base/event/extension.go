package event

import "github.com/quorlog/quorlog/internal/base/wire"

// MaxWriterBytes bounds Append.Writer.
const MaxWriterBytes = 255

// MaxAutomaticTopics is the number of topics from which an event no longer creates its own. A batch
// therefore lists no more than that. It decides the replicated state, so a change needs a new feature level.
const MaxAutomaticTopics = 1000

// If a batch has a topic or a writer, its directory starts with an extension. That is an entry
// without events, which a client of v0.1.0 skips:
//
//	as its request ID  topic bytes...   the distinct topics, which voters register without decoding events
//	as its payload     (append count uvarint | writer bytes)...   compressed with the other payloads
//
// Its content hash is 0. partition_summary.go, latest_time.go, key_hashes.go and state_changes.go have the entries
// that may follow it, and padding.go those between appends.

// getExtension returns the zero value if the batch has no extension.
func (b Batch) getExtension() DirectoryEntry {
	if directory := b[BatchHeaderBytes:b.getDirectoryEnd()]; len(directory) > 0 {
		if first := decodeDirectoryEntry(wire.NewDecoder(directory), 0); first.EventCount == 0 {
			return first
		}
	}
	return DirectoryEntry{}
}

// findEntry returns the request ID of the entry without events whose content hash is kind.
func (b Batch) findEntry(kind ContentHash) (content []byte, exists bool) {
	for directory := wire.NewDecoder(b[BatchHeaderBytes:b.getDirectoryEnd()]); directory.Len() > 0; {
		entry := decodeDirectoryEntry(directory, 0)
		if entry.EventCount > 0 {
			break
		}
		if entry.ContentHash == kind {
			return entry.RequestID, true
		}
	}
	return nil, false
}

// IterateTopics yields the first MaxAutomaticTopics distinct topics of the batch's events. They alias the batch.
func (b Batch) IterateTopics(yield func(topic string) bool) {
	for decoder := wire.NewDecoder(b.getExtension().RequestID); decoder.Len() > 0; {
		if topic := decoder.ReadAliasedString(); decoder.Err() != nil || !yield(topic) {
			return
		}
	}
}

// MayHaveTopic returns false only if no event of the batch has topic, which is not empty. It decodes no event.
func (b Batch) MayHaveTopic(topic string) bool {
	listedCount := 0
	for listed := range b.IterateTopics {
		if listedCount++; listed == topic {
			return true
		}
	}
	return listedCount >= MaxAutomaticTopics
}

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
