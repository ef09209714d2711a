package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestMetricsCountTheConnectionsOfEachProtocol(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 1}))
	gateway := cluster.GetMember("gateway-1")
	waitForCount := func(name, protocol string, expected int) {
		t.Helper()
		waitForBody(t, gateway.HTTPURL+"/metrics", fmt.Sprintf("\nquorlog_%s{protocol=%q} %d\n", name, protocol, expected))
	}
	openConnection := func(address, request string) io.Closer {
		conn, err := net.Dial("tcp", address)
		requireNoError(t, err)
		_, err = io.WriteString(conn, request)
		requireNoError(t, err)
		return conn
	}
	nativeClient, err := client.New(client.Config{Servers: []string{gateway.Address}, DisableDiscovery: true})
	requireNoError(t, err)
	_, err = nativeClient.ListCursors(newWaitContext(t), "")
	requireNoError(t, err)
	httpAddress := strings.TrimPrefix(gateway.HTTPURL, "http://")
	connections := []io.Closer{
		nativeClient,
		openConnection(gateway.KafkaAddress, ""),
		// A connection that only appends is served without net/http.
		openConnection(httpAddress, "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: a\r\nContent-Length: 1\r\n\r\na"),
		openConnection(httpAddress, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"),
	}
	const scrapeConnectionCount = 1
	waitForCount("connections", "kafka", 1)
	waitForCount("connections", "native", 1)
	waitForCount("connections", "http", 2+scrapeConnectionCount)

	for _, connection := range connections {
		requireNoError(t, connection.Close())
	}
	waitForCount("connections", "kafka", 0)
	waitForCount("connections", "native", 0)
	waitForCount("connections", "http", scrapeConnectionCount)
	waitForCount("connections_accepted_total", "kafka", 1)
}
