package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Completeness says whether a copy of the log is proven to have all that was stored in it. A complete copy may still lag behind its cluster.
type Completeness string

// The states of a copy.
const (
	// Complete is a voter's own directory, a backup that matches its manifest, or an archive with every object that its manifest names.
	Complete Completeness = "complete"
	// Damaged means that a checksum, a manifest or another file shows missing bytes.
	Damaged Completeness = "damaged"
	// Unknown has no damage and no proof. A copy that was cut at the right byte looks like a whole one.
	Unknown Completeness = "unknown"
	// Cache is a follower's directory. It has holes by design, and states nothing about the end of the log.
	Cache Completeness = "cache"
)

// evidence is what a directory's ID or backup manifest states.
type evidence struct {
	backup.LogFacts
	// isBackup means that LogFacts is from a manifest. Otherwise it has only UnprovenReason.
	isBackup bool
	// damage has the differences from the manifest, and what it states about the backup's source.
	damage []segment.Damage
}

// readEvidence reads every file of a backup. hasLostData is as in voterstore.Report.
func readEvidence(ctx context.Context, directory string, hasLostData bool) (found evidence, _ error) {
	// An unreadable ID proves nothing, as the verdict says.
	_, verdict, _ := directoryid.Check(directory)
	if verdict == directoryid.Matches {
		if hasLostData {
			found.UnprovenReason = "its voter was still recovering from a lost, damaged or copied disk"
		}
		return found, nil
	}
	manifest, err := backup.ReadManifest(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist) && verdict == directoryid.Copied:
		found.UnprovenReason = "it is a plain copy, which `quorlog backup` did not make"
		return found, nil
	case errors.Is(err, fs.ErrNotExist):
		found.UnprovenReason = "it has no directory ID, so it is a partial copy or belongs to v0.3.0 or an earlier release"
		return found, nil
	case errors.Is(err, vfs.ErrCorrupt):
		found.UnprovenReason = "its backup manifest is damaged"
		found.damage = []segment.Damage{{File: filepath.Join(directory, backup.ManifestFileName), Detail: "the backup's manifest fails verification"}}
		return found, nil
	case err != nil:
		return found, err
	}
	found.LogFacts, found.isBackup = manifest.Log, true
	mismatches, err := manifest.ListMismatches(ctx, directory)
	for _, mismatch := range mismatches {
		found.damage = append(found.damage, segment.Damage{File: filepath.Join(directory, mismatch.Path), Detail: mismatch.Detail})
	}
	for _, file := range manifest.Files {
		if file.UnreadableBytes > 0 {
			detail := fmt.Sprintf("%d bytes were unreadable when the backup was made", file.UnreadableBytes)
			found.damage = append(found.damage, segment.Damage{File: filepath.Join(directory, file.Path), Detail: detail})
		}
	}
	if found.InheritedDamage != "" {
		found.damage = append(found.damage, segment.Damage{File: directory, Detail: "it was made from a damaged backup: " + found.InheritedDamage})
	}
	return found, err
}

// describeDamage returns "" without damage.
func (e evidence) describeDamage() string {
	if len(e.damage) == 0 {
		return ""
	}
	return e.damage[0].File + ": " + e.damage[0].Detail
}

// applyTo replaces what the remaining files of a backup suggest about the end of the log with what its manifest states.
func (e evidence) applyTo(store *voterstore.ReadOnlyStore) {
	if !e.isBackup {
		return
	}
	store.SyncedIndex = max(store.SyncedIndex, e.ExpectedIndex)
	store.IncompleteReason, store.DamagedTailBytes = e.IncompleteReason, e.DamagedTailBytes
	// Those bytes count from a batch that this copy lacks.
	if e.DamagedTailBytes > 0 && store.Last.Index != e.LastIndex {
		store.IncompleteReason = cmp.Or(e.IncompleteReason, "it differs from its manifest, and the log that was backed up ended with damaged bytes")
	}
}

// Report is the result of Verify.
type Report struct {
	voterstore.Report
	Completeness Completeness `json:"completeness"`
	// UnprovenReason explains Unknown.
	UnprovenReason string `json:"unproven_reason,omitempty"`
}

// Verify is voterstore.Verify with the evidence of the directory's ID or backup manifest.
func Verify(ctx context.Context, directory string) (Report, error) {
	checked, err := voterstore.Verify(vfs.OS, directory)
	if err != nil {
		return Report{}, err
	}
	report := Report{Report: checked, Completeness: Cache}
	if checked.Role == service.RoleVoter {
		found, err := readEvidence(ctx, directory, checked.HasLostData)
		if err != nil {
			return Report{}, err
		}
		report.Damage = append(report.Damage, found.damage...)
		if len(report.Damage) == 0 && (found.LastIndex > checked.LastIndex || found.IncompleteReason != "") {
			detail := "the backup was made from an incomplete directory: " + cmp.Or(found.IncompleteReason, "it differed from its own manifest")
			report.Damage = append(report.Damage, segment.Damage{File: filepath.Join(directory, voterstore.LogDirectoryName), Detail: detail})
		}
		if report.Completeness, report.UnprovenReason = Complete, found.UnprovenReason; found.UnprovenReason != "" {
			report.Completeness = Unknown
		}
	}
	if len(report.Damage) > 0 {
		report.Completeness = Damaged
	}
	return report, nil
}
