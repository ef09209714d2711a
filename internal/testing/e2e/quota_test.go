package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The rates themselves are tested with a fake clock, in package throttle.

func TestQuotaHoldsOnEveryMember(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	// One append of 10 kB uses the quota of almost three hours.
	const createCommand = "create --name limited --scope append --max-rate 1000 --max-bytes-rate 1B"
	first, second := c.issueToken(createCommand), c.issueToken(createCommand)
	_, err := c.connectWithToken("gateway-1", first).Append(newWaitContext(t), "large", client.Event{Topic: "scans", Data: make([]byte, 10_000)})
	requireNoError(t, err)
	for _, member := range []string{"gateway-1", "voter-1"} {
		// An unknown header field takes a request off the fast path.
		for _, field := range []string{"Accept", "X-Unknown"} {
			c.expectHTTPS(member, second, "POST /v1/events a", http.StatusTooManyRequests, `"quota_exceeded"`, "Idempotency-Key", "refused", field, "a")
			response := c.sendHTTPS(member, "POST /v1/events a", second, "Idempotency-Key", "refused", field, "a")
			if seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")); seconds < 9000 {
				t.Errorf("Retry-After is %d, expected about 10,000", seconds)
			}
		}
		c.waitForStatus(func(s service.Status) bool { return s.Appends != nil && s.Appends.FailedCount >= 4 }, member)
	}
	credentials := client.Credentials{CAFile: c.GetClientSource().CAFile, TokenFile: second}
	failingFast := connectClient(t, client.Config{Servers: []string{c.GetMember("gateway-1").Address}, Credentials: credentials, FailFast: true})
	_, err = failingFast.Append(newWaitContext(t), "refused", client.Event{})
	expectError(t, "the Go client", err, client.ErrQuotaExceeded)
	expectError(t, "the Go client", err, client.ErrRefused)
	c.expectHTTPS("gateway-1", c.depot, "POST /v1/events?topic=scans a", http.StatusCreated, "", "Idempotency-Key", "depot-7/unlimited")
	c.expectNewEvents("large limited", "depot-7/unlimited depot-7")
	c.expectCommand(c.admin, "token list", 0, "max-rate=1000 max-bytes-rate=1")
}

func TestOnlyMonitorsSeeTheBusiestNames(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	monitor := c.issueToken("create --name monitor --scope monitor")
	depot := c.connectWithToken("gateway-1", c.depot)
	for ctx, index := newWaitContext(t), 0; ; index++ {
		_, err := depot.Append(ctx, fmt.Sprint("depot-7/", index), client.Event{Topic: "returns", Data: make([]byte, 1000)})
		requireNoError(t, err)
		c.expectHTTPS("follower-1", c.tracking, "GET /v1/usage", http.StatusForbidden, "needs the scope monitor")
		if strings.Contains(c.expectHTTPS("voter-1", c.tracking, "GET /metrics", http.StatusOK, "quorlog_quota_refusals_total"), "busiest") {
			t.Fatal("a token without the monitor scope gets the busiest names")
		}
		// A name leaves the reports 5 s after its last append.
		metrics, usage := c.expectHTTPS("voter-1", monitor, "GET /metrics", http.StatusOK, ""), c.expectHTTPS("follower-1", monitor, "GET /v1/usage", http.StatusOK, "")
		if strings.Contains(metrics, `quorlog_busiest_token_events_per_second{token="depot-7"}`) && strings.Contains(metrics, `quorlog_busiest_topic_bytes_per_second{topic="returns"}`) &&
			strings.Contains(usage, `"depot-7"`) && strings.Contains(usage, `"returns"`) {
			return
		}
	}
}

func TestThrottledProducersStoreEverythingInOrder(t *testing.T) {
	t.Parallel()
	const recordCount = 300
	cluster, ctx := startKafkaCluster(t, true), newWaitContext(t)
	cluster.topic = kafkaTopic
	producer := cluster.useNewToken("depot", "--scope=append", "--max-rate=100").newFranzClient(kgo.ProducerBatchMaxBytes(1024))
	var records []*kgo.Record
	for index := range recordCount {
		records = append(records, newIdentifiedRecord(fmt.Sprint("id-", index), fmt.Sprint(index)))
		records[index].Key = []byte("one partition")
	}
	requireNoError(t, producer.ProduceSync(ctx, records...).FirstErr())
	page, err := cluster.native.Read(ctx, client.ReadRequest{Limit: 2 * recordCount, Consistency: client.ConsistencyLeader})
	if err != nil || len(page.Records) != recordCount {
		t.Fatalf("the log has %d events, expected %d; error %v", len(page.Records), recordCount, err)
	}
	for index, record := range page.Records {
		if string(record.Data) != fmt.Sprint(index) {
			t.Fatalf("offset %d has record %s", index, record.Data)
		}
	}
}
