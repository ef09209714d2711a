package e2e

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestAppendCopiesTheOutputOfReadToAnotherCluster(t *testing.T) {
	t.Parallel()
	source := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1}))
	target := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1}))
	url := source.GetMember("voter-1").HTTPURL
	requireStatusCode(t, sendHTTP(t, http.MethodPost, url+"/v1/events?topic=labels&key=%FF&header=type=image/png", "label", "\x89PNG\r\n\x00"), http.StatusCreated)
	requireHTTPText(t, http.MethodPost, url+"/v1/appends", `
{"request_id":"pair","events":[{"topic":"scans","producer_partition":3,"key_text":"DE123456","data_json":{"kg": 1.50}},{"data":null,"key":"","headers":[{"name":"a","value":null}]}]}
{"request_id":"indented","events":[{"data_text":"{\n  \"a\": 1\n}\n","producer_time_ms":0}]}
{"request_id":"largest","events":[{"data_text":"`+strings.Repeat(`\u0001`, event.MaxEventBytes)+`"}]}`, http.StatusOK, `{"offset":4,`)
	requireHTTPText(t, http.MethodGet, url+"/v1/tail?from=1&encoding=json", "", http.StatusOK, `"topic":"scans","data_json":{"kg": 1.50},"key_text":"DE123456"`)

	// A filter, a start and a limit each select a part of the append "pair".
	for _, flags := range [][]string{{"--topic", "scans"}, {"--from", "2"}, {"--from", "1", "--limit", "1"}} {
		process := target.startCommand("append", "--input-format", "jsonl")
		export := source.runCommand(append([]string{"read", "--format", "jsonl"}, flags...)...)
		process.writeInput(export[:strings.Index(export, "\n")+1])
		process.stdin.Close()
		process.waitForExit(1, `request ID "pair" lacks its events`)
	}

	// An encoding that changed a byte would conflict with the first.
	for _, encoding := range []string{"json", "text", "base64"} {
		process := target.startCommand("append", "--input-format", "jsonl")
		process.writeInput(source.runCommand("read", "--encoding", encoding))
		process.stdin.Close()
		process.waitForExit(0, "5 events stored at offsets 0 to 4")
	}
	readLog := func(cluster testCluster) string {
		return regexp.MustCompile(`"timestamp":"[^"]+"`).ReplaceAllString(cluster.runCommand("read", "--format", "jsonl"), "")
	}
	if actual, expected := readLog(target), readLog(source); actual != expected {
		t.Fatalf("the copy is\n%.1000s\nexpected\n%.1000s", actual, expected)
	}
}
