package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

func (g *Generator) newVoterSession(firstIndex int) *session {
	return &session{dialer: g.dialer, addresses: g.topology.listAddresses(service.RoleVoter, firstIndex), timeout: readTimeout}
}

// fetchRecentOffset returns the end of the log on the first ready voter, or 0. A read at 0 may need the archive.
func (g *Generator) fetchRecentOffset(ctx context.Context) event.Offset {
	source := g.newVoterSession(0)
	source.timeout = g.config.getAttemptTimeout()
	defer source.close()
	for index := range source.addresses {
		source.selectAddress(index)
		var status service.Status
		if source.fetchDocument(ctx, clientproto.KindStatus, &status) == nil && status.IsReady {
			return status.EndOffset
		}
	}
	return 0
}

// fetchEndOffset makes a leader read at the offset where the run started.
func (g *Generator) fetchEndOffset(ctx context.Context) (event.Offset, error) {
	source := g.newVoterSession(0)
	defer source.close()
	read := service.ReadRequest{From: g.firstOffset, Limit: 1, Consistency: service.ConsistencyLeader}
	reply, err := source.retryRequest(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: read}, g.config.Timeout)
	if err != nil {
		return 0, fmt.Errorf("%w within %v: %w", ErrNoLeaderRead, g.config.Timeout, err)
	}
	return reply.Page.EndOffset, nil
}

// readLog reads everything since the start of the run, and completes the readers' digests.
func (g *Generator) readLog(ctx context.Context) (*checker.Log, error) {
	endOffset, err := g.fetchEndOffset(ctx)
	if err != nil {
		return nil, err
	}
	if endOffset < g.firstOffset {
		return nil, fmt.Errorf("the log ends at offset %d, and ended at %d before the run", endOffset, g.firstOffset)
	}
	rangeCount := max(readBackStreamCount, int(endOffset-g.firstOffset)/readBackRangeEvents)
	getBoundary := func(index int) event.Offset {
		return g.firstOffset + (endOffset-g.firstOffset)*event.Offset(index)/event.Offset(rangeCount)
	}
	ranges, rangeDigests := make([]checker.Log, rangeCount), make([]batchDigests, rangeCount)
	sources := g.createReadBackSources()
	// Each source starts with the range of its own index. A faster one then takes more of the others.
	var lastIndex atomic.Int64
	lastIndex.Store(int64(len(sources) - 1))
	group, ctx := errgroup.WithContext(ctx)
	for firstIndex, source := range sources {
		group.Go(func() (err error) {
			defer source.close()
			for i := firstIndex; i < rangeCount && err == nil; i = int(lastIndex.Add(1)) {
				rangeDigests[i] = batchDigests{}
				ranges[i], err = g.readRange(ctx, source, getBoundary(i), getBoundary(i+1), rangeDigests[i])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	log := &checker.Log{FirstOffset: g.firstOffset, TopicOffsets: checker.TopicOffsets{}}
	digests := batchDigests{}
	for i := range ranges {
		for hash, digest := range rangeDigests[i] {
			digests[hash] += digest
		}
		log.Events.AddList(&ranges[i].Events, 0)
		log.TopicOffsets.MergeOffsets(ranges[i].TopicOffsets)
	}
	for _, current := range g.readers {
		current.completeDigests(digests)
	}
	return log, nil
}

// readRange adds the events in [from, end) to digests.
func (g *Generator) readRange(ctx context.Context, source readBackSource, from, end event.Offset, digests batchDigests) (log checker.Log, err error) {
	log = checker.Log{FirstOffset: from, TopicOffsets: checker.TopicOffsets{}}
	verifier := eventVerifier{workload: &g.workload, expectedWriter: g.config.ExpectedWriter}
	var decoder event.RecordDecoder
	// chainEnd is the latest batch. Pages may omit batches without events, so a chain of checksums ends at those.
	var chainEnd event.LogPosition
	// The range may start inside an append, and the verifier has to see that append's first event.
	for offset := from - min(from-g.firstOffset, maxEventCount); offset < end; {
		page, err := g.fetchPage(ctx, source.pages, offset, end)
		if err != nil {
			return log, err
		}
		for _, batch := range page.Batches {
			if batch.EventCount() == 0 {
				continue
			}
			if chainEnd.EndOffset > 0 && batch.LogPosition() != chainEnd && !batch.Follows(chainEnd) {
				if err := g.compareWithVoters(ctx, source, chainEnd); err != nil {
					return log, err
				}
			}
			chainEnd = batch.LogPosition()
			var digest checker.Digest
			for record, err := range decoder.IterateRecords(batch, page.From, page.NextOffset) {
				if err != nil {
					return log, err
				}
				if stored := verifier.verifyRecord(&record); record.Offset >= from {
					log.Events.Add(stored)
					log.TopicOffsets.RecordEvent(record.Topic, batch.FirstOffset())
					digest += stored.Digest
				}
			}
			digests[xxh3.Hash(batch)] += digest
		}
		offset = page.NextOffset
	}
	if chainEnd.EndOffset > 0 {
		err = g.compareWithVoters(ctx, source, chainEnd)
	}
	return log, err
}

// eventVerifier compares consecutive records with the regenerated events of their appends.
type eventVerifier struct {
	workload       *workload
	expectedWriter string
	buffer         eventBuffer
	number         checker.AppendNumber
	// expected holds the events of append number that have not been seen yet.
	expected []event.Event
}

func (v *eventVerifier) verifyRecord(record *event.Record) checker.StoredEvent {
	number := v.workload.parseRequestID(record.RequestID)
	stored := checker.StoredEvent{Digest: checker.DigestRecord(record), Timestamp: record.Timestamp, Append: number}
	if number != checker.Foreign {
		if number != v.number || len(v.expected) == 0 {
			v.expected = v.workload.generateEvents(number, &v.buffer)
		}
		hasExpectedWriter := v.expectedWriter == "" || record.Writer == v.expectedWriter
		stored.IsIntact, stored.IsLast = hasExpectedWriter && areEventsEqual(record.Event, v.expected[0]), len(v.expected) == 1
		v.expected = v.expected[1:]
	}
	v.number = number
	return stored
}

func areEventsEqual(a, b event.Event) bool {
	return bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Key, b.Key) && (a.Key == nil) == (b.Key == nil) && a.Topic == b.Topic && a.Version == b.Version &&
		slices.EqualFunc(a.Headers, b.Headers, func(a, b event.Header) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) })
}
