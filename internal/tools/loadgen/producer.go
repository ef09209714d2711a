package loadgen

import (
	"errors"
	"math/rand/v2"
	"syscall"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
)

var errConnectionHung = errors.New("the server did not answer an append within its timeout")

// producer is one connection of a shard, which is redialled whenever it fails. It has a goroutine
// only while it dials.
type producer struct {
	shard *shard
	// index is the producer's index in shard.producers.
	index int
	// homeServerIndex and serverIndex are indexes in Generator.servers.
	homeServerIndex int
	// client replaces the connection, and all fields below, in a shard of public clients.
	client *client.Client

	// The shard's mutex guards the fields below. conn is nil while disconnected.
	conn         appendConn
	serverIndex  int
	connectTime  clock.Instant
	failureCount int
	inFlight     attemptWindow
	// withheldSlots lowers maxInFlight after a connection has failed, and each prompt acknowledgement
	// returns one. A backlog that was resent at once would time out in the socket again, indefinitely.
	withheldSlots int
}

func (p *producer) isAvailable() bool {
	return p.conn != nil && p.inFlight.unansweredCount+p.withheldSlots < p.shard.generator.protocol.maxInFlight
}

// connect dials until it has a connection or the generator stops.
func (p *producer) connect(serverIndex, failureCount int) {
	for g := p.shard.generator; ; failureCount++ {
		if failureCount > 0 {
			serverIndex = p.selectServerAfter(serverIndex)
			if !notify.Sleep(g.ctx, drawBackoff(failureCount-1)) {
				return
			}
		}
		g.dialSlots <- struct{}{}
		conn, err := g.protocol.dial(g.ctx, g.dialer, g.servers[serverIndex])
		<-g.dialSlots
		if err == nil {
			if err = p.attachConn(conn, serverIndex, failureCount); err == nil {
				return
			}
		}
		g.recordError(err)
	}
}

// selectServerAfter alternates between the home server and a random other one.
func (p *producer) selectServerAfter(failedIndex int) int {
	if serverCount := len(p.shard.generator.servers); failedIndex == p.homeServerIndex && serverCount > 1 {
		return (failedIndex + 1 + rand.IntN(serverCount-1)) % serverCount
	}
	return p.homeServerIndex
}

func (p *producer) attachConn(conn appendConn, serverIndex, failureCount int) error {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	if err := p.shard.poller.addSocket(conn.getSocket(), p.index); err != nil {
		conn.getSocket().close()
		return err
	}
	p.conn, p.serverIndex, p.connectTime, p.failureCount = conn, serverIndex, clock.Now(), failureCount
	p.shard.connectedEnd = max(p.shard.connectedEnd, p.index+1)
	return nil
}

// reconnect ends every attempt in flight as unanswered, and dials in the background.
func (p *producer) reconnect(cause error) {
	g := p.shard.generator
	g.recordError(cause)
	p.shard.poller.removeSocket(p.conn.getSocket())
	p.conn.getSocket().close()
	now := clock.Now()
	for p.inFlight.unansweredCount > 0 {
		unanswered, _ := p.inFlight.removeAttempt(p.inFlight.oldestID)
		p.shard.finishAttempt(unanswered, appendReply{err: cause}, now)
	}
	p.conn, p.withheldSlots = nil, g.protocol.maxInFlight-1
	serverIndex, failureCount := p.serverIndex, p.failureCount+1
	if now.Sub(p.connectTime) > retryBackoff.Max {
		failureCount = 1
	}
	g.clients.Go(func() { p.connect(serverIndex, failureCount) })
}

// receiveReplies reads the socket once, and records the complete replies.
func (p *producer) receiveReplies(buffers *connBuffers) {
	p.conn.getSocket().isReadable = true
	buffers.replies = buffers.replies[:0]
	reply, err := p.conn.receiveReply()
	for ; err == nil; reply, err = p.conn.receiveReply() {
		buffers.replies = append(buffers.replies, reply)
	}
	now := clock.Now()
	for _, reply := range buffers.replies {
		if answered, isInFlight := p.inFlight.removeAttempt(reply.id); isInFlight {
			if reply.err == nil && now.Sub(answered.attemptStart) < p.shard.generator.protocol.serverTimeout/4 {
				p.withheldSlots = max(0, p.withheldSlots-1)
			}
			p.shard.finishAttempt(answered, reply, now)
		}
	}
	if !errors.Is(err, syscall.EAGAIN) {
		p.reconnect(err)
	}
}

// reconnectIfHung calls reconnect if an attempt that started before cutoff is unanswered.
func (p *producer) reconnectIfHung(cutoff clock.Instant) {
	if p.inFlight.unansweredCount > 0 && p.inFlight.getSlot(p.inFlight.oldestID).attemptStart < cutoff {
		p.reconnect(errConnectionHung)
	}
}
