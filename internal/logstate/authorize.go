package logstate

import (
	"strings"

	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// AuthorizeCall limits the writes of followers and gateways to the keys that they write for
// clients. role is from the caller's certificate, and empty without credentials.
func AuthorizeCall(role service.Role, request []byte) error {
	key, isWrite := FindCallKey(request)
	if role == "" || role == service.RoleVoter || !isWrite {
		return nil
	}
	if !strings.HasPrefix(key, "cursor/") && !strings.HasPrefix(key, "kafka/") {
		return problem.Errorf(problem.Forbidden, "only a voter may write the key %.100q, and the caller is a %s", key, role)
	}
	return nil
}
