package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// startSecureCluster runs 3 voters, a follower and 2 gateways until the test ends.
func startSecureCluster(t *testing.T) testCluster {
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2, IsSecure: true}))
	t.Cleanup(func() { requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...)) })
	return cluster
}

// createToken returns the path of a token whose name is its scope.
func (c testCluster) createToken(scope string) string {
	return c.issueToken("create --name " + scope + " --scope " + scope)
}

// issueToken runs `quorlog token` with the words of arguments, and returns the path of the new token.
func (c testCluster) issueToken(arguments string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "token")
	c.runCommand(append(strings.Fields("token "+arguments), "--output", path)...)
	return path
}

// expectCommand runs the words of arguments with a token.
func (c testCluster) expectCommand(tokenPath, arguments string, expectedCode int, expectedOutput string) string {
	c.t.Helper()
	process := c.startCommand(append(strings.Fields(arguments), "--token-file", tokenPath)...)
	process.waitForExit(expectedCode, expectedOutput)
	return process.readOutput()
}

func (c testCluster) connectWithToken(memberName, tokenPath string) *client.Client {
	return connectClient(c.t, client.Config{
		Servers: []string{c.GetMember(memberName).Address}, DisableDiscovery: true,
		Credentials: client.Credentials{CAFile: c.GetClientSource().CAFile, TokenFile: tokenPath},
	})
}

// loadTLSConfig returns the configuration of a third-party client that trusts the cluster's CA.
func (c testCluster) loadTLSConfig() *tls.Config {
	authorities, err := os.ReadFile(c.GetClientSource().CAFile)
	requireNoError(c.t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authorities)
	return config
}

// sendHTTPS takes "METHOD PATH", and after another space a body. It verifies the host name as any HTTPS client does.
// An empty tokenPath sends no token.
func (c testCluster) sendHTTPS(memberName, methodAndPath, tokenPath string, headerPairs ...string) *http.Response {
	c.t.Helper()
	method, path, _ := strings.Cut(methodAndPath, " ")
	path, body, _ := strings.Cut(path, " ")
	request, err := http.NewRequestWithContext(newWaitContext(c.t), method, c.GetMember(memberName).HTTPURL+path, strings.NewReader(body))
	requireNoError(c.t, err)
	for index := 0; index < len(headerPairs); index += 2 {
		request.Header.Set(headerPairs[index], headerPairs[index+1])
	}
	if tokenPath != "" {
		token, err := credentials.ReadTokenFile(tokenPath)
		requireNoError(c.t, err)
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Transport{TLSClientConfig: c.loadTLSConfig()}).RoundTrip(request)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

// reloadCredentials signals one member at a time, and waits until its status shows the new files.
func (c testCluster) reloadCredentials(names ...string) {
	c.t.Helper()
	for _, name := range names {
		member := c.GetMember(name)
		previous := waitForValue(c.t, member.FetchStatus)
		requireNoError(c.t, syscall.Kill(member.PID, syscall.SIGHUP))
		waitUntil(c.t, func() error {
			status, err := member.FetchStatus(c.t.Context())
			if err == nil && reflect.DeepEqual(status.Credentials, previous.Credentials) {
				return fmt.Errorf("%s still has %+v, with the warnings %q", name, status.Credentials, status.Warnings)
			}
			return err
		})
	}
}
