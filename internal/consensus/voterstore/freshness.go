package voterstore

import (
	"errors"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/segment"
)

func (s *Store) hashIdentity(state *raft.HardState) uint64 {
	incarnation := state.Vector[s.voterIndex]
	encoder := wire.Encoder{Buffer: make([]byte, 0, 128)}
	state.ClusterID.Encode(&encoder)
	encoder.PutString(s.config.Name)
	encoder.PutUint64(incarnation.Number)
	encoder.PutUint64(uint64(incarnation.Nonce))
	encoder.PutString(incarnation.Address)
	return xxh3.Hash(encoder.Buffer)
}

func hashState(state *raft.HardState) uint64 {
	encoder := wire.Encoder{Buffer: make([]byte, 0, 512)}
	state.Encode(&encoder)
	return xxh3.Hash(encoder.Buffer)
}

// describeDisk returns the highest marker that the disk covers.
func (s *Store) describeDisk() marker {
	state, logPosition := &s.state.current, s.log.LogPosition()
	identity, stateHash := s.hashIdentity(&state.hardState), hashState(&state.hardState)
	return marker{
		stateHash:           stateHash,
		nextStateHash:       stateHash,
		clusterHash:         xxh3.Hash(state.hardState.ClusterID[:]),
		incarnationNumber:   state.hardState.Vector[s.voterIndex].Number,
		identity:            identity,
		nextIdentity:        identity,
		stateCounter:        state.stateCounter,
		logCounter:          state.logCounterBase + uint64(logPosition.Index),
		logPositionIndex:    logPosition.Index,
		logPositionChecksum: logPosition.Checksum,
	}
}

// isMarkerStale reports whether stored describes another cluster's directory, or this one before it
// took a new incarnation on another host. Neither is a sign of loss.
func (s *Store) isMarkerStale(stored marker) bool {
	state := &s.state.current.hardState
	identity := s.hashIdentity(state)
	return state.IsEstablished && identity != stored.identity && identity != stored.nextIdentity &&
		(stored.clusterHash != xxh3.Hash(state.ClusterID[:]) || state.Vector[s.voterIndex].Number >= stored.incarnationNumber)
}

func (s *Store) assessFreshness(recovery *segment.Recovery, isStateUnreadable bool) (raft.Freshness, error) {
	end, err := computeExpectedEnd(s.config.FS, s.config.DataDirectory, &s.state.current, s.state.current.hardState.ClusterID, s.log.LogPosition())
	if err != nil {
		return raft.FreshnessUnknown, err
	}
	// A record from before the last state write may precede a completed recovery, so a marker overrules it as it overrules damage.
	recovery.HasLostBatches = recovery.HasLostBatches || s.log.LogPosition().Index < end.storedIndex
	isShortened := s.log.LogPosition().Index < end.durableIndex
	s.hasLostBatches = recovery.HasLostBatches || isShortened
	// Apply writes the state before the first batch, so a log without it has lost it, or was restored.
	if isStateUnreadable || isShortened || s.state.current.stateCounter == 0 && s.log.LogPosition() != s.origin.logPosition {
		return raft.FreshnessLost, nil
	}
	if !s.marker.isValid {
		if recovery.HasLostBatches {
			return raft.FreshnessLost, nil
		}
		return raft.FreshnessUnknown, nil
	}
	// Batches lost beyond the marker do not matter: they were never acknowledged, or an earlier
	// process reported their loss and completed its recovery.
	isCovered, err := s.isMarkerCovered(s.marker.current)
	// A disk with later state has copied batches on another host, which may have replaced the marker's log position.
	if err == nil && !isCovered && !recovery.HasMissingSegment && s.describeDisk().identity == s.marker.current.identity &&
		s.state.current.stateCounter > s.marker.current.stateCounter && s.mayHaveReplacedMarkedLogPosition() {
		return s.assessOutdatedMarker(recovery), nil
	}
	if err != nil || !isCovered || recovery.HasMissingSegment {
		return raft.FreshnessLost, err
	}
	// Another host may have raised the counters of an old image, which then lacks a vote or a fence.
	// A marker of release v0.1.0 has no hash, and would otherwise cover a state that records a loss.
	if stored := &s.marker.current; s.state.current.hardState.HasLostData ||
		!slices.Contains([]uint64{stored.stateHash, stored.nextStateHash}, hashState(&s.state.current.hardState)) && stored.stateHash != 0 {
		return s.assessOutdatedMarker(recovery), nil
	}
	return raft.FreshnessProven, s.discardLostBatches()
}

// mayHaveReplacedMarkedLogPosition reports whether the log was truncated since the marker, or starts after its log position.
// A higher stateCounter alone shows neither, because the removal of a prefix raises it too.
func (s *Store) mayHaveReplacedMarkedLogPosition() bool {
	stored := &s.marker.current
	return s.state.current.logCounterBase > stored.logCounter-uint64(stored.logPositionIndex) || s.log.Base().Index > stored.logPositionIndex
}

// assessOutdatedMarker treats the disk as one without a marker. A log that ends before the marker's log position
// has Recovery.HasLostBatches for that reason alone.
func (s *Store) assessOutdatedMarker(recovery *segment.Recovery) raft.Freshness {
	if recovery.HasLostBatches && s.log.LogPosition().Index >= s.marker.current.logPositionIndex {
		return raft.FreshnessLost
	}
	return raft.FreshnessUnknown
}

// discardLostBatches runs once the voter is verified. Left on the disk, the damage would count as
// a new loss after the next reboot, and beside two true losses it would stop the cluster.
func (s *Store) discardLostBatches() error {
	if !s.hasLostBatches {
		return nil
	}
	s.hasLostBatches = false
	_ = s.recordLastSegment() // The stored index may be that of a lost batch. The next batch repeats a write that it depends on.
	// On a full disk the next Append does it.
	if err := s.log.DiscardLostBatches(); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

// isMarkerCovered compares counters, because term and index can both look new in an old image:
//
//  1. An image taken in term 3 ends at index 100 of term 2.
//  2. The voter truncates, and acknowledges index 95 of term 3.
//  3. The image is restored.
//
// It also compares the log position's checksum, which exposes an old log beside current state files.
func (s *Store) isMarkerCovered(required marker) (bool, error) {
	disk := s.describeDisk()
	hasIdentity := disk.identity == required.identity || disk.identity == required.nextIdentity && disk.stateCounter > required.stateCounter
	if !hasIdentity || disk.stateCounter < required.stateCounter || disk.logCounter < required.logCounter || disk.logPositionIndex < required.logPositionIndex {
		return false, nil
	}
	if required.logPositionIndex == 0 {
		return true, nil
	}
	logPosition, err := s.log.FindLogPosition(required.logPositionIndex)
	if errors.Is(err, segment.ErrDamaged) || errors.Is(err, segment.ErrNotStored) {
		return false, nil
	}
	return logPosition.Checksum == required.logPositionChecksum, err
}
