package keyindex

import (
	"context"

	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/feed"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// ServeConn is a follower's handler of transport.ChannelKeyIndex. It asks no other follower, so requests cannot form a cycle.
func (x *Index) ServeConn(conn *transport.Conn) {
	feed.ServeCalls(conn, func(request transport.Frame) (transport.Kind, []byte) {
		switch request.Kind {
		case kindLookup:
			return encodeReply(x.serveLookup(conn.Context(), request.Payload))
		case kindRead:
			return encodeReply(x.serveRead(conn.Context(), request.Payload))
		}
		return encodeReply(nil, newKindError(request.Kind))
	})
}

func (x *Index) serveLookup(ctx context.Context, payload []byte) ([]byte, error) {
	request, err := decodeLookupRequest(payload)
	if err != nil {
		return nil, err
	}
	// The search is first, because the anchor is often still on its way to this follower.
	found := x.searchParts(ctx, request.query)
	if found.end == request.start.offset {
		return nil, errMissing
	}
	waiting, cancel := context.WithTimeout(ctx, anchorTimeout)
	defer cancel()
	logPosition, err := x.log.AwaitLogPosition(waiting, request.anchor.Index)
	if err == nil {
		err = feedplan.CheckLogPositions(logPosition, request.anchor)
	}
	if err != nil {
		return nil, err
	}
	return found.encode(), nil
}

// serveRead also serves an unverified run, because the receiver has derived its name from the log.
// The receiver's writes pace the copy.
func (x *Index) serveRead(ctx context.Context, payload []byte) ([]byte, error) {
	span, _, err := decodePageSpan(payload, transferPages)
	if err != nil {
		return nil, err
	}
	if stored := x.store.findRun(span.file.run); stored == nil || !stored.hasLocalEntries || span.first+span.count > stored.pageCounts[span.file.kind] {
		return nil, errMissing
	}
	return x.newPageReader(ctx)(span)
}
