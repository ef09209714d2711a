package feed

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// A parent that has proven its log may later follow a copy of the cluster. Its proof therefore covers
// later batches only while it has the same leader as its child. See journal/source-proofs.md.

// leaderHash identifies a leader by its term, name and address. Zero is no leader.
type leaderHash uint64

// getLastLeader keeps its result during an election, so that the last batches of a term need no new leader.
func (l *Log) getLastLeader() leaderHash {
	current := l.config.GetLeaderHash()
	if current == 0 {
		return leaderHash(l.lastLeaderHash.Load())
	}
	l.lastLeaderHash.Store(current)
	return leaderHash(current)
}

func (l *Log) isLastLeader(leader leaderHash) bool { return l.getLastLeader() == leader && leader != 0 }

// sendChangedLeader must be called after reading batches from memory and before sending them.
func (l *Log) sendChangedLeader(conn *transport.Conn, stated leaderHash) (leaderHash, error) {
	leader := l.getLastLeader()
	if leader == stated {
		return leader, nil
	}
	var encoder wire.Encoder
	encoder.PutUint64(uint64(leader))
	return leader, conn.Send(kindLeader, encoder.Buffer)
}

// receiveFeedFrame returns the next frame that is not kindLeader, and stores that kind in parentLeader.
func receiveFeedFrame(conn *transport.Conn, parentLeader *leaderHash) (transport.Frame, error) {
	for {
		frame, err := conn.Receive()
		if err != nil || frame.Kind != kindLeader {
			return frame, err
		}
		decoder := wire.NewDecoder(frame.Payload)
		*parentLeader = leaderHash(decoder.ReadUint64())
		if err := decoder.Finish(); err != nil {
			return frame, err
		}
	}
}

// verifyParentLeader returns nil if the batches through log position, from a proven parent that follows parentLeader, are this cluster's.
func (l *Log) verifyParentLeader(ctx context.Context, parent service.Endpoint, parentLeader leaderHash, logPosition event.LogPosition) error {
	if l.isLastLeader(parentLeader) {
		return nil
	}
	// After an election the parent may know the new leader first. A confirmation waits for it.
	if _, err := l.confirmIndex(ctx, logPosition.Index); err != nil || l.isLastLeader(parentLeader) {
		return err
	}
	// The proof may rest on a leader that came and went unobserved, so the recorded one must not vouch for these batches.
	l.lastLeaderHash.Store(0)
	return l.verifyParent(ctx, parent, logPosition)
}
