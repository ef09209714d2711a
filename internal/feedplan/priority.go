package feedplan

// Priority is how much delay a history transfer may cause. Its values are part of the wire format.
type Priority uint8

// The priorities, from the lowest.
const (
	// PriorityReplay is that of readers, who can wait.
	PriorityReplay Priority = iota
	// PriorityCatchUp is that of a lagging voter, without which the cluster tolerates one failure less.
	PriorityCatchUp
	// PriorityStarved is that of a catch-up that gains too little on the log.
	PriorityStarved
	// PriorityUrgent is exempt from pacing, because appends wait for it.
	PriorityUrgent
)
