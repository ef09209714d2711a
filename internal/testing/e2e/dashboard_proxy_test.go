//go:build integration

package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// startNginx forwards the paths "/" and "/quorlog/" to upstreamURL, with the default proxy settings.
func startNginx(t *testing.T, upstreamURL string) (port int) {
	executable, err := exec.LookPath("nginx")
	requireNoError(t, err)
	directory, port := t.TempDir(), reserveBasePort(t, 1)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, `
		daemon off;
		master_process off;
		pid nginx.pid;
		events {}
		http {
			access_log off;
			client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server {
				listen 127.0.0.1:%d;
				location / { proxy_pass %[2]s; }
				location /quorlog/ { proxy_pass %[2]s/; }
			}
		}`, port, upstreamURL), 0o600))
	process := startProcess(t, []string{executable, "-e", "stderr", "-p", directory, "-c", "nginx.conf"})
	waitUntil(t, func() error {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return fmt.Errorf("%w; nginx printed %q", err, process.readOutput())
		}
		return conn.Close()
	})
	return port
}

func TestDashboardWorksBehindNginx(t *testing.T) {
	t.Parallel()
	cluster := startDashboardCluster(t)
	gateway := cluster.GetMember("gateway-1")
	requireStatusCode(t, postEvent(t, gateway, "settle/inv-9"), http.StatusCreated)
	requireStatusCode(t, postEvent(t, gateway, "settle//inv-9"), http.StatusCreated)
	port := startNginx(t, gateway.HTTPURL)
	var page testPage
	// The browser sends Sec-Fetch-Site only to the first host.
	for _, format := range []string{"http://127.0.0.1:%d/", "http://" + nonLocalHost + ":%d/quorlog/"} {
		page = openPage(t, fmt.Sprintf(format, port)+"?utm_source=chat&request_id=settle/inv-9")
		page.waitForText("#summary", "with a quorum")
		page.waitForText("#lookup-events", "Offset\n0", "Data\nsettle/inv-9")
	}
	// nginx merges the slashes of a path from which it removes a prefix, and so asks for the other request ID.
	page.findEvents("Request ID", "settle//inv-9")
	page.waitForText("#lookup-error", "a proxy has changed")
	page.waitForElementCount("#lookup-events dl", 0)

	requireNoError(t, cluster.Kill(gateway.Name))
	page.waitForText("#error", "a proxy answered with HTTP status 502")
}
