package kafkaapi

import (
	"context"
	"time"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// pageScan reads one page of the log, and encodes the records of several partitions. It does not
// use their streams, so it can run while those are served.
type pageScan struct {
	from       event.Offset
	eventLimit int
	// maxBytes ends the scan after the record that reaches it.
	maxBytes int
	// bytesPerEvent is the expected encoded size for each event of the page.
	bytesPerEvent float64
	targets       []scanTarget

	nextOffset, endOffset event.Offset
	encodedBytes          int
	err                   error
}

type scanTarget struct {
	stream    *stream
	partition partition
	// from is the stream's scanOffset when the scan was planned.
	from      event.Offset
	byteShare float64
	encoder   kafkarecord.Encoder
	batches   []kafkarecord.EncodedBatch
}

func (s *pageScan) readAndEncode(ctx context.Context, read readFunc, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout+wait)
	defer cancel()
	page, err := read(ctx, service.ReadRequest{From: s.from, Limit: s.eventLimit, Wait: wait, Consistency: service.ConsistencyFollower})
	if s.nextOffset, s.endOffset, s.err = page.NextOffset, page.EndOffset, err; err == nil && page.From < page.NextOffset {
		s.err = s.encodePage(page)
	}
}

func (s *pageScan) encodePage(page service.Page) error {
	var router partitionRouter[*scanTarget]
	for i := range s.targets {
		router.addPartition(s.targets[i].partition, &s.targets[i])
	}
	expectedBytes := boundEncodedBytes(page, min(int(s.bytesPerEvent*float64(page.NextOffset-page.From)), s.maxBytes))
	err := router.routePage(page, func(target *scanTarget, record *event.RecordView) bool {
		if record.Offset < target.from {
			return true
		}
		previousBytes := len(target.encoder.Buffer)
		if previousBytes == 0 {
			target.encoder.Buffer = make([]byte, 0, int(target.byteShare*float64(expectedBytes+expectedBytes/8)))
		}
		target.encoder.Add(record)
		if s.encodedBytes += len(target.encoder.Buffer) - previousBytes; s.encodedBytes >= s.maxBytes {
			s.nextOffset = record.Offset + 1
		}
		return s.encodedBytes < s.maxBytes
	})
	for i := range s.targets {
		s.targets[i].batches = s.targets[i].encoder.Finish()
	}
	return err
}

func boundEncodedBytes(page service.Page, maxBytes int) int {
	return min(page.CountUncompressedBytes()+int(page.NextOffset-page.From)*kafkarecord.MaxRecordOverheadBytes, maxBytes)
}
