package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func TestPageSelection(t *testing.T) {
	const eventBytes = 50_000
	server := startServer(t, servicetest.FillLog(t, 3, 3, eventBytes).NewBackend())
	for query, expected := range map[string][2]int{
		"":                                     {0, 9},
		"from=2&limit=3&consistency=follower":  {2, 5},
		"from=8&limit=99999999999999999999999": {8, 9},
		"from=50&wait=1ms":                     {50, 50},
		"since=2027-01-01T00:00:00.5Z":         {3, 9},
		"since=2027-01-01T01:00:02+01:00":      {6, 9},
		"since=1000-01-01T00:00:00Z":           {0, 9},
		"since=9999-01-01T00:00:00Z":           {9, 9},
	} {
		var page struct {
			Events []struct {
				Offset int
				Data   []byte
			}
			NextOffset int  `json:"next_offset"`
			EndOffset  *int `json:"end_offset"`
		}
		err := json.Unmarshal([]byte(server.getTarget("/v1/events?"+query).readBody(200)), &page)
		if err != nil || page.Events == nil || page.NextOffset != expected[1] || len(page.Events) != expected[1]-expected[0] ||
			(page.EndOffset == nil) != strings.Contains(query, "follower") {
			t.Fatalf("%s: %d events, next_offset %d, end_offset %v, error %v", query, len(page.Events), page.NextOffset, page.EndOffset, err)
		}
		for i, record := range page.Events {
			if record.Offset != expected[0]+i || len(record.Data) != eventBytes {
				t.Fatalf("%s: event %d has offset %d and %d bytes", query, i, record.Offset, len(record.Data))
			}
		}
	}
	server.getTarget("/v1/events?min_end_offset=10").expectProblem(503, problem.Lagging, "10")
}

func TestInvalidParametersAreNamed(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	for suffix, detail := range map[string]string{
		"?form=1": "form", "?from=1&from=2": "2 times", "?from=-1": "from", "?from=": "from", "?from=18446744073709551615": "from",
		"?limit=0": "limit", "?limit=x": "limit", "?wait=5": "wait", "?wait=-1s": "wait", "?wait=1000h": "wait", "?consistency=strong": "consistency",
		"?since=yesterday": "since", "?from=1&since=2027-01-01T00:00:00Z": "both", "?from=%zz": "malformed", "/x": "offset", "/": "offset", "/0?limit=1": "limit",
	} {
		server.getTarget("/v1/events"+suffix).expectProblem(400, problem.InvalidRequest, detail)
	}
	server.getTarget("/v1/tail", "Last-Event-ID", "x").expectProblem(400, problem.InvalidRequest, "Last-Event-ID")
}

func TestTailResumesAfterLastEventID(t *testing.T) {
	server := startServer(t, servicetest.FillLog(t, 1, 3, 1).NewBackend())
	response := server.getTarget("/v1/tail?from=0", "Last-Event-ID", "1")
	defer response.Body.Close()
	var received []string
	for scanner := bufio.NewScanner(response.Body); len(received) < 4 && scanner.Scan(); {
		if line := scanner.Text(); line == ": keep-alive" {
			server.postEvent("live", "a\nb").Body.Close()
		} else if line != "" {
			received = append(received, line)
		}
	}
	const expected = `data: {"offset":3,"request_id":"live","timestamp":"2027-01-01T00:00:01.000000000Z","data":"YQpi"}`
	if len(received) < 4 || received[1] != "id: 2" || received[2] != expected || received[3] != "id: 3" || response.Header.Get("Content-Type") != "text/event-stream" {
		t.Fatalf("received %q with header %v", received, response.Header)
	}
}

type laggingReader struct{ service.Reader }

func (laggingReader) OpenTail(context.Context, event.Offset) service.Tail {
	return servicetest.NewFailingTail(problem.Errorf(problem.Lagging, "no\nleader"))
}

func TestLaggingTailEndsWithAnErrorEvent(t *testing.T) {
	startServer(t, service.Backend{Reader: laggingReader{}}).getTarget("/v1/tail").expectBody(200,
		"\nevent: error\n"+`data: {"code":"lagging","detail":"no\nleader","outcome":"refused","status":503,"title":"Service Unavailable"}`+"\n")
}

func FuzzParseReadRequest(f *testing.F) {
	f.Add("from=1&limit=5&wait=1s&consistency=leader&min_end_offset=3")
	f.Add("since=2027-01-01T00:00:00Z")
	f.Fuzz(func(t *testing.T, rawQuery string) {
		var request service.ReadRequest
		query, err := parseQuery(rawQuery, routes["/v1/events"].get.parameters)
		if err == nil {
			request, err = parseReadRequest(query)
		}
		if errors.Is(err, problem.InvalidRequest) {
			return
		}
		if err != nil || request.Limit < 1 || request.Limit > service.MaxPageEvents || request.Wait < 0 || request.Wait > service.MaxWait {
			t.Fatalf("query %q became %+v, error %v", rawQuery, request, err)
		}
	})
}

func BenchmarkReplay(b *testing.B) {
	const eventCount, eventBytes = 100_000, 522
	server := startServer(b, servicetest.FillLog(b, eventCount/100, 100, eventBytes).NewBackend())
	b.SetBytes(eventCount * eventBytes)
	for b.Loop() {
		for from := 0; from < eventCount; from += defaultPageLimit {
			if _, err := io.Copy(io.Discard, server.getTarget(fmt.Sprint("/v1/events?from=", from)).Body); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// staleReader is a follower whose log lags until a leader read confirms the current one.
type staleReader struct {
	service.Reader
	stale         service.Reader
	isPartitioned bool
}

func (r staleReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.Consistency != service.ConsistencyLeader {
		request.Consistency = service.ConsistencyFollower
		if page, err := r.stale.Read(ctx, request); err == nil {
			return page, nil
		}
	}
	if r.isPartitioned {
		return service.Page{}, problem.Errorf(problem.NoQuorum, "no leader")
	}
	return r.Reader.Read(ctx, request)
}

func TestPlainPageThatReachesTheEndOfAFollowerIsConfirmed(t *testing.T) {
	reader := staleReader{Reader: servicetest.FillLog(t, 20, 1, 1), stale: servicetest.FillLog(t, 10, 1, 1)}
	connected := startServer(t, service.Backend{Reader: reader})
	reader.isPartitioned = true
	partitioned := startServer(t, service.Backend{Reader: reader})
	for query, expected := range map[string]int{
		"from=0": 20, "from=5&wait=1s": 20, "limit=15": 15, "since=2027-01-01T00:00:02Z": 20, "key_prefix=none&limit=10": 20,
		"limit=10": 10, "limit=4": 4, "consistency=follower": 20, "min_end_offset=0": 10,
	} {
		suffix, target := fmt.Sprintf(`"next_offset":%d}`+"\n", expected), "/v1/events?"+query
		if query == "min_end_offset=0" {
			suffix = strings.Replace(suffix, "}", `,"end_unconfirmed":true}`, 1)
		}
		if body := connected.getTarget(target).readBody(200); !strings.HasSuffix(body, suffix) {
			t.Errorf("%s: the page is %s, expected the suffix %s", query, body, suffix)
		}
		if expected > 10 {
			partitioned.getTarget(target).expectProblem(503, problem.Lagging, "min_end_offset")
		} else {
			partitioned.getTarget(target).readBody(200)
		}
	}
}

func TestLookupOnAFollowerIncludesWhatTheLeaderHasConfirmed(t *testing.T) {
	newLog := func(keys ...string) *servicetest.Log {
		log := servicetest.NewLog()
		for number, key := range keys {
			request, err := event.NewAppend(fmt.Sprint(number), "", event.Event{Key: []byte(key)})
			if err != nil {
				t.Fatal(err)
			}
			log.CommitBatch(request)
		}
		return log
	}
	server := startServer(t, service.Backend{Reader: staleReader{Reader: newLog("a", "b", "a"), stale: newLog("a", "b")}})
	for key, expectedCount := range map[string]int{"a": 2, "b": 1, "c": 0} {
		body := server.getTarget("/v1/events?key=" + key).readBody(200)
		if strings.Count(body, `"request_id"`) != expectedCount || !strings.Contains(body, `"next_offset":3`) {
			t.Errorf("the page of key %s is %s, expected %d events and next_offset 3", key, body, expectedCount)
		}
	}
}

func TestPageBeforeSinceIsMarkedOrRefused(t *testing.T) {
	server := startServer(t, servicetest.FillLog(t, 3, 1, 1).NewBackend())
	server.getTarget("/v1/events?since=9999-01-01T00:00:00Z").expectBody(200, `{"events":[],"next_offset":3,"end_offset":3,"repeat_since":true}`)
	server.getTarget("/v1/events?since=2027-01-01T00:00:00Z&key_prefix=none").expectBody(200, `{"events":[],"next_offset":3,"end_offset":3}`)
	server.getTarget("/v1/events?wait=5m&since="+time.Now().UTC().Add(time.Hour).Format(time.RFC3339)).expectProblem(400, problem.InvalidRequest, "/v1/tail?since=")
}

func TestTailSinceOmitsEarlierEventsThatCommitLater(t *testing.T) {
	server := startServer(t, servicetest.FillLog(t, 1, 1, 1).NewBackend())
	readFirstID := func(headers ...string) string {
		response := server.getTarget("/v1/tail?since=2027-01-01T00:00:02Z", headers...)
		defer response.Body.Close()
		if buffering := response.Header.Get("X-Accel-Buffering"); buffering != "no" {
			t.Errorf("X-Accel-Buffering is %q, expected no", buffering)
		}
		for scanner, appendCount := bufio.NewScanner(response.Body), 0; scanner.Scan(); {
			if id, isID := strings.CutPrefix(scanner.Text(), "id: "); isID {
				return id
			} else if scanner.Text() == ": keep-alive" {
				appendCount++
				server.postEvent(fmt.Sprint(appendCount), "").Body.Close()
			}
		}
		return ""
	}
	if first, resumed := readFirstID(), readFirstID("Last-Event-ID", "0"); first != "2" || resumed != "1" {
		t.Errorf("the tail starts at offset %q and resumes at %q, expected 2 and 1", first, resumed)
	}
}

func TestParametersInTheBodyOfAReadAreRefused(t *testing.T) {
	startServer(t, servicetest.NewLog().NewBackend()).sendRequest("GET", "/v1/events", `{"from": 7}`).expectProblem(400, problem.InvalidRequest, "query string")
}

// The parser is that of clients which apply an id line at once, and keep an unterminated message's data across a reconnection.
func TestTailThatIsCutAtAnyByteSkipsNoEvent(t *testing.T) {
	server := startServer(t, servicetest.FillLog(t, 1, 3, 1).NewBackend())
	readStream := func(headers ...string) (stream string) {
		response := server.getTarget("/v1/tail?from=0", headers...)
		defer response.Body.Close()
		for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
			if stream += scanner.Text() + "\n"; scanner.Text() == "" && strings.Contains(stream, "id: 2\n") {
				break
			}
		}
		return stream
	}
	whole := readStream()
	for cutIndex := range strings.Index(whole, `{"offset":2,`) {
		var data string
		var headers []string
		isDelivered := map[int]bool{}
		parseStream := func(stream string) {
			for line := range strings.Lines(stream[:strings.LastIndex(stream, "\n")+1]) {
				if id, isID := strings.CutPrefix(line, "id: "); isID {
					headers = []string{"Last-Event-ID", strings.TrimSpace(id)}
				} else if value, isData := strings.CutPrefix(line, "data: "); isData {
					data += value
				} else if line == "\n" && data != "" {
					var message struct{ Offset int }
					if err := json.Unmarshal([]byte(data), &message); err != nil {
						t.Fatalf("after a cut at byte %d, a message has data %q: %v", cutIndex, data, err)
					}
					isDelivered[message.Offset], data = true, ""
				}
			}
		}
		parseStream(whole[:cutIndex])
		if parseStream(readStream(headers...)); len(isDelivered) != 3 {
			t.Fatalf("after a cut at byte %d, the delivered offsets are %v, expected 0 to 2", cutIndex, isDelivered)
		}
	}
}
