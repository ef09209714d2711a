package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

const (
	linesHeader   = "POST /v1/appends HTTP/1.1\r\nHost: localhost\r\n"
	allFieldsLine = `{"request_id":"\ud83d\udce6\"","after":null,"events":[{"data":"","key":""},{"data":"/w==","headers":[{"name":"a\n","value":"Yg=="},{"name":"","value":""}]}]}`
)

func formatLine(requestID string) string {
	return `{"request_id":"` + requestID + `","events":[{"data":"eA=="}]}` + "\n"
}

// expectLines checks that the response has one line of JSON for each expected substring.
func expectLines(t *testing.T, response testResponse, expected ...string) {
	t.Helper()
	lines := slices.Collect(strings.Lines(response.readBody(200)))
	if len(lines) != len(expected) {
		t.Fatalf("the response has %d lines, expected %d", len(lines), len(expected))
	}
	for i, line := range lines {
		if !strings.Contains(line, expected[i]) || !json.Valid([]byte(line)) {
			t.Fatalf("line %d is %s, expected JSON that contains %s", i, line, expected[i])
		}
	}
}

func TestLinesRoundTripAllFields(t *testing.T) {
	server := startServer(t, servicetest.NewLog().NewBackend())
	server.sendRequest("POST", "/v1/appends", byteOrderMark+allFieldsLine+"\r\n\r\n \n"+allFieldsLine).expectBody(200,
		`{"offset":0,"count":2,"duplicate":false}`+"\n"+`{"offset":0,"count":2,"duplicate":true}`)
	const common = `"request_id":"📦\"","timestamp":"2027-01-01T00:00:00.000000000Z"`
	server.getTarget("/v1/events").expectBody(200, `{"events":[{"offset":0,`+common+`,"data":"","key":""},`+
		`{"offset":1,`+common+`,"data":"/w==","headers":[{"name":"a\n","value":"Yg=="},{"name":"","value":""}]}],"next_offset":2,"end_offset":2}`)
	server.sendRequest("POST", "/v1/appends", "\n").expectProblem(400, problem.InvalidRequest, "no lines")
}

func TestInvalidLineAffectsOnlyItself(t *testing.T) {
	for line, detail := range map[string]string{
		`not json`:                            "not valid JSON",
		`[]`:                                  "not a JSON object",
		`null`:                                "request_id",
		formatLine(`\ud800`):                  "surrogate",
		formatLine("\xff"):                    "invalid UTF-8",
		formatLine(`\u0000`):                  "control character",
		`{"request_id":7}`:                    "/request_id",
		`{"request_id":"x"}`:                  "no events",
		`{"Request_ID":"x"}`:                  "unknown",
		`{"request_id":"x","request_id":"y"}`: "duplicate",
		`{"request_id":"x","events":[{}]}`:    "no data",
		`{"request_id":"x","events":[{"data":"text!"}]}`:            "base64",
		`{"request_id":"x","events":[{"data":[1]}]}`:                "/events/0/data",
		`{"request_id":"x","events":[{"data":"","headers":[{}]}]}`:  "header 0",
		`{"request_id":"x","events":[{"data":""}]} {}`:              "not valid JSON",
		`{"request_id":"x","after_any":"z","events":[{"data":""}]}`: "predecessor_missing",
		strings.Repeat("x", maxLineBytes+1):                         "too_large",
		`{"events":[` + strings.Repeat("{},", 600_000):              "too_large",
	} {
		log := servicetest.NewLog()
		response := startServer(t, log.NewBackend()).sendRequest("POST", "/v1/appends", formatLine("a")+line+"\n"+formatLine("b"))
		expectLines(t, response, `"offset":0`, detail, `"offset":1`)
		expectRequestIDs(t, log, "a", "b")
	}
}

func TestLineAfterAFailedLineIsRefusedAlthoughItsRequestIDIsStored(t *testing.T) {
	formatEvents := func(dataLength int) string { return `"events":[{"data":"` + strings.Repeat("A", dataLength) + `"}]` }
	for name, test := range map[string]struct{ line, code string }{
		"conflict":             {`{"request_id":"used",` + formatEvents(4) + `}`, "request_id_conflict"},
		"invalid base64":       {`{"request_id":"used",` + formatEvents(1) + `}`, "invalid_request"},
		"escaped request ID":   {`{"request_id" : "\u0075sed"}`, "invalid_request"},
		"earlier syntax error": {`{"events":[,],"name":"request_id","request_id":"used"}`, "invalid_request"},
		"missing newline":      {`{"request_id":"other"}{"request_id":"used"}`, "invalid_request"},
		"large event":          {`{"request_id":"used",` + formatEvents(2*event.MaxEventBytes) + `}`, "too_large"},
		"long line, ID first":  {`{"request_id":"used",` + formatEvents(maxLineBytes+1<<20) + `}`, "too_large"},
		"long line, ID last":   {`{` + formatEvents(maxLineBytes+1<<20) + `,"request_id":"used"}`, "too_large"},
	} {
		t.Run(name, func(t *testing.T) {
			log := servicetest.NewLog()
			server := startServer(t, log.NewBackend())
			expectLines(t, server.sendRequest("POST", "/v1/appends", formatLine("used")+formatLine("old")), `"offset":0`, `"offset":1`)
			body := test.line + "\n" + formatLine(`a","after":"used`) + formatLine(`b","after_any":"old`) + formatLine(`c","after":"used`) +
				formatLine("used") + formatLine(`d","after":"used`)
			expectLines(t, server.sendRequest("POST", "/v1/appends", body), test.code, "predecessor_missing", `"offset":2`, "predecessor_missing", `"offset":0`, `"offset":3`)
			expectRequestIDs(t, log, "used", "old", "b", "d")
		})
	}
}

func TestTruncatedUploadStoresOnlyTerminatedLines(t *testing.T) {
	log := servicetest.NewLog()
	conn := startServer(t, log.NewBackend()).sendRaw(linesHeader + "Content-Length: 1000\r\n\r\n" + formatLine("a") + strings.TrimSpace(formatLine("b")))
	_ = conn.CloseWrite()
	expectLines(t, conn.readResponse(), `"offset":0`, "incomplete")
	expectRequestIDs(t, log, "a")
}

func TestLongUploadIsPipelinedInOrderWithinItsWindow(t *testing.T) {
	const lineCount = 40 * maxPipelinedLines
	log := servicetest.NewLog()
	// Answering only full windows fails an upload that is not pipelined.
	var answers []func()
	backend := service.Backend{Appender: servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		if answers = append(answers, func() { log.Append(request, deadline, callback) }); len(answers) == maxPipelinedLines {
			for _, answer := range answers {
				answer()
			}
			answers = nil
		}
	})}
	var body strings.Builder
	var requestIDs, expected []string
	for i := range lineCount {
		requestIDs, expected = append(requestIDs, fmt.Sprint(i)), append(expected, fmt.Sprintf(`"offset":%d,`, i))
		body.WriteString(formatLine(requestIDs[i]))
	}
	expectLines(t, startServer(t, backend).sendRaw(linesHeader+formatChunkedBody(body.String())).readResponse(), expected...)
	expectRequestIDs(t, log, requestIDs...)
}

func TestLinesKeepOrderWhenTheLeaderReordersThem(t *testing.T) {
	log := servicetest.NewLog()
	var answered sync.Map
	// As on a leader, appends are delayed independently, and one waits for a pending predecessor.
	backend := service.Backend{RequestFinder: log, Appender: servicetest.AppenderFunc(func(request event.Append, deadline time.Time, callback service.AppendCallback) {
		done := make(chan struct{})
		answered.Store(request.RequestID, done)
		predecessorDone, hasPredecessor := answered.Load(request.After)
		time.AfterFunc(rand.N(2*time.Millisecond), func() {
			if hasPredecessor {
				<-predecessorDone.(chan struct{})
			}
			log.Append(request, deadline, callback)
			close(done)
		})
	})}
	var body strings.Builder
	var requestIDs, expected []string
	for i := range 200 {
		requestIDs, expected = append(requestIDs, fmt.Sprint(i)), append(expected, fmt.Sprintf(`"offset":%d,`, i))
		switch line := formatLine(requestIDs[i]); i % 20 {
		case 5:
			body.WriteString(line + formatLine(requestIDs[i-3]))
			expected = append(expected, `"duplicate":true`)
		case 10:
			body.WriteString(line + formatLine(`orphan","after_any":"absent`))
			expected = append(expected, "predecessor_missing")
		case 12:
			body.WriteString(formatLine(requestIDs[i] + `","after":"` + requestIDs[i-1]))
		case 15:
			body.WriteString(formatLine(requestIDs[i] + `","after":"0`))
		default:
			body.WriteString(line)
		}
	}
	expectLines(t, startServer(t, backend).sendRequest("POST", "/v1/appends", body.String()), expected...)
	expectRequestIDs(t, log, requestIDs...)
}

// The results exceed the socket buffers, and the client reads only after it has written.
func TestLinesBeyondTheResultLimitAreRefused(t *testing.T) {
	const lineCount = 3 * maxPipelinedLines
	padding, appendCount := strings.Repeat("x", maxResultLogBytes/maxPipelinedLines), 0
	backend := service.Backend{Appender: servicetest.AppenderFunc(func(_ event.Append, _ time.Time, callback service.AppendCallback) {
		if appendCount++; appendCount > maxPipelinedLines {
			padding = ""
		}
		callback(event.Receipt{}, problem.Errorf(problem.Overloaded, "%d %s", appendCount, padding))
	})}
	body := startServer(t, backend).sendRaw(linesHeader + formatChunkedBody(strings.Repeat(formatLine("a"), lineCount))).readResponse().readBody(200)
	if attemptedCount, refusedCount := strings.Count(body, `"overloaded"`), strings.Count(body, `"too_large"`); refusedCount == 0 || attemptedCount+refusedCount != lineCount {
		t.Fatalf("%d of %d lines were attempted and %d refused", attemptedCount, lineCount, refusedCount)
	}
}

func FuzzDecodeLines(f *testing.F) {
	f.Add([]byte(allFieldsLine + "\r\n" + formatLine("a")))
	f.Fuzz(func(t *testing.T, body []byte) {
		lines := lineReader{reader: bufio.NewReaderSize(bytes.NewReader(body), 16)}
		for line := lines.readLine(); line != nil; line = lines.readLine() {
			request, err := decodeLine(line, testDecoders)
			if failure, isProblem := errors.AsType[*problem.Error](err); isProblem && json.Valid(appendProblem(nil, 400, failure)) {
				continue
			}
			var reference struct {
				RequestID string `json:"request_id"`
				After     string
				Events    []struct {
					Data, Key []byte
					Headers   []struct {
						Name  *string
						Value []byte
					}
					ProducerTime *int64 `json:"producer_time_ms"`
				}
			}
			if err != nil || json.Unmarshal(line, &reference) != nil || reference.RequestID != request.RequestID || len(reference.Events) != request.EventCount {
				t.Fatalf("line %q became %+v, but encoding/json reads %+v; error %v", line, request, reference, err)
			}
		}
	})
}
