package feed

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// fetchServer answers other members' fetches.
type fetchServer struct {
	log *Log
	// gate paces the replies.
	gate *gate
}

// ServeFetches is the handler of transport.ChannelFetch. It needs no leader. It answers from
// memory and from the Store and never asks another member, so requests cannot form a cycle.
func (l *Log) ServeFetches(conn *transport.Conn) {
	for {
		if err := l.fetchServer.serveExchange(conn); err != nil {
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

func (s *fetchServer) serveExchange(conn *transport.Conn) error {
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
	memory, err := s.log.awaitMemory(ctx, request.Query)
	cancel()
	if archive := s.log.findArchive(request.Start); archive != nil && err == nil && memory.batches == nil && request.MaxBytes > 0 {
		// The archive is read first, so that its latency occupies no send window.
		if memory.batches = s.log.readArchiveForPeer(conn, archive, request.Query); memory.batches == nil {
			return conn.Send(kindReply, s.buildReply(nil).encode()...)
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
		batches = s.readForPeer(conn, request.Query, memory)
	case request.priority >= feedplan.PriorityCatchUp:
		// The window is often one reply, and the link would be idle while that reply is read from disk.
		if memory.batches = s.readForPeer(conn, request.Query, memory); memory.batches != nil {
			return s.sendPacedReply(conn, request, memory)
		}
	default:
		return s.sendPacedReply(conn, request, memory)
	}
	return conn.Send(kindReply, s.buildReply(batches).encode()...)
}

func (s *fetchServer) buildReply(batches []event.Batch) fetchReply {
	return fetchReply{logPosition: s.log.LogPosition(), batches: batches}
}

// readForPeer returns the batches from memory or else from the Store, or nil.
func (s *fetchServer) readForPeer(conn *transport.Conn, query feedplan.Query, memory memoryResult) []event.Batch {
	if memory.batches != nil {
		return memory.batches
	}
	ctx, cancel := context.WithTimeout(conn.Context(), feedplan.IsolationTimeout)
	defer cancel()
	select {
	case batches := <-s.log.startStoreRead(ctx, query):
		return batches
	case <-ctx.Done():
		return nil
	}
}

func (s *fetchServer) sendPacedReply(conn *transport.Conn, request fetchRequest, memory memoryResult) error {
	reservation := s.gate.requestPermit(request, request.MaxBytes)
	defer reservation.release()
	if err := awaitPermit(conn, reservation); err != nil {
		return err
	}
	grantTime := time.Now()
	defer time.AfterFunc(permitTimeout, reservation.release).Stop()
	reply := s.buildReply(s.readForPeer(conn, request.Query, memory))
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
	s.gate.observeTransfer(feedplan.Transfer{
		Peer: conn.Peer().Name, ByteCount: feedplan.CountBytes(reply.batches),
		Duration: time.Since(grantTime), RoundTrip: roundTrip, IsCommitSlow: s.log.isCommitSlow(request.priority),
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
