package event

import (
	"iter"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// DirectoryEntry describes one append of a batch.
type DirectoryEntry struct {
	// RequestID aliases the batch.
	RequestID   []byte
	Offset      Offset
	EventCount  int
	ContentHash ContentHash

	// paddingLength bytes follow the payload.
	payloadLength, paddingLength int
}

// directoryEncoder is reusable memory.
type directoryEncoder struct {
	entries wire.Encoder
	topics  topicEncoder
	keys    keyHashEncoder
}

// appendDirectory takes the uncompressed lengths of the writer runs and of the appends' payloads with paddings.
// listsKeys adds the hashes of the keys, unless they would take too much space.
func (e *directoryEncoder) appendDirectory(header []byte, draft *UnencodedBatch, paddings []padding, writerRunsLength, payloadBytes int, listsKeys bool) []byte {
	defer e.topics.reset()
	e.keys.reset(listsKeys)
	e.entries.Buffer, e.topics.getPartitionCount = e.entries.Buffer[:0], draft.FindPartitionCount
	for i := range draft.Appends {
		request, paddingLength := &draft.Appends[i], 0
		for ; len(paddings) > 0 && paddings[0].appendIndex == i; paddings = paddings[1:] {
			paddingLength += paddings[0].length
		}
		if paddingLength > 0 {
			e.entries.PutString("")
			finishDirectoryEntry(&e.entries, 0, paddingLength, paddingKind)
		}
		e.entries.PutString(request.RequestID)
		finishDirectoryEntry(&e.entries, request.EventCount, len(request.Payload)+paddingLength, request.HashContent())
		// Hashing has loaded the payload into the CPU's cache. A separate pass would wait for memory twice for each append.
		e.topics.addAppend(request, &e.keys)
	}
	listsKeys = listsKeys && len(e.keys.encoded) <= payloadBytes/keyHashesDivisor
	encoder, changes := wire.Encoder{Buffer: header}, draft.StateChanges.encoder.Buffer
	if topicList := e.topics.encodeTopicList(); len(topicList) > 0 || writerRunsLength > 0 || draft.LatestTime != 0 || listsKeys || len(changes) > 0 {
		encoder.PutBytes(topicList)
		finishDirectoryEntry(&encoder, 0, writerRunsLength, 0)
	}
	const maxEntryOverheadBytes = 16
	freeBytes := MaxBatchBytes - len(encoder.Buffer) - len(e.entries.Buffer) - writerRunsLength - payloadBytes - maxEntryOverheadBytes - latestTimeEntryBytes
	if listsKeys {
		freeBytes -= len(e.keys.encoded) + maxEntryOverheadBytes
	}
	if len(changes) > 0 {
		freeBytes -= len(changes) + maxEntryOverheadBytes
	}
	movingAppends := draft.StateChanges.movingAppends.Buffer
	if len(movingAppends) == 0 || len(movingAppends)+maxEntryOverheadBytes > freeBytes {
		movingAppends = nil
	} else {
		freeBytes -= len(movingAppends) + maxEntryOverheadBytes
	}
	if summary := e.topics.encodeSummary(); len(summary) > 0 && len(summary) <= freeBytes {
		encoder.PutBytes(summary)
		finishDirectoryEntry(&encoder, 0, 0, partitionSummaryKind)
	}
	if draft.LatestTime != 0 && freeBytes >= 0 {
		encodeLatestTimeEntry(&encoder, draft.LatestTime)
	}
	if listsKeys {
		encoder.PutBytes(e.keys.encoded)
		finishDirectoryEntry(&encoder, 0, 0, keyHashesKind)
	}
	if len(changes) > 0 {
		encoder.PutBytes(changes)
		finishDirectoryEntry(&encoder, 0, 0, stateChangesKind)
	}
	if movingAppends != nil {
		encoder.PutBytes(movingAppends)
		finishDirectoryEntry(&encoder, 0, 0, movingAppendsKind)
	}
	return append(encoder.Buffer, e.entries.Buffer...)
}

func finishDirectoryEntry(encoder *wire.Encoder, eventCount, payloadLength int, hash ContentHash) {
	encoder.PutUvarint(uint64(eventCount))
	encoder.PutUvarint(uint64(payloadLength))
	encoder.PutUint64(uint64(hash))
}

func decodeDirectoryEntry(decoder *wire.Decoder, offset Offset) DirectoryEntry {
	return DirectoryEntry{
		RequestID:     decoder.ReadBytes(),
		Offset:        offset,
		EventCount:    int(decoder.ReadUvarint()),
		payloadLength: int(decoder.ReadUvarint()),
		ContentHash:   ContentHash(decoder.ReadUint64()),
	}
}

// readPayload takes the batch's uncompressed payloads at the entry's position.
func (e *DirectoryEntry) readPayload(payloads *wire.Decoder) []byte {
	payload := payloads.ReadRaw(e.payloadLength)
	payloads.ReadRaw(e.paddingLength)
	return payload
}

func (b Batch) getDirectoryEnd() int { return BatchHeaderBytes + b.readUint32(directoryLengthField) }

// Directory iterates over the batch's appends in log order, without decoding events.
func (b Batch) Directory() iter.Seq[DirectoryEntry] {
	return func(yield func(DirectoryEntry) bool) {
		decoder := wire.NewDecoder(b[BatchHeaderBytes:b.getDirectoryEnd()])
		for offset := b.FirstOffset(); decoder.Len() > 0; {
			entry := decodeDirectoryEntry(decoder, offset)
			if entry.EventCount == 0 && entry.ContentHash == paddingKind {
				paddingLength := entry.payloadLength
				entry = decodeDirectoryEntry(decoder, offset)
				entry.payloadLength, entry.paddingLength = entry.payloadLength-paddingLength, paddingLength
			}
			if decoder.Err() != nil || entry.EventCount != 0 && !yield(entry) {
				return
			}
			offset += Offset(entry.EventCount)
		}
	}
}
