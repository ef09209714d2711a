package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

var (
	errNoSource      = errors.New("no other member is known")
	errNotAtSource   = errors.New("it does not have the batch, or cannot read it from the archive; see `quorlog status`")
	errSourcesSilent = fmt.Errorf("no source answered for %s", feedplan.IsolationTimeout)
)

// fetcher requests cold batches from other members.
type fetcher struct {
	log      *Log
	pool     connectionPool
	gate     *gate
	affinity archiveAffinity

	// mutex guards selector and hedger.
	mutex    sync.Mutex
	selector feedplan.SourceSelector
	hedger   feedplan.Hedger
}

// exchange is the result of one request to one source.
type exchange struct {
	fetchReply
	source    feedplan.Source
	roundTrip time.Duration
	wasQueued bool
	// hasArchiveFailed is true if the source sent kindArchiveFailure.
	hasArchiveFailed bool
	// isFromArchive is true if it sent kindArchiveRead.
	isFromArchive bool
	err           error
}

func (f *fetcher) rankSources() []feedplan.Source {
	topology := f.log.getTopology()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hedger.RecordRequest()
	return f.selector.RankSources(clock.Now(), topology)
}

func (f *fetcher) hasFailed(name string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.selector.HasFailed(clock.Now(), name)
}

// beginRequest counts a request as open until endRequest is called. Replays are not counted, so
// they stay in rotation: their sources limit them deliberately. See journal/decisions/history-pacing.md.
func (f *fetcher) beginRequest(source feedplan.Source, priority feedplan.Priority) (endRequest func(hasBatches bool)) {
	if priority == feedplan.PriorityReplay {
		return func(bool) {}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request := f.selector.BeginRequest(clock.Now(), source.Name)
	return func(hasBatches bool) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.selector.EndRequest(clock.Now(), request, hasBatches)
	}
}

// fetchChunk returns at least one batch, or an error after it has tried each source once.
func (f *fetcher) fetchChunk(ctx context.Context, request fetchRequest) (exchange, error) {
	request.MaxBytes = min(max(request.MaxBytes, 1), feedplan.ChunkBytes)
	if request.priority != feedplan.PriorityUrgent {
		// A reply has a whole batch, however small MaxBytes is.
		reservation := f.gate.requestPermit(request, max(request.MaxBytes, feedplan.MinWindowBytes))
		defer reservation.release()
		if !notify.Wait(ctx, reservation.granted) {
			return exchange{}, ctx.Err()
		}
	}
	startTime, sources := time.Now(), f.rankSources()
	f.affinity.preferSource(request, sources, f.hasFailed)
	result, err := f.askSources(ctx, sources, request)
	if err != nil {
		return exchange{}, fmt.Errorf("fetch %s from other members: %w", request.Start, err)
	}
	f.affinity.observeReply(request, result)
	f.gate.observeTransfer(feedplan.Transfer{
		Peer: result.source.Name, ByteCount: feedplan.CountBytes(result.batches),
		Duration: time.Since(startTime), RoundTrip: result.roundTrip, WasQueued: result.wasQueued,
		MinWindowBytes: request.priority.GetMinReceiveWindow(),
	})
	return result, nil
}

// askSources asks one source after another until one returns batches. A silent source's request
// stays open beside the next, so a short delay is safe even when every source is slow.
func (f *fetcher) askSources(ctx context.Context, sources []feedplan.Source, request fetchRequest) (exchange, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan exchange, len(sources))
	var activityTime atomic.Int64
	recordActivity := func() { activityTime.Store(int64(clock.Now())) }
	lastError, hasNewFailure := errNoSource, false
	// latest is the source that was asked last, at startTime.
	var latest feedplan.Source
	var startTime clock.Instant
	for openCount := 0; openCount > 0 || len(sources) > 0; {
		now, lastTime := clock.Now(), clock.Instant(activityTime.Load())
		timeout := feedplan.IsolationTimeout - now.Sub(lastTime)
		switch {
		case len(sources) == 0:
		case openCount == 0 || hasNewFailure && !sources[0].IsLeader:
			timeout = 0
		default:
			wait := feedplan.FetchWait{Priority: request.priority, Silence: now.Sub(lastTime), HasAnswered: lastTime > startTime}
			timeout = f.decideHedge(latest, sources[0], wait)
		}
		if len(sources) > 0 && timeout <= 0 {
			source := sources[0]
			sources, openCount, hasNewFailure = sources[1:], openCount+1, false
			latest, startTime = source, now
			activityTime.Store(int64(now))
			endRequest := f.beginRequest(source, request.priority)
			attempts.Go(func() {
				result := f.askForBatches(ctx, source, request, recordActivity)
				endRequest(result.err == nil)
				results <- result
			})
			continue
		}
		if timeout <= 0 {
			return exchange{}, keepArchiveFailure(lastError, errSourcesSilent)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result, nil
			}
			openCount--
			lastError, hasNewFailure = keepArchiveFailure(lastError, fmt.Errorf("source %q: %w", result.source.Name, result.err)), true
		case <-time.After(timeout):
			if clock.MeasurePause(clock.Now(), now.Add(timeout)) > 0 {
				recordActivity()
			}
		case <-ctx.Done():
			return exchange{}, keepArchiveFailure(lastError, ctx.Err())
		}
	}
	return exchange{}, lastError
}

func (f *fetcher) decideHedge(silent, next feedplan.Source, wait feedplan.FetchWait) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hedger.DecideHedge(wait, f.selector.IsSilenceExpected(clock.Now(), silent.Name, next.Name), next.IsLeader)
}

// askForBatches is askSource that requires the selected batches and records the source's health.
func (f *fetcher) askForBatches(ctx context.Context, source feedplan.Source, request fetchRequest, onFrame func()) exchange {
	frameTime, wait := time.Now(), feedplan.FetchWait{Priority: request.priority}
	var answerTime, longestGap time.Duration
	result := f.askSource(ctx, source, request, func() {
		if gap := time.Since(frameTime); wait.HasAnswered {
			longestGap = max(longestGap, gap)
		} else {
			answerTime = gap
		}
		frameTime, wait.HasAnswered = time.Now(), true
		onFrame()
	})
	wait.Silence = time.Since(frameTime)
	if result.err == nil && result.hasArchiveFailed {
		result.err = errArchiveFailed
	} else if result.err == nil && len(result.batches) == 0 {
		result.err = errNotAtSource
	} else if result.err == nil {
		result.err = checkSelection(request.Query, result.batches)
	}
	f.log.exclusions.recordResult(source.Endpoint, result.err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case result.err == nil:
		f.selector.ObserveSuccess(source.Name)
		f.hedger.ObserveExchange(answerTime, longestGap)
	case wait.IsUnreachable():
		f.selector.ObserveUnreachable(clock.Now(), source.Name)
	case ctx.Err() == nil || f.hedger.IsLate(wait):
		f.selector.ObserveFailure(clock.Now(), source.Name)
	}
	return result
}

// askSource performs one exchange, verifies it against request.anchor, and calls onFrame for each frame that arrives.
func (f *fetcher) askSource(ctx context.Context, source feedplan.Source, request fetchRequest, onFrame func()) exchange {
	useConn := func(conn *sourceConn) exchange {
		stopCancellation := context.AfterFunc(ctx, conn.Abort)
		result := exchange{source: source}
		result.err = result.runRequest(conn.Conn, request, onFrame)
		if result.err == nil && (len(result.batches) > 0 || request.MaxBytes == 0) {
			result.err = f.proveReply(ctx, conn, request, &result, onFrame)
		}
		if stopCancellation() && result.err == nil {
			f.pool.putIdle(source.Address, conn)
		} else {
			conn.Abort()
		}
		return result
	}
	if conn := f.pool.takeIdle(source.Address); conn != nil {
		// A connection that fails before its first frame may date from before the source restarted.
		if result := useConn(conn); result.roundTrip > 0 {
			return result
		}
	}
	conn, err := dialSource(ctx, f.pool.dialer, source.Address, transport.ChannelFetch)
	if err != nil {
		return exchange{source: source, err: err}
	}
	return useConn(&sourceConn{Conn: conn})
}

func (e *exchange) runRequest(conn *transport.Conn, request fetchRequest, onFrame func()) (err error) {
	startTime, isPaced := time.Now(), false
	for err = conn.Send(kindRequest, request.encode()); err == nil; {
		var frame transport.Frame
		if frame, err = conn.Receive(); err != nil {
			break
		}
		if e.roundTrip == 0 {
			e.roundTrip = time.Since(startTime)
		}
		onFrame()
		isPaced = isPaced || frame.Kind == kindProbe
		if isPaced {
			if err = conn.Send(kindAcknowledge); err != nil {
				break
			}
		}
		switch frame.Kind {
		case kindQueued:
			e.wasQueued = true
		case kindArchiveFailure:
			e.hasArchiveFailed = true
		case kindArchiveRead:
			e.isFromArchive = true
		case kindPending, kindProbe:
		case kindReply:
			e.fetchReply, err = decodeFetchReply(frame.Payload)
			return err
		default:
			err = newKindError(frame.Kind)
		}
	}
	return err
}
