package loadgen

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// producer is one connection of a shard, which is redialled whenever it fails.
type producer struct {
	shard *shard
	// homeServerIndex and serverIndex are indexes in Generator.servers.
	homeServerIndex int

	// The shard's mutex guards the fields below. conn is nil while disconnected.
	conn        appendConn
	serverIndex int
	inFlight    attemptWindow
	// withheldSlots lowers maxInFlight after a connection has failed, and each prompt acknowledgement
	// returns one. A backlog that was resent at once would time out in the socket again, for ever.
	withheldSlots int
}

func (p *producer) isAvailable() bool {
	return p.conn != nil && p.inFlight.unansweredCount+p.withheldSlots < p.shard.generator.protocol.maxInFlight
}

// run keeps a connection open until ctx ends, and calls onConnect whenever one opens.
func (p *producer) run(ctx context.Context, onConnect func()) {
	g := p.shard.generator
	serverIndex := p.homeServerIndex
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		g.dialSlots <- struct{}{}
		conn, err := g.protocol.dial(ctx, g.servers[serverIndex])
		<-g.dialSlots
		if err == nil {
			connectTime := time.Now()
			p.attachConn(conn, serverIndex)
			onConnect()
			err = p.receiveReplies(ctx, conn)
			p.detachConn(err)
			if time.Since(connectTime) > maxBackoff {
				failureCount = 0
			}
		}
		g.noteError(err)
		if serverIndex != p.homeServerIndex {
			serverIndex = p.homeServerIndex
		} else if serverCount := len(g.servers); serverCount > 1 {
			serverIndex = (serverIndex + 1 + rand.IntN(serverCount-1)) % serverCount
		}
		sleepFor(ctx, drawBackoff(failureCount))
	}
}

func (p *producer) attachConn(conn appendConn, serverIndex int) {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	p.conn, p.serverIndex = conn, serverIndex
}

// detachConn ends every attempt in flight as unanswered.
func (p *producer) detachConn(cause error) {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	now := clock.Now()
	for p.inFlight.unansweredCount > 0 {
		unanswered, _ := p.inFlight.removeAttempt(p.inFlight.oldestID)
		p.shard.finishAttempt(unanswered, appendReply{err: cause}, now)
	}
	p.conn, p.withheldSlots = nil, p.shard.generator.protocol.maxInFlight-1
}

func (p *producer) receiveReplies(ctx context.Context, conn appendConn) (err error) {
	defer conn.close()
	defer context.AfterFunc(ctx, conn.close)()
	var replies []appendReply
	for err == nil {
		replies, err = conn.receiveReplies(replies[:0])
		now := clock.Now()
		p.shard.mutex.Lock()
		for _, reply := range replies {
			if answered, isInFlight := p.inFlight.removeAttempt(reply.id); isInFlight {
				if reply.err == nil && now.Sub(answered.attemptStart) < p.shard.generator.protocol.serverTimeout/4 {
					p.withheldSlots = max(0, p.withheldSlots-1)
				}
				p.shard.finishAttempt(answered, reply, now)
			}
		}
		p.shard.mutex.Unlock()
	}
	return err
}

// closeIfHung closes the connection if an attempt that started before cutoff is unanswered.
func (p *producer) closeIfHung(cutoff clock.Instant) {
	if p.inFlight.unansweredCount > 0 && p.inFlight.getSlot(p.inFlight.oldestID).attemptStart < cutoff {
		p.conn.close()
	}
}
