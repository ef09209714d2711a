package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// selection is the copies of one cluster's log. It never guesses among clusters or histories: the
// newest may be a rehearsal of a restore, or a test on copied disks.
type selection struct {
	// provenEndIndex is the last batch of the merged log that a copy proves committed.
	provenEndIndex event.Index

	clusterID event.ClusterID
	sources   []*source
	// skipped are the directories of other clusters.
	skipped []string
	// opened includes those.
	opened []*source
	// listings has every cluster in the archive.
	listings map[event.ClusterID]archive.Listing
	// manifests has those of listings that are intact.
	manifests map[event.ClusterID]archive.Manifest
	origin    origin
	limits    *originLimits
	// first describes the first batch of the log, which a restored cluster shares with its source. It is zero if no copy has it.
	first event.LogPosition
	// deletedEndOffset ends the trimmed events that the archive need not have.
	deletedEndOffset event.Offset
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

// selectSources returns every cluster in the sources. It leaves clusterID zero if there are several, and config selects none.
func (s *selection) selectSources(ctx context.Context, reader *archive.Reader, config Config) (clusters []ClusterSummary, err error) {
	for _, directory := range config.SourceDirectories {
		err = cmp.Or(err, s.openDirectory(ctx, directory, false))
	}
	for _, directory := range config.SourceDirectories {
		for _, retained := range voterstore.ListRetainedSegments(directory) {
			err = cmp.Or(err, s.openDirectory(ctx, retained.Directory, true))
		}
	}
	if err == nil && config.Store != nil {
		s.listings, err = reader.ListClusters(ctx, event.ClusterID{})
		maps.DeleteFunc(s.listings, func(_ event.ClusterID, listing archive.Listing) bool {
			return !listing.HasObjects() && !listing.HasManifest
		})
	}
	if err == nil {
		clusters, err = s.listClusters(ctx, reader)
	}
	switch {
	case err != nil:
		return nil, err
	case len(clusters) == 0 && config.Store != nil:
		return nil, fmt.Errorf("%s holds no archive; mount it, or use the --archive of the voters", config.Store)
	case len(clusters) == 0:
		return nil, errors.New("the sources hold no cluster's log; name a surviving member's directory with --source, or the voters' --archive")
	case config.ClusterID.IsZero() && len(clusters) > 1:
		return clusters, nil
	case config.ClusterID.IsZero():
		s.clusterID, _ = event.ParseClusterID(clusters[0].ClusterID) // ClusterID.String wrote it.
	case slices.ContainsFunc(clusters, func(cluster ClusterSummary) bool { return cluster.ClusterID == config.ClusterID.String() }):
		s.clusterID = config.ClusterID
	default:
		return nil, fmt.Errorf("--cluster-id is %s, and no source has that cluster; run the command without it, and without QUORLOG_CLUSTER_ID, to list them", config.ClusterID)
	}
	for _, current := range s.opened {
		if clusterID := current.survivor.ClusterID; clusterID.IsZero() || clusterID == s.clusterID {
			s.sources = append(s.sources, current)
		} else {
			s.skipped = append(s.skipped, current.name)
		}
	}
	if config.Store != nil {
		err = s.addArchive(ctx, reader, config)
	} else {
		err = s.selectOrigin(ctx, reader, config, archive.Catalog{})
	}
	if err = cmp.Or(err, s.markPreferred(config.Preferred)); err != nil {
		return nil, err
	}
	if s.first.Index == 0 {
		s.first, err = s.findFirstLogPosition()
	}
	return clusters, err
}

// openDirectory takes a --source or, with isRetained, its voterstore.RetainedSegments, which that source's evidence covers.
func (s *selection) openDirectory(ctx context.Context, directory string, isRetained bool) error {
	directory = filepath.Clean(directory)
	if slices.ContainsFunc(s.opened, func(other *source) bool { return other.name == directory }) {
		return nil
	}
	survivor, err := voterstore.OpenReadOnlyStore(vfs.OS, directory)
	if err != nil {
		return fmt.Errorf("--source: %w", err)
	}
	var found evidence
	if !isRetained && !survivor.IsCache {
		found, err = readEvidence(ctx, directory, survivor.HasLostData)
	}
	found.applyTo(survivor)
	added := newDirectorySource(directory, survivor, s.revocations)
	added.isRetained, added.unprovenReason, added.damageReason = isRetained, found.UnprovenReason, cmp.Or(found.describeDamage(), survivor.IncompleteReason)
	if survivor.DamagedTailBytes > 0 {
		added.damageReason = cmp.Or(added.damageReason, "it ends with damaged or unreadable bytes")
	}
	s.opened = append(s.opened, added)
	s.revocations.AddDirectory(directory, survivor.ClusterID)
	return err
}

func (s *selection) addArchive(ctx context.Context, reader *archive.Reader, config Config) error {
	listing, isListed := s.listings[s.clusterID]
	manifest, hasManifest := s.manifests[s.clusterID]
	unprovenReason := "it has no manifest, as an archive of v0.3.0 or an earlier release"
	if hasManifest {
		unprovenReason = ""
	} else if listing.HasManifest {
		if _, err := reader.ReadManifest(ctx, s.clusterID); err != nil && !errors.Is(err, archive.ErrDamaged) {
			return err
		}
		unprovenReason = "its manifest is damaged"
	}
	histories, err := reader.FindHistories(ctx, listing.AddManifestObject(manifest))
	if err != nil {
		return err
	}
	if !isListed {
		// Until its first upload, a cluster that an earlier release restored has only its parent's objects.
		histories.Catalogs = s.listRecordedCatalogs()
		if histories.Catalogs == nil || !s.listings[histories.Catalogs[0].GetLast().ClusterID].HasObjects() {
			return fmt.Errorf("%s holds no archive of cluster %s, whose archive may have later events than the --source directories; mount it, or use the "+
				"--archive of the voters. If that archive is destroyed or has no events, omit --archive and unset QUORLOG_ARCHIVE", config.Store, s.clusterID)
		}
	}
	catalog, err := selectHistory(histories, config)
	if err == nil {
		err = s.selectOrigin(ctx, reader, config, catalog)
	}
	if err != nil {
		return err
	}
	s.deletedEndOffset = max(manifest.Expired.EndOffset, catalog.GetStart().EndOffset)
	var newer []archive.Reference
	// Among several histories, an object without an index could belong to any.
	if len(histories.Catalogs) <= 1 {
		newer = histories.DamagedObjects
	}
	archived := newArchiveSource(ctx, reader, catalog, s.origin.base, newer, s.revocations)
	archived.label, archived.unprovenReason = "the archive "+config.Store.String(), unprovenReason
	if histories.Damage != nil {
		archived.syncedIndex, archived.endDamage, archived.damageReason = histories.EndIndex, histories.Damage, histories.Damage.Error()
	}
	s.opened, s.sources = append(s.opened, archived), append(s.sources, archived)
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
		choices += describeChoice(catalog.GetLast().End, "--prefer "+catalog.GetHistoryName())
		if len(histories.Catalogs) == 1 || slices.Contains(config.Preferred, catalog.GetHistoryName()) {
			selected, preferredCount = catalog, preferredCount+1
		}
	}
	if len(histories.Catalogs) > 1 && preferredCount != 1 {
		return archive.Catalog{}, fmt.Errorf("%s holds %d histories of cluster %s, as after a copy of its disks ran with the same --archive; choose one:%s",
			config.Store, len(histories.Catalogs), histories.Catalogs[0].GetLast().ClusterID, choices)
	}
	return selected, nil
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
