package budget_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// servedBytes exceeds any handshake, response header or refusal.
const servedBytes = 4 << 10

// startRead sends a request for the events from an offset, whose keys start with "k".
type startRead func(server *serverProcess, from int) net.Conn

func newHTTPRead(targetFormat string) startRead {
	return func(server *serverProcess, from int) net.Conn {
		return server.sendAndStall(server.httpAddress, fmt.Appendf(nil, "GET "+targetFormat+" HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n", from))
	}
}

func newFilteredNativeRead(kind transport.Kind) startRead {
	return func(server *serverProcess, from int) net.Conn {
		read := clientproto.Request{Kind: kind, Timeout: time.Minute, Read: service.ReadRequest{From: event.Offset(from), Limit: 4, Filter: event.Filter{KeyPrefix: []byte("k")}}}
		return server.sendAndStall(server.nativeAddress, slices.Concat(clientHello, encodeFrame(kind, read.Encode(nil))))
	}
}

// startKafkaFetch uses a later version than kafka-python, whose Fetch is refused after any pause of the server.
func startKafkaFetch(server *serverProcess, from int) net.Conn {
	partition := kmsg.FetchRequestTopicPartition{FetchOffset: int64(from), CurrentLeaderEpoch: -1, PartitionMaxBytes: 4 << 20}
	fetch := &kmsg.FetchRequest{Version: 11, MaxBytes: 4 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: event.WholeLogTopic, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}}
	return server.sendAndStall(server.kafkaAddress, kmsg.NewRequestFormatter().AppendRequest(nil, fetch, 1))
}

// Each append is stored in a few kilobytes, and takes 4 to 6 MB after decompression, decoding or encoding.
func TestStalledReadersOfExpandingEventsOccupyBoundedMemory(t *testing.T) {
	const readerCount = 100
	key, data := []byte("k"), make([]byte, servedBytes)
	for contentName, content := range map[string]struct {
		events      []client.Event
		appendCount int
	}{
		"repetitive data": {slices.Repeat([]client.Event{{Key: key, Data: make([]byte, 1_000_000)}}, 4), readerCount},
		"many headers":    {[]client.Event{{Key: key, Data: data, Headers: make([]client.Header, 130_000)}}, 1},
		"escaped name":    {[]client.Event{{Key: key, Data: data, Headers: []client.Header{{Name: strings.Repeat("\x01", 1_000_000)}}}}, 1},
	} {
		t.Run(contentName, func(t *testing.T) {
			if servicetest.IsRaceBuild() && content.appendCount == 1 {
				t.Skip("this content takes minutes under the race detector, and runs the same concurrent code as the repetitive data")
			}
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
				"filtered native page": newFilteredNativeRead(clientproto.KindRead),
				"filtered native tail": newFilteredNativeRead(clientproto.KindTail),
				"Kafka fetch":          startKafkaFetch,
			} {
				t.Run(readName, func(t *testing.T) {
					server := *shared
					server.t = t
					// The first reader proves that the request is valid.
					if err := readPrefix(start(&server, 1), servedBytes); err != nil {
						t.Fatal(err)
					}
					// A reader waits for memory until it is served or refused. Only Kafka keeps the connection after a refusal.
					answerBytes, results := servedBytes, make(chan error, readerCount)
					if readName == "Kafka fetch" {
						answerBytes = 1
					}
					for i := range readerCount {
						conn := start(&server, 1+i%content.appendCount*len(content.events))
						go func() { results <- readPrefix(conn, answerBytes) }()
					}
					for i := range readerCount {
						if err := <-results; errors.Is(err, os.ErrDeadlineExceeded) {
							t.Fatal(err)
						} else if i%20 == 19 {
							server.requireBoundedHeap()
						}
					}
				})
			}
		})
	}
}

func readPrefix(conn net.Conn, byteCount int) error {
	_ = conn.SetReadDeadline(time.Now().Add(2 * time.Minute)) // The read reports a closed connection.
	_, err := io.CopyN(io.Discard, conn, int64(byteCount))
	return err
}
