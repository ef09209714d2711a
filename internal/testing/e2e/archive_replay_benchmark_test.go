package e2e

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const archiveLatency = 50 * time.Millisecond

var (
	// Each interface replays its own archivedReplayEvents, so none finds the reads of another in a cache.
	archivedReplayEvents = flag.Int("replay-events", 400_000, "events that BenchmarkArchiveReplay reads through each interface")
	replayExecutable     = flag.String("replay-executable", "quorlog", "program of the members and the CLI in BenchmarkArchiveReplay")
)

// slowBucket is an S3 server in memory, whose reads take archiveLatency once isSlow is set.
type slowBucket struct {
	objects   sync.Map
	isSlow    atomic.Bool
	readBytes atomic.Int64
}

func (s *slowBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimPrefix(request.URL.Path, "/events/")
	switch contents, exists := s.objects.Load(key); {
	case request.Method == http.MethodPut:
		body, _ := io.ReadAll(request.Body)
		s.objects.Store(key, body)
	case request.URL.Query().Has("list-type"):
		fmt.Fprint(writer, "<ListBucketResult>")
		for key := range s.objects.Range {
			if strings.HasPrefix(key.(string), request.URL.Query().Get("prefix")) {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	case !exists:
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		if s.isSlow.Load() {
			time.Sleep(archiveLatency)
		}
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(contents.([]byte)))
		length, _ := strconv.ParseInt(writer.Header().Get("Content-Length"), 10, 64)
		s.readBytes.Add(length)
	}
}

// countLines returns once source has had archivedReplayEvents lines with prefix.
func countLines(b *testing.B, source io.Reader, prefix string) {
	lines, count := bufio.NewScanner(bufio.NewReaderSize(source, 1<<20)), 0
	for lines.Buffer(make([]byte, 1<<20), 1<<22); count < *archivedReplayEvents && lines.Scan(); {
		if bytes.HasPrefix(lines.Bytes(), []byte(prefix)) {
			count++
		}
	}
	if count < *archivedReplayEvents {
		b.Fatalf("the output ended after %d events: %v", count, lines.Err())
	}
}

func replayHTTPPages(b *testing.B, baseURL string, from client.Offset) {
	var body bytes.Buffer
	for end := from + client.Offset(*archivedReplayEvents); from < end; body.Reset() {
		response, err := http.Get(fmt.Sprintf("%s/v1/events?limit=10000&from=%d", baseURL, from))
		requireNoError(b, err)
		_, err = body.ReadFrom(response.Body)
		requireNoError(b, err)
		response.Body.Close()
		_, err = fmt.Sscanf(string(body.Bytes()[bytes.LastIndex(body.Bytes(), []byte(`"next_offset"`)):]), `"next_offset":%d`, &from)
		requireNoError(b, err)
	}
}

// BenchmarkArchiveReplay reports the events a second at which each interface replays from a bucket, through a follower without a cache.
func BenchmarkArchiveReplay(b *testing.B) {
	bucket := &slowBucket{}
	server := httptest.NewServer(bucket)
	b.Cleanup(server.Close)
	b.Setenv("AWS_ACCESS_KEY_ID", "id")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	cluster := connectToKafka(startPlannedCluster(b, planCluster(b, localcluster.Config{
		VoterCount: 5, FollowerCount: 1, GatewayCount: 2, HasReleasedMembers: *replayExecutable != "quorlog",
		Archive: archive.Options{Config: objectstore.Config{Location: "s3://events?endpoint=" + server.URL}, WindowBytes: 64 << 20, Interval: time.Second},
		WrapCommand: func(member localcluster.Member) []string {
			return slices.Concat([]string{*replayExecutable}, member.Command[1:], []string{"--tail-size", "4MiB", "--cache-size", "1MiB"})
		},
	})))
	follower, events := cluster.GetMember("follower-1"), generateMixedEvents(100_000)
	reader := connectToMember(b, follower)
	requireEvents := func(next *client.Offset, records []client.Record) {
		for _, record := range records {
			if record.Offset != *next || !bytes.Equal(record.Data, events[int(*next)%len(events)]) {
				b.Fatalf("the event at offset %d differs from that appended at %d", record.Offset, *next)
			}
			*next++
		}
	}
	replays := []struct {
		name string
		run  func(from client.Offset)
	}{
		{"native_pages", func(from client.Offset) {
			for next := from; next < from+client.Offset(*archivedReplayEvents); {
				page, err := reader.Read(b.Context(), client.ReadRequest{From: next, Limit: service.MaxPageEvents})
				requireNoError(b, err)
				requireEvents(&next, page.Records)
			}
		}},
		{"native_tail", func(from client.Offset) {
			next := from
			for page, err := range reader.TailPages(b.Context(), from) {
				requireNoError(b, err)
				if requireEvents(&next, page.Records); next >= from+client.Offset(*archivedReplayEvents) {
					break
				}
			}
		}},
		{"cli", func(from client.Offset) {
			command := exec.CommandContext(b.Context(), *replayExecutable, "read", "--servers", follower.Address, "--from", fmt.Sprint(from), "--limit", fmt.Sprint(*archivedReplayEvents))
			output, err := command.StdoutPipe()
			requireNoError(b, err)
			requireNoError(b, command.Start())
			countLines(b, output, "")
			requireNoError(b, command.Wait())
		}},
		{"http_pages", func(from client.Offset) { replayHTTPPages(b, follower.HTTPURL, from) }},
		{"http_tail", func(from client.Offset) {
			response, err := http.Get(fmt.Sprintf("%s/v1/tail?from=%d", follower.HTTPURL, from))
			requireNoError(b, err)
			defer response.Body.Close()
			countLines(b, response.Body, "data: ")
		}},
		{"kafka", func(from client.Offset) {
			consumer := cluster.newFranzClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{cluster.topic: {0: kgo.NewOffset().At(int64(from))}}))
			defer consumer.Close()
			for next := from; next < from+client.Offset(*archivedReplayEvents); {
				fetches := consumer.PollFetches(b.Context())
				requireNoError(b, fetches.Err())
				fetches.EachRecord(func(record *kgo.Record) {
					requireEvents(&next, []client.Record{{Offset: client.Offset(record.Offset), Event: client.Event{Data: record.Value}}})
				})
			}
		}},
	}

	// The gaps exceed what a replay reads ahead.
	stride := *archivedReplayEvents + 200_000
	producer := cluster.native.NewProducer(client.ProducerConfig{})
	for offset, batch := 0, make([]client.Event, 200); offset < len(replays)*stride+700_000; offset += len(batch) {
		for i := range batch {
			batch[i].Data = events[(offset+i)%len(events)]
		}
		requireNoError(b, producer.Append(b.Context(), fmt.Sprint(offset), nil, batch...))
	}
	requireNoError(b, producer.Close(b.Context()))
	for step := range len(replays) * stride / 100_000 {
		cluster.waitForStatus(func(s service.Status) bool { return int(s.Archive.LocalStartOffset) >= step*100_000 })
	}
	bucket.isSlow.Store(true)
	for i, replay := range replays {
		startTime, startBytes := time.Now(), bucket.readBytes.Load()
		replay.run(client.Offset(i * stride))
		b.ReportMetric(float64(*archivedReplayEvents)/time.Since(startTime).Seconds(), replay.name+"_events/s")
		b.ReportMetric(float64(bucket.readBytes.Load()-startBytes)/1e6, replay.name+"_MB")
	}
}
