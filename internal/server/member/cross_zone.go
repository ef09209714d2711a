package member

import (
	"context"
	"sync"

	"github.com/quorlog/quorlog/internal/net/transport"
)

// crossZoneMeter counts the bytes that this member sends over TCP to members of other zones. It is safe for concurrent use.
// A peer's zone is looked up late, because gossip may learn it after the handshake.
type crossZoneMeter struct {
	ownZone string
	getZone func(name string) string

	mutex     sync.Mutex
	conns     map[*transport.Conn]struct{}
	byteCount uint64
}

func (m *crossZoneMeter) addConn(conn *transport.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.conns[conn] = struct{}{}
	context.AfterFunc(conn.Context(), func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.collectLocked(conn)
		delete(m.conns, conn)
	})
}

func (m *crossZoneMeter) collectLocked(conn *transport.Conn) {
	if byteCount := conn.TakeSentBytes(); byteCount > 0 {
		if zone := m.getZone(conn.Peer().Name); zone != "" && zone != m.ownZone {
			m.byteCount += byteCount
		}
	}
}

func (m *crossZoneMeter) countBytes() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for conn := range m.conns {
		m.collectLocked(conn)
	}
	return m.byteCount
}

// meterCrossZoneBytes must precede the first connection.
func (h *Host) meterCrossZoneBytes() {
	h.crossZone.ownZone, h.crossZone.getZone, h.crossZone.conns = h.Config.Zone, h.Membership.GetZone, map[*transport.Conn]struct{}{}
	if h.Config.Zone != "" {
		h.Identity.ObserveMemberConn = h.crossZone.addConn
		h.Metrics.RegisterCrossZoneBytes(h.crossZone.countBytes)
	}
}
