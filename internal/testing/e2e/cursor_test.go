package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/client"
)

func TestCursorsAndFiltersOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway, follower := cluster.GetMember("gateway-1"), cluster.GetMember("follower-1")
	tagged := client.Event{Key: []byte("DE 1"), Headers: []client.Header{{Name: "a", Value: []byte("x=y")}, {Name: "b"}}}
	_, err := connectToMember(t, gateway).Append(t.Context(), "scans", client.Event{}, tagged, tagged, client.Event{})
	requireNoError(t, err)
	const path = "/v1/cursors/eu%2Fbilling%20%C3%A9"
	for i, step := range []struct {
		method, target, body string
		code                 int
		text                 string
	}{
		{"GET", "/v1/cursors", "", 200, `{"cursors":[]}`},
		{"GET", path, "", 404, "does not exist"},
		{"PUT", path + "?if_version=0", "\ufeff{\"next_offset\": 4}\r\n", 200, `"next_offset":4`},
		{"PUT", path + "?if_version=0", `{"next_offset": 1}`, 412, "version_conflict"},
		{"PUT", path, `{"next_offset": 1}`, 428, "if_version"},
		{"PUT", path + "?if_version=any", `{"next_offset": 5}`, 400, "beyond the end"},
		{"PUT", path, `{"next_offset": -1}`, 400, "at least 0"},
		{"PUT", path, `{"offset": 1}`, 400, "next_offset"},
		{"PUT", path, `{}`, 400, "next_offset is missing"},
		{"PUT", "/v1/cursors/a%0Ab?if_version=0", `{"next_offset": 1}`, 400, "control character"},
		{"POST", path, "", 405, "PUT, DELETE"},
		{"GET", path, "", 200, `{"name":"eu/billing é","next_offset":4,`},
		{"PUT", path, `{"name":"eu/billing é","next_offset":2,"version":1}`, 412, "version_conflict"},
		{"DELETE", path, `{"version":1}`, 412, "version_conflict"},
		{"PUT", path + "?if_version=any", `{"name":"eu/billing é","next_offset":1}`, 200, `"next_offset":1`},
		{"GET", "/v1/cursors?prefix=eu/", "", 200, `"lag":3`},
		{"DELETE", path + "?if_version=any", "", 204, ""},
		{"GET", path, "", 404, "not_found"},
		{"GET", "/v1/events?key_prefix=DE+&header=a=x=y&header=b", "", 200, `{"events":[{"offset":1,`},
		{"GET", "/v1/events?header=b", "", 200, `]},{"offset":2,`},
		{"GET", "/v1/events?key_prefix=FR", "", 200, `{"events":[],"next_offset":4`},
		{"GET", "/v1/events?header=", "", 400, "NAME=VALUE"},
		{"GET", "/v1/tail?header=c", "", 200, "event: position\nid: 3\ndata: {\"next_offset\":4}\n"},
		{"GET", "/v1/tail?header=b", "", 200, "}\nid: 2\n\n"},
		{"GET", "/v1/tail?header=b", "", 200, "\n\ndata: {\"offset\":2,"},
	} {
		requireHTTPText(t, step.method, []string{gateway.HTTPURL, follower.HTTPURL}[i%2]+step.target, step.body, step.code, step.text)
	}
}

func TestTailSavesOnlyWhatItsOutputReceived(t *testing.T) {
	t.Parallel()
	const lineBytes = 100
	cluster := startCluster(t)
	connected := connectToMember(t, cluster.GetMember("gateway-1"))
	events := make([]client.Event, client.MaxAppendEvents)
	for i := range events {
		events[i].Data = fmt.Appendf(nil, "%0*d", lineBytes-1, i)
	}
	_, err := connected.Append(t.Context(), "lines", events...)
	requireNoError(t, err)
	for _, name := range []string{"closed-pipe", "interrupt", "interrupt-while-reading"} {
		reader, writer, err := os.Pipe()
		requireNoError(t, err)
		defer reader.Close()
		tail := exec.CommandContext(newWaitContext(t), "quorlog", "tail", "--cursor", name, "--save-on-read", "--cluster-file", cluster.ManifestPath())
		tail.Stdout, tail.Stderr = writer, t.Output()
		requireNoError(t, tail.Start())
		writer.Close()
		_, err = io.CopyN(io.Discard, reader, 3*lineBytes+lineBytes/2)
		requireNoError(t, err)
		// The third line may still be in process, because the fourth is not read to its end.
		expected := client.Offset(2)
		if name == "closed-pipe" {
			reader.Close()
		} else {
			requireNoError(t, tail.Process.Signal(syscall.SIGINT))
		}
		if name == "interrupt-while-reading" {
			remainingBytes, err := io.Copy(io.Discard, reader)
			requireNoError(t, err)
			// Nothing proves that the last line is processed.
			expected = client.Offset((3*lineBytes+lineBytes/2+remainingBytes)/lineBytes) - 1
		}
		requireNoError(t, tail.Wait())
		if cursor, err := connected.GetCursor(t.Context(), name); err != nil || cursor.NextOffset != expected {
			t.Errorf("the cursor is %+v (%v), expected next offset %d", cursor, err, expected)
		}
	}
}
