package e2e

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// openHTTPSConn completes the TLS handshake, so that a request can wait in the socket of a paused member.
// writeRequest sends the text after the Authorization header as it is.
func (c testCluster) openHTTPSConn(memberName, tokenPath string) (conn *tls.Conn, writeRequest func(methodAndPath, remainder string)) {
	address := strings.TrimPrefix(c.GetMember(memberName).HTTPURL, "https://")
	token, err := credentials.ReadTokenFile(tokenPath)
	requireNoError(c.t, err)
	conn, err = tls.Dial("tcp", address, c.loadTLSConfig())
	requireNoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	deadline, _ := newWaitContext(c.t).Deadline()
	requireNoError(c.t, conn.SetDeadline(deadline))
	return conn, func(methodAndPath, remainder string) {
		_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s", methodAndPath, address, token, remainder)
		requireNoError(c.t, err)
	}
}

func TestResumedMembersServeNothingToATokenRevokedDuringTheirPause(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	tokenPath := filepath.Join(t.TempDir(), "token")
	cluster.runCommand("token", "create", "--name", "depot", "--scope", "read,append", "--output", tokenPath)
	cluster.runCommand("append", "before the revocation")
	_, replicas := cluster.findLeader()
	pausedNames := []string{"follower-1", "gateway-1", replicas[0]}

	httpTail := cluster.sendHTTPS("follower-1", "GET /v1/tail?from=1", tokenPath)
	nativeTail := cluster.startCommand("tail", "--from", "0", "--token-file", tokenPath,
		"--servers", cluster.GetMember("follower-1").Address, "--ca-file", cluster.GetClientSource().CAFile)
	nativeTail.waitForOutput("before the revocation")
	upload, startUpload := cluster.openHTTPSConn("gateway-1", tokenPath)
	startUpload("POST /v1/appends", "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n")
	_, err := http.ReadResponse(bufio.NewReader(upload), nil)
	requireNoError(t, err)
	conns, writers := map[string]*tls.Conn{}, []func(){}
	for _, name := range pausedNames {
		for request, remainder := range map[string]string{
			"GET /v1/status": "\r\n", "GET /v1/events/0": "\r\n", "POST /v1/events": "Idempotency-Key: revoked\r\nContent-Length: 1\r\n\r\na",
		} {
			conn, writeRequest := cluster.openHTTPSConn(name, tokenPath)
			// An unused connection would time out during the pause.
			writeRequest("GET /v1/status", "\r\n")
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			requireNoError(t, err)
			_, err = io.ReadAll(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
			conns[name+": "+request], writers = conn, append(writers, func() { writeRequest(request, remainder) })
		}
	}

	requireNoError(t, errors.Join(cluster.Pause(pausedNames...), cluster.WaitUntilPaused(newWaitContext(t), pausedNames...)))
	cluster.runCommand("token", "revoke", "depot")
	cluster.runCommand("append", "after the revocation")
	for _, writeRequest := range writers {
		writeRequest()
	}
	line := `{"request_id":"revoked-line","events":[{"data":"YQ=="}]}` + "\n"
	_, err = fmt.Fprintf(upload, "%x\r\n%s\r\n0\r\n\r\n", len(line), line)
	requireNoError(t, errors.Join(err, cluster.Resume(pausedNames...)))

	for description, conn := range conns {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s has status %d, expected 401", description, response.StatusCode)
		}
	}
	nativeTail.waitForExit(1, "is revoked")
	if output, _ := io.ReadAll(httpTail.Body); strings.Contains(string(output), "id: 1") || strings.Contains(nativeTail.readOutput(), "after the") {
		t.Errorf("a tail delivered the event after the revocation; HTTP: %s; native: %s", output, nativeTail.readOutput())
	}
	_, _ = io.ReadAll(upload) // The member closes or resets the connection.
	if output := cluster.runCommand("read", "--from", "0"); output != "before the revocation\nafter the revocation\n" {
		t.Errorf("the log has %q, expected no append of the revoked token", output)
	}
}

func TestExpiredLeaseLeavesReadsAndStatusWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	tokenPath := cluster.createToken("read")
	cluster.runCommand("append", "first")
	reader := cluster.connectWithToken("follower-1", tokenPath)
	request := client.ReadRequest{MinEndOffset: 1}
	_, err := reader.Read(t.Context(), request)
	requireNoError(t, err)
	cluster.requireHTTPSStatus("voter-1", "GET /v1/status", tokenPath, http.StatusOK)

	requireNoError(t, cluster.Kill("voter-2", "voter-3"))
	time.Sleep(auth.RevocationDelay) // Nothing shows the end of a lease.
	page, err := reader.Read(t.Context(), request)
	if err != nil || page.NextOffset != 1 {
		t.Errorf("the native read returned %+v and error %v, expected one event", page, err)
	}
	for _, request := range []string{"GET /v1/events/0", "GET /v1/status", "GET /metrics"} {
		cluster.requireHTTPSStatus("follower-1", request, tokenPath, http.StatusOK)
	}
	cluster.startCommand("status", "--token-file", tokenPath).waitForExit(3, "No quorum")
	requireNoError(t, cluster.Restart("voter-2"))
	cluster.runCommand("append", "second")
}

func TestClusterRefusesTokensThatItDoesNotList(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.IsSecure = true
	cluster := startPlannedCluster(t, config)
	cluster.runCommand("append", "archived")
	cluster.waitForStatus(hasArchived(1))
	restored := filepath.Join(t.TempDir(), "restored")
	startPlannedRestore(t, "--archive", config.Archive.Location, "--data-dir", restored).waitForExit(0, "")
	// The second token has the claims of the one from `quorlog init`, which needs no listing.
	readTokenPath, adminTokenPath := cluster.createToken("read"), cluster.createToken("admin")
	names := cluster.ListMembers().ListNames()
	requireNoError(t, cluster.Kill(names...))
	cluster.installCopies(restored, cluster.ListMembers().FilterByRole(service.RoleVoter).ListNames()...)
	cluster.createCluster()
	requireNoError(t, errors.Join(cluster.Wipe("follower-1"), cluster.Restart("gateway-1")))
	cluster.waitUntilReady()

	token, err := credentials.ReadTokenFile(adminTokenPath)
	requireNoError(t, err)
	claims, err := auth.ReadClaims(token)
	requireNoError(t, err)
	cluster.startCommand("token", "revoke", claims.ID.String()).waitForExit(0, "The cluster listed no token with it")
	cluster.startCommand("read", "--token-file", readTokenPath).waitForExit(1, "does not list the token")
	for _, name := range names {
		for _, tokenPath := range []string{readTokenPath, adminTokenPath} {
			cluster.requireHTTPSStatus(name, "GET /v1/events/0", tokenPath, http.StatusUnauthorized)
		}
	}
}

func (c testCluster) requireHTTPSStatus(memberName, methodAndPath, tokenPath string, expected int) {
	c.t.Helper()
	if statusCode := c.sendHTTPS(memberName, methodAndPath, tokenPath).StatusCode; statusCode != expected {
		c.t.Errorf("%s on %s has status %d, expected %d", methodAndPath, memberName, statusCode, expected)
	}
}
