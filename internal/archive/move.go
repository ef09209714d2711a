package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
)

func getMoveKey(clusterID event.ClusterID, term event.Term) string {
	return fmt.Sprintf("%s/moves/%d", clusterID, term)
}

// RecordMove shows that the batches after term may come from a copy of the cluster, because no voter is at its registered
// address. The voters cannot tell a copy from a cluster that has moved, so a restore asks the operator.
func (w Writer) RecordMove(ctx context.Context, term event.Term) error {
	return w.putText(ctx, getMoveKey(w.ClusterID, term), fmt.Sprint(term))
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

// findMoveTerm returns the last term at the registered addresses, which is at least archivedTerm. Only a voter's first
// start at the new addresses shows that term, and only if the voter was not lagging. Every majority includes such a
// voter. The lowest majority decides, because a voter may have restarted before it first reached the archive.
func (a *Archiver) findMoveTerm(ctx context.Context, writer Writer, archivedTerm event.Term) (event.Term, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	startTerms := map[string][]event.Term{}
	if err := writer.store.ListKeys(ctx, a.getStartDirectory(writer.ClusterID), func(key string) {
		voterDirectory, name := path.Split(key)
		if term, err := strconv.ParseUint(name, 10, 64); err == nil {
			startTerms[voterDirectory] = append(startTerms[voterDirectory], event.Term(term))
		}
	}); err != nil {
		return 0, newOutageError(writer.store, err)
	}
	majority := len(a.config.VoterNames)/2 + 1
	firstTerms := listFirstTerms(startTerms, 0)
	// A majority cannot lag behind archivedTerm, so these terms are those of an earlier copy at the same addresses.
	if len(firstTerms) >= majority && slices.Max(firstTerms) < archivedTerm {
		firstTerms = listFirstTerms(startTerms, archivedTerm)
	}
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
		if err := writer.RecordMove(ctx, moveTerm); err != nil {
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
