package member

import (
	"github.com/quorlog/quorlog/internal/net/transport"
)

// countConnections returns handlers that count the native port's connections, those of clients
// separately from those of other members.
func (h *Host) countConnections(handlers transport.Handlers) transport.Handlers {
	clients, members := h.clientCounters.native, h.Metrics.NewConnectionCounter("member")
	counting := transport.Handlers{}
	for channel, handler := range handlers {
		counter := members
		if channel == transport.ChannelClient {
			counter = clients
		}
		counting[channel] = func(conn *transport.Conn) {
			counter.RecordAccept()
			defer counter.RecordClose()
			handler(conn)
		}
	}
	return counting
}
