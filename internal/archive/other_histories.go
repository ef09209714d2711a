package archive

import (
	"context"
	"fmt"
	"math/big"
	"path"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	// historyCheckInterval separates the listings of all objects while another history blocks the deletions.
	historyCheckInterval = time.Hour
	// maxListedObjectNumber bounds the memory that a stray key can take. One object a second reaches it after 34 years.
	maxListedObjectNumber = 1 << 30
)

// GetHistoryName names the log of c among the Histories of its cluster.
func (c Catalog) GetHistoryName() string { return path.Base(c.GetLast().GetKey()) }

// getHistoryReleaseKey names the last object of the history, so a release ends when that copy uploads again.
func getHistoryReleaseKey(clusterID event.ClusterID, historyName string) string {
	return path.Join(getReleaseDirectory(clusterID), "history-"+historyName)
}

// historyConflict is a failure of checkOtherHistories. It stands for historyCheckInterval, unless the releases change.
type historyConflict struct {
	error
	releaseKeys []string
	time        time.Time
}

// checkOtherHistories precedes every deletion. It fails if a copy of this cluster runs, or has uploaded another log, under the same ID.
// That copy needs the common objects and has no manifest of its own, and nothing shows which of the two is the original.
func (a *Archiver) checkOtherHistories(ctx context.Context) error {
	if err := a.checkOtherLeaders(ctx); err != nil {
		return err
	}
	clusterID, own := a.voter.GetClusterID(), a.getRecord().Catalog
	var releaseKeys []string
	if err := a.config.Store.ListKeys(ctx, getReleaseDirectory(clusterID), func(key string) { releaseKeys = append(releaseKeys, key) }); err != nil {
		return newOutageError(a.config.Store, err)
	}
	last := a.historyConflict.Load()
	if last != nil && time.Since(last.time) < historyCheckInterval && slices.Equal(last.releaseKeys, releaseKeys) {
		return last
	}
	histories, err := a.reader.findClusterHistories(ctx, clusterID)
	if err != nil {
		return err
	}
	for _, found := range histories.Catalogs {
		name, shorter, longer := found.GetHistoryName(), found, own
		if slices.Contains(releaseKeys, getHistoryReleaseKey(clusterID, name)) || own.GetLast().Number == 0 {
			continue
		}
		if own.GetLast().End.Index < found.GetLast().End.Index {
			shorter, longer = own, found
		}
		if isSameLog, err := a.reader.MayContainLogPosition(ctx, Histories{Catalogs: []Catalog{longer}}, shorter.GetLast().End); err != nil {
			return err
		} else if !isSameLog {
			err = fmt.Errorf("a copy of cluster %s has uploaded another log, which ends at offset %d and may need them. If this cluster is the copy, "+
				"run `quorlog cluster fork`. If the other is gone for good, run `quorlog archive release %[1]s --history %[3]s`",
				clusterID, found.GetLast().End.EndOffset, name)
			conflict := &historyConflict{error: err, releaseKeys: releaseKeys, time: time.Now()}
			a.historyConflict.Store(conflict)
			return conflict
		}
	}
	return nil
}

// findClusterHistories is FindHistories with one bit of memory for each object. It lists them twice, and keeps
// only those that can end a history: the ones that share their number, and the ones from the highest number on.
func (r *Reader) findClusterHistories(ctx context.Context, clusterID event.ClusterID) (Histories, error) {
	var listedNumbers, sharedNumbers big.Int
	var candidates Listing
	markNumber := func(object Reference) {
		numbers := &listedNumbers
		if listedNumbers.Bit(int(object.Number)) == 1 {
			numbers = &sharedNumbers
		}
		numbers.SetBit(numbers, int(object.Number), 1)
	}
	collectCandidate := func(object Reference) {
		if sharedNumbers.Bit(int(object.Number)) == 1 || int(object.Number) >= listedNumbers.BitLen()-1 {
			candidates.objects = append(candidates.objects, object)
		}
	}
	for _, visit := range []func(Reference){markNumber, collectCandidate} {
		if err := r.store.ListKeys(ctx, path.Join(clusterID.String(), "objects"), func(key string) {
			if object, isObject := parseObjectKey(key); isObject && object.Number < maxListedObjectNumber {
				visit(object)
			}
		}); err != nil {
			return Histories{}, newOutageError(r.store, err)
		}
	}
	return r.FindHistories(ctx, candidates)
}

// ReleaseHistory states that the copy of cluster clusterID that has uploaded the log historyName keeps no object alive.
func (r *Reader) ReleaseHistory(ctx context.Context, clusterID event.ClusterID, historyName string) error {
	histories, err := r.findClusterHistories(ctx, clusterID)
	if err != nil {
		return err
	}
	var choices string
	for _, found := range histories.Catalogs {
		choices += fmt.Sprintf("\n  %s ends at offset %d", found.GetHistoryName(), found.GetLast().End.EndOffset)
	}
	if !slices.ContainsFunc(histories.Catalogs, func(found Catalog) bool { return found.GetHistoryName() == historyName }) {
		return fmt.Errorf("--history is %q, and no log of cluster %s in %s has that name; stop the copy, and name its log:%s", historyName, clusterID, r.store, choices)
	}
	text := fmt.Sprintf("history %s of cluster %s was released at %s\n", historyName, clusterID, time.Now().UTC().Format(time.RFC3339))
	return Writer{Reader: r}.putText(ctx, getHistoryReleaseKey(clusterID, historyName), text)
}
