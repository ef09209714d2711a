package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// fetchText returns once the server has ended a response with status 200.
func fetchText(t *testing.T, url string) string {
	request, err := http.NewRequestWithContext(newWaitContext(t), http.MethodGet, url, nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: %s with error %v: %s", url, response.Status, err, body)
	}
	return string(body)
}

// Each of these readers returns the offsets that it gets through the end time, one on each line.

func pageOverHTTP(t *testing.T, member localcluster.Member, query string) (offsets string) {
	var page struct {
		Events         []struct{ Offset client.Offset }
		NextOffset     client.Offset `json:"next_offset"`
		IsUntilReached bool          `json:"until_reached"`
	}
	for !page.IsUntilReached {
		requireNoError(t, json.Unmarshal([]byte(fetchText(t, fmt.Sprint(member.HTTPURL, "/v1/events?limit=7&wait=30s&from=", page.NextOffset, "&", query))), &page))
		for _, record := range page.Events {
			offsets += fmt.Sprintln(record.Offset)
		}
	}
	return offsets
}

func tailOverHTTP(t *testing.T, member localcluster.Member, query string) (offsets string) {
	messages := strings.Split(strings.TrimSpace(fetchText(t, member.HTTPURL+"/v1/tail?"+query)), "\n\n")
	requireNoError(t, checkContains(messages[len(messages)-1], "event: end\ndata: {\"next_offset\":"))
	for _, message := range messages {
		var offset client.Offset
		_, lastLine, _ := strings.Cut(message, "\n")
		if _, err := fmt.Sscanf(lastLine, "id: %d", &offset); err == nil && strings.HasPrefix(message, "data: ") {
			offsets += fmt.Sprintln(offset)
		}
	}
	return offsets
}

func formatOffsets(records []client.Record) (offsets string) {
	for _, record := range records {
		offsets += fmt.Sprintln(record.Offset)
	}
	return offsets
}

func pageWithClient(t *testing.T, reader *client.Client, request client.ReadRequest) (offsets string) {
	for ctx := newWaitContext(t); ; {
		page, err := reader.Read(ctx, request)
		requireNoError(t, err)
		if offsets, request.From = offsets+formatOffsets(page.Records), page.NextOffset; page.IsUntilReached {
			return offsets
		}
	}
}

func tailWithClient(t *testing.T, reader *client.Client, request client.TailRequest) (offsets string) {
	for page, err := range reader.TailRange(newWaitContext(t), request) {
		requireNoError(t, err)
		offsets += formatOffsets(page.Records)
	}
	return offsets
}

// appendLabelledEvents appends 30 events from firstOffset. Each one's data is its offset.
func appendLabelledEvents(t *testing.T, producer *client.Client, firstOffset int) {
	topics, keys := []string{"", "scans", "scans-2"}, [][]byte{nil, {}, []byte("DE1"), []byte("DE12"), {0xfb, 0xff}}
	var events []client.Event
	for offset := firstOffset; offset < firstOffset+30; offset++ {
		events = append(events, client.Event{Data: fmt.Append(nil, offset), Topic: topics[offset%len(topics)], Key: keys[offset%len(keys)]})
	}
	_, err := producer.Append(t.Context(), fmt.Sprint(firstOffset), events...)
	requireNoError(t, err)
}

func TestEveryInterfaceReadsByKeyTopicPartitionAndEndTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway, follower := cluster.GetMember("gateway-1"), cluster.GetMember("follower-1")
	producer := connectToMember(t, gateway)
	for number := range 4 {
		appendLabelledEvents(t, producer, 30*number)
	}
	log := readLog(t, gateway)
	until := log[90].Timestamp.Time()
	for conditions, variant := range map[string]struct {
		filter  client.Filter
		matches func(client.Record) bool
	}{
		"topic=events":        {client.Filter{Topic: "events"}, func(client.Record) bool { return true }},
		"key=DE1":             {client.Filter{Key: []byte("DE1")}, func(r client.Record) bool { return r.Offset%5 == 2 }},
		"key_base64=+/8=":     {client.Filter{Key: []byte{0xfb, 0xff}}, func(r client.Record) bool { return r.Offset%5 == 4 }},
		"topic=scans":         {client.Filter{Topic: "scans"}, func(r client.Record) bool { return r.Offset%3 == 1 }},
		"topic=scans&key=DE1": {client.Filter{Topic: "scans", Key: []byte("DE1")}, func(r client.Record) bool { return r.Offset%15 == 7 }},
		"topic=unused":        {client.Filter{Topic: "unused"}, func(client.Record) bool { return false }},
		"partition=0,2/3": {
			client.Filter{Partitions: client.PartitionSet{Count: 3, Indexes: []client.Partition{0, 2}}},
			func(r client.Record) bool { return r.GetPartition(3) != 1 },
		},
	} {
		expected := formatOffsets(slices.DeleteFunc(slices.Clone(log), func(r client.Record) bool { return !r.Timestamp.Time().Before(until) || !variant.matches(r) }))
		query := conditions + "&until=" + until.Format(time.RFC3339Nano)
		flags := strings.Fields("--from=0 --" + strings.NewReplacer("&", " --", "_", "-").Replace(query))
		results := map[string]string{"read": cluster.runCommand(append([]string{"read"}, flags...)...), "tail": cluster.runCommand(append([]string{"tail"}, flags...)...)}
		for _, member := range []localcluster.Member{gateway, follower, cluster.GetMember("voter-1")} {
			reader := connectToMember(t, member)
			results[member.Name+" HTTP pages"], results[member.Name+" HTTP tail"] = pageOverHTTP(t, member, query), tailOverHTTP(t, member, query)
			results[member.Name+" Read"] = pageWithClient(t, reader, client.ReadRequest{Limit: 7, Until: until, Filter: variant.filter})
			results[member.Name+" TailRange"] = tailWithClient(t, reader, client.TailRequest{Until: until, Filter: variant.filter})
		}
		for name, offsets := range results {
			expected := expected
			if variant.filter.Topic == "unused" && (name == "read" || name == "tail") {
				expected = "warning: topic \"unused\" does not exist; `quorlog topics` lists those that do\n"
			}
			if offsets != expected {
				t.Errorf("%s with %s returned %q, expected %q", name, conditions, offsets, expected)
			}
		}
	}
}

func TestReadsOfAnIdleLogReachTheirEndTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	follower, producer := cluster.GetMember("follower-1"), connectToMember(t, cluster.GetMember("gateway-1"))
	appendLabelledEvents(t, producer, 0)
	const expected = "7\n22\n"
	// Each reader gets a later end time than any batch has, so it must advance the log's time itself.
	formatTime := func(delay time.Duration) string { return time.Now().Add(delay).UTC().Format(time.RFC3339Nano) }
	for index, offsets := range []string{
		pageOverHTTP(t, follower, "topic=scans&key=DE1&until="+formatTime(0)),
		pageOverHTTP(t, follower, "topic=scans&key=DE1&until="+formatTime(time.Second)),
		tailOverHTTP(t, follower, "topic=scans&key=DE1&since=2000-01-01T00:00:00Z&until="+formatTime(time.Second)),
		cluster.runCommand("tail", "--cursor=billing", "--topic=scans", "--key=DE1", "--until", formatTime(0)),
	} {
		if offsets != expected {
			t.Errorf("reader %d returned %q, expected %q", index, offsets, expected)
		}
	}
	if offsets := tailOverHTTP(t, follower, "since="+formatTime(0)+"&until="+formatTime(time.Second)) +
		cluster.runCommand("tail", "--since", formatTime(0), "--until", formatTime(time.Second)); offsets != "" {
		t.Errorf("periods without events have the offsets %q", offsets)
	}
	cursors, err := producer.ListCursors(t.Context(), "")
	if err != nil || len(cursors) != 1 || cursors[0].NextOffset != 30 {
		t.Errorf("the cursors are %+v, expected only billing at offset 30; error %v", cursors, err)
	}
	waitForBody(t, follower.HTTPURL+"/metrics", "\nquorlog_tails 0\n", "\nquorlog_filtered_tails 0\n")
	if counters := regexp.MustCompile(`\nquorlog_(reads_total{result="served"}|read_sent_bytes_total) [1-9]`); len(counters.FindAllString(fetchText(t, follower.HTTPURL+"/metrics"), -1)) != 2 {
		t.Errorf("the metrics do not have both of %s", counters)
	}
	for query, detail := range map[string]string{"until=17": "RFC 3339", "since=" + formatTime(0) + "&until=2000-01-01T00:00:00Z": "before since", "partition=4/4": "use 0 to 3"} {
		requireHTTPText(t, http.MethodGet, follower.HTTPURL+"/v1/tail?"+query, "", http.StatusBadRequest, detail)
	}
}
