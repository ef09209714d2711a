package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Setting is a value that all voters share.
type Setting = struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// Default is the Value of a new cluster.
	Default     string `json:"default"`
	Description string `json:"description"`
}

// SettingStore holds the replicated settings. Both operations are linearizable.
type SettingStore interface {
	// ListSettings returns every setting, sorted by name.
	ListSettings(ctx context.Context) ([]Setting, error)
	// SetSetting returns the setting with value in its canonical form. Members other than voters return problem.InvalidRequest.
	// ticket is like CursorWrite.Ticket.
	SetSetting(ctx context.Context, name, value string, ticket event.IdempotencyToken) (Setting, error)
}
