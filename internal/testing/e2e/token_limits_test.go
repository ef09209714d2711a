package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// forbiddenData is the data of each event that the limited tokens may not see.
const forbiddenData = "confidential"

// limitsCluster is a secure cluster with limited tokens. Its first events all have the key P1:
//
//	offset  request ID     topic     data
//	0       settle/inv-1   payments  forbiddenData
//	1       depot-7/first  scans     scan-1
//	2, 3    depot-7/mixed  scans, payments  scan-2, forbiddenData
//	4       depot-7/plain  none      forbiddenData
type limitsCluster struct {
	testCluster
	// These are the paths of token files.
	admin, depot, tracking string
}

func startLimitsCluster(t *testing.T) limitsCluster {
	c := limitsCluster{testCluster: startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 1, GatewayCount: 1, IsSecure: true}))}
	c.admin = c.GetClientSource().TokenFile
	c.depot = c.issueToken("create --name depot-7 --scope append --topics scans,returns --request-id-prefix depot-7/")
	c.tracking = c.issueToken("create --name tracking --scope read --topics scans --cursor-prefix tracking")
	newEvent := func(topic, data string) client.Event {
		return client.Event{Topic: topic, Key: []byte("P1"), Data: []byte(data)}
	}
	admin := c.connectWithToken("gateway-1", c.admin)
	appendEvents := func(requestID string, events ...client.Event) {
		_, err := admin.Append(newWaitContext(t), requestID, events...)
		requireNoError(t, err)
	}
	appendEvents("settle/inv-1", newEvent("payments", forbiddenData))
	appendEvents("depot-7/first", newEvent("scans", "scan-1"))
	appendEvents("depot-7/mixed", newEvent("scans", "scan-2"), newEvent("payments", forbiddenData))
	appendEvents("depot-7/plain", newEvent("", forbiddenData))
	return c
}

// expectHTTPS takes "METHOD PATH BODY". It also fails if the response has forbiddenData.
func (c limitsCluster) expectHTTPS(memberName, tokenPath, request string, expectedCode int, expectedText string, headerPairs ...string) string {
	c.t.Helper()
	response := c.sendHTTPS(memberName, request, tokenPath, headerPairs...)
	body, err := io.ReadAll(response.Body)
	if text := string(body); err != nil || response.StatusCode != expectedCode || !strings.Contains(text, expectedText) || strings.Contains(text, forbiddenData) {
		c.t.Errorf("%s %q on %s: got %d %s with the error %v, expected %d with %q", request, headerPairs, memberName, response.StatusCode, body, err, expectedCode, expectedText)
	}
	return string(body)
}

// expectNewEvents compares "REQUEST-ID WRITER" of the events that follow those of startLimitsCluster.
func (c limitsCluster) expectNewEvents(expected ...string) {
	c.t.Helper()
	page, err := c.connectWithToken("follower-1", c.admin).Read(newWaitContext(c.t), client.ReadRequest{From: 5, Consistency: client.ConsistencyLeader})
	requireNoError(c.t, err)
	var actual []string
	for _, record := range page.Records {
		actual = append(actual, record.RequestID+" "+record.Writer)
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		c.t.Errorf("the log has %q, expected %q", actual, expected)
	}
}

func expectError(t *testing.T, subject string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("%s: got %v, expected %v", subject, err, expected)
	}
}

func TestLimitedTokenAppendsOnlyItsTopicsAndRequestIDs(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	var expectedEvents []string
	expectStored := func(suffix string) (requestID string) {
		expectedEvents = append(expectedEvents, "depot-7/"+suffix+" depot-7")
		return "depot-7/" + suffix
	}
	for _, member := range []string{"gateway-1", "voter-1"} {
		depot := c.connectWithToken(member, c.depot)
		for _, refused := range [][2]string{{"settle/inv-9", "scans"}, {"depot-70/a", "scans"}, {"depot-7/a", "payments"}, {"depot-7/a", "events"}} {
			requestID, topic := refused[0], refused[1]
			// An unknown header field takes a request off the fast path.
			for _, field := range []string{"Accept", "X-Unknown"} {
				c.expectHTTPS(member, c.depot, "POST /v1/events?topic="+topic+" a", http.StatusForbidden, `"outcome":"refused"`, "Idempotency-Key", requestID, field, "a")
			}
			_, err := depot.Append(t.Context(), requestID, client.Event{Topic: "returns"}, client.Event{Topic: topic})
			expectError(t, fmt.Sprint(refused), err, client.ErrForbidden)
			c.expectCommand(c.depot, "append a --topic "+topic+" --request-id "+requestID, 1, `the token "depot-7" is limited to`)
		}
		c.expectHTTPS(member, c.depot, "POST /v1/events a", http.StatusForbidden, "has no topic", "Idempotency-Key", "depot-7/a")
		for _, field := range []string{"Accept", "X-Unknown"} {
			c.expectHTTPS(member, c.depot, "POST /v1/events?topic=scans a", http.StatusCreated, "", "Idempotency-Key", expectStored(member+field), field, "a")
		}
		_, err := depot.Append(newWaitContext(t), expectStored(member), client.Event{Topic: "returns"})
		requireNoError(t, err)

		upload, lines := "POST /v1/appends ", [][4]string{
			{expectStored(member + "/line-1"), "", "scans", `"offset"`},
			{"settle/inv-1", "", "scans", `"forbidden"`},
			{"depot-7/a", `"after":"settle/inv-1",`, "scans", `"predecessor_missing"`},
			{"depot-7/a", "", "payments", `"forbidden"`},
			{expectStored(member + "/line-5"), "", "returns", `"offset"`},
		}
		for _, line := range lines {
			upload += fmt.Sprintf(`{"request_id":%q,%s"events":[{"topic":%q,"data":""}]}`+"\n", line[0], line[1], line[2])
		}
		for index, result := range strings.SplitN(c.expectHTTPS(member, c.depot, upload, http.StatusOK, ""), "\n", len(lines)) {
			requireNoError(t, checkContains(result, lines[index][3]))
		}
	}
	// A resend under another token is a duplicate, and does not change the writer.
	c.expectHTTPS("gateway-1", c.admin, "POST /v1/events?topic=scans a", http.StatusOK, `"duplicate":true`, "Idempotency-Key", "depot-7/voter-1Accept")
	c.expectNewEvents(expectedEvents...)
	c.expectCommand(c.depot, "append a --topic scans --json", 0, `"depot-7/`)
	c.expectCommand(c.tracking, "read --topic scans --format jsonl", 0, `"writer":"depot-7"`)
	c.expectHTTPS("follower-1", c.tracking, "GET /v1/events?topic=scans", http.StatusOK, `"writer":"depot-7"`)
}

func TestLimitedTokenReadsOnlyItsTopics(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	const since = "2020-01-01T00:00:00Z"
	until := time.Now().UTC().Format(time.RFC3339Nano)
	for _, member := range c.ListMembers().ListNames() {
		for _, query := range []string{"events?from=0", "events?limit=1&from=2", "events?key=P1", "events?key_prefix=P", "events?since=" + since,
			"tail?until=" + until, "tail?key=P1&since=" + since + "&until=" + until} {
			request := "GET /v1/" + query + "&encoding=text"
			c.expectHTTPS(member, c.tracking, request+"&topic=scans", http.StatusOK, "scan-2")
			for _, parameter := range []string{"", "&topic=events", "&topic=payments", "&topic=payments&partition=0/1"} {
				c.expectHTTPS(member, c.tracking, request+parameter, http.StatusForbidden, "limited to the topics")
			}
		}
		for _, path := range []string{"events/0", "events/3", "events/4", "requests/settle/inv-1", "requests/depot-7/mixed", "requests/depot-7/plain", "topics/payments"} {
			c.expectHTTPS(member, c.tracking, "GET /v1/"+path, http.StatusForbidden, "limited to")
		}
		c.expectHTTPS(member, c.tracking, "GET /v1/events/2", http.StatusOK, "scan-2")
		c.expectHTTPS(member, c.tracking, "GET /v1/events/5", http.StatusNotFound, "")
		c.expectHTTPS(member, c.depot, "GET /v1/requests/depot-7/first", http.StatusOK, `"offset":1`)
		c.expectHTTPS(member, c.depot, "GET /v1/requests/depot-7/absent", http.StatusNotFound, "")
		c.expectHTTPS(member, c.depot, "GET /v1/requests/depot-8/absent", http.StatusForbidden, "limited to request IDs")
		checkNativeReadLimits(t, c.connectWithToken(member, c.tracking), c.connectWithToken(member, c.depot))
	}
	for _, command := range []string{"read", "read --key P1", "read --since " + since, "tail --since " + since + " --until " + until,
		"tail --cursor tracking --since " + since + " --until " + until} {
		c.expectCommand(c.tracking, command, 1, `limited to the topics ["scans"]`)
		if output := c.expectCommand(c.tracking, command+" --topic scans", 0, ""); output != "scan-1\nscan-2\n" {
			t.Errorf("%s printed %q", command, output)
		}
	}
	c.expectCommand(c.tracking, "read --limit 1", 1, "limited to topics")
	c.expectCommand(c.tracking, "cursors set tracking end", 0, "offset 5")
	if output := c.expectCommand(c.tracking, "topics", 0, "scans"); strings.Contains(output, "payments") {
		t.Errorf("topics printed %q", output)
	}
}

func checkNativeReadLimits(t *testing.T, tracking, depot *client.Client) {
	ctx := newWaitContext(t)
	for _, filter := range []client.Filter{{}, {Key: []byte("P1")}, {Topic: "events"}, {Topic: "payments"}} {
		for _, limit := range []int{1, 10} {
			_, err := tracking.Read(ctx, client.ReadRequest{Limit: limit, Filter: filter, Consistency: client.ConsistencyLeader})
			expectError(t, fmt.Sprintf("a read of %d with %+v", limit, filter), err, client.ErrForbidden)
		}
		for _, err := range tracking.TailFiltered(ctx, 0, filter) {
			expectError(t, fmt.Sprintf("a tail with %+v", filter), err, client.ErrForbidden)
			break
		}
	}
	for requestID, expected := range map[string]error{"depot-7/first": nil, "depot-7/absent": client.ErrNotFound, "depot-7/mixed": client.ErrForbidden, "settle/inv-1": client.ErrForbidden} {
		for _, connected := range []*client.Client{tracking, depot} {
			_, err := connected.FindRequest(ctx, requestID)
			expectError(t, requestID, err, expected)
		}
	}
}

// On each new connection, the Go client reads its last batch and looks up its last append.
func TestLimitedClientsReconnectAndKeepTheirLimitsThroughARotation(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	depot, tracking := c.connectWithToken("gateway-1", c.depot), c.connectWithToken("gateway-1", c.tracking)
	checkLimits := func(requestID string) {
		ctx := newWaitContext(t)
		receipt, err := depot.Append(ctx, requestID, client.Event{Topic: "scans"})
		requireNoError(t, err)
		if page, err := tracking.Read(ctx, client.ReadRequest{From: receipt.Offset, Filter: client.Filter{Topic: "scans"}}); err != nil || len(page.Records) != 1 {
			t.Fatalf("the read of %s returned %+v and %v", requestID, page, err)
		}
		_, err = depot.Append(ctx, "settle/inv-9", client.Event{Topic: "scans"})
		expectError(t, "another service's request ID", err, client.ErrForbidden)
		checkNativeReadLimits(t, tracking, depot)
	}
	checkLimits("depot-7/before")
	rotate := func(step string) {
		c.runCommand(strings.Fields("credentials rotate " + step)...)
		c.reloadCredentials(c.ListMembers().ListNames()...)
	}
	rotate("prepare --only token")
	rotate("activate")
	c.runCommand("token", "renew", "depot-7", "--output", c.depot)
	c.runCommand("token", "renew", "tracking", "--output", c.tracking)
	rotate("finish")
	checkLimits("depot-7/after")
	if list := c.runCommand("token", "list"); strings.Count(list, "topics=returns,scans request-id-prefix=depot-7/\n") != 2 {
		t.Errorf("expected the depot's limits twice in:\n%s", list)
	}
	c.expectCommand(c.admin, "token list --json", 0, `"cursor_prefix":"tracking"`)
}

func TestTokenCreateRefusesInvalidLimits(t *testing.T) {
	t.Parallel()
	c := startLimitsCluster(t)
	longTopics := ""
	for index := range 8 {
		longTopics += fmt.Sprint(" --topics ", strings.Repeat("a", 200), index)
	}
	for flags, expected := range map[string]string{
		"--topics=": "--topics is empty", "--topics a/b": `topic is "a/b"`, "--topics events": "the whole log", longTopics: "the limit is 2048",
		"--request-id-prefix=": "--request-id-prefix has 0 bytes", "--cursor-prefix=": "--cursor-prefix has 0 bytes", "--scope admin --topics a": "permits everything",
		"--max-rate 0": "take 1 to", "--max-bytes-rate 0B": "take 1 to", "--max-bytes-rate fast": "use a size", "--max-rate 5": "limit only appends",
	} {
		c.expectCommand(c.admin, "token create --name a --scope read "+flags, 1, expected)
	}
}
