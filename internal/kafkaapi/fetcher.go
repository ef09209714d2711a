package kafkaapi

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/kafkarecord"
	"github.com/quorlog/quorlog/internal/readbudget"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// replayPageEvents is constant, because a service.Reader prefetches only for an unchanged limit.
	replayPageEvents = 8192
	// maxPageBytes bounds an encodedPage, which its last event may exceed.
	maxPageBytes = 5 << 20
	// assumedEventBytes sizes a connection's first read.
	assumedEventBytes = 256
)

var pageBuffers = sync.Pool{New: func() any { return new([maxPageBytes]byte) }}

type pageQuery struct {
	from          event.Offset
	maxBatchBytes int
	leaderEpoch   int32
}

// encodedPage is a service.Page as record batches, each of which answers one Fetch.
type encodedPage struct {
	batches   []kafkarecord.EncodedBatch
	endOffset event.Offset
	err       error
	// buffer is nil unless it is from pageBuffers.
	buffer *[maxPageBytes]byte
}

// fetcher reads for one connection. A Kafka consumer has one Fetch in flight, so during a replay
// the next page is read and encoded while the consumer takes the current one.
type fetcher struct {
	reader service.Reader
	// pages covers a Fetch from its read until its response is sent, and memory the read-ahead.
	pages *readbudget.Reader
	// maxEncodedBytes is where the encoding of the page that pages reads will stop.
	maxEncodedBytes int
	memory          budget.Reservation
	// expected is the query that continues the last answer.
	expected pageQuery
	// eventBytes is the mean size of the events of the last answer, or 0.
	eventBytes int
	current    encodedPage
	// next, unless nil, delivers the page after current.
	next chan encodedPage
}

func (f *fetcher) initialize(reader service.Reader, evict func()) {
	client := &readbudget.Client{Budget: budget.ClientMemory, Evict: evict}
	f.reader, f.memory = reader, budget.KafkaReadAheadMemory.NewReservation(evict)
	// The encoded batch is copied to the response's frame, whose capacity is up to twice its length.
	f.pages = client.NewReader(reader, readbudget.Format{DecodesEvents: true, GetBufferBytes: func(page service.Page, eventBytes int) int {
		return 3 * boundEncodedBytes(page, f.maxEncodedBytes+min(eventBytes, event.MaxEventBytes))
	}})
}

func boundEncodedBytes(page service.Page, maxBytes int) int {
	return min(page.CountUncompressedBytes()+int(page.NextOffset-page.From)*kafkarecord.MaxRecordOverheadBytes, maxBytes)
}

// fetchBatch returns a batch that is valid until the next call, and empty if no event arrives within wait.
func (f *fetcher) fetchBatch(ctx context.Context, query pageQuery, wait time.Duration) (batch []byte, endOffset event.Offset, err error) {
	isSequential := query == f.expected
	if !isSequential {
		f.discardPages()
	}
	if len(f.current.batches) == 0 {
		f.advancePage(ctx, query, wait)
	}
	page := &f.current
	if len(page.batches) == 0 {
		return []byte{}, page.endOffset, page.err
	}
	first, pageEnd := page.batches[0], page.batches[len(page.batches)-1].NextOffset
	page.batches, f.eventBytes = page.batches[1:], len(first.Bytes)/int(first.NextOffset-first.From)
	f.expected = query
	f.expected.from = first.NextOffset
	if isSequential && f.next == nil && pageEnd < page.endOffset && f.memory.Resize(2*maxPageBytes) {
		query.from = pageEnd
		f.startReadAhead(ctx, query)
	}
	if len(page.batches) == 0 {
		page.batches = nil // An empty slice would keep the batches in memory.
	}
	return first.Bytes, page.endOffset, nil
}

func (f *fetcher) advancePage(ctx context.Context, query pageQuery, wait time.Duration) {
	next := f.next
	f.next = nil
	f.discardPages()
	if next != nil {
		// Reserving again renews the reservation, so that only a stalled consumer is evicted.
		if f.current = <-next; f.memory.Resize(2 * maxPageBytes) {
			return
		}
		f.discardPages()
	}
	maxBytes, eventBytes := min(query.maxBatchBytes, maxPageBytes), f.eventBytes
	if eventBytes == 0 {
		eventBytes = assumedEventBytes
	}
	f.maxEncodedBytes = maxBytes
	page, err := readPage(ctx, f.pages.Read, query.from, max(maxBytes/eventBytes, 1), wait)
	expectedBytes := boundEncodedBytes(page, int(page.NextOffset-page.From)*eventBytes)
	if f.current = encodePage(page, query, make([]byte, 0, expectedBytes+expectedBytes/8), maxBytes); err != nil {
		f.current = encodedPage{err: err}
	}
	f.current.batches = f.current.batches[:min(len(f.current.batches), 1)]
}

func (f *fetcher) startReadAhead(ctx context.Context, query pageQuery) {
	next := make(chan encodedPage, 1)
	f.next = next
	go func() {
		page, err := readPage(ctx, f.reader.Read, query.from, replayPageEvents, 0)
		if err != nil {
			next <- encodedPage{err: err}
			return
		}
		buffer := pageBuffers.Get().(*[maxPageBytes]byte)
		encoded := encodePage(page, query, buffer[:0], maxPageBytes-event.MaxEventBytes/2)
		encoded.buffer = buffer
		next <- encoded
	}()
}

// discardPages waits for the read-ahead, so that a connection never has more than one.
func (f *fetcher) discardPages() {
	if f.next != nil {
		<-f.next
	}
	if f.current.buffer != nil {
		pageBuffers.Put(f.current.buffer)
	}
	f.current, f.next = encodedPage{}, nil
	f.memory.Release()
}

func readPage(ctx context.Context, read readFunc, from event.Offset, limit int, wait time.Duration) (service.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout+wait)
	defer cancel()
	return read(ctx, service.ReadRequest{From: from, Limit: limit, Wait: wait, Consistency: service.ConsistencyFollower})
}

// encodePage stops after the event that reaches maxBytes.
func encodePage(page service.Page, query pageQuery, buffer []byte, maxBytes int) encodedPage {
	encoder := kafkarecord.Encoder{Buffer: buffer, MaxBytes: query.maxBatchBytes, LeaderEpoch: query.leaderEpoch}
	for record, err := range page.IterateViews() {
		if err != nil {
			return encodedPage{err: err}
		}
		if encoder.Add(record); len(encoder.Buffer) >= maxBytes {
			break
		}
	}
	return encodedPage{batches: encoder.Finish(), endOffset: page.EndOffset}
}
