package budget_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/kafkaapi"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

// startRead sends a request for the events from an offset, whose keys start with "k".
type startRead func(server *serverProcess, from int) net.Conn

func newHTTPRead(targetFormat string) startRead {
	return func(server *serverProcess, from int) net.Conn {
		return server.sendAndStall(server.httpAddress, fmt.Appendf(nil, "GET "+targetFormat+" HTTP/1.1\r\nHost: localhost\r\n\r\n", from))
	}
}

func newFilteredNativeRead(kind transport.Kind) startRead {
	return func(server *serverProcess, from int) net.Conn {
		read := native.Request{Kind: kind, Timeout: time.Minute, Read: service.ReadRequest{From: event.Offset(from), Limit: 4, Filter: event.Filter{KeyPrefix: []byte("k")}}}
		return server.sendAndStall(server.nativeAddress, slices.Concat(clientHello, encodeFrame(kind, read.Encode(nil))))
	}
}

func startKafkaFetch(server *serverProcess, from int) net.Conn {
	partition := kmsg.FetchRequestTopicPartition{FetchOffset: int64(from), CurrentLeaderEpoch: -1, PartitionMaxBytes: 4 << 20}
	fetch := &kmsg.FetchRequest{Version: 4, MaxBytes: 4 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: kafkaapi.Topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}}
	return server.sendAndStall(server.kafkaAddress, kmsg.NewRequestFormatter().AppendRequest(nil, fetch, 1))
}

// Each event is stored in under 1 KB. A reader that was charged only that held 4 MB or more.
func TestStalledReadersOfExpandingEventsOccupyBoundedMemory(t *testing.T) {
	const readerCount = 100
	key := []byte("k")
	for contentName, content := range map[string]struct {
		events      []client.Event
		appendCount int
	}{
		"repetitive data": {slices.Repeat([]client.Event{{Key: key, Data: make([]byte, 1_000_000)}}, 4), readerCount},
		"many headers":    {[]client.Event{{Key: key, Headers: make([]client.Header, 130_000)}}, 1},
		"escaped name":    {[]client.Event{{Key: key, Headers: []client.Header{{Name: strings.Repeat("\x01", 1_000_000)}}}}, 1},
	} {
		t.Run(contentName, func(t *testing.T) {
			shared := startServer(t, 2048, event.CodecZstd)
			for i := range content.appendCount {
				requireValue(shared.cluster.Append(t.Context(), fmt.Sprint(i), content.events...))
			}
			for readName, start := range map[string]startRead{
				"HTTP page":            newHTTPRead("/v1/events?limit=4&from=%d"),
				"HTTP tail":            newHTTPRead("/v1/tail?from=%d"),
				"filtered HTTP page":   newHTTPRead("/v1/events?key_prefix=k&from=%d"),
				"filtered HTTP tail":   newHTTPRead("/v1/tail?key_prefix=k&from=%d"),
				"HTTP offset":          newHTTPRead("/v1/events/%d"),
				"filtered native page": newFilteredNativeRead(native.KindRead),
				"filtered native tail": newFilteredNativeRead(native.KindTail),
				"Kafka fetch":          startKafkaFetch,
			} {
				t.Run(readName, func(t *testing.T) {
					server := *shared
					server.t = t
					conns := make([]net.Conn, readerCount)
					for i := range conns {
						conns[i] = start(&server, 1+i%content.appendCount*len(content.events))
					}
					// The first response may precede the other reads, so the heap is measured as more readers are served.
					for i, conn := range conns[:readerCount/2] {
						if waitForResponse(t, conn); i%10 == 9 {
							server.requireHeapWithin(budget.ClientMemory.Limit)
						}
					}
				})
			}
		})
	}
}

// waitForResponse returns once conn has a byte of a response, or was evicted.
func waitForResponse(t *testing.T, conn net.Conn) {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute)) // The read reports a closed connection.
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}
