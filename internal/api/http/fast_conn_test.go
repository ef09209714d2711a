package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func formatPost(requestID, extraFields string) string {
	return fmt.Sprintf("%sHost: localhost\r\nIdempotency-Key: %s\r\n%sContent-Length: 4\r\n\r\ndata", simpleRequestStart+simpleRequestEnd+"\r\n", requestID, extraFields)
}

func TestPipelinedRequestsSurviveTheChangeToNetHTTP(t *testing.T) {
	for _, fragmentBytes := range []int{1, 50, 1 << 10} {
		log := servicetest.NewLog()
		conn := startServer(t, log.NewBackend()).sendRaw("")
		requests := formatPost("a", "") + formatPost("a", "") + "GET /v1/events/0 HTTP/1.1\r\nHost: localhost\r\n\r\n" + formatPost("b", "")
		for fragment := range slices.Chunk([]byte(requests), fragmentBytes) {
			conn.writeText(string(fragment))
		}
		conn.readResponse().expectBody(201, `{"offset":0,"duplicate":false}`)
		conn.readResponse().expectBody(200, `{"offset":0,"duplicate":true}`)
		conn.readResponse().expectBody(200, "data")
		conn.readResponse().expectBody(201, `{"offset":1,"duplicate":false}`)
		expectRequestIDs(t, log, "a", "b")
	}
}

func TestLineEndAfterABodyIsSkipped(t *testing.T) {
	for _, extraFields := range []string{"X-Unknown: 1\r\n", ""} {
		conn := startServer(t, servicetest.NewLog().NewBackend()).sendRaw("")
		for offset, requestID := range []string{"a", "b"} {
			conn.writeText(formatPost(requestID, extraFields) + "\r\n")
			conn.readResponse().expectBody(201, fmt.Sprintf(`{"offset":%d,"duplicate":false}`, offset))
		}
	}
}

func TestSimpleRequestsGetTheResponsesOfNetHTTP(t *testing.T) {
	backend := servicetest.NewLog().NewBackend()
	backend.Appender = servicetest.AppenderFunc(func(request event.Append, _ time.Time, callback service.AppendCallback) {
		if code := problem.Code(request.RequestID); statusCodes[code] != 0 {
			callback(event.Receipt{}, problem.Errorf(code, "detail"))
		} else {
			callback(event.Receipt{Offset: 7, Duplicate: code == "duplicate"}, nil)
		}
	})
	server := startServer(t, backend)
	simpleConn, generalConn := server.sendRaw(""), server.sendRaw("")
	for _, code := range append(slices.Collect(maps.Keys(statusCodes)), "stored", "duplicate") {
		if code == problem.Unauthenticated {
			continue // No Appender returns it; net/http answers every request with a bad token.
		}
		simpleConn.writeText(formatPost(string(code), ""))
		generalConn.writeText(formatPost(string(code), "X-Unknown: 1\r\n"))
		simple, general := simpleConn.readResponse(), generalConn.readResponse()
		if _, err := http.ParseTime(simple.Header.Get("Date")); err != nil {
			t.Error(err)
		}
		simple.Header["Date"] = general.Header["Date"]
		if body, expected := simple.readBody(general.StatusCode), general.readBody(general.StatusCode); body != expected || !maps.EqualFunc(simple.Header, general.Header, slices.Equal) {
			t.Errorf("%s: the response is %v %q, expected %v %q", code, simple.Header, body, general.Header, expected)
		}
	}
}

func FuzzSimpleRequestAgreesWithNetHTTP(f *testing.F) {
	for _, fields := range []string{
		"", "authorization:  Bearer x \r\nConnection: Keep-Alive\r\n", "Content-Length: 5\r\n", "Content-Length:\r\n", "Transfer-Encoding: chunked\r\n",
		" folded\r\n", "Accept: a\nHost: b\r\n", "Host : b\r\n", "Connection: close\r\n", "Idempotency-Key: b\r\n",
	} {
		f.Add([]byte(formatPost("a", fields) + "GET"))
	}
	for _, suffix := range []string{"?", "?key=a%20b+c&header=x=y", "?a b", "/7", "?a#b"} {
		f.Add([]byte(strings.Replace(formatPost("a", ""), simpleRequestEnd, suffix+simpleRequestEnd, 1)))
	}
	f.Fuzz(func(t *testing.T, received []byte) {
		simple, err := parseSimpleRequest(received)
		if err != nil {
			return
		}
		if _, err := parseSimpleRequest(received[:simple.byteCount-1]); !errors.Is(err, errIncomplete) {
			t.Fatalf("a prefix gave error %v", err)
		}
		reader := bufio.NewReader(bytes.NewReader(received))
		general, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(general.Body)
		remainder, _ := io.ReadAll(reader)
		if err != nil || general.Close || !bytes.Equal(body, simple.body) || !bytes.Equal(remainder, received[simple.byteCount:]) || general.Host != string(simple.host) ||
			general.URL.Path != "/v1/events" || general.URL.RawQuery != string(simple.rawQuery) ||
			!slices.Equal(general.Header[idempotencyKeyHeader], []string{string(simple.idempotencyKey)}) || general.Header.Get("Authorization") != string(simple.authorization) {
			t.Fatalf("the request is %+v, and net/http read %+v with error %v", simple, general, err)
		}
	})
}
