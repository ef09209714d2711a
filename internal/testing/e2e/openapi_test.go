package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

func init() {
	// Each body of JSON Lines in this test has one line.
	openapi3filter.RegisterBodyDecoder("application/x-ndjson", openapi3filter.JSONBodyDecoder)
	openapi3filter.RegisterBodyDecoder("text/event-stream", openapi3filter.PlainBodyDecoder)
}

// openAPIChecker validates requests to a secure cluster, and their responses, against docs/openapi.yaml.
type openAPIChecker struct {
	cluster             testCluster
	document            *openapi3.T
	router              routers.Router
	succeededOperations map[*openapi3.Operation]bool
}

func newOpenAPIChecker(t *testing.T) *openAPIChecker {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	requireNoError(t, err)
	requireNoError(t, document.Validate(t.Context()))
	// Clients must accept new fields, but this server must send no undocumented one.
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	document.Servers = nil
	router, err := legacy.NewRouter(document)
	requireNoError(t, err)
	return &openAPIChecker{startSecureCluster(t), document, router, map[*openapi3.Operation]bool{}}
}

// checkExchange returns the body of the response.
func (c *openAPIChecker) checkExchange(memberName, methodAndPath, body string, expectedCode int) string {
	t := c.cluster.t
	t.Helper()
	ctx := newWaitContext(t)
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(ctx, method, c.cluster.GetMember(memberName).HTTPURL+path, strings.NewReader(body))
	requireNoError(t, err)
	route, pathParameters, err := c.router.FindRoute(request)
	requireNoError(t, err)
	if body != "" {
		for contentType := range route.Operation.RequestBody.Value.Content {
			request.Header.Set("Content-Type", contentType)
		}
	}
	token, err := credentials.ReadTokenFile(c.cluster.GetClientSource().TokenFile)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Idempotency-Key", "a")
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: options}
	requireNoError(t, openapi3filter.ValidateRequest(ctx, input))

	response, err := (&http.Transport{TLSClientConfig: c.cluster.loadTLSConfig(), DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	// A member may resend a first attempt, which then is a duplicate.
	if method == http.MethodPost && expectedCode == http.StatusCreated && response.StatusCode == http.StatusOK {
		expectedCode = http.StatusOK
	}
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: options}
	if err := openapi3filter.ValidateResponse(ctx, output.SetBodyBytes(content)); err != nil || response.StatusCode != expectedCode {
		t.Fatalf("%s on %s returned %d and %.2000s, expected %d; validation error: %.2000v", methodAndPath, memberName, response.StatusCode, content, expectedCode, err)
	}
	if expectedCode < http.StatusBadRequest {
		c.succeededOperations[route.Operation] = true
	}
	return string(content)
}

func TestOpenAPIDescribesARunningCluster(t *testing.T) {
	t.Parallel()
	checker := newOpenAPIChecker(t)
	for _, exchange := range []struct {
		methodAndPath, body string
		expectedCode        int
	}{
		{"GET /v1/events", "", 200},
		{"GET /v1/cursors", "", 200},
		{"PUT /v1/topics/scans", `{"partition_count": 4}`, 201},
		{"PUT /v1/topics/scans", `{"partition_count": 4}`, 200},
		{"PUT /v1/topics/scans", `{"partition_count": 5}`, 412},
		{"GET /v1/topics/scans", "", 200},
		{"GET /v1/topics", "", 200},
		{"PUT /v1/topics/payments", `{"versioned": true}`, 201},
		{"GET /v1/events?topic=payments&key=p1&last=1", "", 200},
		{"POST /v1/writers/billing", "", 200},
		{"GET /v1/writers", "", 200},
		{"DELETE /v1/writers/billing", "", 204},
		{"GET /v1/events/0", "", 404},
		{"POST /v1/events?topic=scans&key=DE123456&header=a=b&header=c=d&producer_time_ms=1", "text", 201},
		{"POST /v1/events?topic=scans&key=DE123456&header=a=b&header=c=d&producer_time_ms=1", "text", 200},
		{"POST /v1/events", "other", 422},
		{"POST /v1/appends", `{"request_id": "b", "after_any": "a", "events": [{"topic": "scans", "producer_partition": 1, "data_json": {"a": [null]}, "key_text": "k"}, {"data_json": null}, {"data": null, "key": ""},` +
			`{"data_text": "", "producer_time_ms": 0}, {"data_base64": "/w==", "key_base64": "/w==", "headers": [{"name": "a", "value_base64": "/w=="}, {"name": "b", "value": null}]}]}`, 200},
		{"POST /v1/appends", `{"request_id": "b", "events": [{"data_text": "conflict"}]}`, 200},
		{"GET /v1/requests/b", "", 200},
		{"GET /v1/events/5?wait=1s&consistency=leader&min_end_offset=6", "", 200},
		{"GET /v1/events?topic=scans&key=DE123456&header=a&partition=0/1&limit=1", "", 200},
		{"GET /v1/events?since=2100-01-01T00:00:00Z", "", 200},
		{"PUT /v1/cursors/billing?if_version=0", `{"next_offset": 1, "owner": "billing"}`, 200},
		{"GET /v1/cursors/billing", "", 200},
		{"GET /v1/cursors?prefix=b", "", 200},
		{"DELETE /v1/cursors/other?if_version=any", "", 204},
		{"DELETE /v1/cursors/other", "", 428},
		{"GET /debug/pprof/heap?gc=1", "", 200},
		{"GET /assets/style.css", "", 200},
	} {
		checker.checkExchange("gateway-1", exchange.methodAndPath, exchange.body, exchange.expectedCode)
	}
	for _, encoding := range []string{"base64", "text", "json"} {
		query := "?encoding=" + encoding + "&until=" + time.Now().UTC().Format(time.RFC3339Nano)
		checker.checkExchange("follower-1", "GET /v1/events"+query, "", 200)
		eventCount := 0
		for line := range strings.Lines(checker.checkExchange("follower-1", "GET /v1/tail"+query, "", 200)) {
			if strings.HasPrefix(line, `data: {"offset"`) {
				var decoded any
				requireNoError(t, json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &decoded))
				requireNoError(t, checker.document.Components.Schemas["Event"].Value.VisitJSON(decoded))
				eventCount++
			}
		}
		if eventCount != 6 {
			t.Errorf("the tail with %s has %d events, expected 6", query, eventCount)
		}
	}
	for _, name := range checker.cluster.ListMembers().ListNames() {
		for _, path := range []string{"/v1/status", "/v1/replicas", "/v1/members", "/v1/elections", "/v1/usage", "/healthz", "/metrics", "/"} {
			checker.checkExchange(name, "GET "+path, "", 200)
		}
	}
	leader, _ := checker.cluster.findLeader()
	checker.checkExchange(leader, "GET /readyz", "", 200)
	checker.cluster.waitForStatus(hasAllAssignments, leader)
	checker.checkExchange(leader, "PUT /v1/config/leader-zones", `{"value": "a,b"}`, 200)
	checker.checkExchange("gateway-1", "PUT /v1/config/leader-zones", `{"value": "a"}`, 400)
	checker.checkExchange(leader, "POST /v1/trim", `{"before_time": "2020-01-01T00:00:00Z", "dry_run": true}`, 200)
	checker.checkExchange(leader, "POST /v1/trim", `{"before_offset": 6, "pass_cursors": ["billing"]}`, 200)
	checker.checkExchange("gateway-1", "GET /v1/events/0", "", 410)
	checker.checkExchange("gateway-1", "GET /v1/config", "", 200)
	checker.checkExchange("voter-2", "PUT /v1/voters/0", `{"if_generation": 0}`, 200)
	checker.checkExchange(leader, "PUT /v1/voters/1", `{"if_generation": 7, "address": "127.0.0.1:1"}`, 412)
	checker.checkExchange("voter-2", "PUT /v1/voters/0", `{"if_generation": 0, "zone": "b"}`, 202)
	for path, item := range checker.document.Paths.Map() {
		for method, operation := range item.Operations() {
			if !checker.succeededOperations[operation] {
				t.Errorf("the test has no successful %s %s", method, path)
			}
		}
	}
}
