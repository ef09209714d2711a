package loadgen

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

func runSuccessfully(ctx context.Context, t *testing.T, config Config) Result {
	t.Helper()
	result, err := Run(ctx, config)
	if err != nil || result.Err() != nil || !result.IsVerified || result.AcknowledgedCount == 0 {
		t.Errorf("error %v with result %+v", err, result)
	}
	return result
}

func TestCorrectClusterIsVerified(t *testing.T) {
	for _, protocol := range []Protocol{ProtocolNative, ProtocolHTTP, ProtocolClient} {
		t.Run(string(protocol), func(t *testing.T) {
			var progress bytes.Buffer
			config := new(fakeCluster).startServers(t)
			config.Protocol, config.IsMixed, config.Progress, config.Duration = protocol, true, &progress, time.Second
			result := runSuccessfully(t.Context(), t, config)
			if result.AcknowledgedCount < 1800 || result.AcknowledgedCount > 2200 || result.ReaderCount != 2 ||
				result.LeaderReadCount == 0 || result.OrderedAppendCount == 0 || !result.Max.IsFinite() || !result.FollowerLagP99.IsFinite() {
				t.Errorf("result is %+v", result)
			}
			if intervals := result.Timeline.ListIntervals(300 * time.Millisecond); len(intervals) != 4 || intervals[3].Leader != "voter-5" {
				t.Errorf("intervals are %+v", intervals)
			}
			if !strings.HasPrefix(progress.String(), "measuring\n") {
				t.Errorf("progress is %q", progress.String())
			}
		})
	}
}

func TestGeneratorsShareALog(t *testing.T) {
	config := new(fakeCluster).startServers(t)
	config.Seed = 0
	runSuccessfully(t.Context(), t, config)
	var runs sync.WaitGroup
	for range 2 {
		runs.Go(func() { runSuccessfully(t.Context(), t, config) })
	}
	runs.Wait()
}

func TestLoadWithoutDurationEndsWithTheContext(t *testing.T) {
	cluster := new(fakeCluster)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The first append shows that the load has started, which takes longer on busy CPUs.
	startTimer := sync.OnceFunc(func() { time.AfterFunc(time.Second, cancel) })
	cluster.interceptAppend = func(_ service.Member, request event.Append, callback service.AppendCallback) {
		startTimer()
		callback(cluster.storeAppend(request))
	}
	config := cluster.startServers(t)
	config.Duration = 0
	runSuccessfully(ctx, t, config)
}

func TestHungGatewayIsBypassed(t *testing.T) {
	cluster := new(fakeCluster)
	cluster.interceptAppend = func(member service.Member, request event.Append, callback service.AppendCallback) {
		if receipt, err := cluster.storeAppend(request); member.Name == "gateway-1" {
			context.AfterFunc(t.Context(), func() { callback(receipt, err) })
		} else {
			callback(receipt, err)
		}
	}
	result := runSuccessfully(t.Context(), t, cluster.startServers(t))
	if result.UnknownAttemptCount == 0 || result.Max < 2000 {
		t.Errorf("the latency does not include the retries: %+v", result)
	}
}

func TestAppendsFailAfterTheTimeout(t *testing.T) {
	cluster := &fakeCluster{interceptAppend: func(_ service.Member, _ event.Append, callback service.AppendCallback) {
		callback(event.Receipt{}, problem.Errorf(problem.StorageFull, "no space"))
	}}
	config := cluster.startServers(t)
	config.Rate, config.Timeout = 100, 4*time.Second // The timeout also bounds the connection attempts.
	result, err := Run(t.Context(), config)
	if err != nil || !result.IsVerified || result.P50.IsFinite() || result.MaxAckGap != 500 ||
		result.Err() == nil || !strings.Contains(result.Err().Error(), "storage_full") {
		t.Errorf("error %v with result %+v", err, result)
	}
}

func TestServerBugsAreDetected(t *testing.T) {
	appendBugs := map[checker.Rule]func(*fakeCluster, event.Append) (event.Receipt, error){
		checker.RuleDurable: func(*fakeCluster, event.Append) (event.Receipt, error) { return event.Receipt{Count: 1}, nil },
		checker.RuleIntact: func(c *fakeCluster, request event.Append) (event.Receipt, error) {
			request.Payload[len(request.Payload)-1]++
			return c.storeAppend(request)
		},
		checker.RuleExactlyOnce: func(c *fakeCluster, request event.Append) (event.Receipt, error) {
			c.forgetRequestID(request.RequestID)
			return c.storeAppend(request)
		},
		checker.RuleRefusalIsFinal: func(c *fakeCluster, request event.Append) (event.Receipt, error) {
			receipt, err := c.storeAppend(request)
			if err == nil && !receipt.Duplicate {
				err = problem.Errorf(problem.Overloaded, "stored nevertheless")
			}
			return receipt, err
		},
	}
	clusters := map[checker.Rule]*fakeCluster{
		checker.RuleLeaderRead: {editPage: func(member service.Member, page *service.Page) {
			if page.IsLeaderRead && member.Role != service.RoleVoter {
				page.Batches, page.NextOffset, page.EndOffset = nil, page.From, page.From
			}
		}},
		checker.RuleSameLog: {editPage: func(member service.Member, page *service.Page) {
			if member.Name == "follower-4" && page.From == 0 && page.NextOffset > 0 {
				divergent, _ := event.NewAppend("divergent", "", event.Event{})
				page.Batches, page.NextOffset = []event.Batch{event.BuildBatch(event.LogPosition{}, 1, 0, 0, []event.Append{divergent})}, 1
			}
		}},
	}
	for rule, handleAppend := range appendBugs {
		cluster := new(fakeCluster)
		cluster.interceptAppend = func(_ service.Member, request event.Append, callback service.AppendCallback) {
			callback(handleAppend(cluster, request))
		}
		clusters[rule] = cluster
	}
	for rule, cluster := range clusters {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			config := cluster.startServers(t)
			config.IsMixed, config.Timeout = true, 3*time.Second
			result, _ := Run(t.Context(), config)
			if result.IsVerified || !slices.ContainsFunc(result.Violations, func(v checker.Violation) bool { return v.Rule == rule }) {
				t.Errorf("result is %+v", result)
			}
		})
	}
}

func TestInvalidConfigNamesTheParameter(t *testing.T) {
	for expected, config := range map[string]Config{
		"rate is 0":          {},
		"duration is -1s":    {Rate: 1, Duration: -time.Second},
		"lower either":       {Rate: 1e6, Duration: 2 * time.Hour},
		"producers is -1":    {Rate: 1, Producers: -1},
		`payload is "xml"`:   {Rate: 1, Payload: "xml"},
		`protocol is "grpc"`: {Rate: 1, Protocol: "grpc"},
		"event size is 10":   {Rate: 1, EventBytes: 10},
		"ulimit -n":          {Rate: 1, Producers: 1 << 40},
	} {
		config.Servers = []string{"unused"}
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestLargeEventsAreVerifiedWhenConnectingUnderLoad(t *testing.T) {
	for _, protocol := range []Protocol{ProtocolNative, ProtocolHTTP} {
		config := new(fakeCluster).startServers(t)
		config.Protocol, config.Rate, config.EventBytes, config.ConnectsUnderLoad = protocol, 40, event.MaxEventBytes, true
		if result := runSuccessfully(t.Context(), t, config); !result.DrainTime.IsFinite() {
			t.Errorf("result is %+v", result)
		}
	}
}

func TestRefusalsAreFinalWithoutRetries(t *testing.T) {
	cluster := new(fakeCluster)
	cluster.interceptAppend = func(member service.Member, request event.Append, callback service.AppendCallback) {
		if member.Name == "gateway-1" {
			callback(event.Receipt{}, problem.Errorf(problem.Overloaded, "saturated"))
		} else {
			callback(cluster.storeAppend(request))
		}
	}
	config := cluster.startServers(t)
	config.SkipsRetries = true
	result, err := Run(t.Context(), config)
	if err != nil || !result.IsVerified || result.AcknowledgedCount == 0 || result.FailedCount != result.RefusedAttemptCount ||
		!result.RefusalP99.IsFinite() || !result.ConnectTime.IsFinite() || result.MinServerAcknowledgedPercent != 0 {
		t.Errorf("error %v with result %+v", err, result)
	}
}

func TestAppendsOfUnconnectedProducersAreSpreadEvenly(t *testing.T) {
	g := &Generator{config: Config{Rate: 1, Producers: 1000}, servers: make([]service.Member, 10), protocol: newNativeProtocol(time.Second)}
	g.addShards(g.config.Rate, g.config.Producers, false, false)
	s := g.shards[0]
	s.connectedEnd = 10
	for _, connected := range s.producers[:s.connectedEnd] {
		connected.conn = new(nativeConn)
	}
	counts := make([]int, s.connectedEnd)
	for range 1000 {
		counts[s.selectProducer(operation{producerIndex: 999}).index]++
	}
	if slices.Max(counts) > 150 {
		t.Errorf("the connected producers got %v appends, expected about 100 each", counts)
	}
}

func TestAttemptWindowAgreesWithAMap(t *testing.T) {
	var window attemptWindow
	expected, random := map[clientproto.CorrelationID]operation{}, splitMix(1)
	for number := range checker.AppendNumber(20_000) {
		if random.drawInt(0, 8) == 0 {
			added := operation{number: number, attemptCount: 1}
			expected[window.addAttempt(added)] = added
		}
		id := clientproto.CorrelationID(random.drawInt(int(window.oldestID)-2, int(window.nextID)+2))
		removed, _ := window.removeAttempt(id)
		if removed != expected[id] {
			t.Fatalf("ID %d has %+v, expected %+v", id, removed, expected[id])
		}
		if delete(expected, id); window.unansweredCount != len(expected) {
			t.Fatalf("%d attempts are unanswered, expected %d", window.unansweredCount, len(expected))
		}
	}
}

// BenchmarkTopRate offers 1,000,000 JSON appends a second to servers that only acknowledge.
func BenchmarkTopRate(b *testing.B) {
	cluster := &fakeCluster{interceptAppend: func(_ service.Member, _ event.Append, callback service.AppendCallback) {
		callback(event.Receipt{Count: 1}, nil)
	}}
	config := cluster.startServers(b)
	config.Rate, config.Producers, config.Duration = 1_000_000, 64, 4*time.Second
	for b.Loop() {
		result, _ := Run(b.Context(), config) // The empty log fails the verification.
		b.ReportMetric(result.AcknowledgedPerSecond, "appends/s")
		b.ReportMetric(float64(result.P99), "p99-ms")
	}
}
