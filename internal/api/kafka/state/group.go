package kafkastate

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// GroupEntry is what the replicated state has of a group, apart from its Membership.
type GroupEntry struct {
	// CoordinatorName is empty if the group has no entry.
	CoordinatorName string
	// Fence holds until the entry is replaced or deleted.
	Fence event.StateCondition

	// HasMembership is false in an entry that was written below wire.FeatureLevel4, and the other two are then empty.
	HasMembership       bool
	State, ProtocolType string
	// RejoinTimeout is set instead of them at wire.FeatureLevel3. It bounds how long the consumers
	// take to join again after their coordinator has lost them.
	RejoinTimeout time.Duration
}

// GetGroupEntry does not read the Membership.
func (s Store) GetGroupEntry(ctx context.Context, groupName string) (GroupEntry, error) {
	entry, err := s.getEntry(ctx, groupPrefix+groupName)
	if err != nil {
		return GroupEntry{}, err
	}
	return decodeGroupEntry(entry)
}

// GetGroup needs wire.FeatureLevel4. It returns problem.NotFound if the group has no entry.
func (s Store) GetGroup(ctx context.Context, groupName string) (entry GroupEntry, membership Membership, err error) {
	stored, err := s.State.GetWholeEntry(ctx, groupPrefix+groupName)
	if err != nil {
		return entry, membership, err
	}
	return DecodeGroup(stored)
}

// DecodeGroup converts an entry under logstate.KafkaGroupPrefix, with its attachment.
func DecodeGroup(stored service.StateEntry) (entry GroupEntry, membership Membership, err error) {
	if entry, err = decodeGroupEntry(stored); err == nil && entry.HasMembership {
		_, attachment := logstate.Detach(stored.Value)
		membership, err = decodeMembership(attachment)
	}
	return entry, membership, err
}

// ListGroupEntries returns the entries by the group's name.
func (s Store) ListGroupEntries(ctx context.Context) (map[string]GroupEntry, error) {
	entries, err := s.State.ListState(ctx, groupPrefix)
	if err != nil {
		return nil, err
	}
	entriesByGroup := make(map[string]GroupEntry, len(entries))
	for _, entry := range entries {
		if entriesByGroup[strings.TrimPrefix(entry.Key, groupPrefix)], err = decodeGroupEntry(entry); err != nil {
			return nil, err
		}
	}
	return entriesByGroup, nil
}

// StoresMembership reports whether ReplaceGroup stores its membership.
func (s Store) StoresMembership() bool { return s.GetFeatureLevel() >= wire.FeatureLevel4 }

// ReplaceGroup stores as much as the feature level permits, and returns the entry as GetGroupEntry then does.
// entry.HasMembership is that of the replaced entry, which may show the level before this member has learned it.
// It fails with problem.VersionConflict unless entry.Fence holds, and with problem.TooLarge beyond a quota.
func (s Store) ReplaceGroup(ctx context.Context, entry GroupEntry, membership Membership) (stored GroupEntry, err error) {
	stored = GroupEntry{CoordinatorName: entry.CoordinatorName, Fence: entry.Fence}
	if entry.HasMembership || s.StoresMembership() {
		stored.HasMembership, stored.State, stored.ProtocolType = true, entry.State, entry.ProtocolType
		value := logstate.Attach(stored.encode(), membership.encode())
		stored.Fence.Version, err = s.State.WriteState(ctx, service.StateWrite{Key: entry.Fence.Key, Value: value, Condition: entry.Fence})
		return stored, err
	}
	if s.GetFeatureLevel() >= wire.FeatureLevel3 {
		stored.RejoinTimeout = entry.RejoinTimeout.Truncate(time.Millisecond)
	}
	stored.Fence.Version, err = s.replaceEntry(ctx, entry.Fence, stored.encode())
	return stored, err
}

// DeleteGroup returns problem.VersionConflict unless entry.Fence holds.
func (s Store) DeleteGroup(ctx context.Context, entry GroupEntry) error {
	_, err := s.replaceEntry(ctx, entry.Fence, nil)
	return err
}

func (e GroupEntry) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{formatVersion}}
	encoder.PutString(e.CoordinatorName)
	if e.HasMembership {
		encoder.Buffer[0] = membershipGroupVersion
		encoder.PutString(e.State)
		encoder.PutString(e.ProtocolType)
	} else if e.RejoinTimeout > 0 {
		encoder.Buffer[0] = rejoinGroupVersion
		encoder.PutUvarint(uint64(e.RejoinTimeout.Milliseconds()))
	}
	return encoder.Buffer
}

func decodeGroupEntry(entry service.StateEntry) (GroupEntry, error) {
	decoded := GroupEntry{Fence: newCondition(entry)}
	if entry.Value == nil {
		return decoded, nil
	}
	value, _ := logstate.Detach(entry.Value)
	decoder := wire.NewDecoder(value)
	version := decoder.ReadUint8()
	if version < formatVersion || version > membershipGroupVersion {
		decoder.Failf("a Kafka group's entry has version %d; this release reads versions up to %d", version, membershipGroupVersion)
	}
	decoded.CoordinatorName = decoder.ReadString()
	switch version {
	case membershipGroupVersion:
		decoded.HasMembership, decoded.State, decoded.ProtocolType = true, decoder.ReadString(), decoder.ReadString()
	case rejoinGroupVersion:
		decoded.RejoinTimeout = readTimeout(decoder)
	}
	return decoded, decoder.Finish()
}

// readTimeout accepts the sum of two timeouts that JoinGroup states as int32.
func readTimeout(decoder *wire.Decoder) time.Duration {
	millis := decoder.ReadUvarint()
	if millis == 0 || millis > math.MaxUint32 {
		decoder.Failf("a Kafka group's entry has a timeout of %d ms, expected 1 to %d", millis, uint32(math.MaxUint32))
	}
	return time.Duration(millis) * time.Millisecond
}
