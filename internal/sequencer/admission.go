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
)

// SelectAdmission converts the state of the replicated log to an Admission.
func SelectAdmission(isStorageFull, isPaused bool) Admission {
	switch {
	case isStorageFull:
		return AdmissionStorageFull
	case isPaused:
		return AdmissionPaused
	}
	return AdmissionOpen
}
