package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

var httpClient = &http.Client{Timeout: waitTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// httpReply has the fields of a receipt and of a problem.
type httpReply struct {
	StatusCode    int `json:"-"`
	Offset        uint64
	Duplicate     bool
	Code, Outcome string
	Detail        string
}

func sendHTTP(t testing.TB, method, url, requestID, body string) httpReply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	if requestID != "" {
		request.Header.Set("Idempotency-Key", requestID)
	}
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	reply := httpReply{StatusCode: response.StatusCode}
	requireNoError(t, json.NewDecoder(response.Body).Decode(&reply))
	return reply
}

// postEvent makes exactly one attempt, whose data is requestID.
func postEvent(t testing.TB, member localcluster.Member, requestID string) httpReply {
	t.Helper()
	return sendHTTP(t, http.MethodPost, member.HTTPURL+"/v1/events", requestID, requestID)
}

func requireStatusCode(t testing.TB, reply httpReply, expected int) {
	t.Helper()
	if reply.StatusCode != expected {
		t.Fatalf("reply = %+v, expected status code %d", reply, expected)
	}
}

// requireHTTPText reads the response until it has seen expected, so it also suits streams.
func requireHTTPText(t *testing.T, method, url, body string, expectedCode int, expected string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	text := ""
	for lines := bufio.NewScanner(response.Body); !strings.Contains(text, expected) && lines.Scan(); {
		text += lines.Text() + "\n"
	}
	if response.StatusCode != expectedCode || !strings.Contains(text, expected) {
		t.Fatalf("%s %s returned %d and %q, expected %d and %q", method, url, response.StatusCode, text, expectedCode, expected)
	}
}

// waitForBody polls url until its body contains every expected string.
func waitForBody(t testing.TB, url string, expected ...string) {
	t.Helper()
	waitUntil(t, func() error {
		response, err := httpClient.Get(url)
		requireNoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		return checkContains(string(content), expected...)
	})
}

func checkContains(text string, expected ...string) error {
	for _, substring := range expected {
		if !strings.Contains(text, substring) {
			return fmt.Errorf("expected %q in:\n%s", substring, text)
		}
	}
	return nil
}
