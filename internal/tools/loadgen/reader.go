package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

type readerKind string

const (
	// readerTail is the reader of the standard workload, whose lag is reported.
	readerTail         readerKind = "tail"
	readerClientTail   readerKind = "tail of a Go client"
	readerReplay       readerKind = "replay"
	readerLeaderPoll   readerKind = "leader reads"
	readerFollowerPoll readerKind = "follower reads"
)

// reader records every page that it receives.
type reader struct {
	kind       readerKind
	source     session
	view       checker.View
	nextOffset atomic.Uint64
	decoder    event.RecordDecoder
	batches    checker.List[receivedBatch]
}

func (g *Generator) addReader(kind readerKind, addresses []string) *reader {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	added := &reader{kind: kind, source: session{dialer: g.dialer, addresses: addresses, timeout: readTimeout, buffer: make([]byte, readBufferBytes)}}
	added.view.Reader = fmt.Sprintf("reader %d (%s, first on %s)", len(g.readers), kind, addresses[0])
	added.nextOffset.Store(uint64(g.firstOffset))
	g.readers = append(g.readers, added)
	return added
}

func (g *Generator) startTails() {
	count := g.config.Readers
	if count == 0 {
		count = len(g.topology[service.RoleFollower])
	}
	for i := range count {
		tail := g.addReader(readerTail, slices.Concat(g.topology.listAddresses(service.RoleFollower, i), g.topology.listAddresses(service.RoleVoter, i)))
		g.clients.Go(func() { tail.runTail(g.ctx) })
	}
}

// ReplayLog reads the member at address, from the offset at which the run started to the
// current end of the log, and adds that view to the record. It must return before Finish is called.
func (g *Generator) ReplayLog(ctx context.Context, address string) error {
	endOffset, err := g.fetchEndOffset(ctx)
	if err != nil {
		return err
	}
	var tail sync.WaitGroup
	defer tail.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replay := g.addReader(readerReplay, []string{address})
	tail.Go(func() { replay.runTail(ctx) })
	return replay.waitForOffset(ctx, endOffset, g.config.Timeout)
}

// startPolls keeps a leader reader on each voter, so that one is on any leader that is deposed.
func (g *Generator) startPolls() {
	startPoll := func(kind readerKind, consistency service.Consistency, limit int, addresses ...string) {
		poll := g.addReader(kind, addresses)
		g.clients.Go(func() { poll.runPoll(g.ctx, service.ReadRequest{Consistency: consistency, Limit: limit}) })
	}
	voters, followers := g.topology.listAddresses(service.RoleVoter, 0), g.topology.listAddresses(service.RoleFollower, 0)
	for _, address := range voters {
		startPoll(readerLeaderPoll, service.ConsistencyLeader, leaderReadLimit, address)
	}
	if others := slices.Concat(followers, g.topology.listAddresses(service.RoleGateway, 0)); len(others) > 0 {
		startPoll(readerLeaderPoll, service.ConsistencyLeader, leaderReadLimit, others...)
	}
	if len(followers) == 0 {
		followers = voters
	}
	startPoll(readerFollowerPoll, service.ConsistencyFollower, bulkReadLimit, followers...)
}

func (r *reader) getNextOffset() event.Offset { return event.Offset(r.nextOffset.Load()) }

// runTail tries the addresses in order, and starts again at the first after any progress.
func (r *reader) runTail(ctx context.Context) {
	for isActive := true; isActive; isActive = notify.Sleep(ctx, redialDelay) {
		start, from := clock.Now(), r.getNextOffset()
		reply, err := r.source.sendRequest(ctx, clientproto.Request{Kind: clientproto.KindTail, Read: service.ReadRequest{From: from}})
		if err != nil {
			continue
		}
		stopCancellation := context.AfterFunc(ctx, r.source.conn.Close)
		for ; err == nil; reply, err = r.source.receiveReply() {
			// A tail's empty page is a heartbeat, and says nothing about the end of the log.
			if reply.Page.NextOffset != reply.Page.From {
				r.recordPage(reply.Page, start, false)
			}
		}
		stopCancellation()
		if r.getNextOffset() > from {
			r.source.selectAddress(0)
		}
	}
}

func (r *reader) runPoll(ctx context.Context, request service.ReadRequest) {
	defer r.source.close()
	for notify.Sleep(ctx, pollInterval) {
		if count := len(r.source.addresses); count > 1 && rand.IntN(memberChangePeriod) == 0 {
			r.source.selectAddress(rand.IntN(count))
		}
		start := clock.Now()
		request.From = r.getNextOffset()
		if reply, err := r.source.sendRequest(ctx, clientproto.Request{Kind: clientproto.KindRead, Read: request}); err == nil {
			r.recordPage(reply.Page, start, request.Consistency == service.ConsistencyLeader)
		}
	}
}

func (r *reader) recordPage(page service.Page, start clock.Instant, isLeaderRead bool) {
	read := checker.Read{Start: start, End: clock.Now(), From: page.From, NextOffset: page.NextOffset, IsLeaderRead: isLeaderRead}
	if isLeaderRead {
		read.EndOffset = page.EndOffset
	}
	for _, batch := range page.Batches {
		read.Digest += r.recordBatch(batch, page.From, page.NextOffset)
	}
	r.view.Reads.Add(read)
	r.nextOffset.Store(uint64(max(read.NextOffset, read.EndOffset)))
}

// waitForOffset fails if the reader makes no progress for timeout before it reaches endOffset.
func (r *reader) waitForOffset(ctx context.Context, endOffset event.Offset, timeout time.Duration) error {
	offset, progressTime := r.getNextOffset(), time.Now()
	for offset < endOffset {
		if !notify.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		if current := r.getNextOffset(); current != offset {
			offset, progressTime = current, time.Now()
		} else if time.Since(progressTime) > timeout {
			return fmt.Errorf("%s stayed at offset %d of %d for %v", r.view.Reader, offset, endOffset, timeout)
		}
	}
	return nil
}
