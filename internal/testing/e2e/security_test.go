package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/uplink"
)

func TestScopesLimitEveryAPI(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	tokens := map[string]string{"none": "", "append": cluster.createToken("append"), "read": cluster.createToken("read"), "admin": cluster.GetClientSource().TokenFile}
	for permitted, requests := range map[string][]string{
		"none append read admin": {"GET /", "GET /healthz", "GET /readyz"},
		"append read admin":      {"GET /v1/status", "GET /v1/members", "GET /v1/elections", "GET /v1/replicas", "GET /metrics", "GET /v1/requests/id"},
		"append admin":           {"POST /v1/events", "POST /v1/appends"},
		"read admin":             {"GET /v1/events", "HEAD /v1/events/0", "GET /v1/tail", "GET /v1/cursors", "GET /v1/cursors/a", "PUT /v1/cursors/a", "DELETE /v1/cursors/a"},
		"admin":                  {"GET /debug/pprof/"},
	} {
		for _, request := range requests {
			for scope, tokenPath := range tokens {
				code := cluster.sendHTTPS("gateway-1", request, tokenPath, "Idempotency-Key", "id").StatusCode
				isPermitted := strings.Contains(permitted, scope)
				if (code == http.StatusUnauthorized) != (!isPermitted && scope == "none") || (code == http.StatusForbidden) != (!isPermitted && scope != "none") || code >= 500 {
					t.Errorf("%s with the scope %s has status %d; it is for: %s", request, scope, code, permitted)
				}
			}
		}
	}
	if code := cluster.sendHTTPS("gateway-1", "POST /v1/events", tokens["admin"], "Idempotency-Key", "id", "Origin", "https://example.com").StatusCode; code != http.StatusForbidden {
		t.Errorf("a foreign origin has status %d", code)
	}

	cluster.runCommand("append", "--token-file", tokens["append"], "stored")
	cluster.startCommand("append", "--token-file", tokens["read"], "refused").waitForExit(1, "needs the scope append")
	cluster.startCommand("read", "--token-file", tokens["append"]).waitForExit(1, "needs the scope read")
	cluster.startCommand("read", "--token-file", cluster.createToken("monitor")).waitForExit(1, "needs the scope read")
	cluster.startCommand("tail", "--token-file", tokens["read"], "--cursor", "billing").waitForOutput("stored")
	for _, arguments := range [][]string{{"token", "list"}, {"token", "revoke", "append"}, {"transfer-leader"}} {
		cluster.startCommand(append(arguments, "--token-file", tokens["read"])...).waitForExit(1, "needs the scope admin")
	}
	cluster.startCommand("status", "--servers", cluster.GetMember("voter-1").Address).waitForExit(1, "--credentials")

	public := cluster.runCommand("status", "--json") + cluster.runCommand("members") + cluster.runCommand("elections") + cluster.runCommand("token", "list", "--json")
	for _, listed := range cluster.ListMembers() {
		for _, path := range []string{cluster.ManifestPath(), listed.LogFile, fmt.Sprintf("/proc/%d/cmdline", listed.PID)} {
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			public += string(content)
		}
	}
	if strings.Contains(public, "qlt_") || strings.Contains(public, "KEY-----") {
		t.Errorf("a secret is in a log, the manifest, a command line or a status:\n%s", public)
	}
}

func TestRevocationEndsStreamsAndSurvivesRestartsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	names, tokenPath := cluster.ListMembers().ListNames(), cluster.createToken("read")
	cluster.runCommand("append", "first")
	tail, stream := cluster.startCommand("tail", "--from", "0", "--token-file", tokenPath), cluster.sendHTTPS("follower-1", "GET /v1/tail", tokenPath)
	tail.waitForOutput("first")
	checkRejection := func(name string) error {
		_, err := cluster.connectWithToken(name, tokenPath).GetStatus(t.Context(), "")
		if !errors.Is(err, client.ErrUnauthenticated) {
			return errors.Join(fmt.Errorf("%s did not reject the token", name), err)
		}
		return nil
	}

	cluster.runCommand("token", "revoke", "read")
	tail.waitForExit(1, "is revoked")
	if _, err := io.ReadAll(stream.Body); errors.Is(err, context.DeadlineExceeded) {
		t.Error("the HTTP tail stayed open")
	}
	for _, name := range names {
		waitUntil(t, func() error { return checkRejection(name) })
	}
	for _, voter := range cluster.ListMembers().FilterByRole(service.RoleVoter) {
		waitUntil(t, func() error {
			_, err := os.Stat(voter.DataDirectory + "/revoked-tokens")
			return err
		})
	}

	requireNoError(t, errors.Join(cluster.Kill(names...), cluster.Restart("gateway-1")))
	waitUntil(t, func() error {
		_, err := cluster.connectWithToken("gateway-1", tokenPath).GetStatus(t.Context(), "")
		if err == nil {
			t.Fatal("a gateway that has reached no voter showed its status to the revoked token")
		} else if strings.Contains(err.Error(), "has reached no majority of voters") {
			return nil
		}
		return err
	})
	requireNoError(t, cluster.Kill("gateway-1"))
	for _, restarted := range [][]string{{"voter-1", "gateway-1"}, names} {
		requireNoError(t, cluster.Restart(restarted...))
		for _, name := range slices.Backward(restarted) {
			waitUntil(t, func() error {
				_, err := cluster.connectWithToken(name, tokenPath).Read(t.Context(), client.ReadRequest{})
				if !errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrUnauthenticated) {
					t.Fatalf("%s answered a read with the revoked token with %v", name, err)
				}
				if err = checkRejection(name); err != nil && !errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrNoQuorum) {
					t.Fatal(err)
				}
				return err
			})
		}
		if len(restarted) < len(names) {
			cluster.startCommand("status").waitForExit(3, "No quorum")
		}
	}
	cluster.waitUntilReady()
	cluster.runCommand("append", "second")

	// The only voter with the list answers after a wiped voter could have used its own empty one.
	requireNoError(t, errors.Join(cluster.Kill("voter-3"), cluster.Pause("voter-1"), cluster.Wipe("voter-2")))
	resumed := make(chan error, 1)
	time.AfterFunc(time.Second, func() { resumed <- cluster.Resume("voter-1") })
	waitUntil(t, func() error {
		err := checkRejection("voter-2")
		if err != nil && !errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrNoQuorum) {
			t.Fatal(err)
		}
		return err
	})
	requireNoError(t, <-resumed)
}

func TestWipedVoterWithoutPeersShowsItsStatusOnlyToTheKeyHolder(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	tokenPath := cluster.createToken("read")
	cluster.runCommand("token", "revoke", "read")
	requireNoError(t, errors.Join(cluster.Kill(cluster.ListMembers().ListNames()...), cluster.Wipe("voter-1"), cluster.Restart("gateway-1")))
	for _, name := range []string{"voter-1", "gateway-1"} {
		waitUntil(t, func() error {
			_, err := cluster.connectWithToken(name, tokenPath).GetStatus(t.Context(), "")
			if err == nil {
				t.Fatalf("%s showed its status to the revoked token", name)
			} else if strings.Contains(err.Error(), "has reached no majority of voters") {
				return nil
			}
			return err
		})
	}
	for request, expected := range map[string]string{
		"GET /v1/status":   `{"name":"voter-1","role":"voter","state":"recovering","version":"","leader":null,"term":0,"end_offset":0,"start_offset":0,"has_quorum":false,"waiting_for":["voter-2","voter-3"],"ready":false,"cluster_id":"","warnings":["` + service.ReducedStatusWarning + `"]}`,
		"GET /v1/members":  `{"members":[{"name":"voter-1","role":"voter","state":"alive","phi":null,"address":"","http_url":""}]}`,
		"GET /v1/replicas": `"status":503`,
		"GET /metrics":     `"status":503`,
	} {
		if body, err := io.ReadAll(cluster.sendHTTPS("voter-1", request, tokenPath).Body); err != nil || !strings.Contains(string(body), expected) {
			t.Errorf("%s returned %s and error %v, expected %s", request, body, err, expected)
		}
		if statusCode := cluster.sendHTTPS("voter-1", request, "").StatusCode; statusCode != http.StatusUnauthorized {
			t.Errorf("%s without a token returned status %d, expected 401", request, statusCode)
		}
	}
	cluster.startCommand("status").waitForExit(3, "No quorum")
	cluster.startCommand("recover").waitForExit(0, "start or reconnect voter-2, voter-3")
	cluster.startCommand("status", "--token-file", tokenPath).waitForExit(1, "has reached no majority of voters")
}

func TestGatewayCredentialsWriteNoTokenOrArchiveState(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	loaded, err := credentials.LoadMember(authority.GetMemberDirectory(cluster.config.GetAuthorityDirectory(), "gateway-1"), service.RoleGateway, "gateway-1")
	requireNoError(t, err)
	status, err := cluster.WaitForLeader(newWaitContext(t))
	requireNoError(t, err)
	identity := &transport.Identity{Name: "gateway-1", Security: transport.Security{Member: loaded}}
	clusterID, err := event.ParseClusterID(status.ClusterID)
	requireNoError(t, errors.Join(err, identity.AdoptClusterID(clusterID)))
	gateway := uplink.NewClient(uplink.ClientConfig{
		Dialer: transport.Dialer{Identity: identity},
		Logger: slog.New(slog.DiscardHandler),
	})
	gateway.SuggestVoters(status.Assignments, nil, true)
	defer member.StartComponent(gateway.Run)()
	state := logstate.NewClient(gateway)
	for _, key := range []string{"token/0000000000000000", "archive/manifest"} {
		waitUntil(t, func() error { return state.PutState(t.Context(), "kafka/test", []byte{1}) })
		if err := state.PutState(t.Context(), key, []byte{1}); err == nil || !strings.Contains(err.Error(), "only a voter") {
			t.Errorf("writing %s has error %v", key, err)
		}
		if _, err := state.GetEntry(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("reading %s has error %v, expected not_found", key, err)
		}
	}
}

func TestInitServeAndExpiryWarning(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), reserveBasePort(t, 2)
	voterAddress := fmt.Sprint("127.0.0.1:", basePort)
	startCommand := func(arguments ...string) *testProcess {
		return startProcess(t, append([]string{"quorlog"}, arguments...), "GORACE=atexit_sleep_ms=0", "QUORLOG_DIR="+directory)
	}
	startCommand("init", "--voters", "../a").waitForExit(1, "a name in --voters")
	startCommand("init", "--voters", "a="+voterAddress, "--valid-for", time.Hour.String()).waitForExit(0, "1 member")
	startCommand("init", "--voters", "a").waitForExit(1, "is not empty")
	startCommand("credentials", "issue", "--gateways", "a").waitForExit(1, "already a voter")
	startCommand("credentials", "issue", "--gateways", "g").waitForExit(0, "1 member")
	startCommand("credentials", "rotate", "finish").waitForExit(1, `expected "prepare"`)

	serveVoter := []string{"serve", "--role", "voter", "--name", "a", "--listen", voterAddress, "--voters", "a=" + voterAddress, "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
	startCommand(append(serveVoter, "--credentials", directory+"/members/g")...).waitForExit(1, `is for the gateway "g"`)
	startCommand(append(serveVoter, "--credentials", directory+"/members/a")...).waitForOutput("https://")
	creation := startCommand("cluster", "create", "--servers", voterAddress, "--credentials", directory+"/admin")
	creation.waitForExit(0, "")
	requireNoError(t, os.WriteFile(directory+"/members/g/cluster-id", []byte(creation.readOutput()), 0o644))
	startCommand("serve", "--role", "gateway", "--name", "g", "--listen", "127.0.0.1:0", "--join", voterAddress, "--credentials", directory+"/members/g")
	waitUntil(t, func() error {
		status := startCommand("status", "--servers", voterAddress, "--credentials", directory+"/admin")
		<-status.exited
		if output := status.readOutput(); !strings.Contains(output, `certificate "a" expires`) || !strings.Contains(output, `["g"]`) {
			return errors.New(output)
		}
		return nil
	})
}
