package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// appendMethod prepares its input, and returns the timed part, which stores each event as one append.
type appendMethod func(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) (store func())

// BenchmarkAppendMethods times each way in which one user can append through a gateway.
func BenchmarkAppendMethods(b *testing.B) {
	const smallBytes, largeBytes = 300, 256 << 10
	gateway := startCluster(b).GetMember("gateway-1")
	inspector := connectToMember(b, gateway)
	fetchEndOffset := func() int {
		page, err := inspector.Read(b.Context(), client.ReadRequest{Limit: 1})
		requireNoError(b, err)
		return int(page.EndOffset)
	}
	for _, variant := range []struct {
		name                   string
		method                 appendMethod
		eventCount, eventBytes int
	}{
		{"Append", prepareCalls(1), 500, smallBytes}, {"Append", prepareCalls(1), 200, largeBytes},
		{"Append-256-goroutines", prepareCalls(256), 100_000, smallBytes},
		{"Producer", prepareProducer, 300_000, smallBytes}, {"Producer", prepareProducer, 800, largeBytes},
		{"command", prepareCommand, 1, smallBytes}, {"command", prepareCommand, 300_000, smallBytes}, {"command", prepareCommand, 800, largeBytes},
		{"command-repeated", prepareRepeatedCommand, 300_000, smallBytes},
		{"POST-appends", preparePost, 1, smallBytes}, {"POST-appends", preparePost, 300_000, smallBytes}, {"POST-appends", preparePost, 800, largeBytes},
	} {
		b.Run(fmt.Sprintf("%s/%dx%dB", variant.name, variant.eventCount, variant.eventBytes), func(b *testing.B) {
			events := loadgen.GenerateEventData(variant.eventCount, variant.eventBytes)
			expectedEndOffset := fetchEndOffset()
			for b.Loop() {
				b.StopTimer()
				store := variant.method(b, gateway, rand.Text(), events)
				b.StartTimer()
				store()
				expectedEndOffset += len(events)
			}
			if endOffset := fetchEndOffset(); endOffset != expectedEndOffset {
				b.Fatalf("the log ends at offset %d, expected %d", endOffset, expectedEndOffset)
			}
			b.SetBytes(int64(variant.eventCount * variant.eventBytes))
			b.ReportMetric(float64(b.N*len(events))/b.Elapsed().Seconds(), "appends/s")
		})
	}
}

func prepareCalls(goroutineCount int) appendMethod {
	return func(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) func() {
		connected := connectToMember(b, gateway)
		return func() {
			var callers errgroup.Group
			for first := range goroutineCount {
				callers.Go(func() (err error) {
					for i := first; i < len(events) && err == nil; i += goroutineCount {
						_, err = connected.Append(b.Context(), idPrefix+strconv.Itoa(i), client.Event{Data: events[i]})
					}
					return err
				})
			}
			requireNoError(b, callers.Wait())
		}
	}
}

func prepareProducer(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) func() {
	producer := connectToMember(b, gateway).NewProducer(client.ProducerConfig{})
	return func() {
		for i, data := range events {
			if err := producer.Append(b.Context(), idPrefix+strconv.Itoa(i), nil, client.Event{Data: data}); err != nil {
				b.Fatal(err)
			}
		}
		requireNoError(b, producer.Close(b.Context()))
	}
}

func prepareCommand(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) func() {
	path := filepath.Join(b.TempDir(), "events.jsonl")
	requireNoError(b, os.WriteFile(path, bytes.Join(events, []byte("\n")), 0o600))
	return func() {
		if output, err := exec.Command("quorlog", "append", "--servers", gateway.Address, "--request-id", idPrefix, "--file", path).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, output)
		}
	}
}

func prepareRepeatedCommand(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) func() {
	store := prepareCommand(b, gateway, idPrefix, events)
	store()
	return store
}

func preparePost(b *testing.B, gateway localcluster.Member, idPrefix string, events [][]byte) func() {
	var body []byte
	for i, data := range events {
		body = fmt.Appendf(body, `{"request_id":"%s%d","events":[{"data":"%s"}]}`+"\n", idPrefix, i, base64.StdEncoding.EncodeToString(data))
	}
	return func() {
		response, err := http.Post(gateway.HTTPURL+"/v1/appends", "application/x-ndjson", bytes.NewReader(body))
		requireNoError(b, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		requireNoError(b, err)
	}
}
