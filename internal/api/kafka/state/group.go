package kafkastate

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// GroupClaim is a member's right to coordinate one generation of a group.
type GroupClaim struct {
	// CoordinatorName is empty if no member has claimed the group.
	CoordinatorName string
	// RejoinTimeout bounds how long the generation's running consumers take to join again after their
	// coordinator has lost them. It is 0 in a claim that was written below wire.FeatureLevel3.
	RejoinTimeout time.Duration
	// Fence holds until the claim is replaced or deleted.
	Fence event.StateCondition
}

// GetClaim returns the current claim of a group.
func (s Store) GetClaim(ctx context.Context, groupName string) (GroupClaim, error) {
	entry, err := s.getEntry(ctx, groupPrefix+groupName)
	if err != nil {
		return GroupClaim{}, err
	}
	return decodeClaim(entry)
}

// ListClaims returns the claims by the group's name.
func (s Store) ListClaims(ctx context.Context) (map[string]GroupClaim, error) {
	entries, err := s.State.ListState(ctx, groupPrefix)
	if err != nil {
		return nil, err
	}
	claimsByGroup := make(map[string]GroupClaim, len(entries))
	for _, entry := range entries {
		if claimsByGroup[strings.TrimPrefix(entry.Key, groupPrefix)], err = decodeClaim(entry); err != nil {
			return nil, err
		}
	}
	return claimsByGroup, nil
}

// ReplaceClaim returns problem.VersionConflict unless previous is current.
func (s Store) ReplaceClaim(ctx context.Context, previous GroupClaim, coordinatorName string, rejoinTimeout time.Duration) (claim GroupClaim, err error) {
	claim = GroupClaim{CoordinatorName: coordinatorName, Fence: previous.Fence}
	if s.GetFeatureLevel() >= wire.FeatureLevel3 {
		claim.RejoinTimeout = rejoinTimeout.Truncate(time.Millisecond)
	}
	claim.Fence.Version, err = s.replaceEntry(ctx, previous.Fence, encodeClaim(claim))
	return claim, err
}

// DeleteClaim returns problem.VersionConflict unless claim is current.
func (s Store) DeleteClaim(ctx context.Context, claim GroupClaim) error {
	_, err := s.replaceEntry(ctx, claim.Fence, nil)
	return err
}

func encodeClaim(claim GroupClaim) []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutString(claim.CoordinatorName)
	if claim.RejoinTimeout > 0 {
		encoder.Buffer[0] = extendedClaimVersion
		encoder.PutUvarint(uint64(claim.RejoinTimeout.Milliseconds()))
	}
	return encoder.Buffer
}

func decodeClaim(entry service.StateEntry) (GroupClaim, error) {
	claim := GroupClaim{Fence: newCondition(entry)}
	if entry.Value == nil {
		return claim, nil
	}
	decoder := wire.NewDecoder(entry.Value)
	version := decoder.ReadUint8()
	if version != formatVersion && version != extendedClaimVersion {
		decoder.Failf("a Kafka group's entry has version %d; this release reads versions up to %d", version, extendedClaimVersion)
	}
	if claim.CoordinatorName = decoder.ReadString(); version == extendedClaimVersion {
		// The timeout is the sum of two that JoinGroup states as int32.
		millis := decoder.ReadUvarint()
		if claim.RejoinTimeout = time.Duration(millis) * time.Millisecond; millis == 0 || millis > math.MaxUint32 {
			decoder.Failf("a Kafka group's entry has a rejoin timeout of %d ms, expected 1 to %d", millis, uint32(math.MaxUint32))
		}
	}
	return claim, decoder.Finish()
}
