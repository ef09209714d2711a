package transport

import "testing"

func TestEmptiedQueueReleasesItsChunkCapacity(t *testing.T) {
	const frameCount = 1000
	conn, _ := newConnPair(t)
	s, payload := &conn.sender, make([]byte, copyThresholdBytes)
	queueBacklog := func() {
		for range frameCount {
			requireError(t, conn.Queue(1, payload), nil)
		}
	}
	// A second backlog during the write of the first enlarges both of the alternating slices.
	queueBacklog()
	backlogBytes := conn.QueuedBytes()
	s.takeQueue()
	queueBacklog()
	s.finishWrite(backlogBytes)
	s.takeQueue()
	if isDone := s.finishWrite(backlogBytes); !isDone || cap(s.writing) > 0 || cap(s.chunks) > 0 {
		t.Errorf("isDone is %t with capacities %d and %d, expected true and 0", isDone, cap(s.writing), cap(s.chunks))
	}
}
