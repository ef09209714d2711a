package kafkaload

import (
	"context"
	"net"
	"strconv"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkaapi "github.com/quorlog/quorlog/internal/api/kafka"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// requestHook records the address that most recently answered each API. For Fetch it records only followers.
type requestHook struct{ addressByAPI *sync.Map }

func (h requestHook) OnBrokerE2E(broker kgo.BrokerMetadata, key int16, exchange kgo.BrokerE2E) {
	if exchange.Err() == nil && (kmsg.Key(key) != kmsg.Fetch || broker.NodeID == kafkaapi.FollowerNodeID) {
		h.addressByAPI.Store(kmsg.Key(key), net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))))
	}
}

// WaitForServingAddress returns the Kafka address that next answers a request of the API, or "" if
// ctx ends first. For Fetch it is a follower's. An earlier answer could name a member that all
// clients have left, whose failure would test nothing.
func (l *Load) WaitForServingAddress(ctx context.Context, key kmsg.Key) string {
	l.addressByAPI.Delete(key)
	for notify.Sleep(ctx, pollInterval) {
		if address, exists := l.addressByAPI.Load(key); exists {
			return address.(string)
		}
	}
	return ""
}
