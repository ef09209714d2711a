package sequencing

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	httpapi "github.com/quorlog/quorlog/internal/api/http"
	nativeapi "github.com/quorlog/quorlog/internal/api/native"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// unreliablePath delays append "a" and refuses append "refused" in the sequencer.
type unreliablePath struct{ *Pipeline }

func (p unreliablePath) AppendInChain(request event.Append, position chain.Position, deadline time.Time, callback service.AppendCallback) {
	var delay time.Duration
	switch request.RequestID {
	case "a":
		delay = 50 * time.Millisecond
	case "refused":
		delay, deadline = 50*time.Millisecond, time.Now()
	default:
		// An append that is held until its deadline fails the test.
		deadline = deadline.Add(time.Hour)
	}
	time.AfterFunc(delay, func() { p.Pipeline.AppendInChain(request, position, deadline, callback) })
}

func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

// startAPIs serves both APIs from a leader that has request ID "old" at offset 0.
func startAPIs(t *testing.T) (cluster *client.Client, httpAddress string) {
	return startAPIsWithPath(t, func(leader *fakeVoter) service.Appender { return unreliablePath{leader.Pipeline} })
}

func startAPIsWithPath(t *testing.T, newPath func(leader *fakeVoter) service.Appender) (cluster *client.Client, httpAddress string) {
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	leader, logger := newLeader(t, vfs.NewMemory()), slog.New(slog.DiscardHandler)
	backend := servicetest.NewLog().NewBackend()
	backend.Appender, backend.RequestFinder = newPath(leader), leader.Pipeline
	nativeListener, httpListener, identity := openListener(t), openListener(t), new(transport.Identity)
	requireNoError(t, identity.AdoptClusterID(event.ClusterID{1}))
	servers.Go(func() { _ = httpapi.Serve(t.Context(), httpListener, backend, nil, logger) })
	servers.Go(func() {
		transport.Serve(t.Context(), nativeListener, identity, transport.Handlers{transport.ChannelClient: nativeapi.NewServer(backend, logger).ServeConn})
	})
	cluster, err := client.New(client.Config{Servers: []string{nativeListener.Addr().String()}})
	requireNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	_, err = cluster.Append(t.Context(), "old", client.Event{})
	requireNoError(t, err)
	return cluster, httpListener.Addr().String()
}

func TestProducerKeepsOrderAroundDuplicate(t *testing.T) {
	cluster, _ := startAPIs(t)
	producer := cluster.NewProducer(client.ProducerConfig{})
	var offsets []client.Offset
	for _, requestID := range []string{"a", "old", "c"} {
		requireNoError(t, producer.Append(t.Context(), requestID, func(receipt client.Receipt, _ error) { offsets = append(offsets, receipt.Offset) }, client.Event{}))
	}
	requireNoError(t, producer.Close(t.Context()))
	if expected := []client.Offset{1, 0, 2}; !slices.Equal(offsets, expected) {
		t.Fatalf("offsets are %v, expected %v", offsets, expected)
	}
}

// uploadLine is a line of POST /v1/appends, with a substring of its expected result.
type uploadLine struct{ requestID, after, data, expected string }

func expectUploadResults(t *testing.T, address string, lines []uploadLine) {
	t.Helper()
	var body strings.Builder
	for index, line := range lines {
		field := "after_any"
		if slices.ContainsFunc(lines[:index], func(earlier uploadLine) bool { return earlier.requestID == line.after }) {
			field = "after"
		}
		fmt.Fprintf(&body, `{"request_id":%q,%q:%q,"events":[{"data":%q}]}`+"\n", line.requestID, field, line.after, line.data)
	}
	response, err := (&http.Client{Timeout: 20 * time.Second}).Post("http://"+address+"/v1/appends", "", strings.NewReader(body.String()))
	requireNoError(t, err)
	defer response.Body.Close()
	results := bufio.NewScanner(response.Body)
	for _, line := range lines {
		if results.Scan(); !strings.Contains(results.Text(), line.expected) {
			t.Errorf("%s got %s, expected %s", line.requestID, results.Text(), line.expected)
		}
	}
}

func TestUploadKeepsOrderAndDoesNotWaitForRefusedLines(t *testing.T) {
	_, address := startAPIs(t)
	expectUploadResults(t, address, []uploadLine{
		{"a", "", "", `"offset":1,`},
		{"old", "", "", `"offset":0,`},
		{"c", "", "", `"offset":2,`},
		{"refused", "", "", "overloaded"},
		{"d", "refused", "", "predecessor_missing"},
		{"e", "d", "", "predecessor_missing"},
		{"old", "", "eA==", "request_id_conflict"},
		{"dependent", "old", "", "predecessor_missing"},
		{"f", "c", "", `"offset":3,`},
		{"invalid", "", "!", "invalid_request"},
		{"g", "invalid", "", "predecessor_missing"},
		{"g", "", "", `"offset":4,`},
		{"h", "", "", `"offset":5,`},
		{"i", "g", "", `"offset":6,`},
	})
}
