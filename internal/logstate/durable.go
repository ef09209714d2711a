package logstate

// ReadCheckpoint returns the state from which a restart would replay the log.
func (r *Replica) ReadCheckpoint() (*Machine, error) {
	return readCheckpoint(r.config.FS, r.config.DataDirectory, r.config.GetClusterID())
}

// RequestCheckpoint makes a checkpoint due, and does not wait for it.
func (r *Replica) RequestCheckpoint() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replayBytes = max(r.replayBytes, checkpointReplayBytes)
}
