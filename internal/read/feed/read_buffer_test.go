package feed

import "testing"

func TestBufferOfUnfinishedReadIsNeverReused(t *testing.T) {
	var stalled readBuffer
	memory := stalled.beginRead()
	if stalled.beginRead() != nil {
		t.Error("a second read of one request got the first one's memory")
	}
	stalled.release()
	if next := new(readBuffer).beginRead(); &next[0] == &memory[0] {
		t.Error("another request got memory to which a read can still write")
	}
}
