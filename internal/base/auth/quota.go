package auth

import (
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// A quota is encoded as up to two last scopes, such as "max-rate=200". Clients of v0.3.0 decode their own token, and would
// refuse a new version of the claims. Members of that release would ignore the quota, so its creation needs feature level 4.
const (
	maxRatePrefix      = "max-rate="
	maxBytesRatePrefix = "max-bytes-rate="
)

// FormatQuota returns one element for each limit, named as its flag of `token create`.
func FormatQuota(quota event.Quota) (fields []string) {
	if quota.MaxRate > 0 {
		fields = append(fields, maxRatePrefix+strconv.FormatUint(quota.MaxRate, 10))
	}
	if quota.MaxBytesRate > 0 {
		fields = append(fields, maxBytesRatePrefix+strconv.FormatUint(quota.MaxBytesRate, 10))
	}
	return fields
}

// takeLimit removes the last scope if it is what FormatQuota returns for prefix, and returns its value or 0.
func (c *Claims) takeLimit(prefix string) uint64 {
	if len(c.Scopes) == 0 {
		return 0
	}
	last := string(c.Scopes[len(c.Scopes)-1])
	value, _ := strconv.ParseUint(strings.TrimPrefix(last, prefix), 10, 64) // Any other text fails the comparison.
	if value == 0 || last != prefix+strconv.FormatUint(value, 10) {
		return 0
	}
	c.Scopes = c.Scopes[:len(c.Scopes)-1]
	return value
}

// GetQuota returns nil for a token without one.
func (g *Grant) GetQuota() *event.TokenQuota {
	if g == nil || !g.claims.HasQuota() {
		return nil
	}
	return &g.quota
}

// checkAfterQuotaWait is RequireLease that never blocks, for a token that Authorize has admitted before.
func (g *Grant) checkAfterQuotaWait() error {
	// A revocation is applied before the lease that confirms it, so the lease is read first.
	hasLease := !g.MayBlock()
	if err := g.checkValidity(); err != nil || hasLease {
		return err
	}
	return errRenewalTimeout
}
