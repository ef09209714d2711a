package e2e

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	kafkaGroup       = "billing"
	kafkaTopic       = "parcel-scans"
	kafkaValuePrefix = "value-"
	// kafkaKeyBytes of a value are its key.
	kafkaKeyBytes = len(kafkaValuePrefix) + 1
	// kafkaInterval is that of the consumers' heartbeats and commits.
	kafkaInterval = 200 * time.Millisecond
)

// kafkaLibrary drives one client library.
type kafkaLibrary struct {
	// produceValues uses an idempotent producer.
	produceValues func(t *testing.T, c kafkaCluster, codec string, values []string)
	// startConsumer joins kafkaGroup. stop leaves it, and returns the values that it has read.
	startConsumer func(t *testing.T, c kafkaCluster) (stop func() []string)
	// restartsWithoutCoordinator means that a consumer whose coordinator dies does not look for another, and restarts as a new member.
	restartsWithoutCoordinator bool
}

func getKafkaKey(value string) string { return value[:kafkaKeyBytes] }

// formatKafkaValue spreads consecutive numbers over ten keys.
func formatKafkaValue(number int, padding string) string {
	return fmt.Sprintf("%s%d-%05d%s", kafkaValuePrefix, number%10, number, padding)
}

// sortByKafkaKey keeps the order of each key's values.
func sortByKafkaKey(values []string) []string {
	return slices.SortedStableFunc(slices.Values(values), func(a, b string) int { return strings.Compare(getKafkaKey(a), getKafkaKey(b)) })
}

func testKafkaLibrary(t *testing.T, library kafkaLibrary) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"retries":     func(t *testing.T) { testKafkaRetries(t, library, false) },
		"request IDs": func(t *testing.T) { testKafkaRetries(t, library, true) },
		"whole log":   func(t *testing.T) { testKafkaGroup(t, library, event.WholeLogTopic, false) },
		"coordinator": func(t *testing.T) { testKafkaCoordinatorFailure(t, library) },
		"partitions":  func(t *testing.T) { testKafkaGroup(t, library, kafkaTopic, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// appendGap stores events that are not in the cluster's topic, unless that is the whole log. It returns the end of the log.
func (c kafkaCluster) appendGap(eventCount int) client.Offset {
	for ; eventCount > 0 && c.topic != event.WholeLogTopic; eventCount -= event.MaxAppendEvents {
		_, err := c.native.Append(c.t.Context(), rand.Text(), make([]client.Event, min(eventCount, event.MaxAppendEvents))...)
		requireNoError(c.t, err)
	}
	page, err := c.native.Read(c.t.Context(), client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
	requireNoError(c.t, err)
	return page.EndOffset
}

func testKafkaGroup(t *testing.T, library kafkaLibrary, topic string, isSecure bool) {
	// After longGapEvents, consumers get batches without records.
	const valueCount, longGapEvents = 50, 140_000
	cluster := startKafkaCluster(t, isSecure)
	cluster.topic = topic
	var expected []string
	produceValues := func(codec string) []client.Record {
		for range valueCount {
			expected = append(expected, formatKafkaValue(len(expected), strings.Repeat(codec, 20)))
		}
		from := cluster.appendGap(3)
		library.produceValues(t, cluster, codec, expected[len(expected)-valueCount:])
		page, err := cluster.native.Read(t.Context(), client.ReadRequest{From: from, Limit: 2 * valueCount, Consistency: client.ConsistencyLeader})
		if len(page.Records) != valueCount {
			t.Fatalf("the log has %d new events after the codec %s, expected %d; error %v", len(page.Records), codec, valueCount, err)
		}
		return page.Records
	}
	records := produceValues("none")
	stopFirst := library.startConsumer(t, cluster)
	cluster.waitForGroupCursors(records)

	stopSecond := library.startConsumer(t, cluster)
	cluster.waitForGroupSize(2)
	cluster.waitForGroupCursors(produceValues("gzip"))
	consumed := stopFirst()
	if topic != event.WholeLogTopic && (len(consumed) == valueCount || len(consumed) == 2*valueCount) {
		t.Errorf("the first consumer read %d values, so it did not share the partitions", len(consumed))
	}
	cluster.waitForGroupSize(1)
	cluster.appendGap(longGapEvents)
	cluster.waitForGroupCursors(produceValues("snappy"))
	consumed = append(consumed, stopSecond()...)
	cluster.waitForGroupSize(0)

	records = produceValues("lz4")
	stopThird := library.startConsumer(t, cluster)
	cluster.waitForGroupCursors(records)
	for _, name := range []string{"follower-1", "follower-2"} {
		requireNoError(t, cluster.Kill(name))
		cluster.waitForGroupCursors(produceValues("zstd"))
	}
	if consumed = append(consumed, stopThird()...); topic != event.WholeLogTopic {
		consumed, expected = sortByKafkaKey(consumed), sortByKafkaKey(expected)
	}
	if !slices.Equal(consumed, expected) {
		t.Errorf("the group read %d values, expected %d in order: %.13q", len(consumed), len(expected), consumed)
	}
}
