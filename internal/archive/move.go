package archive

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
)

// maxMoveBytes exceeds the text of any Writer.RecordMove.
const maxMoveBytes = 16 * maxRegistrationBytes

func getMoveKey(clusterID event.ClusterID, term event.Term) string {
	return fmt.Sprintf("%s/moves/%d", clusterID, term)
}

// RecordMove shows that the batches after term may come from a copy of the cluster, because no voter is at its registered
// address. The voters cannot tell a copy from a cluster that has moved, so a restore asks the operator.
// The object has term, and then one line "NAME ADDRESS" for each of the new addresses, which v0.2.0 omitted.
func (w Writer) RecordMove(ctx context.Context, term event.Term, addresses map[string]string) error {
	lines := []string{fmt.Sprint(term)}
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		lines = append(lines, name+" "+addresses[name])
	}
	return w.putText(ctx, getMoveKey(w.ClusterID, term), strings.Join(lines, "\n"))
}

// IsAnyMoveDestination reports whether one of addresses, whose keys are voters' names, was passed to RecordMove with term.
// Unlike a registration, that outlasts a rolling change of addresses. An unreadable object matches none.
func (r *Reader) IsAnyMoveDestination(ctx context.Context, clusterID event.ClusterID, term event.Term, addresses map[string]string) bool {
	text, _ := r.readText(ctx, getMoveKey(clusterID, term), maxMoveBytes)
	return slices.ContainsFunc(strings.Split(text, "\n"), func(line string) bool {
		name, address, _ := strings.Cut(line, " ")
		return address != "" && address == addresses[name]
	})
}

// getStartDirectory is the same for all voters with the same VoterAddresses.
func (a *Archiver) getStartDirectory(clusterID event.ClusterID) string {
	hash := xxh3.New()
	for _, name := range a.config.VoterNames {
		fmt.Fprintln(hash, name, a.config.VoterAddresses[name])
	}
	return fmt.Sprintf("%s/starts/%016x", clusterID, hash.Sum64())
}

// recordStartTerm stores StartTerm for findMoveTerm. A restore ignores it, because these voters may never upload an object.
func (a *Archiver) recordStartTerm(ctx context.Context, writer Writer) error {
	term := fmt.Sprint(a.config.StartTerm)
	return writer.putText(ctx, path.Join(a.getStartDirectory(writer.ClusterID), a.config.Name, term), term)
}

// listTerms groups the keys below directory whose last element is a term by their parent directory.
func (r *Reader) listTerms(ctx context.Context, directory string) (map[string][]event.Term, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	terms := map[string][]event.Term{}
	if err := r.store.ListKeys(ctx, directory, func(key string) {
		if term, err := strconv.ParseUint(path.Base(key), 10, 64); err == nil {
			terms[path.Dir(key)] = append(terms[path.Dir(key)], event.Term(term))
		}
	}); err != nil {
		return nil, newOutageError(r.store, err)
	}
	return terms, nil
}

// findMoveTerm returns the last term at the registered addresses, which is at least archivedTerm. The StartTerm of a voter
// shows that term unless the voter was lagging or empty. Every majority of voters that were not empty includes such a voter,
// and so do all of them together if they are fewer. The lowest majority decides, so that one term that is too high does not.
func (a *Archiver) findMoveTerm(ctx context.Context, writer Writer, archivedTerm event.Term) (event.Term, error) {
	startTerms, err := writer.listTerms(ctx, a.getStartDirectory(writer.ClusterID))
	if err != nil {
		return 0, err
	}
	majority := len(a.config.VoterNames)/2 + 1
	firstTerms := listFirstTerms(startTerms, 0)
	// A majority cannot lag behind archivedTerm, so these terms are those of an earlier copy at the same addresses.
	if len(firstTerms) >= majority && slices.Max(firstTerms) < archivedTerm {
		firstTerms = listFirstTerms(startTerms, archivedTerm)
	}
	firstTerms = slices.DeleteFunc(firstTerms, func(term event.Term) bool { return term == 0 })
	return slices.Max(append(firstTerms[:min(majority, len(firstTerms))], archivedTerm)), nil
}

// listFirstTerms returns each voter's lowest start term that is at least minTerm, in ascending order.
func listFirstTerms(startTerms map[string][]event.Term, minTerm event.Term) (firstTerms []event.Term) {
	for _, terms := range startTerms {
		if terms = slices.DeleteFunc(slices.Clone(terms), func(term event.Term) bool { return term < minTerm }); len(terms) > 0 {
			firstTerms = append(firstTerms, slices.Min(terms))
		}
	}
	slices.Sort(firstTerms)
	return firstTerms
}

// recordPendingMove precedes an upload that extends the archive from archivedTerm to uploadTerm. If that is the first with
// a batch that was written at new addresses, it records the move and registers those addresses.
func (a *Archiver) recordPendingMove(ctx context.Context, writer Writer, archivedTerm, uploadTerm event.Term) error {
	registeredNames, hasMoved, err := a.prepareRegistration(ctx, writer)
	if err != nil {
		return err
	}
	if hasMoved {
		moveTerm, err := a.findMoveTerm(ctx, writer, archivedTerm)
		if err != nil || uploadTerm <= moveTerm {
			return err
		}
		if err := writer.RecordMove(ctx, moveTerm, a.config.VoterAddresses); err != nil {
			return err
		}
		for _, name := range registeredNames {
			if err := writer.RegisterVoter(ctx, name, a.config.VoterAddresses[name]); err != nil {
				return err
			}
		}
	}
	a.isMoveResolved.Store(true)
	return nil
}

// raiseMoveTerm repeats findMoveTerm after the recorded move, which may have preceded this voter's recordStartTerm.
// That move is recorded once this cluster's objects end in an archivedTerm above StartTerm.
func (a *Archiver) raiseMoveTerm(ctx context.Context, archivedTerm event.Term) (err error) {
	if a.isMoveTermChecked.Load() || a.config.StartTerm == 0 || archivedTerm <= a.config.StartTerm {
		return nil
	}
	defer func() { a.isMoveTermChecked.Store(err == nil) }()
	writer := a.newWriter(a.voter.GetClusterID())
	moveDirectory := path.Dir(getMoveKey(writer.ClusterID, 0))
	moveTerms, err := writer.listTerms(ctx, moveDirectory)
	if err != nil || len(moveTerms[moveDirectory]) == 0 {
		return err
	}
	recordedTerm := slices.Max(moveTerms[moveDirectory])
	if recordedTerm >= a.config.StartTerm {
		return nil
	}
	// The recorded move concerns other voters if none has moved to these addresses, or if these have uploaded nothing.
	if startTerms, err := writer.listTerms(ctx, a.getStartDirectory(writer.ClusterID)); err != nil || len(startTerms) == 0 {
		return err
	}
	if _, hasMoved, err := a.prepareRegistration(ctx, writer); err != nil || hasMoved {
		return err
	}
	if err := a.recordStartTerm(ctx, writer); err != nil {
		return err
	}
	moveTerm, err := a.findMoveTerm(ctx, writer, recordedTerm)
	if err != nil || moveTerm == recordedTerm {
		return err
	}
	return writer.RecordMove(ctx, moveTerm, a.config.VoterAddresses)
}
