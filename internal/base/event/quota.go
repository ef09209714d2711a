package event

// MaxQuota bounds both fields of a Quota.
const MaxQuota = 1 << 40

// Quota limits what the appends of one token name may have each second, in the whole cluster. 0 is no limit.
type Quota struct {
	// MaxRate counts events.
	MaxRate uint64 `json:"max_rate,omitempty"`
	// MaxBytesRate counts the bytes of Append.Payload.
	MaxBytesRate uint64 `json:"max_bytes_rate,omitempty"`
}

// HasQuota reports whether q limits anything.
func (q Quota) HasQuota() bool { return q != Quota{} }

// TokenQuota is the Quota of an authenticated token.
type TokenQuota struct {
	Quota
	// CheckToken follows a wait for the quota. It fails if the token may have ended meanwhile, and never blocks.
	CheckToken func() error
	// SenderID, unless 0, lets a client keep its turn although it starts a new chain after each refusal.
	SenderID uint64
	// IsAcquired means that SenderID has already waited for the append's part of the quota.
	IsAcquired bool
}
