package e2e

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/localcluster"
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
