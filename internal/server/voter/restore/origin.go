package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// errOriginChanged repeats a restore with a changed originLimits.
var errOriginChanged = errors.New("the restore must start at another position")

// origin stands in for the start of the log: a checkpoint of the archive, or the state of a voter whose log is trimmed.
type origin struct {
	// state is at end, which the merged log must contain. index covers the log through that position, or an earlier one.
	state *logstate.Machine
	end   event.LogPosition
	index dedup.ArchivedIndex
	// checkpoint is zero unless these come from the archive.
	checkpoint archive.CheckpointReference
	// The sources are merged after base.End, which is at most the end of index. Without an object there, base.Number is 0.
	base archive.Reference
	// coversSources means that base is earlier than index needs, so that the directories can replace damaged objects.
	coversSources bool
	// skippedKeys are objects through base, whose token revocations are in state.
	skippedKeys []string
	losses      []string
}

// originLimits is what the earlier attempts of a restore have found.
type originLimits struct {
	isForbidden bool
	// gapLoss, unless empty, describes a gap before the checkpoint that no directory fills.
	gapLoss string
	// damagedRuns are directories of the archived index, whose request IDs are taken from the log instead.
	damagedRuns []string
	// damagedVersions are runs of key versions. No state that has one from the same source can be the origin.
	damagedVersions []keyversion.Run
}

func (l *originLimits) isDamaged(run keyversion.Run) bool {
	directory, _ := run.Source.(keyversion.Directory)
	return slices.ContainsFunc(l.damagedVersions, func(damaged keyversion.Run) bool {
		damagedDirectory, _ := damaged.Source.(keyversion.Directory)
		return damaged.ID == run.ID && damaged.Location == run.Location && damagedDirectory.Path == directory.Path
	})
}

func (l *originLimits) isIntact(state *logstate.Machine) bool {
	return !slices.ContainsFunc(state.GetVersions().ListRuns(), l.isDamaged)
}

func getMaxEndOffset(config Config) event.Offset {
	if config.EndOffset == nil {
		return math.MaxUint64
	}
	return *config.EndOffset
}

// selectOrigin sets s.origin. catalog is empty without an archive.
func (s *selection) selectOrigin(ctx context.Context, reader *archive.Reader, config Config, catalog archive.Catalog) (err error) {
	s.origin = origin{state: logstate.NewMachine(event.LogPosition{})}
	if s.limits.isForbidden {
		return nil
	}
	var checkpoint archive.Checkpoint
	var state *logstate.Machine
	if catalog.GetLast().Number > 0 {
		if checkpoint, state, err = reader.FindCheckpoint(ctx, catalog, s.listings[s.clusterID], s.manifests[s.clusterID], getMaxEndOffset(config), s.limits.isIntact); err != nil {
			return err
		}
		s.first = reader.ReadFirstLogPosition(ctx, catalog)
	}
	if state == nil && s.first.Index == 0 {
		state = s.findTrimmedState(config)
	}
	if state == nil {
		return nil
	}
	trimmed := state.GetTrim().Last
	for _, directory := range s.limits.damagedRuns {
		checkpoint.Index = checkpoint.Index.TruncateBefore(directory)
	}
	s.origin = origin{
		state: state, end: state.LogPosition(), index: checkpoint.Index.Trim(trimmed), checkpoint: checkpoint.GetReference(), base: archive.Reference{End: trimmed},
	}
	if catalog.GetLast().End.Index <= trimmed.Index {
		return nil
	}
	return s.selectBaseObject(ctx, reader, catalog, trimmed)
}

// findTrimmedState returns the state with the latest trim among the voters' directories, or nil if none has a trim.
func (s *selection) findTrimmedState(config Config) (found *logstate.Machine) {
	var endIndex, trimmedIndex event.Index
	for _, current := range s.sources {
		endIndex = max(endIndex, current.last.Index)
	}
	for _, current := range s.sources {
		state, err := logstate.ReadCheckpoint(vfs.OS, current.name, s.clusterID)
		if err == nil && s.limits.isIntact(state) && state.GetTrim().Last.Index > trimmedIndex && state.LogPosition().Index <= endIndex && state.LogPosition().EndOffset <= getMaxEndOffset(config) {
			found, trimmedIndex = state, state.GetTrim().Last.Index
		}
	}
	return found
}

// selectBaseObject starts the merge at the checkpoint's last object, or at the first that a directory overlaps: its
// events may be the last copy of a damaged object. It takes the objects before that from the listing, without reading them.
func (s *selection) selectBaseObject(ctx context.Context, reader *archive.Reader, catalog archive.Catalog, trimmed event.LogPosition) (err error) {
	o := &s.origin
	firstIndex := min(o.index.GetEnd().Index+1, o.end.Index)
	for _, current := range s.sources {
		if overlapIndex := max(current.survivor.BaseIndex, trimmed.Index) + 1; overlapIndex < firstIndex && s.limits.gapLoss == "" {
			firstIndex, o.coversSources = overlapIndex, true
		}
	}
	if o.base, err = reader.FindPrecedingObject(ctx, catalog, firstIndex); err != nil {
		return err
	}
	lastTrimmed, err := reader.FindPrecedingObject(ctx, catalog, max(trimmed.Index, catalog.GetStart().Index)+1)
	lineage, isComplete := s.listLineage()
	missingCount, skippedKeys := archive.SurveyPrefix(s.listings, lineage, isComplete, lastTrimmed, o.base)
	if o.skippedKeys = skippedKeys; s.limits.gapLoss != "" {
		o.losses = append(o.losses, s.limits.gapLoss)
	}
	if missingCount > 0 {
		o.losses = append(o.losses, fmt.Sprintf("The archive lacks %d objects before offset %d. Their events stay unreadable until you put those back.",
			missingCount, o.base.End.EndOffset))
	}
	return err
}

// listLineage returns the selected cluster and the ancestors that manifests name. isComplete is false if an earlier release restored one of them.
func (s *selection) listLineage() (lineage []event.ClusterID, isComplete bool) {
	for id := s.clusterID; !id.IsZero() && !slices.Contains(lineage, id); id, _ = event.ParseClusterID(s.manifests[id].ParentID) {
		lineage = append(lineage, id)
	}
	_, isRestored := lineage[len(lineage)-1].GetRestoreOffset()
	return lineage, !isRestored
}

// checkOrigin takes the end of the merged log, and whether no batch follows it. The state and the index of another history would give wrong answers.
func (s *selection) checkOrigin(position event.LogPosition, isEnd bool) error {
	switch end := s.origin.end; {
	case position.Index < end.Index && isEnd && s.origin.coversSources:
		s.limits.gapLoss = fmt.Sprintf("Archived events from offset %d are damaged or missing, and no --source has them. "+
			"They stay unreadable until you put their objects back; `quorlog archive verify` lists those.", position.EndOffset)
	case position.Index < end.Index && isEnd, position.Index == end.Index && position != end:
		s.limits.isForbidden = true
	default:
		return nil
	}
	return errOriginChanged
}

// checkTrimmedEnd explains an --end-offset that no checkpoint precedes, in a log whose start is deleted.
func (s *selection) checkTrimmedEnd(ctx context.Context, reader *archive.Reader, config Config, availableEndOffset event.Offset) error {
	if config.EndOffset == nil || availableEndOffset >= min(*config.EndOffset, s.deletedEndOffset) {
		return nil
	}
	remedy := "the archive has no intact checkpoint; put one back, or add a voter's directory with --source"
	if oldest := reader.FindOldestCheckpoint(ctx, s.listings[s.clusterID], s.deletedEndOffset); oldest.End.EndOffset > *config.EndOffset {
		remedy = fmt.Sprintf("the oldest checkpoint ends at offset %d; use that or a later end, or add an older backup with --source", oldest.End.EndOffset)
	}
	return fmt.Errorf("--end-offset is %d, and a trim has deleted the events before offset %d. A restore so starts from a checkpoint, and %s",
		*config.EndOffset, s.deletedEndOffset, remedy)
}

// copyIndex makes the key versions, and the index of every target, start from the origin's.
func (s *selection) copyIndex(ctx context.Context, reader *archive.Reader, built *output) error {
	err := built.storeVersions(ctx)
	if failure, isReadError := errors.AsType[*keyversion.ReadError](err); isReadError && errors.Is(err, keyversion.ErrDamaged) && !s.limits.isDamaged(failure.Run) {
		s.limits.damagedVersions = append(s.limits.damagedVersions, failure.Run)
		return errOriginChanged
	} else if err != nil {
		return err
	}
	for _, current := range built.targets {
		err := current.adoptIndex(ctx, s.origin.index, reader.GetIndexReader())
		if damage, isDamage := errors.AsType[*dedup.ArchivedDamageError](err); isDamage {
			s.limits.damagedRuns = append(s.limits.damagedRuns, damage.Directory)
			return errOriginChanged
		} else if err != nil {
			return err
		}
	}
	return nil
}
