package sequencer

// Limits bounds a Sequencer's memory and its use of the log. All fields but CachedIDs and MaxBacklogIDs
// must be positive. A byte limit can be exceeded by one append or batch, so that any append fits.
type Limits struct {
	// MaxPendingBytes bounds the unanswered appends that are not held. Beyond it, appends are refused at once.
	MaxPendingBytes int
	// MaxHeldBytes bounds the held appends, which wait for a predecessor or a deferred lookup.
	MaxHeldBytes int
	// BatchBytes bounds a batch of several appends. It is at most event.MaxAppendBytes.
	BatchBytes int
	// PipelineDepth is the number of uncommitted batches to aim for under steady load, unless commits are slow.
	PipelineDepth int
	// MaxInflightBatches and MaxInflightBytes bound the uncommitted batches. Distant voters raise the latter, up to maxWindowGrowth times.
	MaxInflightBatches int
	MaxInflightBytes   int
	// MaxInflightLookups bounds the lookups that the driver has taken, and neither deferred nor completed.
	MaxInflightLookups int
	// CachedIDs is the number of committed request IDs that are kept although the index has
	// them, so that a recent `after` or resend needs no lookup.
	CachedIDs int
	// MaxBacklogIDs bounds the request IDs that are kept beyond CachedIDs, so that the probes of requests
	// which wait for Submit stay valid. It is less than MaxUnindexedIDs.
	MaxBacklogIDs int
	// MaxUnindexedIDs bounds the committed request IDs beyond CachedIDs that wait for the
	// index. At the bound, no batch is built.
	MaxUnindexedIDs int
}

// GetDefaultLimits returns a voter's limits. MaxPendingBytes holds two seconds of 70,000
// appends/s of 522 bytes, so the backlog after a paused leader resumes is not refused.
func GetDefaultLimits() Limits {
	return Limits{
		MaxPendingBytes:    128 << 20,
		MaxHeldBytes:       32 << 20,
		BatchBytes:         512 << 10,
		PipelineDepth:      4,
		MaxInflightBatches: 128,
		MaxInflightBytes:   16 << 20,
		MaxInflightLookups: 1024,
		CachedIDs:          32 << 10,
		MaxBacklogIDs:      224 << 10,
		MaxUnindexedIDs:    256 << 10,
	}
}
