package logstate

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// maxResults covers the resends of a 5 s outage at over 3,000 writes a second.
const maxResults = 16 << 10

// verdict is what became of the first copy of a record. Its values are part of the snapshot format.
type verdict uint8

const (
	verdictApplied verdict = iota
	verdictSuperseded
	verdictConditionFailed
	verdictOverQuota
	// verdictOverAttachmentQuota needs feature level 4.
	verdictOverAttachmentQuota
	verdictCount
)

type result struct {
	verdict verdict
	// index is that of the batch with the first copy.
	index event.Index
}

// resultWindow holds the results of the latest maxResults tickets.
type resultWindow struct {
	byNonce map[uint64]result
	// nonces is in log order.
	nonces []uint64
	// evictedIndex is the index of the latest evicted result.
	evictedIndex event.Index
}

func (w *resultWindow) add(nonce uint64, added result) {
	if len(w.nonces) == maxResults {
		w.evictedIndex = w.byNonce[w.nonces[0]].index
		delete(w.byNonce, w.nonces[0])
		w.nonces = w.nonces[1:]
	}
	w.byNonce[nonce], w.nonces = added, append(w.nonces, nonce)
}

// isDecided reports whether no further copy of ticket may take effect. A ticket's result has an
// index above BaseIndex, so it can have been evicted only if evictedIndex is above BaseIndex too.
func (w *resultWindow) isDecided(ticket event.IdempotencyToken) bool {
	_, exists := w.byNonce[ticket.Nonce]
	return exists || ticket.BaseIndex < w.evictedIndex
}

// getResult returns the version that a decided record wrote, or the writer's error.
func (w *resultWindow) getResult(record event.ControlRecord) (event.Index, error) {
	switch found, exists := w.byNonce[record.Ticket.Nonce]; {
	case !exists:
		return 0, problem.Errorf(problem.OutcomeUnknown, "the write of %q was delayed behind %d others; read the current value", record.Key, maxResults)
	case found.verdict == verdictSuperseded:
		return 0, problem.Errorf(problem.StaleTicket, "%q may have changed since this write began; retry with a new ticket", record.Key)
	case found.verdict == verdictConditionFailed:
		return 0, problem.Errorf(problem.VersionConflict, "%q does not have version %d; read it again", record.Condition.Key, record.Condition.Version)
	case found.verdict == verdictOverAttachmentQuota:
		prefix := namespaces[findNamespace(record.Key)]
		return 0, problem.Errorf(problem.TooLarge, "with the attachment of %q, those under %q would exceed their limit of %d bytes; delete unused ones",
			record.Key, prefix, attachmentQuotas[prefix].maxTotalBytes)
	case found.verdict == verdictOverQuota && strings.HasPrefix(record.Key, CursorPrefix):
		name := strings.TrimPrefix(record.Key, CursorPrefix)
		return 0, problem.Errorf(problem.TooLarge, "cursor %q exceeds the limit for all cursors, or for those with the name pattern %q; "+
			"`quorlog status` tells which, and `quorlog cursors prune` deletes abandoned ones", name, GetCursorPattern(name))
	case found.verdict == verdictOverQuota:
		return 0, problem.Errorf(problem.TooLarge, "%q exceeds the limit on the number or total size of the keys under %q; delete unused ones",
			record.Key, namespaces[findNamespace(record.Key)])
	default:
		return found.index, nil
	}
}
