// Package auth decides what a client may do. Tokens are signed, so every member verifies them
// with public keys alone, also without a quorum, and no member can create one.
package auth

import (
	"fmt"
	"slices"
)

// Scope is a permission that a token has, or that a request needs.
type Scope string

// The scopes of tokens.
const (
	ScopeAppend Scope = "append"
	// ScopeRead covers reads, tails and cursors.
	ScopeRead Scope = "read"
	// ScopeMonitor adds the names of the busiest tokens and topics to what every token may read, such as status and metrics.
	ScopeMonitor Scope = "monitor"
	// ScopeAdmin includes every other scope. A request that declares no scope needs it.
	ScopeAdmin Scope = "admin"
	// ScopeKeyHolder is ScopeAny and attestations, without the need for a list of revoked tokens. Only
	// the CLI signs it, for one command. A revocation would not restrict its holder, who has the signing key.
	ScopeKeyHolder Scope = "key-holder"
)

// The scopes that only requests declare.
const (
	// ScopeAny accepts every valid token.
	ScopeAny Scope = "any"
	// ScopePublic needs no token.
	ScopePublic Scope = "public"
)

// ParseScopes validates and sorts the scopes of a new token.
func ParseScopes(names []string) (scopes []Scope, err error) {
	for _, name := range names {
		if !slices.Contains([]Scope{ScopeAppend, ScopeRead, ScopeMonitor, ScopeAdmin}, Scope(name)) {
			return nil, fmt.Errorf("scope is %q; use append, read, monitor or admin", name)
		}
		scopes = append(scopes, Scope(name))
	}
	slices.Sort(scopes)
	return slices.Compact(scopes), nil
}
