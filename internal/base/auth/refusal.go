package auth

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// RefusalReason is why Authenticate has refused a token.
type RefusalReason string

// The reasons.
const (
	RefusalMissing RefusalReason = "missing"
	// RefusalInvalid covers a malformed token, and one without the signature of a current key.
	RefusalInvalid  RefusalReason = "invalid"
	RefusalExpired  RefusalReason = "expired"
	RefusalRevoked  RefusalReason = "revoked"
	RefusalUnlisted RefusalReason = "unlisted"
)

// RefusalReasons has every reason.
var RefusalReasons = []RefusalReason{RefusalMissing, RefusalInvalid, RefusalExpired, RefusalRevoked, RefusalUnlisted}

const (
	// refusalReportPeriod is how long a refused token stays in the warnings, and the least time between two log lines about it.
	refusalReportPeriod = 15 * time.Minute
	// maxRefusedTokenCount bounds the tokens that are reported by name. The counts include all.
	maxRefusedTokenCount = 1000
	// maxNamedTokenCount bounds the names in one warning.
	maxNamedTokenCount = 5
)

// Refusal describes a token that has a valid signature, so its Claims are not a stranger's text.
type Refusal struct {
	Claims Claims
	Reason RefusalReason

	lastTime, reportTime time.Time
}

// refusalLog is safe for concurrent use.
type refusalLog struct {
	mutex  sync.Mutex
	counts map[RefusalReason]uint64
	tokens map[TokenID]Refusal
	report func(Refusal)
}

// SetRefusalObserver makes Authenticate call report for each refused token, at most once in refusalReportPeriod. report must not block.
func (a *Authenticator) SetRefusalObserver(report func(Refusal)) {
	a.refusals.mutex.Lock()
	defer a.refusals.mutex.Unlock()
	a.refusals.report = report
}

// recordRefusal takes the error of Authenticate, and the token's claims if its signature is valid.
func (a *Authenticator) recordRefusal(err error, verified *Claims) {
	if !errors.Is(err, problem.Unauthenticated) {
		return
	}
	reason, now := a.findRefusalReason(err, verified), time.Now()
	log := &a.refusals
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.counts[reason]++; verified == nil {
		return
	}
	refusal, isKnown := log.tokens[verified.ID]
	if !isKnown && len(log.tokens) >= maxRefusedTokenCount {
		return
	}
	refusal.Claims, refusal.Reason, refusal.lastTime = *verified, reason, now
	if now.Sub(refusal.reportTime) >= refusalReportPeriod && log.report != nil {
		refusal.reportTime = now
		log.report(refusal)
	}
	log.tokens[verified.ID] = refusal
}

func (a *Authenticator) findRefusalReason(err error, verified *Claims) RefusalReason {
	if verified == nil {
		if err == errMissingToken { //nolint:errorlint // errors.Is would match every error with the same code.
			return RefusalMissing
		}
		return RefusalInvalid
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, isRevoked := a.revocations.ids[verified.ID]; isRevoked {
		return RefusalRevoked
	} else if verified.HasExpired(time.Now()) {
		return RefusalExpired
	}
	return RefusalUnlisted
}

// CountRefusals returns how often Authenticate has refused a token for reason.
func (a *Authenticator) CountRefusals(reason RefusalReason) uint64 {
	a.refusals.mutex.Lock()
	defer a.refusals.mutex.Unlock()
	return a.refusals.counts[reason]
}

// listRefusedExpired returns the expired tokens that clients have sent within refusalReportPeriod of now. It forgets older refusals.
func (a *Authenticator) listRefusedExpired(now time.Time) (expired []Claims) {
	a.refusals.mutex.Lock()
	defer a.refusals.mutex.Unlock()
	maps.DeleteFunc(a.refusals.tokens, func(_ TokenID, refusal Refusal) bool { return now.Sub(refusal.lastTime) >= refusalReportPeriod })
	for _, refusal := range a.refusals.tokens {
		if refusal.Reason == RefusalExpired && !refusal.Claims.isKeyHolder() {
			expired = append(expired, refusal.Claims)
		}
	}
	return expired
}

// ListWarnings describes the tokens of this member's clients that have expired, or soon will.
func (a *Authenticator) ListWarnings(now time.Time) (warnings []string) {
	const remedy = "give each client a new one from `quorlog token renew NAME --valid-for DURATION`"
	if expired := a.listRefusedExpired(now); len(expired) > 0 {
		warnings = append(warnings, fmt.Sprintf("clients are refused because their tokens have expired: %s; %s", formatExpiries(expired), remedy))
	}
	if expiring := a.ListExpiringTokens(now); len(expiring) > 0 {
		warnings = append(warnings, fmt.Sprintf("tokens that clients use expire soon: %s; %s", formatExpiries(expiring), remedy))
	}
	return warnings
}

func formatExpiries(tokens []Claims) string {
	slices.SortFunc(tokens, compareExpiries)
	var parts []string
	for _, claims := range tokens[:min(len(tokens), maxNamedTokenCount)] {
		parts = append(parts, fmt.Sprintf("%q at %s", claims.Name, claims.ExpiresAt.Format(time.RFC3339)))
	}
	if omittedCount := len(tokens) - len(parts); omittedCount > 0 {
		parts = append(parts, fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(parts, ", ")
}
