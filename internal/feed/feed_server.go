package feed

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feedplan"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// feedFrameBytes bounds the batches that share one frame.
	feedFrameBytes = 256 << 10
	// localFrameInterval separates a voter's frames. Each frame wakes every follower and reader
	// below it, so a frame for each batch would cost more packets than the appends do.
	localFrameInterval = 4 * time.Millisecond
	// remoteFrameInterval replaces it for a child on another host. There a large frame exceeds what
	// TCP sends at once, and each hop waits for all of it.
	remoteFrameInterval = time.Millisecond
	// peerTimeout closes an accepted connection whose peer owes a frame for this long.
	peerTimeout = time.Minute
)

// ServeFeed is the handler of transport.ChannelFeed. It streams batches from memory only, and
// holds at most one frame for a slow child.
func (l *Log) ServeFeed(conn *transport.Conn) {
	conn.SetReceiveDeadline(time.Now().Add(peerTimeout))
	frame, err := conn.Receive()
	var childTip event.Tip
	if err == nil && frame.Kind == kindSubscribe {
		childTip, _, err = decodeFeedFrame(frame)
	}
	if err != nil || frame.Kind != kindSubscribe && frame.Kind != kindWatch {
		return
	}
	conn.SetReceiveDeadline(time.Time{})
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer conn.Close()
	watcher.Go(func() {
		_, _ = conn.Receive() // The child sends nothing more, so this returns when it leaves.
		conn.Close()
	})
	if frame.Kind == kindWatch {
		err = l.reportPositions(conn)
	} else {
		err = l.streamFeed(conn, childTip.Index)
	}
	l.config.Logger.Debug("feed ended", "child", conn.Peer().Name, "remaining_child_count", l.childCount.Load(), "error", err)
}

func sendFeedFrame(conn *transport.Conn, kind transport.Kind, parts ...[]byte) error {
	if err := conn.Send(kind, parts...); err != nil {
		return err
	}
	return conn.WaitForQueue(conn.Context(), 0)
}

func (l *Log) reportPositions(conn *transport.Conn) error {
	for {
		if err := l.CheckDivergence(); err != nil {
			return err
		}
		tip := l.Tip()
		if err := sendFeedFrame(conn, kindPosition, encodeTip(tip)); err != nil {
			return err
		}
		notify.Sleep(conn.Context(), feedplan.ReportInterval)
		if err := l.WaitForIndex(conn.Context(), tip.Index+1); err != nil {
			return err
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
		err = sendFeedFrame(conn, kindPosition, encodeTip(l.Tip()))
	}
	for err == nil {
		var memory memoryResult
		memory, err = l.readMemory(feedplan.NewQuery(feedplan.AtIndex(sentIndex+1), feedFrameBytes))
		switch {
		case err != nil:
		case memory.batches != nil:
			sentIndex += event.Index(len(memory.batches))
			err = sendFeedFrame(conn, kindBatches, listParts(nil, memory.batches)...)
			idleTimer.Reset(feedplan.IdleNoticeDelay)
			if l.config.Role == service.RoleVoter && sentIndex == memory.tip.Index {
				time.Sleep(frameInterval)
			}
		case memory.changed == nil:
			return sendFeedFrame(conn, kindEvicted, encodeTip(memory.base))
		default:
			select {
			case <-memory.changed:
			case <-idleTimer.C:
				err = sendFeedFrame(conn, kindPosition, encodeTip(memory.tip))
			case <-conn.Context().Done():
				return nil
			}
		}
	}
	return err
}
