package archive

import (
	"context"
	"fmt"
	"path"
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
// start at the new addresses shows that term, and only if the voter was not lagging. Lower terms may be those of an earlier copy.
func (a *Archiver) findMoveTerm(ctx context.Context, writer Writer, archivedTerm event.Term) (event.Term, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	firstTerms := map[string]event.Term{}
	if err := writer.store.ListKeys(ctx, a.getStartDirectory(writer.ClusterID), func(key string) {
		voterDirectory, name := path.Split(key)
		term, err := strconv.ParseUint(name, 10, 64)
		if first, exists := firstTerms[voterDirectory]; err == nil && event.Term(term) >= archivedTerm && (!exists || event.Term(term) < first) {
			firstTerms[voterDirectory] = event.Term(term)
		}
	}); err != nil {
		return 0, newOutageError(writer.store, err)
	}
	moveTerm := archivedTerm
	for _, term := range firstTerms {
		moveTerm = max(moveTerm, term)
	}
	return moveTerm, nil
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
