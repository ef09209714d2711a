package admission

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
)

func TestBackloggedSendersSendRunsWithEqualBytes(t *testing.T) {
	var queue Queue[*testAppend]
	queue.Window.linkBytes = runsPerWindow * maxRunBytes
	addAppend := func(sender SenderID, byteCount int) {
		added := &testAppend{sender: sender}
		queue.Add(0, &added.entry, added, Request{Sender: sender, ByteCount: byteCount, Deadline: clock.Instant(modelTimeout)})
	}
	for range 2000 {
		addAppend(1, 500)
		addAppend(2, 1500)
	}
	const quietSender, takenCount = 3, 2000
	sentBytes, runCount, previous, quietWaitBytes := map[SenderID]int{}, 0, SenderID(0), 0
	for index := range takenCount {
		if index == takenCount/2 {
			addAppend(quietSender, 500)
		}
		taken, decision := queue.TakeNext(0)
		if decision != Send {
			t.Fatalf("append %d got decision %d, expected Send", index, decision)
		}
		sentBytes[taken.sender] += taken.entry.byteCount
		if taken.sender != previous {
			runCount, previous = runCount+1, taken.sender
		}
		if index >= takenCount/2 && sentBytes[quietSender] == 0 {
			quietWaitBytes += taken.entry.byteCount
		}
	}
	if difference := sentBytes[1] - sentBytes[2]; max(difference, -difference) > 2*maxRunBytes || runCount > takenCount/20 {
		t.Errorf("the senders sent %v bytes in %d runs, expected equal bytes in runs of %d", sentBytes, runCount, maxRunBytes)
	}
	if quietWaitBytes > 2*(maxRunBytes+1500) {
		t.Errorf("a quiet sender waited for %d bytes, expected at most one run of each other sender", quietWaitBytes)
	}
}
