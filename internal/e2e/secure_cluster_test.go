package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/credentials"
	"github.com/quorlog/quorlog/internal/localcluster"
)

// secureCluster is a cluster with credentials, which tests operate through the command line.
type secureCluster struct {
	testCluster
	t      *testing.T
	config localcluster.Config
}

// startSecureCluster runs 3 voters, a follower and 2 gateways until the test ends.
func startSecureCluster(t *testing.T) secureCluster {
	executable, err := exec.LookPath("quorlog")
	requireNoError(t, err)
	config := localcluster.Config{Executable: executable, Directory: createClusterDirectory(t), VoterCount: 3, FollowerCount: 1, GatewayCount: 2, IsSecure: true}
	config.BasePort = reserveBasePort(t, config.CountMembers())
	cluster, err := localcluster.Start(newWaitContext(t), config)
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...))
		requireNoError(t, cluster.Stop())
		for range len(cluster.UnexpectedExits()) {
			t.Error(<-cluster.UnexpectedExits())
		}
	})
	return secureCluster{testCluster{cluster, t}, t, config}
}

func (c secureCluster) startCommand(arguments ...string) *testProcess {
	return startProcess(c.t, append([]string{c.config.Executable}, arguments...), "GORACE=atexit_sleep_ms=0",
		"QUORLOG_CLUSTER_FILE="+c.ManifestPath(), "QUORLOG_DIR="+c.config.GetAuthorityDirectory(), "QUORLOG_TIMEOUT="+waitTimeout.String())
}

func (c secureCluster) runCommand(arguments ...string) (output string) {
	c.t.Helper()
	process := c.startCommand(arguments...)
	process.waitForExit(0, "")
	return process.readOutput()
}

// createToken returns the path of a token whose name is its scope.
func (c secureCluster) createToken(scope string) string {
	path := filepath.Join(c.t.TempDir(), "token")
	c.runCommand("token", "create", "--name", scope, "--scope", scope, "--output", path)
	return path
}

func (c secureCluster) connectWithToken(memberName, tokenPath string) *client.Client {
	connected, err := client.New(client.Config{
		Servers: []string{c.GetMember(memberName).Address}, Timeout: waitTimeout, DisableDiscovery: true,
		Credentials: client.Credentials{CAFile: c.GetClientSource().CAFile, TokenFile: tokenPath},
	})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { connected.Close() })
	return connected
}

// sendHTTPS verifies the host name as any HTTPS client does. An empty tokenPath sends no token.
func (c secureCluster) sendHTTPS(memberName, methodAndPath, tokenPath string, headerPairs ...string) *http.Response {
	c.t.Helper()
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(newWaitContext(c.t), method, c.GetMember(memberName).HTTPURL+path, nil)
	requireNoError(c.t, err)
	for index := 0; index < len(headerPairs); index += 2 {
		request.Header.Set(headerPairs[index], headerPairs[index+1])
	}
	if tokenPath != "" {
		token, err := credentials.ReadTokenFile(tokenPath)
		requireNoError(c.t, err)
		request.Header.Set("Authorization", "Bearer "+token)
	}
	caPEM, err := os.ReadFile(c.GetClientSource().CAFile)
	requireNoError(c.t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(caPEM)
	response, err := (&http.Transport{TLSClientConfig: config}).RoundTrip(request)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

// reloadCredentials signals one member at a time, and waits until its status shows the new files.
func (c secureCluster) reloadCredentials(names ...string) {
	c.t.Helper()
	for _, name := range names {
		member := c.GetMember(name)
		previous, err := member.FetchStatus(c.t.Context())
		requireNoError(c.t, err)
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
