package restore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Result is the plan of a restore, and says whether it was executed.
type Result struct {
	// IsRestored is false if nothing was written, because Config lacks a statement that only the operator can make.
	IsRestored bool `json:"restored"`
	// Clusters has every cluster in the sources. If there are several and Config selects none, the other fields are zero.
	Clusters        []ClusterSummary `json:"clusters"`
	SourceClusterID string           `json:"source_cluster_id"`
	Sources         []SourceSummary  `json:"sources,omitempty"`
	// EndOffset is the exclusive end of the restored log, and EndTime the timestamp of its last batch.
	EndOffset event.Offset `json:"end_offset"`
	EndTime   time.Time    `json:"end_time,omitzero"`
	// AvailableEndOffset is what EndOffset would be without Config.EndOffset.
	AvailableEndOffset event.Offset `json:"available_end_offset"`
	// ProvenEndOffset ends the available events that a copy proves committed. Those after it may have been acknowledged.
	ProvenEndOffset event.Offset `json:"proven_end_offset"`
	// Losses says why the restored log lacks, or may lack, events that a source once had. Any needs Config.AcceptsLoss.
	Losses []string `json:"losses"`
	// UnreadEndOffset ends the archived events that were not read, because a checkpoint covers them.
	UnreadEndOffset event.Offset `json:"unread_end_offset"`
	// The events before ArchivedEndOffset are only in the archive. ObjectCount objects of TotalBytes have those that are not trimmed. A plan has none of the three.
	ArchivedEndOffset event.Offset `json:"archived_end_offset"`
	ObjectCount       uint64       `json:"object_count"`
	TotalBytes        int64        `json:"total_bytes"`
	// DiscardedBranches has the events that differ from the restored log, follow a gap, or follow Config.EndOffset.
	DiscardedBranches []DiscardedBranch `json:"discarded_branches,omitempty"`
	// SkippedSources are the directories of other clusters than Config.ClusterID that filled no gap.
	SkippedSources []string `json:"skipped_sources,omitempty"`
	// LaterRevocationCount counts the tokens that stay revoked although the restored batches do not revoke them.
	LaterRevocationCount int `json:"later_revocation_count,omitempty"`
	// DeniedObjects has the keys of the objects outside the restored log whose revocations are unknown, because the store denies access.
	DeniedObjects []string `json:"denied_objects,omitempty"`

	// isTailContradicted means that the manifest states other batches than those after ProvenEndOffset.
	isTailContradicted bool
}

// SourceSummary describes one copy of the selected cluster's log.
type SourceSummary struct {
	Name         string       `json:"name"`
	Completeness Completeness `json:"completeness"`
	// Reason explains Damaged and Unknown.
	Reason    string       `json:"reason,omitempty"`
	EndOffset event.Offset `json:"end_offset"`
	EndTime   time.Time    `json:"end_time,omitzero"`
}

// getEndTime returns the zero time for an empty log.
func getEndTime(end event.LogPosition) time.Time {
	if end.Index == 0 {
		return time.Time{}
	}
	return end.Timestamp.Time().UTC()
}

// summarize knows only the damage that has been read so far.
func (s *source) summarize() SourceSummary {
	summary := SourceSummary{Name: s.label, Completeness: Complete, EndOffset: s.last.EndOffset, EndTime: getEndTime(s.last)}
	switch {
	case s.survivor != nil && s.survivor.IsCache:
		summary.Completeness = Cache
	case s.damageReason != "":
		summary.Completeness, summary.Reason = Damaged, s.damageReason
	case s.unprovenReason != "":
		summary.Completeness, summary.Reason = Unknown, s.unprovenReason
	}
	return summary
}

func (s *selection) summarizeSources() (summaries []SourceSummary) {
	for _, current := range s.sources {
		if !current.isRetained {
			summaries = append(summaries, current.summarize())
		}
	}
	return summaries
}

// listUnprovenLosses returns the entries of Result.Losses that are known before the log is read.
func (s *selection) listUnprovenLosses() []string {
	losses := []string{}
	for _, current := range s.sources {
		if current.unprovenReason != "" {
			losses = append(losses, fmt.Sprintf("Nothing proves that %s is complete: %s.", current.label, current.unprovenReason))
		}
	}
	if !slices.ContainsFunc(s.sources, func(current *source) bool { return current.survivor == nil || !current.survivor.IsCache }) {
		losses = append(losses, "All sources are followers, whose caches do not show where the log ended.")
	}
	for _, otherID := range s.listSuccessors() {
		switch _, isUnfinished := s.findUnreplacedParent(otherID); {
		case isUnfinished: // It has confirmed no write.
		case slices.Contains(s.listUnreplacedAncestors(), otherID):
			losses = append(losses, fmt.Sprintf("Cluster %s never superseded cluster %s, whose later events are lost, unless you restore it instead.", s.clusterID, otherID))
		default:
			losses = append(losses, fmt.Sprintf("Cluster %s has replaced cluster %s. Its own events are lost, unless you restore it instead.", otherID, s.clusterID))
		}
	}
	return losses
}

// checkEnd compares r with the operator's statements, and adds the loss of an end that the plan does not offer.
func (r *Result) checkEnd(config Config) error {
	switch {
	case config.EndOffset != nil && *config.EndOffset > r.AvailableEndOffset:
		return fmt.Errorf("--end-offset is %d, and the log ends at offset %d; run the command without it to see the plan", *config.EndOffset, r.AvailableEndOffset)
	case r.EndOffset < config.MinEndOffset:
		return fmt.Errorf("--min-end-offset is %d, and the restored log would end at offset %d, at %s; add a newer copy with --source or --archive%s",
			config.MinEndOffset, r.EndOffset, r.EndTime.Format(time.RFC3339), formatList(r.Losses))
	case r.isTailContradicted && r.ProvenEndOffset < config.MinEndOffset:
		return fmt.Errorf("--min-end-offset is %d, and the manifest shows that the sources' events from offset %d on are not all the committed ones; "+
			"add a newer copy with --source or --archive%s", config.MinEndOffset, r.ProvenEndOffset, formatList(r.Losses))
	case r.EndOffset != r.AvailableEndOffset && r.EndOffset != r.ProvenEndOffset:
		r.Losses = append(r.Losses, fmt.Sprintf("--end-offset %d discards the events from there to offset %d.", r.EndOffset, r.AvailableEndOffset))
	}
	return nil
}

func formatList(lines []string) (text string) {
	for _, line := range lines {
		text += "\n  " + line
	}
	return text
}

// listGapLosses says which sources show that the log continued, or may have, after the merged log's end.
func (m *merger) listGapLosses() (losses []string) {
	for _, current := range m.sources {
		endOffset := m.logPosition.EndOffset
		if max(current.commitIndex, current.syncedIndex, current.last.Index) > m.logPosition.Index {
			detail := current.label + " has no later batch intact"
			if damage := cmp.Or(current.damage, current.endDamage); damage != nil {
				detail = damage.Error()
			} else if current.head != nil {
				detail = fmt.Sprintf("%s continues at offset %d, and ends at offset %d", current.label, current.head.FirstOffset(), current.last.EndOffset)
			}
			losses = append(losses, fmt.Sprintf("The log continued after offset %d, but no copy has its next batch: %s.", endOffset, detail))
		}
		switch {
		case current.survivor == nil:
		// No file bounds the end of an incomplete copy's original, and each other source may lag or be a backup.
		case current.survivor.IncompleteReason != "":
			losses = append(losses, fmt.Sprintf("The log may have continued after offset %d, because %s is an incomplete copy: %s.",
				endOffset, current.label, current.survivor.IncompleteReason))
		case current.survivor.DamagedTailBytes > 0:
			losses = append(losses, fmt.Sprintf("The log may have continued after offset %d, because %s ends with damaged or unreadable bytes: "+
				"acknowledged events, or a write that a crash interrupted.", endOffset, current.label))
		}
	}
	return losses
}
