package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// dialSource connects to a member of this cluster. The handshake alone also accepts a side
// that has no cluster ID yet, and that could adopt another cluster's ID later.
func dialSource(ctx context.Context, dialer transport.Dialer, address string, channel transport.Channel) (*transport.Conn, error) {
	conn, err := dialer.Dial(ctx, address, channel)
	if err != nil {
		return nil, err
	}
	if own, peer := dialer.Identity.ClusterID(), conn.Peer().ClusterID; own.IsZero() || own != peer {
		conn.Close()
		return nil, fmt.Errorf("a cluster ID is not known yet: this member has %s, and %s has %s", own, address, peer)
	}
	return conn, nil
}

// logSourceError logs wrong data as an error. An unreachable source is routine.
func logSourceError(logger *slog.Logger, source service.Endpoint, err error) {
	for _, severe := range []error{feedplan.ErrHistoryMismatch, transport.ErrClusterMismatch, event.ErrCorruptBatch, wire.ErrMalformed} {
		if errors.Is(err, severe) {
			logger.Error("rejected the data of another member", "source", source.Name, "address", source.Address, "error", err)
			return
		}
	}
	logger.Debug("source is unavailable", "source", source.Name, "error", err)
}

// connectionPool keeps fetch connections between exchanges.
type connectionPool struct {
	dialer transport.Dialer

	mutex sync.Mutex
	// idleByAddress holds non-empty lists, with the most recently used connection last.
	idleByAddress map[string][]*idleConn
}

type idleConn struct {
	conn        *sourceConn
	expiryTimer *time.Timer
}

// takeIdle returns nil if there is no idle connection to address.
func (p *connectionPool) takeIdle(address string) *sourceConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.idleByAddress[address]); count > 0 {
		return p.removeIdleLocked(address, count-1)
	}
	return nil
}

func (p *connectionPool) putIdle(address string, conn *sourceConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleByAddress[address]) >= maxIdleConnsPerAddress {
		conn.Close()
		return
	}
	if p.idleByAddress == nil {
		p.idleByAddress = make(map[string][]*idleConn)
	}
	added := &idleConn{conn: conn}
	added.expiryTimer = time.AfterFunc(poolIdleTimeout, func() { p.closeExpired(address, added) })
	p.idleByAddress[address] = append(p.idleByAddress[address], added)
}

func (p *connectionPool) closeExpired(address string, expired *idleConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.idleByAddress[address], expired); index >= 0 {
		p.removeIdleLocked(address, index).Close()
	}
}

func (p *connectionPool) closeIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, idle := range p.idleByAddress {
		for range len(idle) {
			p.removeIdleLocked(address, 0).Close()
		}
	}
}

func (p *connectionPool) removeIdleLocked(address string, index int) *sourceConn {
	idle := p.idleByAddress[address]
	removed := idle[index]
	removed.expiryTimer.Stop()
	if p.idleByAddress[address] = slices.Delete(idle, index, index+1); len(idle) == 1 {
		delete(p.idleByAddress, address)
	}
	return removed.conn
}
