package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// UploadRemainder uploads the unarchived batches through commit, for a voter that stops. It needs no
// quorum, because it records nothing: a restore finds the objects by their keys, and a cluster that
// resumes uploads the same batches again.
func (a *Archiver) UploadRemainder(ctx context.Context, commit event.LogPosition) error {
	record, err := a.readRecord()
	if err != nil {
		return err
	}
	writer, catalog := a.newWriter(a.voter.GetClusterID()), record.Catalog
	writer.pacing = pacing{}
	for failureCount := 0; catalog.GetLast().End.Index < commit.Index; {
		last := catalog.GetLast().End
		batches, err := readLog(ctx, a.voter, nil, last.Index, commit.Index, a.config.getObjectBytes())
		if err == nil && batches[len(batches)-1].Index() == commit.Index && !slices.ContainsFunc(batches, hasUserData) {
			break
		}
		var extended Catalog
		if err == nil {
			extended, err = a.addNewObject(ctx, writer, catalog, batches)
		}
		if err == nil {
			catalog = extended
		} else if failureCount++; failureCount == finalAttemptCount || !notify.Sleep(ctx, finalRetryDelay) {
			return fmt.Errorf("upload the log from offset %d: %w", last.EndOffset, err)
		}
	}
	return nil
}
