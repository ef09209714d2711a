package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// selection is the copies of one cluster's log. It never guesses among clusters or histories: the
// newest may be a rehearsal of a restore, or a test on copied disks.
type selection struct {
	clusterID event.ClusterID
	sources   []*source
	// skipped are the directories of other clusters.
	skipped []string
	// opened includes those.
	opened []*source
	// listings has every cluster in the archive, and catalog is the selected history there, if any.
	listings map[event.ClusterID]archive.Listing
	catalog  archive.Catalog
	// first is the result of findFirstLogPosition.
	first event.LogPosition
	// revocations has those of all copies that the restored log lacks so far.
	revocations tokenstore.RevocationSet
	// deniedKeys is Result.DeniedObjects.
	deniedKeys []string
}

func (s *selection) close() {
	for _, current := range s.opened {
		if current.stop(); current.survivor != nil {
			current.survivor.Close()
		}
	}
}

func (s *selection) addDirectories(config Config) error {
	var choices []string
	s.clusterID = config.ClusterID
	directories := slices.Clone(config.SourceDirectories)
	for _, directory := range config.SourceDirectories {
		for _, retained := range voterstore.ListRetainedSegments(directory) {
			directories = append(directories, retained.Directory)
		}
	}
	for _, directory := range directories {
		directory = filepath.Clean(directory)
		if slices.ContainsFunc(s.opened, func(other *source) bool { return other.name == directory }) {
			continue
		}
		survivor, err := voterstore.OpenReadOnlyStore(vfs.OS, directory)
		if err != nil {
			return fmt.Errorf("--source: %w", err)
		}
		added := newDirectorySource(directory, survivor, s.revocations)
		s.opened, s.clusterID = append(s.opened, added), cmp.Or(s.clusterID, survivor.ClusterID)
		if !survivor.ClusterID.IsZero() {
			choices = append(choices, describeChoice(added.last, fmt.Sprintf("--cluster-id %s (%s)", survivor.ClusterID, directory)))
		}
		s.revocations.AddDirectory(directory, survivor.ClusterID)
		if survivor.ClusterID.IsZero() || survivor.ClusterID == s.clusterID {
			s.sources = append(s.sources, added)
		} else {
			s.skipped = append(s.skipped, directory)
		}
	}
	if len(s.skipped) > 0 && (config.ClusterID.IsZero() || len(s.sources) == 0 && config.Store == nil) {
		return fmt.Errorf("choose one of the clusters in the --source directories:%s", strings.Join(choices, ""))
	}
	return nil
}

func (s *selection) addArchive(ctx context.Context, reader *archive.Reader, config Config) error {
	listings, err := reader.ListClusters(ctx, event.ClusterID{})
	if err != nil {
		return err
	}
	if err := checkMountPoints(config); err != nil {
		return err
	}
	s.listings = maps.Clone(listings)
	maps.DeleteFunc(listings, func(_ event.ClusterID, listing archive.Listing) bool { return !listing.HasObjects() })
	if s.clusterID.IsZero() && len(listings) == 1 {
		s.clusterID = slices.Collect(maps.Keys(listings))[0]
	}
	listing, isListed := listings[s.clusterID]
	var histories archive.Histories
	switch {
	case isListed:
		if histories, err = reader.FindHistories(ctx, listing); err != nil {
			return err
		}
	case len(s.sources) > 0 && !s.clusterID.IsZero():
		// A restored cluster has only its source's objects until its first upload.
		histories.Catalogs = s.listRecordedCatalogs()
		if err := s.checkStoreIdentity(config, histories.Catalogs); err != nil || histories.Catalogs == nil {
			return err
		}
	case len(listings) == 0:
		return fmt.Errorf("%s holds no archive; use the --archive of the voters", config.Store)
	default:
		return newClusterChoiceError(ctx, reader, config, listings)
	}
	catalog, err := selectHistory(histories, config)
	if err != nil {
		return err
	}
	s.catalog = catalog
	var newer []archive.Reference
	end := catalog.GetLast().End
	// Among several histories, an object without an index could belong to any.
	if len(histories.Catalogs) <= 1 && histories.Damage != nil {
		newer, end.Term = histories.DamagedObjects, math.MaxUint64
	}
	archived := newArchiveSource(ctx, reader, catalog, newer, s.revocations)
	if term, hasMoved := listing.FindLastMove(end); hasMoved && !s.hasMovedDirectory(ctx, reader, term) {
		archived.moveTerm, archived.directoryTerm = &term, branch(s.sources).getLast().Term
	}
	if histories.Damage != nil {
		archived.syncedIndex, archived.endDamage = histories.EndIndex, histories.Damage
	}
	s.opened, s.sources = append(s.opened, archived), append(s.sources, archived)
	return nil
}

// hasMovedDirectory reports whether a directory reaches beyond the move after term. It then either has the same history, or forks from it.
// One that knows none of the move's or the registered addresses does not count: term is too low if only lagging voters of a copy reached the archive.
func (s *selection) hasMovedDirectory(ctx context.Context, reader *archive.Reader, term event.Term) bool {
	later := slices.DeleteFunc(slices.Clone(s.sources), func(current *source) bool { return current.last.Term <= term })
	hasAddresses := false
	for _, current := range later {
		if addresses := current.survivor.Addresses; reader.IsAnyMoveDestination(ctx, s.clusterID, term, addresses) || reader.IsAnyRegistered(ctx, s.clusterID, addresses) {
			return true
		}
		hasAddresses = hasAddresses || len(current.survivor.Addresses) > 0
	}
	return len(later) > 0 && !hasAddresses
}

// checkStoreIdentity verifies that a store without objects of the selected cluster is that cluster's archive. It then has
// objects of the cluster that the last of recorded names or, before the first upload, the registrations of a majority.
// Any other store, such as an empty mount point, does not show where the log ends. Only Config.EndOffset can state that.
func (s *selection) checkStoreIdentity(config Config, recorded []archive.Catalog) error {
	voterCount := 0
	for _, current := range s.sources {
		voterCount = max(voterCount, current.survivor.VoterCount)
	}
	isProven := 2*len(s.listings[s.clusterID].ListVoterNames()) > voterCount
	if len(recorded) > 0 {
		isProven = s.listings[recorded[0].GetLast().ClusterID].HasObjects()
	}
	if isProven || config.EndOffset != nil {
		return nil
	}
	return fmt.Errorf("%s holds no archive of cluster %s, whose archive may have later events than the --source directories; mount it, or use the --archive of the voters. "+
		"If that archive is destroyed or never existed, omit --archive and unset QUORLOG_ARCHIVE, or state the end of the log with --end-offset", config.Store, s.clusterID)
}

// checkMountPoints fails if an empty directory of the archive may hide the newest objects of a cluster that config could select.
func checkMountPoints(config Config) error {
	if config.EndOffset != nil {
		return nil
	}
	for _, directory := range objectstore.ListEmptyDirectories(config.Store, "*", "*/objects", "*/objects/*") {
		name, _, _ := strings.Cut(directory, "/")
		if id, err := event.ParseClusterID(name); err == nil && (config.ClusterID.IsZero() || config.ClusterID == id) {
			return fmt.Errorf("%s/%s is an empty directory, and may be the mount point of later events; mount the file system that has them. "+
				"If it is no mount point, remove it with rmdir, or state the end of the log with --end-offset. "+
				"If cluster %s is neither the one to restore nor was restored from it, select yours with --cluster-id", config.Store, directory, id)
		}
	}
	return nil
}

// listRecordedCatalogs returns the longest catalog in the directories' checkpoints, if any.
func (s *selection) listRecordedCatalogs() (longest []archive.Catalog) {
	var endIndex event.Index
	for _, current := range s.sources {
		if current.recorded.GetLast().End.Index > endIndex {
			longest, endIndex = []archive.Catalog{current.recorded}, current.recorded.GetLast().End.Index
		}
	}
	return longest
}

func selectHistory(histories archive.Histories, config Config) (selected archive.Catalog, _ error) {
	var choices string
	preferredCount := 0
	for _, catalog := range histories.Catalogs {
		choices += describeChoice(catalog.GetLast().End, "--prefer "+getHistoryName(catalog))
		if len(histories.Catalogs) == 1 || slices.Contains(config.Preferred, getHistoryName(catalog)) {
			selected, preferredCount = catalog, preferredCount+1
		}
	}
	if len(histories.Catalogs) > 1 && preferredCount != 1 {
		return archive.Catalog{}, fmt.Errorf("%s holds %d histories of cluster %s, as after a copy of its disks ran with the same --archive; choose one:%s",
			config.Store, len(histories.Catalogs), histories.Catalogs[0].GetLast().ClusterID, choices)
	}
	return selected, nil
}

func newClusterChoiceError(ctx context.Context, reader *archive.Reader, config Config, listings map[event.ClusterID]archive.Listing) error {
	var choices []string
	for clusterID, listing := range listings {
		histories, err := reader.FindHistories(ctx, listing)
		if err != nil {
			return err
		}
		longest := append(histories.Catalogs, archive.Catalog{})[0]
		choices = append(choices, describeChoice(longest.GetLast().End, fmt.Sprint("--cluster-id ", clusterID)))
	}
	slices.Sort(choices)
	return fmt.Errorf("choose one of the clusters in %s:%s", config.Store, strings.Join(choices, ""))
}

func (s *selection) markPreferred(names []string) error {
	for _, name := range names {
		i := slices.IndexFunc(s.sources, func(current *source) bool { return current.name == filepath.Clean(name) })
		if i < 0 {
			return fmt.Errorf("--prefer is %q, which is neither a --source nor a history in the archive; run without it to list the forks", name)
		}
		s.sources[i].isPreferred = true
	}
	return nil
}
