package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// BenchmarkRead times each way to read, on a cluster of processes. Rates count the events' data.
func BenchmarkRead(b *testing.B) {
	for _, payload := range []string{"json", "random"} {
		b.Run(payload, func(b *testing.B) {
			cluster := startFilledCluster(b, payload)
			b.Run("replay", cluster.benchmarkReplays)
			b.Run("single", cluster.benchmarkSingleReads)
		})
	}
}

// benchmarkReplays reads all cold events with one reader and a cold page cache.
func (c *filledCluster) benchmarkReplays(b *testing.B) {
	runReplay := func(name string, member localcluster.Member, replay func(*testing.B, localcluster.Member)) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(c.dataBytes)
			for b.Loop() {
				b.StopTimer()
				c.dropPageCache(b)
				b.StartTimer()
				replay(b, member)
			}
		})
	}
	runReplay("client-tail", c.follower, c.replayClientTail)
	runReplay("client-tail-uncached", c.emptyFollower, c.replayClientTail)
	runReplay("client-tail-gateway", c.gateway, c.replayClientTail)
	runReplay("http-tail", c.follower, c.replayHTTPTail)
	runReplay("http-tail-uncached", c.emptyFollower, c.replayHTTPTail)
	for _, limit := range []int{1000, 100_000} {
		runReplay(fmt.Sprint("client-pages-", limit), c.follower, func(b *testing.B, member localcluster.Member) { c.replayClientPages(b, member, limit) })
		runReplay(fmt.Sprint("http-pages-", limit), c.follower, func(b *testing.B, member localcluster.Member) { c.replayHTTPPages(b, member, limit) })
	}
	for _, command := range []string{"read", "tail"} {
		for _, format := range []string{"raw", "jsonl"} {
			runReplay("cli-"+command+"-"+format, c.follower, func(b *testing.B, member localcluster.Member) {
				runReadCommand(b, member, command, "--from=0", "--format="+format, fmt.Sprint("--limit=", c.eventCount))
			})
		}
	}
}

func (c *filledCluster) requireDataBytes(b *testing.B, byteCount int) {
	if int64(byteCount) != c.dataBytes {
		b.Fatalf("the events have %d bytes, expected %d", byteCount, c.dataBytes)
	}
}

func (c *filledCluster) replayClientTail(b *testing.B, member localcluster.Member) {
	byteCount := 0
	for record, err := range connectToMember(b, member).Tail(b.Context(), 0) {
		if err != nil {
			b.Fatal(err)
		}
		if record.Offset == c.eventCount {
			break
		}
		byteCount += len(record.Data)
	}
	c.requireDataBytes(b, byteCount)
}

func (c *filledCluster) replayClientPages(b *testing.B, member localcluster.Member, limit int) {
	reader, byteCount := connectToMember(b, member), 0
	for from := client.Offset(0); from < c.eventCount; {
		page, err := reader.Read(b.Context(), client.ReadRequest{From: from, Limit: min(limit, int(c.eventCount-from))})
		requireNoError(b, err)
		for i := range page.Records {
			byteCount += len(page.Records[i].Data)
		}
		from = page.NextOffset
	}
	c.requireDataBytes(b, byteCount)
}

func (c *filledCluster) replayHTTPTail(b *testing.B, member localcluster.Member) {
	body := openResponseBody(b, member.HTTPURL+"/v1/tail?from=0")
	defer body.Close()
	lines, lastLine := bufio.NewScanner(body), fmt.Sprint("id: ", c.eventCount)
	for lines.Buffer(make([]byte, 256<<10), 0); string(lines.Bytes()) != lastLine; {
		if !lines.Scan() {
			b.Fatalf("the stream ended before %q: %v", lastLine, lines.Err())
		}
	}
}

func (c *filledCluster) replayHTTPPages(b *testing.B, member localcluster.Member, limit int) {
	var buffer bytes.Buffer
	for from := client.Offset(0); from < c.eventCount; {
		body := fetchBody(b, &buffer, fmt.Sprintf("%s/v1/events?from=%d&limit=%d", member.HTTPURL, from, limit))
		_, err := fmt.Sscanf(string(body[bytes.LastIndex(body, []byte(`"next_offset"`)):]), `"next_offset":%d`, &from)
		requireNoError(b, err)
	}
}

// benchmarkSingleReads makes one small request at a time, at random offsets of the cold events.
func (c *filledCluster) benchmarkSingleReads(b *testing.B) {
	for _, member := range []localcluster.Member{c.voter, c.follower, c.gateway} {
		runRequests := func(name string, isAnswerCorrect func(*testing.B, client.Record) bool) {
			b.Run(string(member.Role)+"-"+name, func(b *testing.B) {
				c.dropPageCache(b)
				for b.Loop() {
					if expected := c.samples[rand.IntN(len(c.samples))]; !isAnswerCorrect(b, expected) {
						b.Fatalf("the answer for offset %d is wrong", expected.Offset)
					}
				}
			})
		}
		reader := connectToMember(b, member)
		readRecord := func(b *testing.B, request client.ReadRequest) client.Record {
			request.Limit = 1
			page, err := reader.Read(b.Context(), request)
			requireNoError(b, err)
			return page.Records[0]
		}
		runRequests("client-read", func(b *testing.B, expected client.Record) bool {
			return bytes.Equal(readRecord(b, client.ReadRequest{From: expected.Offset, Consistency: client.ConsistencyFollower}).Data, expected.Data)
		})
		runRequests("client-leader-read", func(b *testing.B, expected client.Record) bool {
			return bytes.Equal(readRecord(b, client.ReadRequest{From: expected.Offset, Consistency: client.ConsistencyLeader}).Data, expected.Data)
		})
		runRequests("client-since", func(b *testing.B, expected client.Record) bool {
			return readRecord(b, client.ReadRequest{Since: expected.Timestamp.Time()}).Timestamp == expected.Timestamp
		})
		runRequests("client-find", func(b *testing.B, expected client.Record) bool {
			receipt, err := reader.FindRequest(b.Context(), expected.RequestID)
			return err == nil && receipt.Offset == expected.Offset
		})
		var buffer bytes.Buffer
		runRequests("http-read", func(b *testing.B, expected client.Record) bool {
			return bytes.Equal(fetchBody(b, &buffer, fmt.Sprint(member.HTTPURL, "/v1/events/", expected.Offset)), expected.Data)
		})
		runRequests("http-find", func(b *testing.B, expected client.Record) bool {
			return bytes.HasPrefix(fetchBody(b, &buffer, member.HTTPURL+"/v1/requests/"+expected.RequestID), fmt.Appendf(nil, `{"offset":%d,`, expected.Offset))
		})
		runRequests("cli-read", func(b *testing.B, expected client.Record) bool {
			return runReadCommand(b, member, "read", "--limit=1", fmt.Sprint("--from=", expected.Offset)) == len(expected.Data)+1
		})
	}
}

func openResponseBody(b *testing.B, url string) io.ReadCloser {
	response, err := http.Get(url)
	requireNoError(b, err)
	if response.StatusCode != http.StatusOK {
		b.Fatalf("GET %s: %s", url, response.Status)
	}
	return response.Body
}

// fetchBody returns a slice of buffer.
func fetchBody(b *testing.B, buffer *bytes.Buffer, url string) []byte {
	body := openResponseBody(b, url)
	defer body.Close()
	buffer.Reset()
	_, err := buffer.ReadFrom(body)
	requireNoError(b, err)
	return buffer.Bytes()
}

// byteCounter is an io.Writer that only counts.
type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// runReadCommand returns the length of the command's output, which it receives through a pipe.
func runReadCommand(b *testing.B, member localcluster.Member, arguments ...string) int {
	var outputBytes byteCounter
	command := exec.Command("quorlog", append(arguments, "--servers", member.Address)...)
	command.Stdout, command.Stderr = &outputBytes, b.Output()
	requireNoError(b, command.Run())
	return int(outputBytes)
}
