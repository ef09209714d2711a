package uplink

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

func TestOnlyABacklogIsReadInTurns(t *testing.T) {
	const start, duration = clock.Instant(time.Hour), 10 * readTurnDuration
	var timely, late, unstamped readTurn
	var timelyCount, lateCount, unstampedCount int
	for sendTime := start; sendTime < start.Add(duration); sendTime = sendTime.Add(time.Millisecond) {
		if timely.isEnded(sendTime.Add(readTurnDuration), &block.Block{SendTime: sendTime}) {
			timelyCount++
		}
		if late.isEnded(start.Add(time.Second), &block.Block{SendTime: sendTime}) {
			lateCount++
		}
		if unstamped.isEnded(sendTime, &block.Block{}) {
			unstampedCount++
		}
	}
	if timelyCount != 0 || lateCount != 10 || unstampedCount != 0 {
		t.Errorf("timely, late and unstamped blocks ended %d, %d and %d turns, expected 0, 10 and 0", timelyCount, lateCount, unstampedCount)
	}
}
