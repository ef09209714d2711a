package chaos

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/clockfault"
)

var (
	// diskMistakes each count as the loss of a disk.
	diskMistakes = []*fault{
		&useOtherDirectory, &useRestoredDirectory, &useForkedDirectory, &useCopiedDirectory, &swapDirectories,
		&duplicateWithEmptyDisk, &duplicateWithCopy, &duplicateWithClone, &moveDirectory,
	}
	clockOffsets = []time.Duration{-year, -time.Hour, time.Minute, time.Hour, year}
)

// injectMistake requires that none of names has a local fault.
func (r *randomRound) injectMistake(role service.Role, names []string) error {
	switch category := r.random.IntN(4); {
	case category == 0 || role != service.RoleVoter:
		return r.stepOneClock(names)
	case category == 1:
		return r.injectTemporarily(names, changeRuntimeDirectory)
	}
	mistake, lostNames := drawElement(r.random, diskMistakes...), r.updateLostDisks()
	if mistake == &swapDirectories {
		names = drawSubset(r.random, filterNames(r.voterNames, func(name string) bool { return !r.hasLocalFault(name) }), 2)
	}
	if names = limitDiskLosses(names, lostNames); mistake == &swapDirectories && len(names) < 2 {
		return nil
	}
	return r.injectTemporarily(names, *mistake)
}

// stepOneClock keeps all voters' clocks but one correct, which is what the log's time tolerates.
func (r *randomRound) stepOneClock(names []string) error {
	steppedNames := filterNames(r.voterNames, func(name string) bool { return r.hasFault(name, func(f fault) bool { return f.stepsClock }) })
	if len(names) == 0 || len(steppedNames) > 0 || !clockfault.IsSupported {
		return nil
	}
	return r.injectTemporarily(names[:1], stepClock(drawElement(r.random, clockOffsets...)))
}
