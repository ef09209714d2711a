package httpapi

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func formatPostWithQuery(query, extraFields string) string {
	return strings.Replace(formatPost("a", extraFields), simpleRequestEnd, "?"+query+simpleRequestEnd, 1)
}

func TestEventParametersOnBothRequestPaths(t *testing.T) {
	const query = "topic=scans&key=DE123456&header=a=b=%C3%A9&header=a=%FF&producer_time_ms=5"
	if _, err := parseSimpleRequest([]byte(formatPostWithQuery(query, ""))); err != nil {
		t.Fatal(err)
	}
	for _, extraFields := range []string{"", "X-Unknown: 1\r\n"} {
		server := startServer(t, servicetest.NewLog().NewBackend())
		for invalid, detail := range map[string]string{
			"topic=": "topic is", "header=a": "NAME=VALUE", "header=%FF=a": "UTF-8", "key=a&key=b": "2 times", "kye=a": "unknown", "key=%": "malformed", "producer_time_ms=-1": "epoch",
		} {
			server.sendRaw(formatPostWithQuery(invalid, extraFields)).readResponse().expectProblem(400, problem.InvalidRequest, detail)
		}
		server.sendRaw(formatPostWithQuery(query, extraFields)).readResponse().expectBody(201, `{"offset":0,"duplicate":false}`)
		server.getTarget("/v1/events?encoding=json").expectBody(200, `{"events":[{"offset":0,"request_id":"a","timestamp":"2027-01-01T00:00:00.000000000Z","topic":"scans",`+
			`"data_text":"data","key_text":"DE123456","headers":[{"name":"a","value_text":"b=é"},{"name":"a","value_base64":"/w=="}],"producer_time_ms":5}],"next_offset":1,"end_offset":1}`)
		server.getTarget("/v1/events?encoding=utf8").expectProblem(400, problem.InvalidRequest, "json, text or base64")
		server.getTarget("/v1/tail?encoding=").expectProblem(400, problem.InvalidRequest, "json, text or base64")
	}
}
