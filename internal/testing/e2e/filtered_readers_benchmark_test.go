package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const scanEventsPerSecond = 70_000

// scanWorkload is events of uneven depots. Nine in ten are in the topic "scans", and the others in "payments".
type scanWorkload struct {
	testCluster
	events []client.Event
}

func startScanWorkload(b *testing.B, seconds int, followerFlags ...string) scanWorkload {
	cluster := startPlannedCluster(b, planCluster(b, localcluster.Config{
		VoterCount: 5, FollowerCount: 1, GatewayCount: 2,
		WrapCommand: func(member localcluster.Member) []string {
			if member.Role == service.RoleFollower {
				return append(member.Command, followerFlags...)
			}
			return member.Command
		},
	}))
	workload := scanWorkload{testCluster: cluster}
	for index, data := range generateMixedEvents(seconds * scanEventsPerSecond) {
		depot := int(200 * math.Pow(mathrand.Float64(), 2))
		scan := client.Event{Topic: "scans", Data: data, Key: fmt.Appendf(nil, "depot-%d/%d", depot, mathrand.IntN(100))}
		if index%10 == 0 {
			scan.Topic = "payments"
		}
		workload.events = append(workload.events, scan)
	}
	return workload
}

// appendAtPeakRate sends each event as its own append.
func (w scanWorkload) appendAtPeakRate(b *testing.B) {
	const producerCount = 16
	var producers sync.WaitGroup
	idPrefix, startTime := rand.Text(), time.Now()
	for first := range producerCount {
		producer := connectToMember(b, w.GetMember(fmt.Sprint("gateway-", 1+first%2))).NewProducer(client.ProducerConfig{})
		producers.Go(func() {
			var err error
			for i := first; i < len(w.events) && err == nil; i += producerCount {
				time.Sleep(time.Until(startTime.Add(time.Duration(i) * time.Second / scanEventsPerSecond)))
				err = producer.Append(b.Context(), idPrefix+strconv.Itoa(i), nil, w.events[i])
			}
			if err = errors.Join(err, producer.Close(b.Context())); err != nil {
				b.Error(err)
			}
		})
	}
	producers.Wait()
}

// matchReader tails a follower until it has as many events as match its filter in the workload.
type matchReader struct {
	follower      *client.Client
	filter        client.Filter
	tailURL       string
	expectedCount int
}

func (w scanWorkload) newMatchReader(b *testing.B, queryText string) matchReader {
	query, err := url.ParseQuery(queryText)
	requireNoError(b, err)
	filter, err := event.ParseFilter(func(name string) []string { return query[name] })
	requireNoError(b, err)
	follower := w.GetMember("follower-1")
	reader := matchReader{follower: connectToMember(b, follower), filter: client.Filter(filter), tailURL: follower.HTTPURL + "/v1/tail?" + queryText}
	var view event.RecordView
	for _, sent := range w.events {
		view.Event = event.Event(sent)
		if filter.Matches(&view) {
			reader.expectedCount++
		}
	}
	return reader
}

func (r matchReader) processMatches(ctx context.Context, b *testing.B, from client.Offset, process func([]client.Record)) {
	count := 0
	for page, err := range r.follower.TailFiltered(ctx, from, r.filter) {
		if count += len(page.Records); err != nil || count > r.expectedCount {
			b.Errorf("the tail has %d of %d events, with error %v", count, r.expectedCount, err)
		}
		if process(page.Records); count >= r.expectedCount {
			return
		}
	}
}

// processHTTPMatches is processMatches for records that have only a timestamp.
func (r matchReader) processHTTPMatches(b *testing.B, from client.Offset, process func([]client.Record)) {
	body := openResponseBody(b, fmt.Sprint(r.tailURL, "&from=", from))
	defer body.Close()
	lines := bufio.NewScanner(body)
	for count := 0; count < r.expectedCount; {
		if !lines.Scan() {
			b.Errorf("the tail has %d of %d events, with error %v", count, r.expectedCount, lines.Err())
			return
		}
		_, text, _ := strings.Cut(lines.Text(), `"timestamp":"`)
		text, _, _ = strings.Cut(text, `"`)
		if timestamp, err := time.Parse(time.RFC3339, text); err == nil {
			count++
			process([]client.Record{{Timestamp: client.Timestamp(timestamp.UnixNano())}})
		}
	}
}

func formatDepotQuery(index int) string { return fmt.Sprintf("key_prefix=depot-%d/", index) }

func formatPartitionQuery(index, count int) string {
	return fmt.Sprintf("topic=scans&partition=%d/%d", index%count, count)
}

// BenchmarkFilteredTails has a follower on four CPUs serve 200 filtered tails at 70,000 appends a second.
// An event's lag is the time from its timestamp, which precedes its commit, to its arrival at a reader.
func BenchmarkFilteredTails(b *testing.B) {
	const tailCount = 200
	workload := startScanWorkload(b, 5, "--threads", "4", "--cpus", "0,1,2,3")
	var from client.Offset
	for _, variant := range []struct {
		name        string
		isHTTP      bool
		formatQuery func(index int) string
	}{
		{"key", false, func(index int) string { return fmt.Sprintf("key=depot-%d/%d", index/4, index%4) }},
		{"key-prefix", false, formatDepotQuery},
		{"key-prefix-http", true, formatDepotQuery},
		{"partition", false, func(index int) string { return formatPartitionQuery(index, 12) }},
	} {
		b.Run(variant.name, func(b *testing.B) {
			var readers [tailCount]matchReader
			var lags [tailCount][]time.Duration
			for index := range readers {
				readers[index] = workload.newMatchReader(b, variant.formatQuery(index))
			}
			for ; b.Loop(); from += client.Offset(len(workload.events)) {
				var tails sync.WaitGroup
				ctx := newWaitContext(b)
				for index, reader := range readers {
					recordLags := func(records []client.Record) {
						now := time.Now()
						for i := range records {
							lags[index] = append(lags[index], now.Sub(records[i].Timestamp.Time()))
						}
					}
					if variant.isHTTP {
						tails.Go(func() { reader.processHTTPMatches(b, from, recordLags) })
					} else {
						tails.Go(func() { reader.processMatches(ctx, b, from, recordLags) })
					}
				}
				workload.appendAtPeakRate(b)
				tails.Wait()
			}
			sorted := slices.Sorted(slices.Values(slices.Concat(lags[:]...)))
			b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "lag-p50-ms")
			b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "lag-p99-ms")
			b.ReportMetric(float64(len(sorted))/b.Elapsed().Seconds(), "delivered/s")
		})
	}
}

// BenchmarkTopicReplay has 1 and 4 workers replay a topic from a follower's disk. A worker is one goroutine
// with its own client, which either parses each event's JSON or only receives it.
func BenchmarkTopicReplay(b *testing.B) {
	workload := startScanWorkload(b, 10, "--threads", "4", "--cpus", "0,1,2,3", "--tail-size", "8MiB")
	workload.appendAtPeakRate(b)
	parseRecords := func(records []client.Record) {
		for i := range records {
			if err := json.Unmarshal(records[i].Data, new(struct{})); err != nil {
				b.Error(err)
			}
		}
	}
	for _, work := range []struct {
		name    string
		process func([]client.Record)
	}{{"parse", parseRecords}, {"receive", func([]client.Record) {}}} {
		for _, workerCount := range []int{1, 4} {
			b.Run(fmt.Sprint(work.name, "/workers=", workerCount), func(b *testing.B) {
				readers, eventCount := make([]matchReader, workerCount), 0
				for index := range readers {
					readers[index] = workload.newMatchReader(b, formatPartitionQuery(index, workerCount))
					eventCount += readers[index].expectedCount
				}
				for b.Loop() {
					var workers sync.WaitGroup
					ctx := newWaitContext(b)
					for _, reader := range readers {
						workers.Go(func() { reader.processMatches(ctx, b, 0, work.process) })
					}
					workers.Wait()
				}
				b.ReportMetric(float64(b.N*eventCount)/b.Elapsed().Seconds(), "events/s")
			})
		}
	}
}
