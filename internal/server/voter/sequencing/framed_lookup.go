package sequencing

import (
	"time"

	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// resolveFramedRequests looks up the few appends of compressed frames that the index's filters have not excluded. In the sequencer,
// such an append would wait for its lookup while the rest of its frame is ordered, and the leader would compress all of them again.
// It waits for at most framedLookupTimeout, and not at all while earlier lookups are slow.
func (p *Pipeline) resolveFramedRequests(requests []sequencer.Request) {
	var unresolved []*sequencer.Request
	var requestIDs []string
	for i := range requests {
		if request := &requests[i]; request.AbsentBefore == 0 && request.Append.Frame != nil {
			unresolved, requestIDs = append(unresolved, request), append(requestIDs, request.Append.RequestID)
		}
	}
	if len(unresolved) == 0 || len(unresolved) > 1+len(requests)/maxFramedLookupDivisor || !p.framedLookupSlots.TryAcquire(1) {
		return
	}
	results := make(chan dedup.Result, len(requestIDs))
	go func() {
		defer p.framedLookupSlots.Release(1)
		for _, requestID := range requestIDs {
			result, _ := p.lookups.lookUpInIndex(requestID, nil) // An error leaves the result that proves nothing.
			results <- result
		}
	}()
	timeout := time.NewTimer(framedLookupTimeout)
	defer timeout.Stop()
	for _, request := range unresolved {
		select {
		case result := <-results:
			if request.AbsentBefore = result.AbsentBefore; result.IsFound && request.HasContentOf(result.Original) {
				request.Append.MarkDuplicate()
			}
		case <-timeout.C:
			return
		}
	}
}
