package kafkaapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// fillValue gives every array two elements, and every string a value.
func fillValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.String:
		value.SetString("text")
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(0))
		fillValue(value.Index(1))
	case reflect.Struct:
		for i := range value.NumField() {
			if value.Field(i).CanSet() {
				fillValue(value.Field(i))
			}
		}
	default:
	}
}

func TestLayoutsAgreeWithTheCodecInAllVersions(t *testing.T) {
	for key := range requestLayouts {
		for version := apis[key].minVersion; version <= apis[key].maxVersion; version++ {
			body := key.Request()
			fillValue(reflect.ValueOf(body).Elem())
			body.SetVersion(version)
			received := &request{key: key, version: version, isFlexible: body.IsFlexible(), body: body.AppendTo(nil)}
			if entryCount, err := countEntries(received); err != nil || entryCount < 2 {
				t.Errorf("version %d of %s has %d entries and the error %v", version, key.Name(), entryCount, err)
			}
			received.body = received.body[:len(received.body)-1]
			if _, err := countEntries(received); err == nil {
				t.Errorf("version %d of %s is accepted without its last byte", version, key.Name())
			}
		}
	}
}

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex sync.Mutex
	text  bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) countMatches(part string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Count(b.text.String(), part)
}

func newSmallLoggedConfig(log *servicetest.Log) (Config, *logBuffer) {
	config, output := newConfig(log), new(logBuffer)
	config.Backend.Resources, config.Logger = budget.NewResources(budget.Limits{ClientBytes: 32 << 20}), slog.New(slog.NewTextHandler(output, nil))
	return config, output
}

func TestSmallestMemberServesAllPartitionsOf1000Topics(t *testing.T) {
	config, _ := newSmallLoggedConfig(servicetest.NewLog())
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	produce := &kmsg.ProduceRequest{Acks: -1}
	var positions []*testPosition
	for number := range 1000 {
		topic, _, err := config.Backend.CreateTopic(t.Context(), service.Topic{Name: fmt.Sprint("freight.production.depot-", number)})
		requireNoError(t, err)
		for index := range int32(topic.PartitionCount) {
			produce.Topics = append(produce.Topics, testBatch{topic: topic.Name, partition: index, producerID: -1}.buildRequest("a").Topics...)
			positions = append(positions, &testPosition{topic: topic.Name, index: index})
		}
	}
	conn := dialNewServer(t, config)
	conn.extendDeadline()
	for _, topic := range conn.roundTrip(produce).(*kmsg.ProduceResponse).Topics {
		for _, result := range topic.Partitions {
			requireCode(t, result.ErrorCode, nil)
		}
	}
	for recordCount, fetchCount := 0, 0; recordCount < len(positions); fetchCount++ {
		conn.fetchPartitions(1<<20, positions...)
		for _, p := range positions {
			if recordCount += len(p.recordOffsets); p.err != nil || fetchCount > 100 {
				t.Fatalf("fetch %d gave %+v after %d records", fetchCount, p, recordCount)
			}
		}
	}
}

func TestLargeRequestAllocatesNothingForEntriesThatItLacks(t *testing.T) {
	const frameBytes = 4 << 20
	config, output := newSmallLoggedConfig(servicetest.NewLog())
	conn := dialNewServer(t, config)
	conn.version = 4
	frame := conn.encodeRequest(&kmsg.FetchRequest{})
	binary.BigEndian.PutUint32(frame[len(frame)-4:], frameBytes/2)
	frame = append(frame, make([]byte, frameBytes)...)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := conn.Write(frame)
	requireNoError(t, err)
	conn.expectClose()
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 4*frameBytes || output.countMatches("api=Fetch code=CONNECTION_CLOSED") != 1 {
		t.Errorf("a request of %d bytes allocated %d, and the log has %q", frameBytes, byteCount, &output.text)
	}
}

func TestRefusalsAreLoggedOnceForEachInterval(t *testing.T) {
	config, output := newSmallLoggedConfig(servicetest.NewLog())
	conn := dialNewServer(t, config)
	conn.clientID = "billing-1"
	for range 3 {
		requireCode(t, conn.createTopic(kmsg.CreateTopicsRequestTopic{Topic: "a", NumPartitions: 1}, "retention.ms=1"), kerr.InvalidConfig)
	}
	conn.sendRequest(&kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Topics: []kmsg.OffsetFetchRequestGroupTopic{{Partitions: make([]int32, 40_000)}}}}})
	conn.expectClose()
	for part, expected := range map[string]int{"level=WARN": 2, "client_id=billing-1": 2, "retention.ms": 1, "--memory-limit": 1} {
		if count := output.countMatches(part); count != expected {
			t.Errorf("the log has %q %d times, expected %d: %s", part, count, expected, &output.text)
		}
	}
}

func TestOnlyABrokenConnectionWithoutAcksCausesAWarning(t *testing.T) {
	for _, test := range []struct {
		acks               int16
		isReset, isWarning bool
	}{{0, true, true}, {0, false, false}, {-1, true, false}} {
		config := newConfig(servicetest.NewLog())
		config.Losses, config.Backend.KafkaConnections = new(LossReport), new(service.ConnectionCounter)
		conn, body := dialNewServer(t, config), testBatch{producerID: -1}.buildRequest("a")
		conn.clientID, body.Acks = "depot-7", test.acks
		if conn.sendRequest(body); test.acks != 0 {
			conn.expectOffset(0)
		}
		conn.roundTrip(&kmsg.ApiVersionsRequest{})
		if test.isReset {
			requireNoError(t, conn.Conn.(*net.TCPConn).SetLinger(0))
		}
		for conn.Close(); config.Backend.KafkaConnections.OpenCount.Load() > 0; {
			time.Sleep(time.Millisecond)
		}
		if warnings := config.Losses.ListWarnings(); strings.Contains(strings.Join(warnings, ""), `"depot-7" at 127.0.0.1`) != test.isWarning {
			t.Errorf("%+v: the warnings are %q", test, warnings)
		}
	}
}

func TestOneMetadataCreatesManyTopics(t *testing.T) {
	body := &kmsg.MetadataRequest{AllowAutoTopicCreation: true}
	for number := range 200 {
		body.Topics = append(body.Topics, kmsg.MetadataRequestTopic{Topic: new(fmt.Sprint("depot-", number))})
	}
	topics := dialNewServer(t, newConfig(servicetest.NewLog())).roundTrip(body).(*kmsg.MetadataResponse).Topics
	for i, requested := range body.Topics {
		if found := topics[i]; *found.Topic != *requested.Topic || found.TopicID != getTopicID(*found.Topic) || len(found.Partitions) != service.DefaultPartitionCount {
			t.Fatalf("%s got %+v", *requested.Topic, found)
		}
	}
}
