package credentials

import "time"

// Caches.
const (
	// maxCachedCertificates exceeds the members of a large cluster, and takes under 1 MB.
	maxCachedCertificates = 4096
	// clientCacheLifetime keeps a burst of connections from reading the files once each.
	clientCacheLifetime = 100 * time.Millisecond
)

// Warnings.
const (
	// ExpiryWarningPeriod is how long before a certificate expires the status warns.
	ExpiryWarningPeriod = 30 * 24 * time.Hour
)
