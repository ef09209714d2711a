package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
)

func TestTailsFromAFutureTimeStartAtThatTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	connected := connectToMember(t, cluster.GetMember("gateway-1"))
	since := time.Now().Add(3 * time.Second).UTC()
	sinceText := since.Format(time.RFC3339Nano)
	tails := []*testProcess{
		cluster.startCommand("tail", "--since", sinceText, "--limit", "1"),
		cluster.startCommand("tail", "--since", sinceText, "--limit", "1", "--cursor", "billing"),
	}
	request, err := http.NewRequestWithContext(newWaitContext(t), http.MethodGet, cluster.GetMember("follower-1").HTTPURL+"/v1/tail?since="+sinceText, nil)
	requireNoError(t, err)
	stream, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer stream.Body.Close()

	// Each event's data is its offset.
	offset := client.Offset(0)
	waitUntil(t, func() error {
		_, err := connected.Append(t.Context(), fmt.Sprint(offset), client.Event{Data: fmt.Append(nil, offset)})
		requireNoError(t, err)
		page, err := connected.Read(t.Context(), client.ReadRequest{Since: since})
		if requireNoError(t, err); page.RepeatSince {
			offset++
			return fmt.Errorf("the log has no event at or after %s", sinceText)
		}
		return nil
	})
	for _, tail := range tails {
		if tail.waitForExit(0, ""); tail.readOutput() != fmt.Sprintln(offset) {
			t.Errorf("tail printed %q, expected %d", tail.readOutput(), offset)
		}
	}
	scanner := bufio.NewScanner(stream.Body)
	for scanner.Scan() && !strings.HasPrefix(scanner.Text(), "id: ") {
		continue
	}
	if expected := fmt.Sprint("id: ", offset); scanner.Text() != expected {
		t.Errorf("the stream starts with %q, expected %q", scanner.Text(), expected)
	}
}
