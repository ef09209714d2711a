package dedup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// archiveTarget holds the arguments of SetArchivedIndex.
type archiveTarget struct {
	index   ArchivedIndex
	logBase event.LogPosition
}

// SetArchivedIndex states the newest archived index of this log, and the last batch that has left the disk. Once DownloadSummary
// has the summaries, Maintain removes the runs that end before both. The IDs of events on the disk so never need the archive.
// An index that has yet to reach both, as in a rebuild, skips to the earlier one at once.
func (x *Index) SetArchivedIndex(index ArchivedIndex, logBase event.LogPosition) {
	previous := x.target.Swap(&archiveTarget{index: index, logBase: logBase})
	if previous == nil || previous.logBase != logBase || previous.index.end != index.end || !slices.Equal(previous.index.runs, index.runs) {
		x.isAdoptionDue.Store(true)
	}
}

// SetStart states that a committed trim has removed the batches through start. Their request IDs are absent from
// now on, and Maintain removes the runs that have no others. An index that has yet to reach start skips to it.
func (x *Index) SetStart(start event.LogPosition) {
	if start.Index > x.start.Load().Index {
		x.start.Store(&start)
		x.isAdoptionDue.Store(true)
	}
}

// adoptionPlan is the next archivedTier, whose summaries are not opened.
type adoptionPlan struct {
	archivedTier
	// expiry is the last batch that neither the disk nor the local runs need to cover.
	expiry event.LogPosition
	// skipsToExpiry is true if the index ends before expiry, so that the plan replaces all of it.
	skipsToExpiry bool
}

func compareIndexes(a, b event.LogPosition) int { return cmp.Compare(a.Index, b.Index) }

func (x *Index) planAdoption() adoptionPlan {
	target, start := *cmp.Or(x.target.Load(), &archiveTarget{}), *x.start.Load()
	index := target.index.Trim(start)
	expiry := slices.MinFunc([]event.LogPosition{index.end, target.logBase}, compareIndexes)
	expiry = slices.MaxFunc([]event.LogPosition{expiry, start}, compareIndexes)

	x.mutex.RLock()
	defer x.mutex.RUnlock()
	plan := adoptionPlan{archivedTier: x.archived, expiry: expiry}
	// The archived index is shorter than before while a damaged run is replaced.
	if index.end.EndOffset < plan.localStart {
		return plan
	}
	if x.logPosition.Load().Index < expiry.Index {
		plan.skipsToExpiry, plan.localStart = true, expiry.EndOffset
	}
	for _, current := range x.runs {
		if current.endOffset <= expiry.EndOffset {
			plan.localStart = max(plan.localStart, current.endOffset)
		}
	}
	plan.key, plan.runs = index.key, slices.DeleteFunc(index.runs, func(current archivedRun) bool {
		return max(current.start.EndOffset, start.EndOffset) >= plan.localStart
	})
	return plan
}

// openSummaries returns tier with the summaries that are in use or on the disk.
func (x *Index) openSummaries(tier archivedTier) (archivedTier, error) {
	tier.summaries = make([]*run, len(tier.runs))
	for i, current := range tier.runs {
		if j := slices.Index(x.archived.runs, current); j >= 0 && x.archived.summaries[j] != nil {
			tier.summaries[i] = x.archived.summaries[j]
		} else if opened, err := x.directory.loadRun(current.summary); err == nil {
			tier.summaries[i] = opened
		} else if !errors.Is(err, errDamagedSummary) {
			return archivedTier{}, err
		}
	}
	return tier, nil
}

// adoptArchivedIndex changes only memory and damaged summaries. The cleanup that follows writes the manifest before it removes a file.
func (x *Index) adoptArchivedIndex() error {
	if err := x.removeDamagedSummaries(); err != nil {
		return err
	}
	state, plan := &x.maintenance, x.planAdoption()
	tier, err := x.openSummaries(plan.archivedTier)
	if err != nil {
		return err
	}
	state.expiryOffset, state.isCleanupDue = plan.expiry.EndOffset, true
	if target := x.target.Load(); plan.expiry.Index > 0 || target != nil && target.index.end.Index > 0 {
		state.hasOffsetRanges = true
	}
	if plan.skipsToExpiry {
		x.replaceContents(tier, plan.expiry, nil)
		state.flushedLogPosition, state.isManifestStale = plan.expiry, x.needsManifest()
		return nil
	}
	// The batch that would verify the index may be neither on the disk nor in the archive.
	if *x.logPosition.Load() == plan.expiry {
		x.isVerified.Store(true)
	}
	if tier.lacksSummaries() {
		return nil
	}
	return x.installArchivedTier(tier)
}

// installArchivedTier replaces the expired runs and the previous tier, atomically for lookups.
func (x *Index) installArchivedTier(tier archivedTier) error {
	expired := slices.DeleteFunc(slices.Clone(x.runs), func(current *run) bool { return current.endOffset > tier.localStart })
	previous, added := x.archived, excludeRuns(tier.summaries, x.archived.summaries)
	if len(expired) == 0 && slices.Equal(tier.summaries, previous.summaries) {
		return nil
	}
	runs := x.runs
	for _, summary := range added {
		runs = insertRun(runs, summary)
	}
	if err := x.balanceFilters(runs); err != nil {
		return errors.Join(err, retireSummaries(added))
	}
	if slices.ContainsFunc(x.maintenance.jobs, func(merge *job) bool { return len(excludeRuns(merge.inputs, expired)) < len(merge.inputs) }) {
		x.abortJobs()
	}
	x.mutex.Lock()
	x.runs, x.archived = excludeRuns(x.runs, expired), tier
	x.mutex.Unlock()
	for _, removed := range slices.Concat(expired, excludeRuns(previous.listSummaries(), tier.summaries)) {
		removed.retire()
	}
	x.maintenance.isManifestStale = true
	return nil
}

func (x *Index) removeDamagedSummaries() error {
	summaries, damaged := slices.Clone(x.archived.summaries), []*run(nil)
	for i, summary := range summaries {
		if summary != nil && summary.isDamaged.Load() {
			summaries[i], damaged = nil, append(damaged, summary)
		}
	}
	x.mutex.Lock()
	x.archived.summaries = summaries
	x.mutex.Unlock()
	return retireSummaries(damaged)
}

// retireSummaries frees summaries that are not in use, and removes the files of the damaged ones.
func retireSummaries(summaries []*run) (err error) {
	for _, summary := range summaries {
		if summary.retire(); summary.isDamaged.Load() {
			err = errors.Join(err, vfs.RemoveIfExists(summary.fs, summary.path))
		}
	}
	return err
}

// DownloadSummary copies from store one summary that the index needs and the disk lacks, if there is one. Call it until
// isDownloaded is false, after Open and SetArchivedIndex, and while LacksSummaries.
func (x *Index) DownloadSummary(ctx context.Context, store ObjectReader) (isDownloaded bool, err error) {
	temporaryPath := x.directory.getPath(temporarySummaryName)
	defer func() { err = errors.Join(err, vfs.RemoveIfExists(x.directory.fs, temporaryPath)) }()
	for _, current := range x.planAdoption().runs {
		if _, err := x.directory.loadRun(current.summary); err == nil {
			continue
		} else if !errors.Is(err, errDamagedSummary) {
			return false, err
		}
		if err := x.directory.copySummary(ctx, store, current); err != nil {
			x.recordArchivedDamage(err)
			return false, err
		}
		defer x.isAdoptionDue.Store(true)
		return true, vfs.RenameDurably(x.directory.fs, temporaryPath, x.directory.getPath(current.summary.getFileName()))
	}
	return false, nil
}

// copySummary writes the temporary file. Like a merge, it leaves half of the free disk space to the log.
func (d directory) copySummary(ctx context.Context, store ObjectReader, source archivedRun) error {
	freeBytes, err := d.fs.GetFreeBytes(d.path)
	if err != nil {
		return err
	}
	if size := source.summary.getFileBytes(); size > freeBytes/2 {
		return fmt.Errorf("a summary of the archived request ID index has %d bytes, and the disk has %d free; it needs twice that size", size, freeBytes)
	}
	file, err := d.createDirectFile(temporarySummaryName)
	if err != nil {
		return err
	}
	defer file.Close()
	pageCount := source.summary.getPageCount()
	const stridePages = summaryReadCount * archiveReadPages
	workers, ctx := errgroup.WithContext(ctx)
	readPages := source.getSummaryStream().bindReader(ctx, store)
	for startPage := 0; startPage < min(pageCount, stridePages); startPage += archiveReadPages {
		workers.Go(func() error {
			buffer := newPageBuffer(min(archiveReadPages, pageCount))
			for firstPage := startPage; firstPage < pageCount; firstPage += stridePages {
				pages := buffer[:min(archiveReadPages, pageCount-firstPage)*pageBytes]
				if err := readPages(pages, firstPage); err != nil {
					return err
				}
				if _, err := file.WriteAt(pages, int64(firstPage)*pageBytes); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return file.Sync()
}
