package forward

import (
	"slices"
	"sort"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// transmission is one copy of an append. It outlasts its attempt, because it still occupies the path, and a run may include it.
type transmission[Token any] struct {
	attemptReference[Token]
	// fingerprint is zero unless the copy went to the relay.
	fingerprint block.Fingerprint
	// number counts the attempt's copies from 1.
	number uint32
	// windowBytes is its part of the admission.Window.
	eventCount, windowBytes int32
	isDeferred, isAnswered  bool
}

// sentBlock is the record of a block. Transmission i has the ID firstID+i.
type sentBlock[Token any] struct {
	firstID       block.ID
	transmissions []transmission[Token]
	// deadline is the latest of its appends.
	sentAt, deadline clock.Instant
	// flight is that of the last of the member's own appends.
	flight                     admission.Flight
	byteCount, unansweredCount int
	isRelayed                  bool
}

// runPart is the transmissions of one block that a run answers.
type runPart[Token any] struct {
	block         *sentBlock[Token]
	transmissions []transmission[Token]
}

// sentBlocks holds the blocks with unanswered transmissions.
type sentBlocks[Token any] struct {
	nextID block.ID
	// blocks is sorted by firstID. Only openCount of them have an unanswered transmission.
	blocks      []*sentBlock[Token]
	unused      intrusive.FreeList[sentBlock[Token]]
	openCount   int
	nextSweepAt clock.Instant
	parts       []runPart[Token]
}

func (s *sentBlocks[Token]) startBlock(now clock.Instant, isRelayed bool) *sentBlock[Token] {
	started := s.unused.Take()
	*started = sentBlock[Token]{firstID: s.nextID, transmissions: started.transmissions[:0], sentAt: now, isRelayed: isRelayed}
	s.blocks = append(s.blocks, started)
	s.openCount++
	return started
}

func (s *sentBlocks[Token]) addTransmission(last *sentBlock[Token], added transmission[Token]) {
	last.transmissions = append(last.transmissions, added)
	last.unansweredCount++
	s.nextID++
}

func (s *sentBlocks[Token]) markAnswered(owner *sentBlock[Token], answered *transmission[Token]) {
	answered.isAnswered = true
	owner.unansweredCount--
	if owner.unansweredCount == 0 {
		s.openCount--
	}
}

// findParts returns the run's transmissions, up to the first that is unknown or went to another kind of peer than
// the run came from. It returns none if all of those are answered. The result is valid until the next call.
func (s *sentBlocks[Token]) findParts(run *block.Run, isFromRelay bool) []runPart[Token] {
	s.parts = s.parts[:0]
	id, remainingCount, hasUnanswered := run.FirstID, run.Count, false
	index := sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].firstID > id }) - 1
	for ; index >= 0 && index < len(s.blocks) && remainingCount > 0; index++ {
		current := s.blocks[index]
		start := id - current.firstID
		if start >= block.ID(len(current.transmissions)) || current.isRelayed != isFromRelay {
			break
		}
		transmissions := current.transmissions[start:min(int(start)+remainingCount, len(current.transmissions))]
		s.parts = append(s.parts, runPart[Token]{current, transmissions})
		hasUnanswered = hasUnanswered || slices.ContainsFunc(transmissions, func(sent transmission[Token]) bool { return !sent.isAnswered })
		id, remainingCount = id+block.ID(len(transmissions)), remainingCount-len(transmissions)
	}
	if !hasUnanswered {
		return nil
	}
	return s.parts
}

// removeAnswered takes constant time on average, however many blocks wait.
func (s *sentBlocks[Token]) removeAnswered() {
	if len(s.blocks) > 2*s.openCount {
		s.removeBlocks(func(*sentBlock[Token]) bool { return false })
	}
}

// removeBlocks removes the answered blocks, and the selected ones.
func (s *sentBlocks[Token]) removeBlocks(isSelected func(*sentBlock[Token]) bool) {
	s.blocks = slices.DeleteFunc(s.blocks, func(candidate *sentBlock[Token]) bool {
		isRemoved := candidate.unansweredCount == 0 || isSelected(candidate)
		if isRemoved {
			clear(candidate.transmissions)
			s.unused.Put(candidate)
		}
		return isRemoved
	})
	s.openCount = len(s.blocks)
}

func (s *sentBlocks[Token]) trimCapacity() {
	clear(s.parts[:cap(s.parts)])
	s.blocks, s.unused = capacity.Trim(s.blocks), intrusive.FreeList[sentBlock[Token]]{}
}
