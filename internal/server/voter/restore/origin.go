package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	// rejectedEnds are the positions of states that the merged log has not reached, or contradicts.
	rejectedEnds []event.LogPosition
	// minTrimmedIndex, unless 0, prefers a voter's state whose trim has passed that batch, after which the copies have a gap.
	minTrimmedIndex event.Index
	// skipsLastObject starts the merge after the checkpoint's last object, which is damaged.
	skipsLastObject bool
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

func (l *originLimits) isUsable(state *logstate.Machine) bool {
	return !slices.Contains(l.rejectedEnds, state.LogPosition()) && !slices.ContainsFunc(state.GetVersions().ListRuns(), l.isDamaged)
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
	var checkpoint archive.Checkpoint
	var state *logstate.Machine
	if s.limits.minTrimmedIndex > 0 {
		state = s.findTrimmedState(getMaxEndOffset(config), s.limits.minTrimmedIndex)
	}
	if catalog.GetLast().Number > 0 {
		s.first = reader.ReadFirstLogPosition(ctx, catalog)
	}
	if state == nil && catalog.GetLast().Number > 0 {
		if checkpoint, state, err = reader.FindCheckpoint(ctx, catalog, s.listings[s.clusterID], s.manifests[s.clusterID], getMaxEndOffset(config), s.limits.isUsable); err != nil {
			return err
		}
		// A replay from the first batch would search for every deleted object before checkOrigin ends it.
		if state == nil && s.first.Index == 0 {
			state = s.findTrimmedState(getMaxEndOffset(config), 1)
		}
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
	return s.selectBaseObject(ctx, reader, config, catalog, trimmed)
}

// listTrimmedStates returns the usable states in the voters' directories whose trims have passed batch minTrimmedIndex, which is at least 1.
func (s *selection) listTrimmedStates(minTrimmedIndex event.Index) (states []*logstate.Machine) {
	var endIndex event.Index
	for _, current := range s.sources {
		endIndex = max(endIndex, current.last.Index)
	}
	for _, current := range s.sources {
		state, err := logstate.ReadCheckpoint(vfs.OS, current.name, s.clusterID)
		if err == nil && s.limits.isUsable(state) && state.GetTrim().Last.Index >= minTrimmedIndex && state.LogPosition().Index <= endIndex {
			states = append(states, state)
		}
	}
	return states
}

// findTrimmedState returns the one of listTrimmedStates with the latest trim that ends at or before maxEndOffset, or nil.
func (s *selection) findTrimmedState(maxEndOffset event.Offset, minTrimmedIndex event.Index) (found *logstate.Machine) {
	for _, state := range s.listTrimmedStates(minTrimmedIndex) {
		if state.LogPosition().EndOffset <= maxEndOffset && (found == nil || state.GetTrim().Last.Index > found.GetTrim().Last.Index) {
			found = state
		}
	}
	return found
}

// selectBaseObject starts the merge at the checkpoint's last object, or at the first that a directory overlaps: its
// events may be the last copy of a damaged object. It checks only that the archive lists the objects before that.
func (s *selection) selectBaseObject(ctx context.Context, reader *archive.Reader, config Config, catalog archive.Catalog, trimmed event.LogPosition) (err error) {
	o := &s.origin
	firstIndex := min(o.index.GetEnd().Index+1, o.end.Index)
	for _, current := range s.sources {
		if overlapIndex := max(current.survivor.BaseIndex, trimmed.Index) + 1; overlapIndex < firstIndex && s.limits.gapLoss == "" {
			firstIndex, o.coversSources = overlapIndex, true
		}
	}
	if s.limits.skipsLastObject {
		var isContinued bool
		if o.base, isContinued, err = reader.FindContinuedObject(ctx, catalog, o.end, getMaxEndOffset(config)); err == nil && (!isContinued || o.index.GetEnd() != o.end) {
			return s.rejectOrigin()
		}
	} else {
		o.base, err = reader.FindPrecedingObject(ctx, catalog, firstIndex)
	}
	if err != nil {
		return err
	}
	missingCount, skippedKeys, err := reader.SurveyPrefix(ctx, catalog, s.listings, max(trimmed.Index, catalog.GetStart().Index), o.base)
	if o.skippedKeys = skippedKeys; s.limits.gapLoss != "" {
		o.losses = append(o.losses, s.limits.gapLoss)
	}
	if missingCount > 0 {
		o.losses = append(o.losses, fmt.Sprintf("The archive lacks %d objects before offset %d. Their events stay unreadable until you put those back.",
			missingCount, o.base.End.EndOffset))
	}
	return err
}

// rejectOrigin makes the next attempt start from another state, or from the first batch.
func (s *selection) rejectOrigin() error {
	s.limits.rejectedEnds, s.limits.gapLoss, s.limits.skipsLastObject = append(s.limits.rejectedEnds, s.origin.end), "", false
	return errOriginChanged
}

// checkOrigin takes the end of the merged log, and whether no batch follows it. The state and the index of another history would give wrong answers.
// It also repeats a restore that a gap has ended, if another origin can pass that gap.
func (s *selection) checkOrigin(config Config, position event.LogPosition, isEnd bool) error {
	end, limits := s.origin.end, s.limits
	switch isShort := isEnd && position.Index < end.Index; {
	case isShort && (s.origin.coversSources || s.origin.checkpoint.Key != "" && !limits.skipsLastObject):
		limits.skipsLastObject = !s.origin.coversSources
		limits.gapLoss = cmp.Or(limits.gapLoss, fmt.Sprintf("Archived events from offset %d are damaged or missing, and no --source has them. "+
			"They stay unreadable until you put their objects back; `quorlog archive verify` lists those.", position.EndOffset))
	case isShort, position.Index == end.Index && position != end:
		return s.rejectOrigin()
	case isEnd && s.findTrimmedState(getMaxEndOffset(config), max(position.Index, 1)) != nil:
		limits.minTrimmedIndex, limits.gapLoss, limits.skipsLastObject = max(position.Index, 1), "", false
	default:
		return nil
	}
	return errOriginChanged
}

// checkTrimmedEnd explains an --end-offset that no state precedes, in a log whose start is deleted.
func (s *selection) checkTrimmedEnd(ctx context.Context, reader *archive.Reader, config Config, availableEndOffset event.Offset) error {
	if config.EndOffset == nil || availableEndOffset >= *config.EndOffset {
		return nil
	}
	if availableEndOffset < s.deletedEndOffset {
		remedy := "the archive has no intact checkpoint; put one back, or add a voter's directory with --source"
		if oldest := reader.FindOldestCheckpoint(ctx, s.listings[s.clusterID], s.deletedEndOffset); oldest.End.EndOffset > *config.EndOffset {
			remedy = fmt.Sprintf("the oldest checkpoint ends at offset %d; use that or a later end, or add an older backup with --source", oldest.End.EndOffset)
		}
		return fmt.Errorf("--end-offset is %d, and a trim has deleted the events before offset %d. A restore so starts from a checkpoint, and %s",
			*config.EndOffset, s.deletedEndOffset, remedy)
	}
	for _, state := range s.listTrimmedStates(1) {
		if startOffset := state.GetTrim().Last.EndOffset; availableEndOffset < startOffset && state.LogPosition().EndOffset > *config.EndOffset {
			return fmt.Errorf("--end-offset is %d, and a trim has removed the events before offset %d. A restore so starts from a voter's replicated state, "+
				"which ends at offset %d; use that or a later end, or add an older backup with --source", *config.EndOffset, startOffset, state.LogPosition().EndOffset)
		}
	}
	return nil
}

// checkVersionRead takes the result of a read of the origin's key versions, and excludes the states with a damaged run.
func (s *selection) checkVersionRead(err error) error {
	if failure, isReadError := errors.AsType[*keyversion.ReadError](err); isReadError && errors.Is(err, keyversion.ErrDamaged) && !s.limits.isDamaged(failure.Run) {
		s.limits.damagedVersions, s.limits.gapLoss, s.limits.skipsLastObject = append(s.limits.damagedVersions, failure.Run), "", false
		return errOriginChanged
	}
	return err
}

// verifyTrimmedVersions keeps a plan from offering an end that depends on damaged key versions. A log without a trim can replace them.
func (s *selection) verifyTrimmedVersions(ctx context.Context) (err error) {
	for _, run := range s.origin.state.GetVersions().ListRuns() {
		if err == nil && s.origin.state.GetTrim().Last.Index > 0 {
			err = run.CopyTo(ctx, io.Discard)
		}
	}
	return s.checkVersionRead(err)
}

// copyIndex makes the key versions, and the index of every target, start from the origin's.
func (s *selection) copyIndex(ctx context.Context, reader *archive.Reader, built *output) error {
	if err := s.checkVersionRead(built.storeVersions(ctx)); err != nil {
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
