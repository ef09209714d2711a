package sequencer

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
