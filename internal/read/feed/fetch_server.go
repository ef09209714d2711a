package feed

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// ServeFetches is the handler of transport.ChannelFetch. It needs no leader. It answers from
// memory and from the Store and never asks another member, so requests cannot form a cycle.
func (l *Log) ServeFetches(conn *transport.Conn) {
	for {
		if err := l.serveExchange(conn); err != nil {
			l.config.Logger.Debug("fetch connection ended", "receiver", conn.Peer().Name, "error", err)
			return
		}
	}
}

func receivePayload(conn *transport.Conn, expected transport.Kind) ([]byte, error) {
	conn.SetReceiveDeadline(time.Now().Add(peerTimeout))
	frame, err := conn.Receive()
	if err == nil && frame.Kind != expected {
		err = newKindError(frame.Kind)
	}
	return frame.Payload, err
}

func (l *Log) serveExchange(conn *transport.Conn) error {
	if err := conn.WaitForQueue(conn.Context(), 0); err != nil {
		return err
	}
	payload, err := receivePayload(conn, kindRequest)
	if err != nil {
		return err
	}
	request, err := decodeFetchRequest(payload)
	if err != nil {
		return err
	}
	if err := conn.Send(kindPending); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(conn.Context(), arrivalTimeout)
	memory, err := l.awaitMemory(ctx, request.Query)
	cancel()
	if archive := l.findArchive(request.Start); archive != nil && err == nil && memory.batches == nil && request.MaxBytes > 0 {
		// The archive is read first, so that its latency occupies no send window.
		if memory.batches = l.readArchiveForPeer(conn, archive, request.Query); memory.batches == nil {
			return conn.Send(kindReply, l.buildReply(nil).encode()...)
		}
	}
	isSmall := memory.batches != nil && feedplan.CountBytes(memory.batches) <= feedplan.MinWindowBytes
	var batches []event.Batch
	switch {
	case memory.changed != nil: // The batch has not arrived.
	case err != nil:
		return err
	case request.MaxBytes == 0:
	case request.priority == feedplan.PriorityUrgent || isSmall:
		batches = l.readForPeer(conn, request.Query, memory)
	case request.priority >= feedplan.PriorityCatchUp:
		// The window is often one reply, and the link would be idle while that reply is read from disk.
		if memory.batches = l.readForPeer(conn, request.Query, memory); memory.batches != nil {
			return l.sendPacedReply(conn, request, memory)
		}
	default:
		return l.sendPacedReply(conn, request, memory)
	}
	return conn.Send(kindReply, l.buildReply(batches).encode()...)
}

func (l *Log) buildReply(batches []event.Batch) fetchReply {
	return fetchReply{logPosition: l.LogPosition(), batches: batches}
}

// readForPeer returns the batches from memory or else from the Store, or nil.
func (l *Log) readForPeer(conn *transport.Conn, query feedplan.Query, memory memoryResult) []event.Batch {
	if memory.batches != nil {
		return memory.batches
	}
	ctx, cancel := context.WithTimeout(conn.Context(), feedplan.IsolationTimeout)
	defer cancel()
	select {
	case batches := <-l.startStoreRead(ctx, query):
		return batches
	case <-ctx.Done():
		return nil
	}
}

func (l *Log) sendPacedReply(conn *transport.Conn, request fetchRequest, memory memoryResult) error {
	reservation := l.sendGate.requestPermit(request, request.MaxBytes)
	defer reservation.release()
	if err := awaitPermit(conn, reservation); err != nil {
		return err
	}
	grantTime := time.Now()
	defer time.AfterFunc(permitTimeout, reservation.release).Stop()
	reply := l.buildReply(l.readForPeer(conn, request.Query, memory))
	if reply.batches == nil {
		return conn.Send(kindReply, reply.encode()...)
	}
	if err := conn.Queue(kindProbe); err != nil {
		return err
	}
	if err := conn.Queue(kindReply, reply.encode()...); err != nil {
		return err
	}
	probeTime := time.Now()
	// Another goroutine writes, so that the time to copy the reply is not part of the round trip.
	conn.FlushAsync()
	if _, err := receivePayload(conn, kindAcknowledge); err != nil {
		return err
	}
	roundTrip := time.Since(probeTime)
	if _, err := receivePayload(conn, kindAcknowledge); err != nil {
		return err
	}
	l.sendGate.observeTransfer(feedplan.Transfer{
		Peer: conn.Peer().Name, ByteCount: feedplan.CountBytes(reply.batches),
		Duration: time.Since(grantTime), RoundTrip: roundTrip, IsCommitSlow: l.isCommitSlow(request.priority),
		MinWindowBytes: request.priority.GetMinSendWindow(),
	})
	return nil
}

func awaitPermit(conn *transport.Conn, reservation *permit) error {
	for {
		select {
		case <-reservation.granted:
			return nil
		case <-time.After(feedplan.PendingInterval):
			if err := conn.Send(kindQueued); err != nil {
				return err
			}
		}
	}
}
