package nativeapi

import (
	"bytes"
	"encoding/binary"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// maxDocumentBytes is the size of the largest document that a client can receive.
const maxDocumentBytes = transport.MaxReplyPayloadBytes - binary.MaxVarintLen64

func (c *connection) sendReply(reply *clientproto.Reply) {
	c.queueReply(reply)
	c.flushReplies(false)
}

// getUnreservedQueueBytes returns what may still be queued when the reservation for a reply of byteCount ends.
func getUnreservedQueueBytes(byteCount int) int {
	if byteCount >= budget.UnreservedBytes {
		return 0 // The last unsent byte keeps the whole reply in memory.
	}
	return budget.UnreservedBytes
}

func (c *connection) sendDocument(id clientproto.CorrelationID, value any) {
	c.sendEncodedDocument(id, func(memory *budget.Reservation) ([]byte, error) {
		return c.server.backend.EncodeDocument(memory, value)
	})
}

// sendEncodedDocument keeps the reservation that encode has made until the document is sent.
func (c *connection) sendEncodedDocument(id clientproto.CorrelationID, encode func(*budget.Reservation) ([]byte, error)) {
	memory := c.server.backend.Resources.ClientMemory.NewReservation(c.conn.Abort)
	defer memory.Release()
	document, err := encode(&memory)
	if err == nil && len(document) > maxDocumentBytes {
		err = problem.Errorf(problem.TooLarge, "the reply has %d bytes and the native protocol permits %d; list a prefix, or use the HTTP API", len(document), maxDocumentBytes)
	}
	if err != nil {
		c.sendError(id, err, problem.Lagging)
		return
	}
	document = bytes.TrimSuffix(document, []byte("\n"))
	c.sendReply(&clientproto.Reply{Kind: clientproto.KindDocument, ID: id, Document: document})
	_ = c.conn.WaitForQueue(c.conn.Context(), getUnreservedQueueBytes(len(document))) // It fails only on a closed connection.
}

func (c *connection) sendError(id clientproto.CorrelationID, err error, defaultCode problem.Code) {
	c.sendReply(&clientproto.Reply{Kind: clientproto.KindProblem, ID: id, Problem: problem.ConvertForUser(err, defaultCode)})
}

// queueReply closes the connection if it cannot queue reply, so that the client does not wait for it.
func (c *connection) queueReply(reply *clientproto.Reply) {
	if reply.Queue(c.conn) != nil {
		c.conn.Close()
	}
}

// flushReplies writes a single reply at once, which saves a goroutine wake-up, and lets the
// replies of a burst share one write.
func (c *connection) flushReplies(hasPendingAppend bool) {
	if hasPendingAppend || c.hasBufferedRequest.Load() {
		c.server.flusher.scheduleFlush(c)
	} else {
		c.conn.Flush()
	}
}
