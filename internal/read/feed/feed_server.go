package feed

import (
	"context"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// ServeFeed is the handler of transport.ChannelFeed. It streams batches from memory only, and
// holds at most one frame for a slow child.
func (l *Log) ServeFeed(conn *transport.Conn) {
	conn.SetReceiveDeadline(time.Now().Add(peerTimeout))
	frame, err := conn.Receive()
	conn.SetReceiveDeadline(time.Time{})
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer conn.Close()
	if err == nil && frame.Kind == kindWatch {
		ctx, cancel := context.WithCancel(conn.Context())
		goroutines.Go(func() {
			if l.reportPositions(ctx, conn); ctx.Err() == nil {
				conn.Close()
			}
		})
		frame, err = conn.Receive()
		cancel()
		goroutines.Wait()
	}
	if err != nil || frame.Kind != kindSubscribe {
		return
	}
	childLogPosition, _, err := decodeFeedFrame(frame)
	if err != nil {
		return
	}
	goroutines.Go(func() {
		_, _ = conn.Receive() // The child sends nothing more, so this returns when it leaves.
		conn.Close()
	})
	err = l.streamFeed(conn, childLogPosition.Index)
	l.config.Logger.Debug("feed ended", "child", conn.Peer().Name, "remaining_child_count", l.childCount.Load(), "error", err)
}

func sendFeedFrame(conn *transport.Conn, kind transport.Kind, parts ...[]byte) error {
	if err := conn.Send(kind, parts...); err != nil {
		return err
	}
	return conn.WaitForQueue(conn.Context(), 0)
}

// reportPositions returns when ctx ends, the connection fails or the log has diverged.
func (l *Log) reportPositions(ctx context.Context, conn *transport.Conn) {
	for ctx.Err() == nil && l.CheckDivergence() == nil {
		logPosition := l.LogPosition()
		if conn.Send(kindPosition, encodeLogPosition(logPosition)) != nil || conn.WaitForQueue(ctx, 0) != nil {
			return
		}
		if notify.Sleep(ctx, feedplan.ReportInterval); l.WaitForIndex(ctx, logPosition.Index+1) != nil {
			return
		}
	}
}

func (l *Log) streamFeed(conn *transport.Conn, sentIndex event.Index) error {
	l.childCount.Add(1)
	defer l.childCount.Add(-1)
	frameInterval := remoteFrameInterval
	if conn.IsLocal() {
		frameInterval = localFrameInterval
	}
	idleTimer := time.NewTimer(feedplan.IdleNoticeDelay)
	defer idleTimer.Stop()
	err := l.CheckDivergence()
	if err == nil {
		err = sendFeedFrame(conn, kindPosition, encodeLogPosition(l.LogPosition()))
	}
	var statedLeader uint64
	for err == nil {
		var memory memoryResult
		memory, err = l.readMemory(feedplan.NewQuery(feedplan.AtIndex(sentIndex+1), feedFrameBytes))
		switch {
		case err != nil:
		case memory.batches != nil:
			sentIndex += event.Index(len(memory.batches))
			if statedLeader, err = l.sendChangedLeader(conn, statedLeader); err != nil {
				return err
			}
			err = sendFeedFrame(conn, kindBatches, listParts(nil, memory.batches)...)
			idleTimer.Reset(feedplan.IdleNoticeDelay)
			if l.config.Role == service.RoleVoter && sentIndex == memory.logPosition.Index {
				time.Sleep(frameInterval)
			}
		case memory.changed == nil:
			return sendFeedFrame(conn, kindEvicted, encodeLogPosition(memory.base))
		default:
			select {
			case <-memory.changed:
			case <-idleTimer.C:
				err = sendFeedFrame(conn, kindPosition, encodeLogPosition(memory.logPosition))
			case <-conn.Context().Done():
				return nil
			}
		}
	}
	return err
}
