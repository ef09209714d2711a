package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestReadSelectsEvents(t *testing.T) {
	cluster := newClient(t, client.Config{}, startServer(t, servicetest.FillLog(t, 3, 3, 10).NewBackend()).address)
	for request, expected := range map[*client.ReadRequest][2]client.Offset{
		{}:                  {0, 9},
		{From: 2, Limit: 5}: {2, 7},
		{From: 100}:         {100, 100},
		{Since: servicetest.StartTime.Add(time.Second)}:      {3, 9},
		{Since: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}: {9, 9},
	} {
		page, err := cluster.Read(t.Context(), *request)
		if err != nil || page.NextOffset != expected[1] || len(page.Records) != int(expected[1]-expected[0]) || len(page.Records) > 0 && page.Records[0].Offset != expected[0] {
			t.Fatalf("request %+v: page is %+v, expected offsets %v, error %v", request, page, expected, err)
		}
	}
	_, err := cluster.Read(t.Context(), client.ReadRequest{Limit: -1})
	expectError(t, err, client.ErrInvalidRequest)
}

// waitRecorder answers a read without its wait, which it sends to waits.
type waitRecorder struct {
	service.Reader
	waits chan time.Duration
}

func (r waitRecorder) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Wait > 0 {
		r.waits <- request.Wait
	}
	request.Wait = 0
	return r.Reader.Read(ctx, request)
}

func TestWaitEndsBeforeTheDeadline(t *testing.T) {
	const timeout = 50 * time.Second
	backend, waits := servicetest.FillLog(t, 3, 3, 10).NewBackend(), make(chan time.Duration, 100)
	backend.Reader = waitRecorder{backend.Reader, waits}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	page, err := newClient(t, client.Config{}, startServer(t, backend).address).Read(ctx, client.ReadRequest{From: 9, Wait: time.Minute})
	if err != nil || page.NextOffset != 9 || len(page.Records) != 0 || len(waits) == 0 {
		t.Fatalf("the page is %+v with error %v after %d waits, expected an empty one at offset 9 after a wait", page, err, len(waits))
	}
	if wait := <-waits; wait > timeout-100*time.Millisecond {
		t.Errorf("the server got a wait of %s, expected it to leave time for the reply within %s", wait, timeout)
	}
}

func TestReadDoesNotWaitForATimeBeyondItsWait(t *testing.T) {
	cluster := newClient(t, client.Config{}, startServer(t, servicetest.FillLog(t, 3, 3, 10).NewBackend()).address)
	since := time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	_, err := cluster.Read(t.Context(), client.ReadRequest{Since: since, Wait: time.Minute})
	expectError(t, err, client.ErrInvalidRequest)
	if offset, err := cluster.WaitForOffset(t.Context(), servicetest.StartTime.Add(time.Second)); offset != 3 || err != nil {
		t.Errorf("WaitForOffset returned %d and %v, expected 3", offset, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = cluster.WaitForOffset(ctx, since)
	expectError(t, err, context.DeadlineExceeded)
}

func TestViewDoesNotMoveBackward(t *testing.T) {
	t.Parallel()
	for name, extendView := range map[string]func(*client.Client) error{
		"read": func(cluster *client.Client) error {
			_, err := cluster.Read(t.Context(), client.ReadRequest{})
			return err
		},
		"append": func(cluster *client.Client) error {
			_, err := cluster.Append(t.Context(), "a", scan)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lagging := startServer(t, servicetest.FillLog(t, 2, 1, 1).NewBackend())
			current := startServer(t, advertiseServer(servicetest.FillLog(t, 3, 1, 1).NewBackend(), lagging))
			cluster := newClient(t, client.Config{Timeout: expiringTimeout}, current.address)
			expectError(t, extendView(cluster), nil)
			current.stop()
			_, err := cluster.Read(t.Context(), client.ReadRequest{Consistency: client.ConsistencyFollower})
			expectError(t, err, client.ErrLagging)
		})
	}
}

func TestReadersDetectADifferentHistoryWithTheSameClusterID(t *testing.T) {
	diverged := startServer(t, servicetest.FillLog(t, 10, 1, 2).NewBackend())
	original := startServer(t, advertiseServer(servicetest.FillLog(t, 3, 1, 1).NewBackend(), diverged))
	cluster := newClient(t, client.Config{}, original.address)
	for record, err := range cluster.Tail(t.Context(), 0) {
		if err != nil || record.Offset > 2 {
			expectError(t, err, client.ErrHistoryMismatch)
		} else if record.Offset == 2 {
			original.stop()
		}
	}
	_, err := cluster.Read(t.Context(), client.ReadRequest{From: 8})
	expectError(t, err, client.ErrHistoryMismatch)
}

func TestTailResumesThroughPausedAndStoppedServers(t *testing.T) {
	t.Parallel()
	log := servicetest.FillLog(t, 1, 4, 1)
	third := startServer(t, log.NewBackend())
	second := startServer(t, advertiseServer(log.NewBackend(), third))
	first := startProxy(t, startServer(t, advertiseServer(log.NewBackend(), second)).address, 0)
	cluster := newClient(t, client.Config{SilenceTimeout: 400 * time.Millisecond}, first.address)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	actions := map[client.Offset]func(){3: func() { first.isPaused.Store(true) }, 4: second.stop, 5: func() {}}
	expected := client.Offset(1)
	for record, err := range cluster.Tail(ctx, expected) {
		if expected == 7 {
			expectError(t, err, context.Canceled)
			return
		}
		if err != nil || record.Offset != expected {
			t.Fatalf("offset is %d, expected %d, error %v", record.Offset, expected, err)
		}
		if action := actions[expected]; action != nil {
			action()
			log.CommitBatch(servicetest.NewAppend(t, record.RequestID+"+", nil))
		} else if expected == 6 {
			cancel()
		}
		expected++
	}
	t.Fatal("the iteration ended without an error")
}

func TestSlowConsumerKeepsItsConnection(t *testing.T) {
	t.Parallel()
	log := servicetest.FillLog(t, 8, 2, 1)
	log.PageBytes = 1
	link := startProxy(t, startServer(t, log.NewBackend()).address, 0)
	cluster := newClient(t, client.Config{Timeout: expiringTimeout, SilenceTimeout: time.Second}, link.address)
	for page, err := range cluster.TailPages(t.Context(), 0) {
		if expectError(t, err, nil); page.NextOffset == 2 {
			time.Sleep(expiringTimeout + time.Second)
		} else if page.NextOffset == 16 {
			break
		}
	}
	if count := link.connectionCount.Load(); count != 1 {
		t.Fatalf("the client opened %d connections, expected 1", count)
	}
}

func BenchmarkTailReplay(b *testing.B) {
	const eventCount, eventBytes = 400_000, 522
	cluster := newClient(b, client.Config{}, startServer(b, servicetest.FillLog(b, eventCount/100, 100, eventBytes).NewBackend()).address)
	b.SetBytes(eventCount * eventBytes)
	for b.Loop() {
		for record, err := range cluster.Tail(b.Context(), 0) {
			if err != nil {
				b.Fatal(err)
			}
			if record.Offset == eventCount-1 {
				break
			}
		}
	}
}
