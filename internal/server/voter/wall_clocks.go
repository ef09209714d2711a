package voter

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/voter/logclock"
)

// frameWallTime is a frame of transport.ChannelRaft:
//
//	the sender's wall clock, Unix ns i64
const frameWallTime transport.Kind = 16

// wallClocks exchanges wall clock readings with the other voters, and drives a logclock.Clock.
type wallClocks struct {
	getName       func(raft.VoterID) string
	readWallClock func() time.Time

	mutex sync.Mutex
	clock *logclock.Clock
	// stepGuard is used only by a single voter. heldStep is what it held back from the last selected timestamp.
	stepGuard logclock.StepGuard
	heldStep  time.Duration
}

func newWallClocks(getName func(raft.VoterID) string, voterCount int, self raft.VoterID, readWallClock func() time.Time) *wallClocks {
	if readWallClock == nil {
		readWallClock = time.Now
	}
	return &wallClocks{getName: getName, readWallClock: readWallClock, clock: logclock.New(int(self), voterCount, clock.Now())}
}

func (w *wallClocks) readWallTime() event.Timestamp {
	return event.Timestamp(w.readWallClock().UnixNano())
}

// sendReading must precede the first message on conn. A voter then has the readings of all that
// voted for it, and so its first batch waits for none.
func (w *wallClocks) sendReading(conn *transport.Conn) {
	var encoder wire.Encoder
	encoder.PutUint64(uint64(w.readWallTime()))
	_ = conn.Send(frameWallTime, encoder.Buffer) // The receiving goroutine handles a failed connection.
}

func (w *wallClocks) receiveReading(sender raft.VoterID, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	wallTime := event.Timestamp(decoder.ReadUint64())
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("the wall clock reading of %s: %w", w.getName(sender), err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clock.ObserveReading(clock.Now(), int(sender), wallTime)
	return nil
}

// selectTimestamp implements sequencing.Config.SelectTimestamp.
func (w *wallClocks) selectTimestamp(now clock.Instant, logTime event.Timestamp) event.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var trustedTime event.Timestamp
	trustedTime, w.heldStep = w.readTrustedTimeLocked(logTime)
	return w.clock.SelectTimestamp(now, trustedTime, logTime)
}

func (w *wallClocks) measureSkew(logTime event.Timestamp) logclock.Skew {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	trustedTime, _ := w.readTrustedTimeLocked(logTime)
	return w.clock.MeasureSkew(clock.Now(), trustedTime, logTime)
}

// findAgreedTime is logclock.Clock.FindAgreedTime.
func (w *wallClocks) findAgreedTime(logTime event.Timestamp) event.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	trustedTime, _ := w.readTrustedTimeLocked(logTime)
	return w.clock.FindAgreedTime(clock.Now(), trustedTime, logTime)
}

func (w *wallClocks) listWarnings(logTime event.Timestamp) (warnings []string) {
	skew := w.measureSkew(logTime)
	for id, difference := range skew.Voters {
		direction := "ahead of"
		if difference < 0 {
			direction = "behind"
		}
		if difference != 0 {
			warnings = append(warnings, fmt.Sprintf("the clock of %s is %s %s the time that the voters use for timestamps; check its time synchronization",
				w.getName(raft.VoterID(id)), difference.Abs().Round(time.Second), direction))
		}
	}
	if skew.Log > 0 {
		warnings = append(warnings, fmt.Sprintf("the log's last timestamp, %s, is ahead of the voters' clocks, and new events get that timestamp until the clocks reach it; check their time synchronization",
			logTime.Time().Format(time.RFC3339)))
	}
	return append(warnings, w.listStepWarnings(logTime)...)
}

// exchangeReadings sends this voter's reading on each control connection until ctx ends.
func (c *consensus) exchangeReadings(ctx context.Context) {
	for hadWarnings := false; notify.Sleep(ctx, logclock.ReadingInterval); {
		for id := range c.voterCount {
			c.mutex.Lock()
			conn := c.mesh.peers[id][laneControl].outbound
			c.mutex.Unlock()
			if conn != nil {
				c.wallClocks.sendReading(conn)
			}
		}
		warnings := c.wallClocks.listWarnings(c.getSummary().Commit.Timestamp)
		if len(warnings) > 0 && !hadWarnings {
			c.logger.Warn("a wall clock is wrong", "warnings", warnings)
		}
		hadWarnings = len(warnings) > 0
	}
}
