package tokenstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const keyPrefix = "token/"

var errNeedsFeatureLevel4 = problem.Errorf(problem.InvalidRequest, "each of --max-rate, --max-bytes-rate and --require-request-id needs feature level 4; upgrade the members that `quorlog status` names")

func (r Record) needsFeatureLevel4() bool { return r.RequiresRequestID || r.HasQuota() }

func (s *Server) putRecord(ctx context.Context, encoded []byte) error {
	record, err := decodeRecord(encoded)
	if err != nil {
		return problem.Convert(err, problem.InvalidRequest)
	}
	if record.IsLimited() && s.GetFeatureLevel() < wire.FeatureLevel2 {
		return problem.Errorf(problem.InvalidRequest, "a token with limits needs feature level 2; upgrade the members that `quorlog status` names")
	}
	if record.needsFeatureLevel4() && s.GetFeatureLevel() < wire.FeatureLevel4 {
		return errNeedsFeatureLevel4
	}
	if record.CreationIndex, err = s.findCreationIndex(ctx, record); err != nil {
		return err
	}
	err = s.writeRecord(ctx, record)
	// Without the index a revocation keeps the record's length, so a full store never refuses one for a listed token.
	if errors.Is(err, problem.TooLarge) && record.CreationIndex != 0 {
		record.CreationIndex = 0
		err = s.writeRecord(ctx, record)
	}
	for errors.Is(err, problem.TooLarge) {
		if err := s.deleteObsoleteRecord(ctx); err != nil {
			return err
		}
		err = s.writeRecord(ctx, record)
	}
	if errors.Is(err, problem.VersionConflict) {
		return nil
	}
	if err == nil && record.IsRevoked {
		s.Authenticator.AddRevocations([]auth.TokenID{record.ID})
	}
	return err
}

// findCreationIndex returns the index to store in record, or 0. A member of v0.3.0 would skip a revocation that has one.
func (s *Server) findCreationIndex(ctx context.Context, record Record) (event.Index, error) {
	if !record.IsRevoked || s.GetFeatureLevel() < wire.FeatureLevel4 {
		return 0, nil
	}
	entry, err := s.State.GetEntry(ctx, keyPrefix+record.ID.String())
	if err != nil && !errors.Is(err, problem.NotFound) {
		return 0, err
	}
	listed, _ := decodeEntry(entry) // An absent entry has version 0.
	return listed.CreationIndex, nil
}

func (s *Server) writeRecord(ctx context.Context, record Record) error {
	write := service.StateWrite{Key: keyPrefix + record.ID.String(), Value: record.encode()}
	if !record.IsRevoked {
		// The key must be absent, or a delayed registration would undo a revocation.
		write.Condition = event.StateCondition{Key: write.Key}
	}
	_, err := s.State.WriteState(ctx, write)
	return err
}

// hasExceededRetention needs both times, because either may be ahead, and would then delete the revocation of a valid token.
// Only a revocation is retained beyond the expiry: deleting another record permits nothing.
func (r Record) hasExceededRetention(wallTime, logTime time.Time) bool {
	var retention time.Duration
	if r.IsRevoked {
		retention = expiredRetention
	}
	return r.HasExpired(wallTime.Add(-retention)) && r.HasExpired(logTime.Add(-retention))
}

// deleteObsoleteRecord removes the record of one token that no member accepts anyway. The
// revocation of an unlisted ID has no KeyID, and stays.
func (s *Server) deleteObsoleteRecord(ctx context.Context) error {
	if err := s.waitForCurrentReplica(ctx); err != nil {
		return err
	}
	entries, logPosition := s.Replica.List(keyPrefix)
	// The oldest goes first, because the revocation of a name's newest token must outlast its older ones.
	entries = slices.SortedFunc(slices.Values(entries), func(a, b service.StateEntry) int { return cmp.Compare(a.Version, b.Version) })
	newestUnrevoked := findNewestUnrevokedIndexes(entries)
	for _, entry := range entries {
		record, err := decodeEntry(entry)
		// Without this revocation, `token renew NAME` would take an older token, and so restore the name's access.
		if index, exists := newestUnrevoked[record.Name]; exists && record.IsRevoked && index <= record.CreationIndex {
			continue
		}
		if err == nil && (record.hasExceededRetention(time.Now(), logPosition.Timestamp.Time()) || record.KeyID != "" && !s.Authenticator.HasKey(record.KeyID)) {
			// The condition keeps a concurrent revocation. After a conflict the caller tries again.
			_, err := s.State.WriteState(ctx, service.StateWrite{Key: entry.Key, Condition: event.StateCondition{Key: entry.Key, Version: entry.Version}})
			if errors.Is(err, problem.VersionConflict) {
				return nil
			}
			return err
		}
	}
	return problem.Errorf(problem.TooLarge, "the list of tokens is full with %d entries; rotate the token key, which frees those of the old key", len(entries))
}

// findNewestUnrevokedIndexes returns the highest creation index of an unrevoked record, for each name that has one.
func findNewestUnrevokedIndexes(entries []service.StateEntry) map[string]event.Index {
	indexes := map[string]event.Index{}
	for _, entry := range entries {
		if record, err := decodeEntry(entry); err == nil && !record.IsRevoked {
			indexes[record.Name] = max(indexes[record.Name], record.CreationIndex)
		}
	}
	return indexes
}

func (s *Server) listEncodedRecords(ctx context.Context, hasCreationIndexes bool) (encoded []byte, err error) {
	entries, err := s.State.ListState(ctx, keyPrefix)
	for _, entry := range entries {
		record, err := decodeEntry(entry)
		if err != nil {
			return nil, err
		}
		if !hasCreationIndexes {
			record.CreationIndex = 0
		}
		encoded = append(encoded, record.encode()...)
	}
	return encoded, err
}

// checkArchived returns problem.Lagging while a restore from the archive would lack the token's current record.
func (s *Server) checkArchived(ctx context.Context, id auth.TokenID) error {
	if err := s.waitForCurrentReplica(ctx); err != nil {
		return err
	}
	entry, _ := s.Replica.Get(keyPrefix + id.String())
	if archivedIndex, hasArchive := s.GetArchivedIndex(); hasArchive && archivedIndex < entry.Version {
		return problem.Errorf(problem.Lagging, "the archive ends at batch %d, and the record is in batch %d", archivedIndex, entry.Version)
	}
	return nil
}
