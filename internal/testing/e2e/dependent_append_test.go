package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestUploadStoresNoLineAfterAConflictThroughAFailover(t *testing.T) {
	t.Parallel()
	const pairCount, conflictInterval = 6000, 20
	cluster := startCluster(t)
	url := cluster.GetMember("gateway-1").HTTPURL + "/v1/appends"
	var foreign, body strings.Builder
	for i := range pairCount {
		if i%conflictInterval == 0 {
			fmt.Fprintf(&foreign, `{"request_id":"first-%d","events":[{"data":"eA=="}]}`+"\n", i)
		}
		fmt.Fprintf(&body, `{"request_id":"first-%d","events":[{"data":""}]}`+"\n"+`{"request_id":"second-%[1]d","after":"first-%[1]d","events":[{"data":""}]}`+"\n", i)
	}
	postLines := func(lines io.Reader) []string {
		// The upload may outlast httpClient's timeout.
		request, err := http.NewRequestWithContext(t.Context(), "POST", url, lines)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		results, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		return strings.Split(strings.TrimSpace(string(results)), "\n")
	}
	postLines(strings.NewReader(foreign.String()))

	leader, _ := cluster.findLeader()
	reader, writer := io.Pipe()
	go func() {
		_, _ = io.WriteString(writer, body.String()[:body.Len()/2]) // postLines reports a failed upload.
		err := cluster.Kill(leader)
		_, _ = io.WriteString(writer, body.String()[body.Len()/2:])
		writer.CloseWithError(err)
	}()
	postLines(reader)

	// The repeat completes any line whose outcome was unknown.
	results := postLines(strings.NewReader(body.String()))
	if len(results) != 2*pairCount {
		t.Fatalf("the upload has %d results, expected %d", len(results), 2*pairCount)
	}
	for i := range pairCount {
		expected := []string{`"offset"`, `"offset"`}
		if i%conflictInterval == 0 {
			expected = []string{"request_id_conflict", "predecessor_missing"}
		}
		requireNoError(t, checkContains(results[2*i], expected[0]))
		requireNoError(t, checkContains(results[2*i+1], expected[1]))
	}
	stored := cluster.runCommand("read", "--format", "jsonl")
	if count, expected := strings.Count(stored, `"second-`), pairCount-pairCount/conflictInterval; count != expected {
		t.Fatalf("the log has %d dependent lines, expected %d", count, expected)
	}
}

func TestConcurrentAppendCommandsWithOneRequestIDDoNotMixTheirInputs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	tail := cluster.startCommand("tail", "--from", "0")
	// The loser starts with nothing stored, so only its chain can stop the lines after its conflict.
	winner, loser := cluster.startCommand("append", "--request-id", "shared"), cluster.startCommand("append", "--request-id", "shared")
	loser.writeInput("common\n")
	tail.waitForOutput("common\n")
	winner.writeInput("common\nwinner\n")
	winner.stdin.Close()
	winner.waitForExit(0, "")
	loser.writeInput(strings.Repeat("loser\n", 100))
	loser.waitForExit(1, "request_id_conflict")
	if stored := cluster.runCommand("read"); stored != "common\nwinner\n" {
		t.Fatalf("the log has %q, expected only the first writer's lines", stored)
	}
}
