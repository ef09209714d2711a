package loadgen

import "testing"

// stubConn makes a producer available. Its methods must not be called.
type stubConn struct{ appendConn }

func TestOnlyALongBacklogIsSentInLargeSteps(t *testing.T) {
	for backlogLength, expectedCount := range map[int]int{
		catchUpStepOperations - 1: maxStepOperations,
		2 * catchUpStepOperations: catchUpStepOperations,
	} {
		s := &shard{generator: &Generator{protocol: appendProtocol{maxInFlight: backlogLength}}}
		s.producers = []*producer{{shard: s, conn: &stubConn{}}, {shard: s, conn: &stubConn{}}}
		for index := range backlogLength {
			s.backlog = append(s.backlog, operation{producerIndex: int32(index % len(s.producers))})
		}
		transmissions := s.assignBacklog(nil, 0)
		if len(transmissions) != expectedCount {
			t.Errorf("a step sent %d of a backlog of %d, expected %d", len(transmissions), backlogLength, expectedCount)
		}
		for index, sent := range transmissions {
			if expectedIndex := index % len(s.producers); sent.conn != s.producers[expectedIndex].conn {
				t.Fatalf("transmission %d does not use the connection of producer %d", index, expectedIndex)
			}
		}
	}
}
