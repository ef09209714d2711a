package dedup

import (
	"errors"
	"math/rand/v2"
)

// ScrubSummaries verifies the checksums of the summaries in use, and calls waitForTurn before each read of up to StepBytes. It returns
// at the first damaged one, which Maintain then removes and DownloadSummary replaces. It may run beside all other methods.
func (x *Index) ScrubSummaries(waitForTurn func() error) error {
	x.mutex.RLock()
	summaries := x.archived.listSummaries()
	x.mutex.RUnlock()
	// A pass can take longer than the time between restarts.
	for _, i := range rand.Perm(len(summaries)) {
		summary := summaries[i]
		err := verifyPages(summary.getPageCount(), func(buffer pageBuffer, firstPage int) error {
			if err := waitForTurn(); err != nil {
				return err
			}
			return summary.scanPages(buffer, firstPage)
		})
		if err != nil && x.hasRun(summary) {
			if errors.Is(err, errDamagedSummary) {
				x.isAdoptionDue.Store(true)
			}
			return err
		}
	}
	return nil
}
