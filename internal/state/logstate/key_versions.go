package logstate

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// VersionTableSetting is the size in KiB from which the recently changed keys of versioned topics move from memory to a file.
const (
	VersionTableSetting    = "version-table-kib"
	DefaultVersionTableKiB = 8 << 10
	MaxVersionTableKiB     = 64 << 10
	// maxVersionMemoryBytes is reached only if the disk refuses those files, or is too slow.
	maxVersionMemoryBytes = 4 * MaxVersionTableKiB << 10
)

// addVersionedTopic follows the creation of key, and ignores any but that of a versioned topic.
func (m *Machine) addVersionedTopic(key string) {
	if !strings.HasPrefix(key, TopicPrefix) {
		return
	}
	if created, err := DecodeTopic(m.entries[key]); err == nil && created.IsVersioned {
		extended := map[string]bool{created.Name: true}
		maps.Copy(extended, m.versionedTopics)
		m.versionedTopics = extended
	}
}

// applyStateChanges takes what the leader has checked at the batch's position in the log.
func (m *Machine) applyStateChanges(versions []event.VersionChange, moves []event.CursorMove) {
	if len(versions) > 0 {
		tableBytes := m.getVersionTableBytes()
		for _, change := range versions {
			m.versions.Set(keyversion.JoinKey(change.Topic, change.Key), service.KeyVersion{Version: change.Version, Offset: change.Offset}, tableBytes)
		}
	}
	for _, move := range moves {
		// The quota of existing cursors has room for the longest offset, so this cannot fail.
		if entry, exists := m.entries[CursorPrefix+move.Name]; exists {
			moved := CursorValue{NextOffset: move.To, Owner: decodeCursorValue(entry).Owner, IsMovedByAppend: m.featureLevel >= wire.FeatureLevel5}
			m.storeEntry(service.StateEntry{Key: entry.Key, Value: moved.Encode(), Version: m.logPosition.Index}, false)
		}
	}
}

func (m *Machine) getVersionTableBytes() int {
	if entry, exists := m.entries[SettingPrefix+VersionTableSetting]; exists {
		if kibibytes, err := strconv.Atoi(string(entry.Value)); err == nil {
			return min(kibibytes, MaxVersionTableKiB) << 10
		}
	}
	return DefaultVersionTableKiB << 10
}

// encodeVersions writes nothing without a versioned topic.
func (m *Machine) encodeVersions(encoder *wire.Encoder) {
	if len(m.versionedTopics) > 0 {
		m.versions.Encode(encoder)
	}
}

// decodeVersions follows the decoding of the entries.
func (m *Machine) decodeVersions(decoder *wire.Decoder) {
	m.versionedTopics = map[string]bool{}
	for _, entry := range m.List(TopicPrefix) {
		if registered, err := DecodeTopic(entry); err == nil && registered.IsVersioned {
			m.versionedTopics[registered.Name] = true
		}
	}
	if len(m.versionedTopics) > 0 {
		m.versions = keyversion.DecodeStore(decoder)
	}
}

// GetVersions returns the keys of versioned topics. A snapshot only names their runs, so whoever stores or
// sends one must do so with those too. No other goroutine may use a ConditionView while the caller modifies the result.
func (m *Machine) GetVersions() *keyversion.Store { return &m.versions }

// ListVersionWarnings describes keys that stay in memory for lack of a working disk. It does not block.
func (r *Replica) ListVersionWarnings() []string {
	if view := r.GetConditionView(); view != nil && view.VersionMemoryBytes > maxVersionMemoryBytes/2 {
		return []string{fmt.Sprintf("%d bytes of versioned keys are not in files yet, and a leader refuses versioned events from %d; check this voter's disk",
			view.VersionMemoryBytes, maxVersionMemoryBytes)}
	}
	return nil
}

// GetKeyVersion needs feature level 4. It returns problem.NotFound unless the topic is versioned.
func (c *Client) GetKeyVersion(ctx context.Context, topic string, key []byte) (service.KeyVersion, error) {
	request := wire.Encoder{Buffer: []byte{operationGetKeyVersion}}
	request.PutString(topic)
	request.PutBytes(key[:min(len(key), event.MaxVersionedKeyBytes+1)]) // Any longer key has no version either.
	reply, err := c.uplink.CallState(ctx, request.Buffer)
	if err != nil {
		return service.KeyVersion{}, err
	} else if len(reply) == 0 {
		return service.KeyVersion{}, NewUnversionedError(topic)
	}
	decoder := wire.NewDecoder(reply)
	return service.KeyVersion{Version: decoder.ReadUvarint(), Offset: event.Offset(decoder.ReadUvarint())}, decoder.Finish()
}

// NewUnversionedError returns the problem.NotFound of Client.GetKeyVersion.
func NewUnversionedError(topic string) error {
	return problem.Errorf(problem.NotFound, "no versioned topic has the name %.300q; `quorlog topics` lists the topics", topic)
}

// serveKeyVersion takes the decoder of a request, after its operation.
func (s Server) serveKeyVersion(ctx context.Context, decoder *wire.Decoder) ([]byte, error) {
	topic, key := decoder.ReadAliasedString(), decoder.ReadAliasedString()
	if err := decoder.Finish(); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	commit, err := s.Confirmer.ConfirmCommit(ctx)
	if err != nil {
		return nil, err
	}
	for lookup := (*VersionLookup)(nil); ; {
		var unresolved *ConditionView
		reply, err := s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
			reply, view := wire.Encoder{Buffer: []byte{}}, machine.GetConditionView()
			if !view.IsVersioned(topic) {
				return reply.Buffer
			}
			newest, isKnown := view.FindKeyVersion(topic, key, lookup)
			if !isKnown {
				unresolved = view
			} else if newest.Version == 0 {
				newest.Offset = machine.logPosition.EndOffset
			}
			reply.PutUvarint(newest.Version)
			reply.PutUvarint(uint64(newest.Offset))
			return reply.Buffer
		})
		if unresolved == nil {
			return reply, err
		}
		lookup = unresolved.newLookup([]string{keyversion.JoinKey(topic, key)})
		if err := s.Replica.waitForLookup(ctx, lookup); err != nil {
			return nil, err
		}
	}
}
