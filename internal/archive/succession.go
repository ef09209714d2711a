package archive

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// The replicated state has a key successorKeyPrefix + "PARENT/SUCCESSOR" for each successor that the parent has found in the archive,
// so that it refuses appends also after a restart during an outage of the archive.
const (
	successorKeyPrefix  = "archive/successor/"
	successorActive     = "active"
	successorOverridden = "overridden"
)

// SuccessorTracker knows the clusters that supersede one voter's own, and whether that voter must refuse appends.
type SuccessorTracker struct {
	store  objectstore.Store
	voter  Voter
	logger *slog.Logger
	// listings keeps a hung store from accumulating the calls of FindSuccessors.
	listings singleflight.Group
	// mutex serializes updateRefusal, and guards listedKeys, the archive's records. A fork changes the cluster ID that they must have.
	mutex      sync.Mutex
	listedKeys []string
	refusal    atomic.Pointer[appendRefusal]
}

// appendRefusal is the answer to every append of a cluster that successorID has superseded.
type appendRefusal struct {
	successorID string
	err         *problem.Error
}

// NewSuccessorTracker takes a nil store for a voter without --archive, which knows only the successors in the replicated state.
func NewSuccessorTracker(store objectstore.Store, voter Voter, logger *slog.Logger) *SuccessorTracker {
	return &SuccessorTracker{store: store, voter: voter, logger: logger}
}

func getSuccessorDirectory(parentID event.ClusterID) string {
	return path.Join(parentID.String(), "successors")
}

// RecordSuccession states that w.ClusterID supersedes cluster parentID.
func (w Writer) RecordSuccession(ctx context.Context, parentID event.ClusterID) error {
	key := path.Join(getSuccessorDirectory(parentID), w.ClusterID.String())
	return w.putText(ctx, key, fmt.Sprintf("cluster %s supersedes cluster %s\n", w.ClusterID, parentID))
}

// GetAppendRefusal returns the error for appends to a superseded cluster, or else nil. It never blocks.
func (s *SuccessorTracker) GetAppendRefusal() error {
	if refusal := s.refusal.Load(); refusal != nil {
		return refusal.err
	}
	return nil
}

// WaitForFirstListing runs before a voter of cluster clusterID starts. A slow or throttling store is no outage, and may hold a successor's
// record, so it waits for an answer, unless isServing reports that the other voters have had theirs.
func (s *SuccessorTracker) WaitForFirstListing(ctx context.Context, clusterID event.ClusterID, isServing func() bool) {
	ctx, cancel := context.WithTimeout(ctx, firstListingTimeout)
	defer cancel()
	listed := make(chan struct{})
	go func() {
		defer close(listed)
		for objectstore.IsThrottled(s.findSuccessorsUntilDone(ctx, clusterID)) && notify.Sleep(ctx, minManifestInterval) {
		}
	}()
	for attempt := 0; ; attempt++ {
		select {
		case <-listed:
			return
		case <-time.After(successorListingTimeout):
		}
		if s.updateRefusal(); s.GetAppendRefusal() != nil || isServing() {
			return
		} else if attempt == 0 {
			s.logger.Warn("the archive is slow; the voter starts once it shows whether another cluster has superseded this one", "timeout", firstListingTimeout)
		}
	}
}

// FindSuccessors reads the archive's records about cluster clusterID, this voter's own, and updates GetAppendRefusal.
// It fails after successorListingTimeout.
func (s *SuccessorTracker) FindSuccessors(ctx context.Context, clusterID event.ClusterID) error {
	ctx, cancel := context.WithTimeout(ctx, successorListingTimeout)
	defer cancel()
	return s.findSuccessorsUntilDone(ctx, clusterID)
}

// findSuccessorsUntilDone leaves the listing running when ctx ends, so that the answer of a slow store counts too.
func (s *SuccessorTracker) findSuccessorsUntilDone(ctx context.Context, clusterID event.ClusterID) error {
	defer s.updateRefusal()
	if s.store == nil {
		return nil
	}
	select {
	case result := <-s.listings.DoChan(clusterID.String(), func() (any, error) { return nil, s.listSuccessors(context.WithoutCancel(ctx), clusterID) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *SuccessorTracker) listSuccessors(ctx context.Context, clusterID event.ClusterID) error {
	return s.store.ListKeys(ctx, getSuccessorDirectory(clusterID), func(key string) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if id, err := event.ParseClusterID(path.Base(key)); err == nil && id.String() == path.Base(key) && !slices.Contains(s.listedKeys, key) {
			s.listedKeys = append(s.listedKeys, key)
		}
	})
}

func (s *SuccessorTracker) getSuccessorKey(successorID string) string {
	return successorKeyPrefix + s.voter.GetClusterID().String() + "/" + successorID
}

// listRecordedSuccessors reads the replicated state.
func (s *SuccessorTracker) listRecordedSuccessors() (activeIDs, overriddenIDs []string) {
	for _, entry := range s.voter.ListState(s.getSuccessorKey("")) {
		if string(entry.Value) == successorOverridden {
			overriddenIDs = append(overriddenIDs, path.Base(entry.Key))
		} else {
			activeIDs = append(activeIDs, path.Base(entry.Key))
		}
	}
	return activeIDs, overriddenIDs
}

// updateRefusal returns the successors that no operator has overridden, and those of them that the replicated state lacks.
func (s *SuccessorTracker) updateRefusal() (activeIDs, unrecordedIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	activeIDs, overriddenIDs := s.listRecordedSuccessors()
	for _, key := range s.listedKeys {
		id, isOwn := strings.CutPrefix(key, getSuccessorDirectory(s.voter.GetClusterID())+"/")
		if isOwn && !slices.Contains(activeIDs, id) && !slices.Contains(overriddenIDs, id) {
			unrecordedIDs = append(unrecordedIDs, id)
		}
	}
	if activeIDs = append(activeIDs, unrecordedIDs...); len(activeIDs) == 0 {
		s.refusal.Store(nil)
		return nil, nil
	}
	detail := fmt.Sprintf("this cluster refuses appends and other writes, because cluster %s has superseded it; send them there, and stop these voters. "+
		"If that was a mistake, stop that cluster and run `quorlog cluster resume --superseded-by %[1]s`", activeIDs[0])
	if s.refusal.Swap(&appendRefusal{successorID: activeIDs[0], err: &problem.Error{Code: problem.Superseded, Detail: detail}}) == nil {
		s.logger.Warn("another cluster has superseded this one, so it refuses appends", "successor", activeIDs[0])
	}
	return activeIDs, unrecordedIDs
}

func (s *SuccessorTracker) runSearch(ctx context.Context, interval time.Duration) {
	for delay := pollInterval; notify.Sleep(ctx, delay); {
		if clusterID := s.voter.GetClusterID(); !clusterID.IsZero() {
			if delay = interval; s.FindSuccessors(ctx, clusterID) != nil {
				delay = minManifestInterval
			}
		}
	}
}

// RunRecording follows the replicated state, and adds what this voter has found in the archive.
// It has each change checkpointed, because a voter that was killed may lead before it has replayed its log.
func (s *SuccessorTracker) RunRecording(ctx context.Context) {
	for saved := fmt.Sprint([]string(nil), []string(nil)); notify.Sleep(ctx, statePollInterval); {
		if recorded := fmt.Sprint(s.listRecordedSuccessors()); recorded != saved {
			saved = recorded
			s.voter.RequestStateCheckpoint()
		}
		if _, unrecordedIDs := s.updateRefusal(); len(unrecordedIDs) > 0 && s.voter.GetLeadership().HasQuorum {
			key := s.getSuccessorKey(unrecordedIDs[0])
			// The condition keeps an override. After any error, the next iteration repeats the write if it is still needed.
			_, _ = s.voter.WriteState(ctx, service.StateWrite{Key: key, Value: []byte(successorActive), Condition: event.StateCondition{Key: key}})
		}
	}
}

// OverrideSuccessor makes this cluster accept appends although cluster successorID has superseded it.
func (s *SuccessorTracker) OverrideSuccessor(ctx context.Context, successorID event.ClusterID) error {
	_ = s.FindSuccessors(ctx, s.voter.GetClusterID()) // The replicated state may name the successor.
	activeIDs, _ := s.updateRefusal()
	_, overriddenIDs := s.listRecordedSuccessors()
	switch id := successorID.String(); {
	case slices.Contains(activeIDs, id) || slices.Contains(overriddenIDs, id):
	case len(activeIDs) == 0:
		return problem.Errorf(problem.InvalidRequest, "no cluster supersedes cluster %s; check --servers", s.voter.GetClusterID())
	default:
		return problem.Errorf(problem.InvalidRequest, "--superseded-by is %s, and this cluster is superseded by %s", id, strings.Join(activeIDs, " and "))
	}
	_, err := s.voter.WriteState(ctx, service.StateWrite{Key: s.getSuccessorKey(successorID.String()), Value: []byte(successorOverridden)})
	s.updateRefusal()
	return err
}
