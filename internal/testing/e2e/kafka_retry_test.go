package e2e

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// breakableListener closes the connections that it has accepted before broken ends.
type breakableListener struct {
	net.Listener
	broken context.Context
}

func (l breakableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil && l.broken.Err() == nil {
		context.AfterFunc(l.broken, func() { socket.Close() })
	}
	return socket, err
}

// testKafkaRetries loses the acknowledgement of a stored append twice: with its connection, and then
// as an unknown outcome. The member is in memory, because faults of processes cannot be timed so.
func testKafkaRetries(t *testing.T, library kafkaLibrary, hasRequestIDs bool) {
	const valueCount = 20_000
	lostValue := []byte(formatKafkaValue(valueCount/2, ""))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	log, address := servicetest.NewLog(), listener.Addr().String()
	log.PageBytes = math.MaxInt
	broken, breakConnections := context.WithCancel(t.Context())
	defer breakConnections()
	backend := log.NewBackend()
	backend.Inspector = servicetest.Member{Members: []service.Member{{Name: "g", Role: service.RoleGateway, State: service.Alive, KafkaAddress: address}}}
	backend.HistoryGuard.GetClusterID = func() event.ClusterID { return event.ClusterID{1} }
	var attemptCount atomic.Int64
	backend.Appender = servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		log.Append(request, deadline, func(receipt event.Receipt, err error) {
			if err != nil && !errors.Is(err, problem.RequestIDConflict) || !bytes.Contains(request.Payload, lostValue) || attemptCount.Add(1) > 2 {
				callback(receipt, err)
				return
			}
			breakConnections()
			time.AfterFunc(kafkaInterval, func() { callback(event.Receipt{}, problem.OutcomeUnknown) })
		})
	})
	t.Cleanup(member.StartComponent(func(ctx context.Context) {
		kafkaapi.Serve(ctx, breakableListener{listener, broken}, kafkaapi.Config{
			Name: "g", Role: service.RoleGateway, Backend: backend, Store: kafkastate.NewStore(servicetest.NewState(10), servicetest.GetMaxFeatureLevel),
			Logger: slog.New(slog.DiscardHandler), Registry: metrics.NewRegistry(),
		})
	}))

	var expected, stored []string
	for number := range valueCount {
		expected = append(expected, formatKafkaValue(number, ""))
	}
	library.produceValues(t, kafkaCluster{testCluster: testCluster{t: t}, seed: address, topic: kafkaTopic, hasRequestIDs: hasRequestIDs}, "gzip", expected)
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: service.MaxPageEvents})
	requireNoError(t, err)
	for record, err := range page.Records() {
		requireNoError(t, err)
		stored = append(stored, string(record.Data))
	}
	if !slices.Equal(sortByKafkaKey(stored), sortByKafkaKey(expected)) || attemptCount.Load() != 3 {
		t.Errorf("the log has %d events after %d attempts of one append, expected %d in order after 3", len(stored), attemptCount.Load(), len(expected))
	}
}
