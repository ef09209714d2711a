// Package throttle applies tokens' quotas to a member's clients. Package quota makes the decisions.
package throttle

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/quota"
)

var errStopped = problem.Errorf(problem.NoQuorum, "this member is shutting down; retry through another member")

// Appender passes appends without a quota on at once, and the others when the leader has permitted them.
// It implements chain.Appender, chain.BulkAppender and service.QuotaAcquirer, and is safe for concurrent use.
type Appender struct {
	next         chain.Appender
	leader       logstate.Caller
	changed      notify.Signal
	refusalCount atomic.Uint64
	failureCount atomic.Uint64

	mutex sync.Mutex
	// The values of gate have only a Callback if they come from AcquireQuota.
	gate *quota.Gate[chain.Request]
	// isDelivering is true while Run passes on appends, which later ones must not overtake.
	isDelivering, isStopped bool
}

// NewAppender returns an Appender whose waiting appends take up to maxHeldBytes. They wait until Run is running.
func NewAppender(next chain.Appender, leader logstate.Caller, maxHeldBytes int) *Appender {
	return &Appender{next: next, leader: leader, changed: notify.NewSignal(), gate: quota.NewGate[chain.Request](maxHeldBytes, rand.Uint64())}
}

// CountRefusals returns how many appends and Kafka requests have got problem.QuotaExceeded.
func (a *Appender) CountRefusals() uint64 { return a.refusalCount.Load() }

// CountFailures is CountRefusals for all errors. The next appender sees none of those requests.
func (a *Appender) CountFailures() uint64 { return a.failureCount.Load() }

// Append implements service.Appender.
func (a *Appender) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	a.AppendInChain(request, chain.Position{}, deadline, callback)
}

// AppendInChain implements chain.Appender. An append of a chain waits for its turn, because a refusal would waste all later ones.
func (a *Appender) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	if request.Quota == nil {
		a.next.AppendInChain(request, position, deadline, callback)
	} else if value := (chain.Request{Append: request, Position: position, Deadline: deadline, Callback: callback}); a.admitAppend(&value) {
		a.next.AppendInChain(request, position, deadline, value.Callback)
	}
}

// AppendAll implements chain.BulkAppender.
func (a *Appender) AppendAll(requests []chain.Request) {
	count := 0
	for i := range requests {
		if requests[i].Append.Quota != nil && !a.admitAppend(&requests[i]) {
			continue
		}
		if count != i {
			requests[count] = requests[i]
		}
		count++
	}
	if count > 0 {
		chain.AppendAll(a.next, requests[:count])
	}
}

// AcquireQuota implements service.QuotaAcquirer.
func (a *Appender) AcquireQuota(use service.QuotaUse, deadline time.Time, callback func(error)) {
	request := describeUse(use)
	request.Deadline = clock.FromTime(deadline)
	if a.admitRequest(request, &chain.Request{Callback: func(_ event.Receipt, err error) { callback(err) }}) {
		callback(nil)
	}
}

// RefundQuota implements service.QuotaAcquirer.
func (a *Appender) RefundQuota(use service.QuotaUse) { a.refundRequest(describeUse(use)) }

func describeUse(use service.QuotaUse) *quota.Request {
	return &quota.Request{Account: quota.Account{Name: use.TokenName, Quota: use.Quota}, SenderID: use.SenderID, EventCount: use.EventCount, ByteCount: use.ByteCount}
}

func (a *Appender) refundRequest(request *quota.Request) {
	a.mutex.Lock()
	a.gate.Refund(clock.Now(), request)
	a.mutex.Unlock()
	a.changed.Notify()
}

func (a *Appender) admitAppend(value *chain.Request) bool {
	isAdmitted := value.Append.Quota.IsAcquired || a.admitRequest(describeAppend(value), value)
	if isAdmitted {
		a.addRefundCallback(value)
	}
	return isAdmitted
}

// addRefundCallback makes an admitted append use no quota if it turns out to store nothing.
func (a *Appender) addRefundCallback(value *chain.Request) {
	request, callback := describeAppend(value), value.Callback
	value.Callback = func(receipt event.Receipt, err error) {
		if err == nil && receipt.Duplicate || err != nil && problem.Convert(err, problem.OutcomeUnknown).Code != problem.OutcomeUnknown {
			a.refundRequest(request)
		}
		callback(receipt, err)
	}
}

func describeAppend(value *chain.Request) *quota.Request {
	request := &value.Append
	return &quota.Request{
		Account: quota.Account{Name: request.Writer, Quota: request.Quota.Quota}, SenderID: cmp.Or(request.Quota.SenderID, value.Position.ChainID),
		Position: value.Position, CheckToken: request.Quota.CheckToken,
		EventCount: request.EventCount, ByteCount: len(request.Payload), HeldBytes: block.GetCost(request), Deadline: clock.FromTime(value.Deadline),
	}
}

// admitRequest returns false if it has refused or queued value.
func (a *Appender) admitRequest(request *quota.Request, value *chain.Request) (isAdmitted bool) {
	a.mutex.Lock()
	now, refusal, hadWork := clock.Now(), errStopped, a.gate.HasWork()
	if !a.isStopped {
		isAdmitted, refusal = a.gate.Decide(now, request, !a.isDelivering)
	}
	isQueued := !isAdmitted && refusal == nil
	if isQueued {
		// A small append would keep the whole buffer of its read.
		value.Append.Detach()
		a.gate.Enqueue(now, request, *value)
	}
	needsAdvance := isQueued || !hadWork && a.gate.HasWork()
	a.mutex.Unlock()
	if needsAdvance {
		a.changed.Notify()
	}
	if refusal != nil {
		a.refuseRequest(value, refusal)
	}
	return isAdmitted
}

func (a *Appender) refuseRequest(value *chain.Request, refusal error) {
	a.failureCount.Add(1)
	if problem.Convert(refusal, problem.NoQuorum).Code == problem.QuotaExceeded {
		a.refusalCount.Add(1)
	}
	value.Callback(event.Receipt{}, refusal)
}

// Run asks the leader for permits until ctx ends. It then refuses the waiting appends, and all later ones with a quota.
func (a *Appender) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for isStopped := false; !isStopped; {
		select {
		case <-a.changed:
		case <-timer.C:
		case <-ctx.Done():
			isStopped = true
		}
		a.mutex.Lock()
		if a.isStopped = isStopped; isStopped {
			a.gate.RefuseAll(errStopped)
		}
		now := clock.Now()
		results, demands, wakeAt := a.gate.Advance(now)
		a.isDelivering = len(results) > 0
		a.mutex.Unlock()
		if wakeAt != clock.Never {
			timer.Reset(wakeAt.Sub(now))
		}
		if len(demands) > 0 {
			calls.Go(func() { a.requestPermits(ctx, demands) })
		}
		a.deliverResults(results)
	}
}

func (a *Appender) deliverResults(results []quota.Result[chain.Request]) {
	var admitted []chain.Request
	for i := range results {
		switch result := &results[i]; {
		case result.Err != nil:
			a.refuseRequest(&result.Value, result.Err)
		case result.Value.Append.Quota == nil:
			result.Value.Callback(event.Receipt{}, nil)
		default:
			a.addRefundCallback(&result.Value)
			admitted = append(admitted, result.Value)
		}
	}
	if len(admitted) > 0 {
		chain.AppendAll(a.next, admitted)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isDelivering = false
}

func (a *Appender) requestPermits(ctx context.Context, demands []quota.Demand) {
	encoder := wire.Encoder{Buffer: []byte{logstate.OperationGrantPermits}}
	quota.EncodeDemands(&encoder, demands)
	var permits []quota.Permit
	reply, err := a.leader.CallState(ctx, encoder.Buffer)
	if err == nil {
		permits, err = quota.DecodePermits(reply, len(demands))
	}
	defer a.changed.Notify()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.gate.ApplyFailure(clock.Now(), err)
	} else {
		a.gate.ApplyPermits(clock.Now(), permits)
	}
}
