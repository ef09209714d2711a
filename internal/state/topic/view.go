package topic

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// A member answers from its view of all topics, which two rules keep right. journal/decisions/topic-changes.md has the reasons.
//  1. A view is current for leaseDuration after the member asked the leader for it. A change is acknowledged
//     only once all earlier leases have ended.
//  2. Each batch names the latest change before it. No answer uses a view that precedes a change of which the member has seen such a batch.
//
// A member without a leader keeps only the second rule, which needs no clock.
const (
	leaseDuration = time.Second
	// leaseWaitDuration allows for clocks whose rates differ.
	leaseWaitDuration = leaseDuration + leaseDuration/10
	// A renewal waits renewalStepCount times renewalStepDuration for a leader, which exceeds an election after a leader's pause.
	// A pause of this member uses up only one step.
	renewalStepCount    = 6
	renewalStepDuration = 250 * time.Millisecond
	// lastBatchTimeout bounds the read of a batch that the member or its source has in memory.
	lastBatchTimeout = time.Second
)

var errUnknownChange = problem.Errorf(problem.NoQuorum,
	"a topic was deleted or has changed, and this member reaches no leader that can tell which; retry, and run `quorlog status` if this persists")

// viewedTopic is a topic or what remains of a deleted one.
type viewedTopic struct {
	service.Topic
	version event.Index
	// arrivalTime is when this member learned of version.
	arrivalTime time.Time
}

// view is an immutable copy of all topics as of the batch with index.
type view struct {
	topics map[string]viewedTopic
	index  event.Index
	// callNumber and callTime describe the start of the call to the leader that has confirmed the view.
	callNumber uint64
	callTime   time.Time
}

// getAge takes the higher of both clocks. The wall clock covers a suspension of the machine, and the monotonic clock a step of the wall clock.
func (v *view) getAge(now time.Time) time.Duration {
	return max(now.Sub(v.callTime), now.Round(0).Sub(v.callTime))
}

// viewCache implements service.TopicView.
type viewCache struct {
	state  State
	reader service.Reader

	current   atomic.Pointer[view]
	calls     singleflight.Group
	callCount atomic.Uint64
	isCalling atomic.Bool
	// outageTime is nil, or the time of the last renewal of a series that has found no leader.
	outageTime atomic.Pointer[time.Time]
	// changeIndex and endOffset are the highest in any page that the member has read. The last batch before inspectedEnd is among those.
	changeIndex, endOffset, inspectedEnd atomic.Uint64
}

// startCall joins the call that is in progress, or starts one.
func (c *viewCache) startCall() <-chan singleflight.Result {
	return c.calls.DoChan("", func() (any, error) {
		c.isCalling.Store(true)
		defer c.isCalling.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), service.DefaultTimeout)
		defer cancel()
		return nil, c.loadChanges(ctx)
	})
}

func (c *viewCache) startBackgroundCall() {
	if !c.isCalling.Load() {
		c.startCall()
	}
}

func (c *viewCache) loadChanges(ctx context.Context) error {
	previous := c.current.Load()
	next := &view{topics: previous.topics, callNumber: c.callCount.Add(1), callTime: time.Now()}
	entries, index, err := c.state.ListChanges(ctx, logstate.ChangeQuery{Prefix: logstate.TopicPrefix, AfterIndex: previous.index})
	if err != nil {
		return err
	}
	if next.index = index; len(entries) > 0 {
		next.topics = maps.Clone(previous.topics)
	}
	for _, entry := range entries {
		decoded, err := logstate.DecodeTopic(entry)
		if err != nil {
			return err
		}
		next.topics[decoded.Name] = viewedTopic{decoded, entry.Version, time.Now()}
	}
	c.current.Store(next)
	c.outageTime.Store(nil)
	return nil
}

// RefreshTopics implements service.TopicView.
func (c *viewCache) RefreshTopics(ctx context.Context) error {
	for earlierCount := c.callCount.Load(); c.current.Load().callNumber <= earlierCount; {
		select {
		case result := <-c.startCall():
			if result.Err != nil && c.callCount.Load() > earlierCount {
				return result.Err
			}
		case <-ctx.Done():
			return problem.Errorf(problem.NoQuorum, "the request ended before the leader listed the topics (%v); retry", ctx.Err())
		}
	}
	return nil
}

// hasLease also renews a lease that is half over, so that the requests of a busy member never wait.
func (c *viewCache) hasLease() bool {
	current := c.current.Load()
	age := current.getAge(time.Now())
	if age >= leaseDuration/2 && age < leaseDuration {
		c.startBackgroundCall()
	}
	return age < leaseDuration && !c.hasUnknownChange(current)
}

func (c *viewCache) hasUnknownChange(current *view) bool {
	return event.Index(c.changeIndex.Load()) > current.index
}

// RenewTopics implements service.TopicView.
func (c *viewCache) RenewTopics(ctx context.Context) (isCurrent bool, _ error) {
	if c.hasLease() {
		return true, nil
	}
	if last := c.outageTime.Load(); last != nil && time.Since(*last) < leaseDuration && c.outageTime.CompareAndSwap(last, new(time.Now())) {
		c.startBackgroundCall()
	} else if c.waitForRenewal(ctx) {
		return true, nil
	}
	if err := c.inspectLastBatch(ctx); err != nil {
		return false, err
	}
	if c.hasUnknownChange(c.current.Load()) {
		return false, errUnknownChange
	}
	return false, nil
}

func (c *viewCache) waitForRenewal(ctx context.Context) (isRenewed bool) {
	earlierCount, steps := c.callCount.Load(), time.NewTicker(renewalStepDuration)
	defer steps.Stop()
	for stepCount := 0; stepCount < renewalStepCount; {
		select {
		case result := <-c.startCall():
			if result.Err != nil {
				stepCount++
			}
		case <-steps.C:
			stepCount++
		case <-ctx.Done():
			return false
		}
		if c.current.Load().callNumber > earlierCount || c.hasLease() {
			return true
		}
	}
	c.outageTime.Store(new(time.Now()))
	return false
}

// inspectLastBatch keeps a reader at the start of a topic from getting records whose deletion this member has in its log.
func (c *viewCache) inspectLastBatch(ctx context.Context) error {
	end := c.endOffset.Load()
	if end <= c.inspectedEnd.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastBatchTimeout)
	defer cancel()
	page, err := c.reader.Read(ctx, service.ReadRequest{From: event.Offset(end - 1), Limit: 1, Consistency: service.ConsistencyFollower, MinEndOffset: event.Offset(end)})
	if err != nil && !errors.Is(err, problem.Trimmed) {
		return err
	}
	c.observePage(&page)
	raiseValue(&c.inspectedEnd, end)
	return nil
}

// PeekTopic implements service.TopicView.
func (c *viewCache) PeekTopic(name string) (service.Topic, bool) {
	found, isKnown := c.current.Load().topics[name]
	return found.Topic, isKnown
}

func (c *viewCache) observePage(page *service.Page) {
	raiseValue(&c.endOffset, uint64(page.EndOffset))
	for i := len(page.Batches) - 1; i >= 0; i-- {
		if page.Batches[i].EventCount() > 0 {
			raiseValue(&c.changeIndex, uint64(page.Batches[i].GetTopicChangeIndex()))
			return
		}
	}
}

func raiseValue(value *atomic.Uint64, minimum uint64) {
	for current := value.Load(); current < minimum && !value.CompareAndSwap(current, minimum); {
		current = value.Load()
	}
}

// ObserveReads returns the Reader that the member's APIs must use, so that the view knows what they have read.
func (c *viewCache) ObserveReads() service.Reader { return observedReader{c.reader, c} }

type observedReader struct {
	log   service.Reader
	cache *viewCache
}

func (r observedReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.log.Read(ctx, request)
	r.cache.observePage(&page)
	return page, err
}

func (r observedReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return service.TransformPages(r.log.OpenTail(ctx, from), func(page service.Page) (service.Page, error) {
		r.cache.observePage(&page)
		return page, nil
	})
}
