package auth

import (
	"context"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
)

// GetActor returns the token of the Grant in ctx, without a member.
func GetActor(ctx context.Context) event.Actor {
	grant := GetGrant(ctx)
	if grant == nil || grant == MemberGrant {
		return event.Actor{}
	}
	return event.Actor{TokenName: grant.claims.Name, TokenID: grant.claims.ID.String(), IsAdmin: grant.IsAdmin() || grant.claims.isKeyHolder()}
}

// NewAuditNote returns a note with the result of GetActor, and with format and arguments as its detail.
func NewAuditNote(ctx context.Context, action event.AuditAction, target, format string, arguments ...any) *event.AuditNote {
	return &event.AuditNote{Actor: GetActor(ctx), Action: action, Target: target, Detail: fmt.Sprintf(format, arguments...)}
}
