package kafkaapi

import (
	"time"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
)

// stream is what a connection has scanned of one partition.
//
// Invariant: batches holds exactly the partition's records in [sentOffset, scanOffset).
// A consumer that does not advance past a gap therefore does not make the member scan it again.
type stream struct {
	partition              partition
	ends                   *topicEnds
	sentOffset, scanOffset event.Offset
	batches                []kafkarecord.EncodedBatch

	// These fields describe the latest Fetch.
	fetchOffset   event.Offset
	maxBatchBytes int
	requestTime   time.Time
	isOutOfRange  bool
	// acceptsGap is true if the consumer handles a batch without records.
	acceptsGap bool
	// omitsRecords is true if the consumer could deliver them twice. See checkRepeat.
	omitsRecords bool

	redirectTime time.Time
	// scanNumber counts the connection's scans through the last that served this stream.
	scanNumber int
	// byteShare is this stream's part of the bytes that that scan encoded.
	byteShare float64
}

func (s *stream) isWholeLog() bool { return s.partition.topic.Name == event.WholeLogTopic }

func (s *stream) getKnownEnd() knownEnd { return s.ends.getKnownEnd(s.partition.index) }

// getPosition returns the consumer's offset once it has the latest answer.
func (s *stream) getPosition() event.Offset { return max(s.fetchOffset, s.sentOffset) }

// getNextOffset returns an offset before which the consumer has all records.
func (s *stream) getNextOffset() event.Offset {
	if len(s.batches) > 0 {
		return s.batches[0].From
	}
	return s.scanOffset
}

// seekTo reports whether offset continues the stream.
func (s *stream) seekTo(offset event.Offset, maxBatchBytes int) (isSequential bool) {
	isSequential = s.scanNumber > 0 && s.sentOffset <= offset && offset <= s.getNextOffset()
	if !isSequential {
		s.sentOffset, s.scanOffset, s.batches = offset, max(offset, s.partition.topic.FirstOffset), nil
	} else if maxBatchBytes != s.maxBatchBytes {
		s.discardBatches()
	}
	s.fetchOffset, s.maxBatchBytes, s.isOutOfRange = offset, maxBatchBytes, false
	return isSequential
}

func (s *stream) discardBatches() { s.scanOffset, s.batches = s.getNextOffset(), nil }

func (s *stream) hasAnswer() bool { return len(s.batches) > 0 || s.isOutOfRange }

func (s *stream) takeBatch() []byte {
	first := s.batches[0]
	if s.sentOffset, s.batches = first.NextOffset, s.batches[1:]; len(s.batches) == 0 {
		s.batches = nil // An empty slice would keep the batches in memory.
	}
	return first.Bytes
}
