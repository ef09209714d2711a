package kafkaapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, code int16, expected *kerr.Error) {
	t.Helper()
	if actual := kerr.TypedErrorForCode(code); actual != expected {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

func listMembers(role service.Role, count int) (members []service.Member) {
	for index := range count {
		name := fmt.Sprint(role, "-", index+1)
		members = append(members, service.Member{Name: name, Role: role, State: service.Alive, KafkaAddress: name + ":9092"})
	}
	return members
}

// newConfig describes the only gateway of a cluster with the topics scans and payments.
func newConfig(log *servicetest.Log) Config {
	backend := log.NewBackend()
	backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true, Voters: make([]service.Endpoint, 3)}, Members: listMembers(service.RoleGateway, 1)}
	backend.HistoryGuard.GetClusterID = func() event.ClusterID { return event.ClusterID{1} }
	for _, name := range []string{"scans", "payments"} {
		_, _, _ = backend.CreateTopic(context.Background(), service.Topic{Name: name, PartitionCount: 3}) // The registry is in memory.
	}
	store := kafkastate.NewStore(servicetest.NewState(100), servicetest.GetMaxFeatureLevel)
	return Config{
		Name: "gateway-1", Role: service.RoleGateway, Backend: backend, Store: store, Logger: slog.New(slog.DiscardHandler),
		Consumers: NewConsumerTracker(service.RoleGateway), SharedKeys: new(SharedKeyDetector),
	}
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

// startServer returns a function that stops the server before the test ends.
func startServer(t testing.TB, listener net.Listener, config Config) (stop func()) {
	var serving sync.WaitGroup
	config.Registry = metrics.NewRegistry()
	started := newServer(config)
	started.pauses.runTime = time.Now().Add(24 * time.Hour) // A pause of the test's own process would otherwise refuse a Fetch.
	ctx, cancel := context.WithCancel(t.Context())
	serving.Go(func() { started.serveListener(ctx, listener) })
	t.Cleanup(serving.Wait)
	return func() {
		cancel()
		serving.Wait()
	}
}

// testConn sends each request in its highest advertised version, unless version is set.
type testConn struct {
	net.Conn
	t        testing.TB
	clientID string
	version  int16
}

func dialServer(t testing.TB, address string) *testConn {
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return &testConn{Conn: socket, t: t}
}

// dialNewServer connects to a member that has seen no request yet.
func dialNewServer(t testing.TB, config Config) *testConn {
	listener := openListener(t)
	startServer(t, listener, config)
	return dialServer(t, listener.Addr().String())
}

// extendDeadline is for a test that takes half a minute of CPU time under the race detector.
func (c *testConn) extendDeadline() {
	requireNoError(c.t, c.SetDeadline(time.Now().Add(idleTimeout/2)))
}

func (c *testConn) getVersion(key kmsg.Key) int16 {
	if key == kmsg.ApiVersions {
		return maxAPIVersionsVersion
	}
	return cmp.Or(c.version, apis[key].maxVersion)
}

func (c *testConn) encodeRequest(body kmsg.Request) []byte {
	body.SetVersion(c.getVersion(kmsg.Key(body.Key())))
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID(c.clientID)).AppendRequest(nil, body, 1)
}

func (c *testConn) sendRequest(body kmsg.Request) {
	_, err := c.Write(c.encodeRequest(body))
	requireNoError(c.t, err)
}

func (c *testConn) readResponse(key kmsg.Key) kmsg.Response {
	c.t.Helper()
	var header struct{ Length, CorrelationID int32 }
	requireNoError(c.t, binary.Read(c, binary.BigEndian, &header))
	body, response := make([]byte, header.Length-4), key.Response()
	_, err := io.ReadFull(c, body)
	requireNoError(c.t, err)
	if response.SetVersion(c.getVersion(key)); response.IsFlexible() && key != kmsg.ApiVersions {
		body = body[1:]
	}
	requireNoError(c.t, response.ReadFrom(body))
	return response
}

func (c *testConn) roundTrip(body kmsg.Request) kmsg.Response {
	c.t.Helper()
	c.sendRequest(body)
	return c.readResponse(kmsg.Key(body.Key()))
}

// testBatch belongs to producer 0 and to the whole log, unless those fields are set.
type testBatch struct {
	topic      string
	partition  int32
	producerID int64
	epoch      int16
	sequence   int32
	unixMilli  int64
	// headers are on every record.
	headers []kmsg.Header
}

// buildRequest takes each record as VALUE or as REQUEST_ID=VALUE.
func (b testBatch) buildRequest(records ...string) *kmsg.ProduceRequest {
	batch := kmsg.RecordBatch{
		Magic: 2, FirstTimestamp: b.unixMilli, ProducerID: b.producerID, ProducerEpoch: b.epoch, FirstSequence: b.sequence, NumRecords: int32(len(records)),
	}
	for _, text := range records {
		parts := strings.Split(text, "=")
		record := kmsg.Record{Value: []byte(parts[len(parts)-1]), Headers: slices.Clone(b.headers)}
		if b.headers != nil {
			record.Key = record.Value
		}
		for _, requestID := range parts[:len(parts)-1] {
			record.Headers = append(record.Headers, kmsg.Header{Key: kafkarecord.RequestIDHeader, Value: []byte(requestID)})
		}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.Length = int32(len(batch.AppendTo(nil)) - 12)
	batch.CRC = int32(crc32.Checksum(batch.AppendTo(nil)[21:], crc32.MakeTable(crc32.Castagnoli)))
	return &kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: cmp.Or(b.topic, event.WholeLogTopic), Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: b.partition, Records: batch.AppendTo(nil)}},
	}}}
}

func (c *testConn) sendBatch(batch testBatch, values ...string) *testConn {
	c.sendRequest(batch.buildRequest(values...))
	return c
}

func (c *testConn) expectOffset(expected int64) {
	c.t.Helper()
	if result := c.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).Topics[0].Partitions[0]; result.ErrorCode != 0 || result.BaseOffset != expected {
		c.t.Fatalf("the batch got offset %d and error %v, expected offset %d", result.BaseOffset, kerr.ErrorForCode(result.ErrorCode), expected)
	}
}

func (c *testConn) expectProduceError(expected *kerr.Error) {
	c.t.Helper()
	requireCode(c.t, c.readResponse(kmsg.Produce).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode, expected)
}

func requireValues(t testing.TB, log *servicetest.Log, expected ...string) {
	t.Helper()
	page, err := log.Read(t.Context(), service.ReadRequest{Limit: 100})
	requireNoError(t, err)
	var values []string
	for record, err := range page.Records() {
		requireNoError(t, err)
		values = append(values, string(record.Data))
	}
	if !slices.Equal(values, expected) {
		t.Fatalf("the log has %.20q, expected %q", values, expected)
	}
}
