package sequencing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// interceptedPath lets a test decide when each append reaches the leader.
type interceptedPath struct {
	*Pipeline
	intercept interceptor
}

type interceptor func(submit func())

func (p interceptedPath) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	// An append that is held until its deadline fails the test.
	p.intercept(func() { p.Pipeline.AppendInChain(request, position, deadline.Add(time.Hour), callback) })
}

func startInterceptedAPIs(t *testing.T, intercept interceptor) (cluster *client.Client, httpAddress string) {
	return startAPIsWithPath(t, func(leader *fakeVoter) service.Appender { return interceptedPath{leader.Pipeline, intercept} })
}

// reverseArrivals holds the first count appends after "old", and then submits them last to first.
// It never submits those of a sender that does not pipeline.
func reverseArrivals(count int) interceptor {
	var mutex sync.Mutex
	var held []func()
	hasStarted := false
	return func(submit func()) {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasStarted || len(held) == count {
			hasStarted = true
			submit()
		} else if held = append(held, submit); len(held) == count {
			for i := range held {
				held[count-1-i]()
			}
		}
	}
}

func TestPipelinedLinesAfterAConflictAreRefused(t *testing.T) {
	_, address := startInterceptedAPIs(t, reverseArrivals(5))
	expectUploadResults(t, address, []uploadLine{
		{"a", "", "", `"offset":1,`},
		{"old", "a", "eA==", "request_id_conflict"},
		{"b", "old", "", "predecessor_missing"},
		{"c", "b", "", "predecessor_missing"},
		{"d", "", "", `"offset":2,`},
	})
	expectUploadResults(t, address, []uploadLine{{"b", "old", "", `"offset":3,`}})
}

func TestProducerStoresNothingAfterAConflict(t *testing.T) {
	cluster, _ := startInterceptedAPIs(t, reverseArrivals(2))
	producer := cluster.NewProducer(client.ProducerConfig{})
	requireNoError(t, producer.Append(t.Context(), "old", nil, client.Event{Data: []byte("changed")}))
	requireNoError(t, producer.Append(t.Context(), "dependent", nil, client.Event{}))
	if err := producer.Close(t.Context()); !errors.Is(err, client.ErrRequestIDConflict) {
		t.Fatalf("Close returned %v, expected a conflict", err)
	}
	if receipt, err := cluster.FindRequest(t.Context(), "dependent"); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("the successor of the conflict has receipt %+v and error %v", receipt, err)
	}
}

// After a failover or a timeout, the sender may never learn of the conflict.
func TestLineAfterAConflictWithUnknownOutcomeIsRefused(t *testing.T) {
	_, address := startAPIsWithPath(t, func(leader *fakeVoter) service.Appender { return conflictHidingPath{leader.Pipeline} })
	expectUploadResults(t, address, []uploadLine{{"old", "", "eA==", "outcome_unknown"}, {"a", "old", "", "predecessor_missing"}, {"b", "", "", `"offset":1,`}})
}

type conflictHidingPath struct{ *Pipeline }

func (p conflictHidingPath) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	p.Pipeline.AppendInChain(request, position, deadline, func(receipt event.Receipt, err error) {
		if errors.Is(err, problem.RequestIDConflict) {
			err = problem.OutcomeUnknown
		}
		callback(receipt, err)
	})
}

func TestManyFailedLinesCauseFewResends(t *testing.T) {
	const pairCount, maxCopiesPerLine = 1000, 10
	var copyCount atomic.Int64
	_, address := startInterceptedAPIs(t, func(submit func()) {
		copyCount.Add(1)
		time.AfterFunc(time.Millisecond, submit)
	})
	var originals, changed []uploadLine
	for i := range pairCount {
		requestID := fmt.Sprint(i)
		originals = append(originals, uploadLine{requestID, "", "", "offset"})
		changed = append(changed, uploadLine{requestID, "", "eA==", "request_id_conflict"}, uploadLine{"after-" + requestID, requestID, "", "predecessor_missing"})
	}
	expectUploadResults(t, address, originals)
	copyCount.Store(0)
	if expectUploadResults(t, address, changed); copyCount.Load() > maxCopiesPerLine*2*pairCount {
		t.Fatalf("%d lines were sent %d times", len(changed), copyCount.Load())
	}
}

// uploadModel stores one line at a time.
type uploadModel struct {
	// data and offsets are indexed by request ID.
	data    map[string]string
	offsets map[string]int
}

func (m *uploadModel) drawUpload(random *rand.Rand, lineCount int) (lines []uploadLine) {
	hasFailed := map[string]bool{}
	for i := range lineCount {
		line := uploadLine{requestID: fmt.Sprint(random.IntN(2*len(m.data) + 1)), data: []string{"", "", "", "eA==", "!"}[random.IntN(5)]}
		switch choice := random.IntN(8); {
		case choice == 0:
			line.after = "old"
		case choice == 1 && i > 0:
			line.after = lines[random.IntN(i)].requestID
		case choice < 5 && i > 0:
			line.after = lines[i-1].requestID
		}
		storedData, isStored := m.data[line.requestID]
		isFailure := true
		switch {
		case line.data == "!" || line.after == line.requestID:
			line.expected = "invalid_request"
		case hasFailed[line.after]:
			line.expected = "predecessor_missing"
		case isStored && storedData != line.data:
			line.expected = "request_id_conflict"
		default:
			if !isStored {
				m.offsets[line.requestID], m.data[line.requestID] = len(m.offsets), line.data
			}
			line.expected, isFailure = fmt.Sprintf(`{"offset":%d,"count":1,"duplicate":%t}`, m.offsets[line.requestID], isStored), false
		}
		lines, hasFailed[line.requestID] = append(lines, line), isFailure
	}
	return lines
}

func TestReorderedUploadsMatchASequentialModel(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	_, address := startInterceptedAPIs(t, func(submit func()) {
		time.AfterFunc(rand.N(time.Millisecond), submit)
	})
	model := uploadModel{data: map[string]string{"old": ""}, offsets: map[string]int{"old": 0}}
	for range 4 {
		if expectUploadResults(t, address, model.drawUpload(random, 600)); t.Failed() {
			return
		}
	}
}
