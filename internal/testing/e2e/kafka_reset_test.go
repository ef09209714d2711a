package e2e

import (
	"crypto/tls"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// After io.EOF at this point, franz-go would fail its records instead of retrying.
func TestKafkaConnectionInSetupIsResetWhenItsMemberStops(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, true)
	for name, stopMembers := range map[string]func(...string) error{"gateway-1": cluster.Kill, "gateway-2": cluster.Terminate} {
		conn, err := tls.Dial("tcp", cluster.GetMember(name).KafkaAddress, cluster.tlsConfig)
		requireNoError(t, err)
		defer conn.Close()
		// The response shows that the member has read everything. Unread bytes would cause a reset anyway.
		buffer := make([]byte, 4096)
		_, writeError := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, new(kmsg.ApiVersionsRequest), 1))
		_, readError := conn.Read(buffer)
		requireNoError(t, errors.Join(writeError, readError, stopMembers(name), conn.SetReadDeadline(time.Now().Add(waitTimeout))))
		if _, err := conn.Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the connection to %s ended with %v, expected a reset", name, err)
		}
	}
}
