package cursor

import (
	"context"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// buildAuditNote returns nil for an ordinary save. previous has version 0 if the cursor is new, or if no check had to read it.
// A client can ask for an entry, but cannot avoid one by omitting that request.
func buildAuditNote(ctx context.Context, write service.CursorWrite, previous, written service.Cursor) *event.AuditNote {
	if write.IsDeletion {
		return auth.NewAuditNote(ctx, event.AuditCursorDelete, write.Name, "it was at offset %d", previous.NextOffset)
	}
	tokenName := auth.GetGrant(ctx).GetTokenName()
	isOwnerChange := write.Owner != nil && written.Owner != previous.Owner
	isForeign := tokenName != "" && written.Owner != "" && written.Owner != tokenName
	isRewind := written.NextOffset < previous.NextOffset || write.RemovesKafkaOffset
	if !write.IsAudited && !isOwnerChange && (write.IsGroupProgress || !isForeign && !isRewind) {
		return nil
	}
	changes := []string{fmt.Sprintf("created at offset %d", written.NextOffset)}
	if previous.Version != 0 {
		changes[0] = fmt.Sprintf("from offset %d to %d", previous.NextOffset, written.NextOffset)
	}
	if write.RemovesKafkaOffset {
		changes = append(changes, "Kafka offset removed")
	}
	if isOwnerChange {
		changes = append(changes, fmt.Sprintf("owner from %q to %q", previous.Owner, written.Owner))
	}
	return auth.NewAuditNote(ctx, event.AuditCursorSet, write.Name, "%s", strings.Join(changes, ", "))
}
