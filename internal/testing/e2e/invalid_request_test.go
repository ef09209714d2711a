package e2e

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// invalidRequestID is the request ID of every invalid append.
const invalidRequestID = "invalid"

func TestInvalidRequestsFailWithoutHarmingOtherClients(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	leader, _ := cluster.findLeader()
	var closures sync.WaitGroup
	defer closures.Wait()
	for _, name := range []string{"gateway-1", leader} {
		member := cluster.GetMember(name)
		sendBrokenStreams(t, member, &closures)
		sendBrokenFrames(t, member, &closures)
		checkHTTPErrors(t, member)
		checkNativeErrors(t, member)
	}
	load.verifyTrace()
	closures.Wait()
	// 201 shows that no invalid append was stored.
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), invalidRequestID), http.StatusCreated)
}

func checkHTTPErrors(t *testing.T, member localcluster.Member) {
	for _, test := range []struct {
		method, path, requestID, body string
		expectedStatusCode            int
		expectedCode                  string
	}{
		{"POST", "/v1/events", "", "data", 400, "invalid_request"},
		{"POST", "/v1/events", strings.Repeat("x", 256), "data", 400, "invalid_request"},
		{"POST", "/v1/events", invalidRequestID, strings.Repeat("x", client.MaxEventBytes+1), 413, "too_large"},
		{"POST", "/v1/appends", "", `{"request_id": "invalid", "events": [{"data":`, 200, "invalid_request"},
		{"GET", "/v1/events?from=-1", "", "", 400, "invalid_request"},
		{"GET", "/v1/events/999999999", "", "", 404, "not_found"},
	} {
		reply := sendHTTP(t, test.method, member.HTTPURL+test.path, test.requestID, test.body)
		if reply.StatusCode != test.expectedStatusCode || reply.Code != test.expectedCode || reply.Detail == "" {
			t.Errorf("%s %s = %+v, expected %d %s with a detail", test.method, test.path, reply, test.expectedStatusCode, test.expectedCode)
		}
	}
}

func dialNative(t *testing.T, member localcluster.Member) *transport.Conn {
	conn, err := transport.Dialer{Identity: &transport.Identity{}}.Dial(newWaitContext(t), member.Address, transport.ChannelClient)
	requireNoError(t, err)
	t.Cleanup(conn.Close)
	conn.SetReceiveDeadline(time.Now().Add(waitTimeout))
	return conn
}

func checkNativeErrors(t *testing.T, member localcluster.Member) {
	oversized := clientproto.Request{Kind: clientproto.KindAppend, ID: 1,
		Append: event.Append{RequestID: invalidRequestID, EventCount: 1, Payload: make([]byte, event.MaxPayloadBytes+1)}}
	payload := oversized.Encode(nil)
	conn := dialNative(t, member)
	for expected, payload := range map[problem.Code][]byte{problem.TooLarge: payload, problem.InvalidRequest: payload[:100]} {
		requireNoError(t, conn.Send(clientproto.KindAppend, payload))
		frame, err := conn.Receive()
		requireNoError(t, err)
		if reply, err := clientproto.DecodeReply(frame); err != nil || !errors.Is(reply.Err(), expected) {
			t.Errorf("reply = %v, %v; expected %s", reply.Err(), err, expected)
		}
	}
}

// sendBrokenStreams sends bytes that never complete a request or a handshake, and expects the
// member to close each connection.
func sendBrokenStreams(t *testing.T, member localcluster.Member, closures *sync.WaitGroup) {
	httpAddress := strings.TrimPrefix(member.HTTPURL, "http://")
	header := "POST /v1/events HTTP/1.1\r\nHost: " + httpAddress + "\r\nIdempotency-Key: " + invalidRequestID + "\r\nContent-Length: 100\r\n"
	for name, test := range map[string]struct {
		address, content string
		isTruncated      bool
	}{
		"malformed HTTP":      {httpAddress, "\x00\x01\r\n\r\n", false},
		"stalled HTTP header": {httpAddress, header, false},
		"stalled HTTP body":   {httpAddress, header + "\r\npart", false},
		"truncated HTTP body": {httpAddress, header + "\r\npart", true},
		"malformed handshake": {member.Address, header, false},
		"stalled handshake":   {member.Address, "\x10", false},
		"truncated handshake": {member.Address, "\x10", true},
	} {
		conn, err := net.Dial("tcp", test.address)
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		requireNoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
		_, err = io.WriteString(conn, test.content)
		requireNoError(t, err)
		if test.isTruncated {
			requireNoError(t, conn.(*net.TCPConn).CloseWrite())
		}
		closures.Go(func() {
			if answer, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) || strings.HasPrefix(string(answer), "HTTP/1.1 2") {
				t.Errorf("%s: %s answered %q, %v; expected an error or a closed connection", name, member.Name, answer, err)
			}
		})
	}
}

// sendBrokenFrames is sendBrokenStreams after a valid handshake.
func sendBrokenFrames(t *testing.T, member localcluster.Member, closures *sync.WaitGroup) {
	for name, payloadLength := range map[string]uint32{"checksum mismatch": 0, "stalled frame": 100, "oversized frame": 1 << 31} {
		header := append(binary.LittleEndian.AppendUint32(nil, payloadLength), 0, 0, 0, 0, byte(clientproto.KindAppend))
		conn := dialNative(t, member)
		var writeErr error
		requireNoError(t, conn.SyscallConn().Control(func(descriptor uintptr) { _, writeErr = syscall.Write(int(descriptor), header) }))
		requireNoError(t, writeErr)
		closures.Go(func() {
			if _, err := conn.Receive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s: Receive from %s returned %v, expected a closed connection", name, member.Name, err)
			}
		})
	}
}
