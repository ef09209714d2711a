package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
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
		survivor, err := voterstore.OpenSurvivor(vfs.OS, directory)
		if err != nil {
			return fmt.Errorf("--source: %w", err)
		}
		added := newDirectorySource(directory, survivor)
		s.opened, s.clusterID = append(s.opened, added), cmp.Or(s.clusterID, survivor.ClusterID)
		if !survivor.ClusterID.IsZero() {
			choices = append(choices, describeChoice(added.last, fmt.Sprintf("--cluster-id %s (%s)", survivor.ClusterID, directory)))
		}
		if survivor.ClusterID.IsZero() || survivor.ClusterID == s.clusterID {
			s.sources = append(s.sources, added)
		} else {
			s.skipped = append(s.skipped, directory)
		}
	}
	if len(s.skipped) > 0 && (config.ClusterID.IsZero() || len(s.sources) == 0) {
		return fmt.Errorf("choose one of the clusters in the --source directories:%s", strings.Join(choices, ""))
	}
	return nil
}

func (s *selection) addArchive(ctx context.Context, reader *archive.Reader, config Config) error {
	listedID := s.clusterID
	if len(s.sources) == 0 {
		listedID = event.ClusterID{} // An unknown --cluster-id is answered with the known ones.
	}
	listings, err := reader.ListClusters(ctx, listedID)
	if err != nil {
		return err
	}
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
		if histories.Catalogs = s.listRecordedCatalogs(); histories.Catalogs == nil {
			return nil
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
	archived := newArchiveSource(ctx, reader, catalog)
	if histories.Damage != nil {
		archived.syncedIndex, archived.endDamage = histories.EndIndex, histories.Damage
	}
	s.opened, s.sources = append(s.opened, archived), append(s.sources, archived)
	return nil
}

// listRecordedCatalogs returns the longest catalog in the directories' checkpoints, if any.
func (s *selection) listRecordedCatalogs() (longest []archive.Catalog) {
	var endIndex event.Index
	for _, current := range s.sources {
		record, _ := archive.DecodeRecord(logstate.ListCheckpointEntries(vfs.OS, current.name, s.clusterID, archive.StateKey)) // An unreadable record covers nothing.
		if record.GetLast().End.Index > endIndex {
			longest, endIndex = []archive.Catalog{record.Catalog}, record.GetLast().End.Index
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
