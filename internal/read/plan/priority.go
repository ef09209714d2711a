package feedplan

// Priority is how much delay a fetch may cause. Its values are part of the wire format.
type Priority uint8

// The priorities, from the lowest.
const (
	// PriorityReplay is that of readers, who yield down to the rate of a ReaderCredit.
	PriorityReplay Priority = iota
	// PriorityCatchUp is that of a lagging voter, without which the cluster tolerates one failure less.
	PriorityCatchUp
	// PriorityStarved is that of a catch-up that gains too little on the log.
	PriorityStarved
	// PriorityUrgent is exempt from pacing, because appends wait for it.
	PriorityUrgent
)

// GetMinSendWindow returns the bytes that a source keeps in flight whatever its pacer observes.
// A catch-up never pauses, because most slow commits have another cause.
func (p Priority) GetMinSendWindow() int {
	switch p {
	case PriorityCatchUp:
		return ChunkBytes
	case PriorityStarved:
		return 4 * ChunkBytes
	default:
		return 0
	}
}

// GetMinReceiveWindow is GetMinSendWindow for the receiver. A receiver never pauses, because its
// sources do. No commit waits for the link of a lagging voter, so it keeps a request queued at each.
func (p Priority) GetMinReceiveWindow() int {
	if p == PriorityCatchUp || p == PriorityStarved {
		return 10 * ChunkBytes
	}
	return ChunkBytes
}
