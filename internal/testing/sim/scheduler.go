package sim

import (
	"container/heap"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// scheduler runs actions in order of virtual time, and of insertion at equal times.
type scheduler struct {
	now       clock.Instant
	stepCount uint64
	sequence  uint64
	queue     actionQueue
}

type action struct {
	at       clock.Instant
	sequence uint64
	run      func()
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.sequence++
	heap.Push(&s.queue, &action{at: s.now.Add(delay), sequence: s.sequence, run: run})
}

// runUntil reports whether isDone became true before timeout. It checks after every action.
func (s *scheduler) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now.Add(timeout)
	for !isDone() {
		if len(s.queue) == 0 || s.queue[0].at > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.queue).(*action)
		s.now = next.at
		s.stepCount++
		next.run()
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

type actionQueue []*action

func (q actionQueue) Len() int      { return len(q) }
func (q actionQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *actionQueue) Push(x any)   { *q = append(*q, x.(*action)) }

func (q actionQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *actionQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
