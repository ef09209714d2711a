package kafkastate

import (
	"context"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// GroupClaim is a member's right to coordinate one generation of a group.
type GroupClaim struct {
	// CoordinatorName is empty if no member has claimed the group.
	CoordinatorName string
	// Fence holds until the claim is replaced or deleted.
	Fence event.StateCondition
}

// GetClaim returns the current claim of a group.
func (s Store) GetClaim(ctx context.Context, groupName string) (GroupClaim, error) {
	entry, err := s.getEntry(ctx, groupPrefix+groupName)
	if err != nil {
		return GroupClaim{}, err
	}
	coordinatorName, err := decodeClaim(entry.Value)
	return GroupClaim{CoordinatorName: coordinatorName, Fence: newCondition(entry)}, err
}

// ListCoordinatorNames returns the holder of each claim, by the group's name.
func (s Store) ListCoordinatorNames(ctx context.Context) (map[string]string, error) {
	entries, err := s.State.ListState(ctx, groupPrefix)
	if err != nil {
		return nil, err
	}
	namesByGroup := make(map[string]string, len(entries))
	for _, entry := range entries {
		if namesByGroup[strings.TrimPrefix(entry.Key, groupPrefix)], err = decodeClaim(entry.Value); err != nil {
			return nil, err
		}
	}
	return namesByGroup, nil
}

// ReplaceClaim returns problem.VersionConflict unless previous is current.
func (s Store) ReplaceClaim(ctx context.Context, previous GroupClaim, coordinatorName string) (GroupClaim, error) {
	version, err := s.replaceEntry(ctx, previous.Fence, encodeClaim(coordinatorName))
	return GroupClaim{CoordinatorName: coordinatorName, Fence: event.StateCondition{Key: previous.Fence.Key, Version: version}}, err
}

// DeleteClaim returns problem.VersionConflict unless claim is current.
func (s Store) DeleteClaim(ctx context.Context, claim GroupClaim) error {
	_, err := s.replaceEntry(ctx, claim.Fence, nil)
	return err
}

func encodeClaim(coordinatorName string) []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutString(coordinatorName)
	return encoder.Buffer
}

func decodeClaim(value []byte) (coordinatorName string, err error) {
	if value == nil {
		return "", nil
	}
	decoder := wire.NewDecoder(value)
	if version := decoder.ReadUint8(); version != formatVersion {
		decoder.Failf("a Kafka group's entry has version %d; this release reads version %d", version, formatVersion)
	}
	coordinatorName = decoder.ReadString()
	return coordinatorName, decoder.Finish()
}
