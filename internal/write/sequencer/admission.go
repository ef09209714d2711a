package sequencer

// Admission tells the sequencer whether the log can take new batches.
type Admission uint8

// The admission states. Duplicates are answered in all of them.
const (
	// AdmissionOpen orders new request IDs.
	AdmissionOpen Admission = iota
	// AdmissionPaused queues new request IDs within the limits, and builds no batch.
	AdmissionPaused
	// AdmissionStorageFull refuses new request IDs.
	AdmissionStorageFull
	// AdmissionCommitStalled refuses new request IDs, because no majority stores batches.
	AdmissionCommitStalled
)

// SelectAdmission converts the state of the replicated log to an Admission.
func SelectAdmission(isStorageFull, isCommitStalled, isPaused bool) Admission {
	switch {
	case isStorageFull:
		return AdmissionStorageFull
	case isCommitStalled:
		return AdmissionCommitStalled
	case isPaused:
		return AdmissionPaused
	}
	return AdmissionOpen
}

// getRefusal returns the answer to a new request ID, or nil if it is admitted.
func (a Admission) getRefusal() error {
	switch a {
	case AdmissionStorageFull:
		return errStorageFull
	case AdmissionCommitStalled:
		return errCommitStalled
	default:
		return nil
	}
}
