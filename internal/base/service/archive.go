package service

import "github.com/quorlog/quorlog/internal/base/event"

// ArchiveStatus is one voter's view of the archive.
type ArchiveStatus struct {
	Location string `json:"location"`
	// EndOffset is the exclusive end of the events that are recorded as archived.
	EndOffset   event.Offset `json:"end_offset"`
	ObjectCount uint64       `json:"object_count"`
	TotalBytes  int64        `json:"total_bytes"`
	// CheckpointEndOffset is the end of the newest checkpoint, from which a restore replays the log.
	CheckpointEndOffset event.Offset `json:"checkpoint_end_offset"`
	// Uploader is the voter that added the last object.
	Uploader string `json:"uploader"`
	// LagSeconds is the age of the oldest event that is not archived, or 0.
	LagSeconds float64 `json:"lag_seconds"`
	// LocalStartOffset is the first event on this voter's disk.
	LocalStartOffset event.Offset `json:"local_start_offset"`
	// FreeBytes is the free space of that disk.
	FreeBytes int64 `json:"free_bytes"`
	// IsFailing is true while this voter cannot write or verify the archive. A warning has the cause.
	IsFailing bool `json:"failing"`
	// SupersededBy, unless empty, is the cluster that has replaced this one, which therefore refuses appends.
	SupersededBy string `json:"superseded_by,omitempty"`
}
