package sequencer

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// gatherUnframedAttempts moves the attempts of the next batch that no sender has compressed to the front, so that the batch
// has one frame for them. A frame for each few would take twice the time and the bytes. Attempts that follow another keep their position.
// None of a later batch moves, because a backlog of them would then displace the same frames from every batch.
func (s *Sequencer) gatherUnframedAttempts() {
	var unframed []*attempt
	var lastFrame *event.PayloadFrame
	freeBytes := s.limits.BatchBytes
	for current := range s.ready.IterateElements {
		frame := current.Append.Frame
		if frame == nil {
			freeBytes -= current.byteCount - attemptOverheadBytes
		} else if frame != lastFrame {
			freeBytes, lastFrame = freeBytes-frame.AppendBytes, frame
		}
		if freeBytes < 0 {
			break
		}
		if frame == nil && current.chain == nil && current.predecessor == nil {
			unframed = append(unframed, current)
		}
	}
	s.hasUnframedAfterFrame = freeBytes < 0
	for _, current := range slices.Backward(unframed) {
		current.link.Remove()
		s.ready.PushFront(current, &current.link)
	}
}
