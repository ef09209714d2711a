package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/wire"
)

const (
	// poolIdleTimeout closes the history connections of a member that no longer reads history.
	poolIdleTimeout        = 10 * time.Second
	maxIdleConnsPerAddress = 32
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
	for _, severe := range []error{feedplan.ErrChainMismatch, transport.ErrClusterMismatch, event.ErrCorruptBatch, wire.ErrMalformed} {
		if errors.Is(err, severe) {
			logger.Error("rejected the data of another member", "source", source.Name, "address", source.Address, "error", err)
			return
		}
	}
	logger.Debug("source is unavailable", "source", source.Name, "error", err)
}

// connectionPool keeps history connections between exchanges.
type connectionPool struct {
	dialer transport.Dialer

	mutex         sync.Mutex
	idleByAddress map[string][]*transport.Conn
	idleTimer     *time.Timer
}

// takeIdle returns nil if there is no idle connection to address.
func (p *connectionPool) takeIdle(address string) *transport.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idleByAddress[address]
	if len(idle) == 0 {
		return nil
	}
	p.idleByAddress[address] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (p *connectionPool) putIdle(address string, conn *transport.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleByAddress[address]) >= maxIdleConnsPerAddress {
		conn.Close()
		return
	}
	if p.idleByAddress == nil {
		p.idleByAddress = make(map[string][]*transport.Conn)
		p.idleTimer = time.AfterFunc(poolIdleTimeout, p.closeIdle)
	}
	p.idleByAddress[address] = append(p.idleByAddress[address], conn)
	p.idleTimer.Reset(poolIdleTimeout)
}

func (p *connectionPool) closeIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idleByAddress {
		for _, conn := range idle {
			conn.Close()
		}
	}
	clear(p.idleByAddress)
}
