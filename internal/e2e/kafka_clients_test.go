package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
)

const (
	kafkaGroup       = "billing"
	kafkaValuePrefix = "value-"
	// kafkaInterval is that of the consumers' heartbeats and commits.
	kafkaInterval = 200 * time.Millisecond
)

// kafkaLibrary drives one client library.
type kafkaLibrary struct {
	// produceValues uses an idempotent producer.
	produceValues func(t *testing.T, c kafkaCluster, codec string, values []string)
	// startConsumer joins kafkaGroup. stop leaves it, and returns the values that it has read.
	startConsumer func(t *testing.T, c kafkaCluster) (stop func() []string)
}

func testKafkaLibrary(t *testing.T, library kafkaLibrary) {
	t.Parallel()
	t.Run("retries", func(t *testing.T) {
		t.Parallel()
		testKafkaRetries(t, library)
	})
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("secure=", isSecure), func(t *testing.T) {
			t.Parallel()
			testKafkaGroup(t, startKafkaCluster(t, isSecure), library)
		})
	}
}

func testKafkaGroup(t *testing.T, cluster kafkaCluster, library kafkaLibrary) {
	var expected []string
	produceValues := func(codec string) {
		values := make([]string, 50)
		for i := range values {
			values[i] = fmt.Sprint(kafkaValuePrefix, len(expected)+i, strings.Repeat(codec, 20))
		}
		library.produceValues(t, cluster, codec, values)
		expected = append(expected, values...)
		page, err := cluster.native.Read(t.Context(), client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
		if int(page.EndOffset) != len(expected) {
			t.Fatalf("the log ends at offset %d after the codec %s, expected %d; error %v", page.EndOffset, codec, len(expected), err)
		}
	}
	produceValues("none")
	stopFirst := library.startConsumer(t, cluster)
	cluster.waitForGroupCursor(len(expected))

	stopSecond := library.startConsumer(t, cluster)
	cluster.waitForGroupSize(2)
	produceValues("gzip")
	cluster.waitForGroupCursor(len(expected))
	consumed := stopFirst()
	cluster.waitForGroupSize(1)
	produceValues("snappy")
	cluster.waitForGroupCursor(len(expected))
	consumed = append(consumed, stopSecond()...)
	cluster.waitForGroupSize(0)

	produceValues("lz4")
	stopThird := library.startConsumer(t, cluster)
	cluster.waitForGroupCursor(len(expected))
	for _, name := range []string{"follower-1", "follower-2"} {
		requireNoError(t, cluster.Kill(name))
		produceValues("zstd")
		cluster.waitForGroupCursor(len(expected))
	}
	if consumed = append(consumed, stopThird()...); !slices.Equal(consumed, expected) {
		t.Errorf("the group read %d values, expected %d in order: %.12q", len(consumed), len(expected), consumed)
	}
}
