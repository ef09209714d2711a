package service

import "github.com/quorlog/quorlog/internal/base/event"

// KeyIndexStatus describes a follower's index of keys.
type KeyIndexStatus struct {
	// EndOffset follows the newest indexed event.
	EndOffset event.Offset `json:"end_offset"`
	// MissingEventCount counts the events before EndOffset that this follower's index does not cover.
	MissingEventCount uint64 `json:"missing_event_count"`
	// ScannedEventCount counts the old events that this process has read because no member had their index.
	ScannedEventCount uint64 `json:"scanned_event_count"`
	RunCount          int    `json:"run_count"`
	// ArchivedRunCount counts the runs that the archive is known to have.
	ArchivedRunCount int   `json:"archived_run_count"`
	DiskBytes        int64 `json:"disk_bytes"`
}
