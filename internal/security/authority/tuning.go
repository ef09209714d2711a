package authority

import "time"

// Validity periods.
const (
	// DefaultValidity is the lifetime of a member's certificate.
	DefaultValidity = 365 * 24 * time.Hour
	// caValidity lets members renew their certificates several times under one CA.
	caValidity = 10 * DefaultValidity
	// clockSkewTolerance lets a member whose clock is behind accept a new certificate.
	clockSkewTolerance = 24 * time.Hour
)
