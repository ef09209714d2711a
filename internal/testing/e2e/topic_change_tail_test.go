package e2e

import (
	"bufio"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// openTopicTail returns a function that reads one tail from offset 0 until endOffset, and compares the data of the new events with expected.
func openTopicTail(t *testing.T, member localcluster.Member, topic string) func(endOffset client.Offset, expected ...string) {
	readPage, stop := iter.Pull2(connectToMember(t, member).TailFiltered(newWaitContext(t), 0, client.Filter{Topic: topic}))
	t.Cleanup(stop)
	return func(endOffset client.Offset, expected ...string) {
		t.Helper()
		var actual []string
		for nextOffset := client.Offset(0); nextOffset < endOffset; {
			page, err, isOpen := readPage()
			if err != nil || !isOpen {
				t.Fatalf("the tail of %s has ended before offset %d with error %v", topic, endOffset, err)
			}
			for _, record := range page.Records {
				actual = append(actual, string(record.Data))
			}
			nextOffset = page.NextOffset
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the tail of %s has returned %q before offset %d, expected %q", topic, actual, endOffset, expected)
		}
	}
}

// readStreamUntil returns the lines of stream up to the first one that contains marker.
func readStreamUntil(t *testing.T, stream *bufio.Scanner, marker string) (text string) {
	t.Helper()
	for !strings.Contains(text, marker) {
		if !stream.Scan() {
			t.Fatalf("the stream has ended with error %v after %q, expected %q", stream.Err(), text, marker)
		}
		text += stream.Text() + "\n"
	}
	return text
}

func TestOpenTailsOutlastTheDeletionOfATopic(t *testing.T) {
	t.Parallel()
	const deletedTopic, keptTopic = "deleted", "kept"
	cluster := connectToKafka(startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 1})))
	voter, gateway := cluster.GetMember("voter-1"), cluster.GetMember("gateway-1")
	cluster.appendValues(keptTopic, "before")
	oldEndOffset := cluster.appendValues(deletedTopic, "old")

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, voter.HTTPURL+"/v1/tail?from=0&encoding=text&topic="+deletedTopic, nil)
	requireNoError(t, err)
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	stream := bufio.NewScanner(response.Body)
	readStreamUntil(t, stream, `"data_text":"old"`)
	requireDeletedValues, requireKeptValues := openTopicTail(t, gateway, deletedTopic), openTopicTail(t, gateway, keptTopic)
	requireDeletedValues(oldEndOffset, "old")
	requireKeptValues(1, "before")
	wholeLogTail := cluster.startCommand("tail", "--from", "0", "--limit", "3")
	wholeLogTail.waitForOutput("before\nold\n")

	cluster.runCommand("topics", "delete", deletedTopic)
	endOffset := cluster.appendValues(keptTopic, "after")

	if text := readStreamUntil(t, stream, fmt.Sprintf(`{"next_offset":%d}`, endOffset)); strings.Contains(text, `"offset"`) {
		t.Errorf("the HTTP tail has sent %q after the deletion, expected only its position", text)
	}
	requireDeletedValues(endOffset)
	requireKeptValues(endOffset, "after")
	wholeLogTail.waitForExit(0, "before\nold\nafter\n")
	// A tail that starts again at offset 0 skips the deleted event.
	openTopicTail(t, gateway, deletedTopic)(endOffset)
}
