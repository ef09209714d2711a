package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// fetchQuery is the part of a Fetch that this member serves.
type fetchQuery struct {
	streams     []*stream
	maxBytes    int
	leaderEpoch int32
	wait        time.Duration
	// isSequential is true if a stream continues from its last answer.
	isSequential bool
	// hasSeek is true if a stream does not.
	hasSeek bool
}

// fetcher fills the streams of one connection. One scan of the log serves all partitions at nearby offsets.
// A Kafka consumer has one Fetch in flight, so during a replay the next page is scanned while the consumer takes the current one.
type fetcher struct {
	reader        service.Reader
	metrics       *metrics.Kafka
	partitionEnds *partitionEnds
	// pages covers a Fetch from its read until its response is sent, and aheadPages the scan of the read-ahead.
	pages, aheadPages *readbudget.Reader
	// memory covers the batches that streams keep between requests, and those of the read-ahead.
	memory  budget.Reservation
	streams map[partition]*stream
	// endOffset is the highest end of the log that a scan has seen.
	endOffset event.Offset
	// confirmTime is when the leader was last asked for the end of the log, and isEndConfirmed whether it answered.
	confirmTime    time.Time
	isEndConfirmed bool
	// isInOutage means that a Fetch has waited for an election in vain. See setHighWatermarks.
	isInOutage bool
	// These are when a search for a high watermark, and a call for the ends of partitions, last failed.
	searchFailureTime, refreshFailureTime time.Time
	scanCount                             int
	// bytesPerEvent is what the last scan encoded for each event of its page.
	bytesPerEvent float64
	// readAhead, unless nil, delivers a scan.
	readAhead chan *pageScan
}

func (f *fetcher) initialize(s *server, evict func()) {
	client := &readbudget.Client{Budget: s.Backend.Resources.ClientMemory, Evict: evict, Support: s.Backend.ReadSupport}
	f.reader, f.metrics, f.memory = s.Backend.Reader, s.metrics, s.Backend.Resources.KafkaReadAheadMemory.NewReservation(evict)
	f.streams, f.bytesPerEvent, f.partitionEnds = map[partition]*stream{}, assumedEventBytes, &s.partitionEnds
	// The encoded batches are copied to the response's frame, whose capacity is up to twice its length.
	f.pages = s.newPageReader(client, func(page service.Page, _ int) int {
		return 3 * boundEncodedBytes(page, maxPageBytes+event.MaxEventBytes)
	})
	f.aheadPages = s.newPageReader(client, func(service.Page, int) int { return 0 })
}

// openStream returns the partition's stream, for a Fetch that arrived at now.
func (f *fetcher) openStream(selected partition, now time.Time) *stream {
	opened := f.streams[selected]
	if opened == nil {
		opened = &stream{partition: selected, ends: f.partitionEnds.getTopicEnds(selected.topic)}
		f.streams[selected] = opened
	}
	opened.requestTime = now
	return opened
}

// closeUnusedStreams closes all if the connection has no memory for them.
func (c *connection) closeUnusedStreams(now time.Time) {
	streams := c.fetcher.streams
	maps.DeleteFunc(streams, func(_ partition, s *stream) bool { return now.Sub(s.requestTime) > redirectInterval })
	if c.streamCharge.resize(&c.memory, len(streams)) != nil {
		clear(streams)
		_ = c.streamCharge.resize(&c.memory, 0) // It fails only after an eviction, which closes the connection.
	}
}

// fillStreams scans until one of the query's streams has an answer, or its wait ends.
func (f *fetcher) fillStreams(ctx context.Context, query fetchQuery) error {
	waitEnd, scanEnd := time.Now().Add(query.wait), time.Now().Add(max(query.wait, minScanDuration))
	if query.hasSeek || time.Since(f.confirmTime) > maxHighWatermarkAge {
		f.confirmEndOffset(ctx)
	}
	oldestCallTime := time.Now().Add(-maxHighWatermarkAge)
	f.refreshStreamEnds(ctx, query.streams, func(current *stream) bool {
		counted := current.ends.counted.Load()
		return counted.LogEnd < f.endOffset && (query.hasSeek || counted.callTime.Before(oldestCallTime))
	})
	skipTrimmedRanges(query.streams)
	hasAnswer := func() bool { return slices.ContainsFunc(query.streams, (*stream).hasAnswer) }
	for !hasAnswer() {
		if f.countBufferedBytes() > maxPageBytes {
			f.discardBatches()
		}
		scan := f.takeReadAhead()
		isCurrent := scan == nil
		if isCurrent {
			scan = f.scanNow(ctx, query, waitEnd)
		}
		if f.recoverFromTrim(ctx, query.streams, scan.err) {
			continue
		} else if scan.err != nil {
			return scan.err
		}
		f.applyScan(scan)
		f.skipIdleRanges(query.streams)
		if isCurrent && scan.nextOffset == scan.from {
			f.confirmTime, f.isEndConfirmed = time.Now(), true // The Reader confirms an empty page.
		}
		deadline := scanEnd
		if f.selectScanOffset(query.streams) == f.endOffset {
			deadline = waitEnd
		}
		// An empty page has used up the wait.
		if isCurrent && (hasAnswer() || scan.nextOffset == scan.from || !time.Now().Before(deadline)) {
			return nil
		}
	}
	return f.updateEndOffset(ctx)
}

// confirmEndOffset raises endOffset to the end of the leader's log. Records are also served if it fails.
func (f *fetcher) confirmEndOffset(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxEndConfirmationDuration)
	defer cancel()
	page, err := readFromLeader(ctx, f.reader.Read, service.ReadRequest{From: math.MaxInt64, Limit: 1})
	f.endOffset, f.confirmTime, f.isEndConfirmed = max(f.endOffset, page.EndOffset), time.Now(), err == nil
}

// updateEndOffset keeps an answer from an earlier scan from telling the consumer that it is at the end.
func (f *fetcher) updateEndOffset(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	page, err := f.reader.Read(ctx, service.ReadRequest{From: max(f.endOffset, 1) - 1, Limit: 1, OmitsEvents: true, Consistency: service.ConsistencyFollower, MinEndOffset: f.endOffset})
	if f.endOffset = max(f.endOffset, page.EndOffset); errors.Is(err, problem.Trimmed) {
		return nil // The scan of the streams has checked their own offsets.
	}
	return err
}

func (f *fetcher) scanNow(ctx context.Context, query fetchQuery, waitEnd time.Time) *pageScan {
	scan, responseBytes, wait := f.planScan(query), 0, max(time.Until(waitEnd), 0)
	for _, current := range query.streams {
		if responseBytes += current.maxBatchBytes; current.scanOffset != scan.from {
			wait = 0
		}
	}
	scan.maxBytes = max(min(responseBytes, query.maxBytes, maxPageBytes), 1)
	scan.eventLimit = max(int(min(float64(scan.maxBytes)/f.bytesPerEvent, replayPageEvents)), 1)
	scan.readAndEncode(ctx, f.pages.Read, wait)
	return scan
}

// selectScanOffset returns endOffset only if all streams are there.
func (f *fetcher) selectScanOffset(streams []*stream) event.Offset {
	var best *stream
	isFairTurn := f.scanCount%fairScanPeriod == 0
	for _, current := range streams {
		if current.scanOffset == f.endOffset {
			continue
		}
		best = cmp.Or(best, current)
		order := cmp.Compare(current.scanOffset, best.scanOffset)
		if isFairTurn {
			order = cmp.Or(cmp.Compare(current.scanNumber, best.scanNumber), order)
		}
		if order < 0 {
			best = current
		}
	}
	if best == nil {
		return f.endOffset
	}
	return best.scanOffset
}

func (f *fetcher) planScan(query fetchQuery) *pageScan {
	scan := &pageScan{from: f.selectScanOffset(query.streams), eventLimit: replayPageEvents, maxBytes: maxPageBytes - event.MaxEventBytes/2, bytesPerEvent: f.bytesPerEvent}
	oldestRequestTime := query.streams[0].requestTime.Add(-streamActivityTimeout)
	for _, current := range f.streams {
		if current.scanOffset >= scan.from && current.requestTime.After(oldestRequestTime) && current.requestTime.After(current.redirectTime) {
			scan.targets = append(scan.targets, scanTarget{
				stream: current, partition: current.partition, from: current.scanOffset, byteShare: current.byteShare,
				encoder: kafkarecord.Encoder{MaxBytes: current.maxBatchBytes, LeaderEpoch: query.leaderEpoch},
			})
		}
	}
	return scan
}

// applyScan omits the streams that have moved since the scan was planned.
func (f *fetcher) applyScan(scan *pageScan) {
	f.endOffset, f.scanCount = max(f.endOffset, scan.endOffset), f.scanCount+1
	eventCount := int(scan.nextOffset - scan.from)
	if f.metrics.CountScannedEvents(eventCount); eventCount > 0 {
		f.bytesPerEvent = float64(scan.encodedBytes) / float64(eventCount)
	}
	for i := range scan.targets {
		switch target, current := &scan.targets[i], scan.targets[i].stream; {
		case target.from != current.scanOffset || target.encoder.MaxBytes != current.maxBatchBytes:
		case eventCount == 0 && target.from > scan.endOffset:
			// The leader has confirmed the end offset of an empty page, so this member's lag is not the cause.
			current.isOutOfRange = true
		case target.from <= scan.nextOffset:
			current.scanOffset, current.batches = scan.nextOffset, append(current.batches, target.batches...)
			current.scanNumber, current.byteShare = f.scanCount, float64(len(target.encoder.Buffer))/float64(max(scan.encodedBytes, 1))
		}
	}
}

// prepareNextFetch follows the answer to query. Without memory, the streams keep no batches.
func (f *fetcher) prepareNextFetch(ctx context.Context, query fetchQuery) {
	if f.readAhead != nil {
		return
	}
	bufferedBytes := f.countBufferedBytes()
	isReplay := f.selectScanOffset(query.streams) < f.endOffset
	needsMemory := query.isSequential && (isReplay || bufferedBytes > 0)
	// Reserving again renews the reservation, so that only a stalled consumer is evicted.
	if f.memory.Release(); !needsMemory || !f.memory.Resize(2*maxPageBytes) {
		f.discardBatches()
	} else if isReplay && bufferedBytes <= maxPageBytes {
		scan, readAhead := f.planScan(query), make(chan *pageScan, 1)
		f.readAhead = readAhead
		go func() {
			scan.readAndEncode(ctx, f.aheadPages.Read, 0)
			f.aheadPages.Release()
			readAhead <- scan
		}()
	}
}

// takeReadAhead returns nil if there is none.
func (f *fetcher) takeReadAhead() (scan *pageScan) {
	if f.readAhead != nil {
		scan, f.readAhead = <-f.readAhead, nil
	}
	return scan
}

func (f *fetcher) countBufferedBytes() (byteCount int) {
	for _, current := range f.streams {
		for _, batch := range current.batches {
			byteCount += len(batch.Bytes)
		}
	}
	return byteCount
}

func (f *fetcher) discardBatches() {
	for _, current := range f.streams {
		current.discardBatches()
	}
}

func (f *fetcher) releaseMemory() {
	f.takeReadAhead()
	f.discardBatches()
	f.memory.Release()
}
