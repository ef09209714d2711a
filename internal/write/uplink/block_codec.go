package uplink

import (
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
)

// blockBuffers is pooled, so that an idle connection holds none.
type blockBuffers struct {
	encoder block.Encoder
	decoder block.Decoder
	decoded block.Block
}

var blockBufferPool = sync.Pool{New: func() any { return new(blockBuffers) }}

// queueBlock queues sent in the connection's wire version. mayCompress is as in block.Encoder.Encode.
func queueBlock(conn *transport.Conn, sent *block.Block, mayCompress bool) {
	if conn.Version() < wire.Version4 {
		queueVersion3Appends(conn, sent)
		return
	}
	buffers := blockBufferPool.Get().(*blockBuffers)
	defer blockBufferPool.Put(buffers)
	queueMessage(conn, kindBlock, func(encoder *wire.Encoder, sent *block.Block) { buffers.encoder.Encode(encoder, sent, mayCompress) }, sent)
}

// decodeBlockFrame calls receive if payload is a valid block. Its Entries are reused afterwards.
func decodeBlockFrame(payload []byte, receive func(*block.Block)) error {
	buffers := blockBufferPool.Get().(*blockBuffers)
	defer blockBufferPool.Put(buffers)
	err := buffers.decoder.Decode(payload, &buffers.decoded)
	if err == nil {
		receive(&buffers.decoded)
	}
	clear(buffers.decoded.Entries)
	return err
}

// decodeAppendReply replaces reply, unless frame is of another kind or answers a query.
func decodeAppendReply(frame transport.Frame, reply *block.Reply) (isAppendReply bool, err error) {
	if frame.Kind == kindBlockReply {
		return true, reply.Decode(frame.Payload)
	}
	return decodeVersion3Reply(frame, reply)
}

// blockSender is the block.Sender of a connection from wire version 4.
type blockSender struct{ conn *transport.Conn }

func (s blockSender) QueueReply(reply *block.Reply) {
	if slices.ContainsFunc(reply.Runs, func(run block.Run) bool { return run.Outcome == block.Failed }) {
		s.conn.CopyNextFrames()
	}
	queueMessage(s.conn, kindBlockReply, func(encoder *wire.Encoder, reply *block.Reply) { reply.Encode(encoder) }, reply)
}

// FlushReplies leaves the write to another goroutine, so that it delays no other member's reply.
func (s blockSender) FlushReplies() { s.conn.FlushAsync() }
