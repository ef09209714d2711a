package keyindex

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// verifiedRunsSuffix names a checksummed file beside the index's directory, which holds only runs.
// It has a log position, and then the names of runs of that log position's history as bytes.
// The next process compares that one recent batch, and not each run's last batch, which may be archived.
// Without the file it compares those.
const verifiedRunsSuffix = ".verified-v1"

// readVerifiedRuns returns the names in the file, or nil unless its log position is in this cluster's log.
func (x *Index) readVerifiedRuns(ctx context.Context) (names []string) {
	payload, err := vfs.ReadChecksummedFile(x.store.fileSystem, x.store.directory+verifiedRunsSuffix)
	if err != nil {
		return nil
	}
	decoder := wire.NewDecoder(payload)
	stored := event.DecodeLogPosition(decoder)
	for decoder.Len() > 0 && decoder.Err() == nil {
		names = append(names, decoder.ReadString())
	}
	if decoder.Finish() != nil || stored.Index > x.log.LogPosition().Index {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if own, err := x.log.AwaitLogPosition(ctx, stored.Index); err != nil || own != stored {
		return nil
	}
	return names
}

// maintainVerifiedRuns rewrites the file when its names change, and keeps its log position recent. inherited is the result of readVerifiedRuns.
func (x *Index) maintainVerifiedRuns(ctx context.Context, inherited []string) {
	var writtenNames []string
	var writtenLogPosition event.LogPosition
	var writeTime time.Time
	for ctx.Err() == nil {
		changed := x.store.changed.Subscribe()
		var names []string
		for _, stored := range x.store.listRuns() {
			if name := stored.String(); stored.isVerified || slices.Contains(inherited, name) {
				names = append(names, name)
			}
		}
		// The log position is read after the runs, so it covers them.
		logPosition := x.log.LogPosition()
		if len(names) > 0 && (!slices.Equal(names, writtenNames) || logPosition != writtenLogPosition && time.Since(writeTime) >= verifiedRunsInterval) {
			var encoder wire.Encoder
			logPosition.Encode(&encoder)
			for _, name := range names {
				encoder.PutString(name)
			}
			if err := vfs.WriteChecksummedFile(x.store.fileSystem, x.store.directory+verifiedRunsSuffix, encoder.Buffer); err != nil {
				x.logger.Debug("cannot write the list of the key index's verified runs", "error", err)
			} else {
				writtenNames, writtenLogPosition, writeTime = names, logPosition, time.Now()
			}
		}
		notify.WaitWithTimeout(ctx, changed, verifiedRunsInterval)
	}
}
