package voter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/state/setting"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

const missingSummariesWarning = "this voter is copying the summaries of archived request IDs from the archive; " +
	"it votes, but leads only if no other voter can, and then needs the archive for each new request ID"

// newIndexReader returns nil without --archive.
func (t *tieredLog) newIndexReader() dedup.ObjectReader {
	if t.archiver == nil {
		return nil
	}
	return t.archiver.NewIndexReader()
}

func (t *tieredLog) openCheckpointer() {
	if c := t.consensus; t.archiver != nil {
		t.checkpointer = t.archiver.NewCheckpointer(archive.CheckpointerConfig{
			Index: c.pipeline, EncodeState: c.state.EncodeSnapshot, VersionSource: c.state.GetVersionDirectory(),
			GetGracePeriod: func() time.Duration {
				return setting.ParsePeriod(setting.GetLocalValue(c.state, setting.TrimGracePeriod))
			},
		})
	}
}

// runCheckpointer belongs to storage, because it writes summaries to the data directory.
func (s *storage) runCheckpointer(ctx context.Context) error {
	if checkpointer := s.consensus.tieredLog.checkpointer; checkpointer != nil {
		checkpointer.Run(ctx)
	}
	return nil
}

func (t *tieredLog) listIndexWarnings() (warnings []string) {
	if t.consensus.pipeline.LacksSummaries() {
		warnings = append(warnings, missingSummariesWarning)
	}
	if err := t.checkpointer.GetWarning(); err != nil {
		warnings = append(warnings, err.Error())
	}
	return warnings
}
