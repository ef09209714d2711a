package restore

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// BackupResult describes what WriteBackup has copied.
type BackupResult struct {
	ClusterID  event.ClusterID
	EndOffset  event.Offset
	FileCount  int
	TotalBytes int64
	// Defect, unless empty, says why the backup is not complete. WriteBackup finds no damage before the last segment: Verify does.
	Defect string
}

// WriteBackup copies the directory of a stopped voter, damaged or not, to outputDirectory. If that is empty, it writes a tar stream to output.
func WriteBackup(ctx context.Context, directory, outputDirectory string, output io.Writer) (BackupResult, error) {
	store, err := voterstore.OpenReadOnlyStore(vfs.OS, directory)
	if err != nil {
		return BackupResult{}, err
	}
	defer store.Close()
	if store.IsCache {
		return BackupResult{}, fmt.Errorf("%s is a follower's cache, which has holes by design; back up a voter, or copy this directory with any tool", directory)
	}
	found, err := readEvidence(ctx, directory, store.HasLostData)
	if err != nil {
		return BackupResult{}, err
	}
	found.applyTo(store)
	sink := backup.NewTarSink(output)
	if outputDirectory != "" && isWithin(outputDirectory, directory) {
		return BackupResult{}, fmt.Errorf("--output %s is within %s; name a directory outside it", outputDirectory, directory)
	} else if outputDirectory != "" {
		if sink, err = backup.NewDirectorySink(outputDirectory); err != nil {
			return BackupResult{}, fmt.Errorf("--output: %w", err)
		}
	}
	manifest, err := backup.Write(ctx, directory, backup.LogFacts{
		LastIndex: max(store.Last.Index, found.LastIndex), ExpectedIndex: max(store.SyncedIndex, store.Last.Index),
		DamagedTailBytes: store.DamagedTailBytes, IncompleteReason: store.IncompleteReason, UnprovenReason: found.UnprovenReason,
		InheritedDamage: cmp.Or(found.InheritedDamage, found.describeDamage()),
	}, sink)
	result := BackupResult{
		ClusterID: store.ClusterID, EndOffset: store.Last.EndOffset, FileCount: len(manifest.Files),
		Defect: cmp.Or(found.describeDamage(), store.IncompleteReason, found.UnprovenReason),
	}
	for _, file := range manifest.Files {
		if result.TotalBytes += file.Size; file.UnreadableBytes > 0 {
			result.Defect = fmt.Sprintf("%d bytes of %s are unreadable", file.UnreadableBytes, file.Path)
		}
	}
	return result, err
}
