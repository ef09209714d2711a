package logstate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// VersionLimitSetting bounds the keys of all versioned topics, in MiB of keyversion.GetRecordBytes.
// The leader enforces it, so it does not decide the replicated state.
const (
	VersionLimitSetting    = "versioned-keys-mib"
	DefaultVersionLimitMiB = 128
	MaxVersionLimitMiB     = keyversion.MaxBytes >> 20
)

// versionTables holds the versions of all keys.
type versionTables struct {
	// byTopic has each versioned topic. It is replaced and never modified, so a ConditionView may read it without a lock.
	byTopic   map[string]*keyversion.Table
	byteCount int
}

// addVersionTable follows the creation of key, and ignores any but that of a versioned topic.
func (m *Machine) addVersionTable(key string) {
	if !strings.HasPrefix(key, TopicPrefix) {
		return
	}
	if created, err := DecodeTopic(m.entries[key]); err == nil && created.IsVersioned && m.versions.byTopic[created.Name] == nil {
		extended := map[string]*keyversion.Table{created.Name: keyversion.NewTable()}
		maps.Copy(extended, m.versions.byTopic)
		m.versions.byTopic = extended
	}
}

// applyStateChanges takes what the leader has checked at the batch's position in the log.
func (m *Machine) applyStateChanges(versions []event.VersionChange, moves []event.CursorMove) {
	for _, change := range versions {
		if table := m.versions.byTopic[change.Topic]; table != nil {
			previousBytes := table.CountBytes()
			table.Set(change.Key, service.KeyVersion{Version: change.Version, Offset: change.Offset})
			m.versions.byteCount += table.CountBytes() - previousBytes
		}
	}
	for _, move := range moves {
		// The quota of existing cursors has room for the longest offset, so this cannot fail.
		if entry, exists := m.entries[CursorPrefix+move.Name]; exists {
			moved := CursorValue{NextOffset: move.To, Owner: decodeCursorValue(entry).Owner}
			m.storeEntry(service.StateEntry{Key: entry.Key, Value: moved.Encode(), Version: m.logPosition.Index}, false)
		}
	}
}

func (m *Machine) encodeVersionTables(encoder *wire.Encoder) {
	const maxLengthBytes = 5
	encoder.Buffer = slices.Grow(encoder.Buffer, m.versions.byteCount+maxLengthBytes*len(m.versions.byTopic))
	for _, name := range slices.Sorted(maps.Keys(m.versions.byTopic)) {
		m.versions.byTopic[name].Encode(encoder)
	}
}

// decodeVersionTables follows the decoding of the entries.
func (m *Machine) decodeVersionTables(decoder *wire.Decoder) {
	m.versions.byTopic = map[string]*keyversion.Table{}
	for _, entry := range m.List(TopicPrefix) {
		if registered, err := DecodeTopic(entry); err == nil && registered.IsVersioned {
			table := keyversion.DecodeTable(decoder)
			m.versions.byTopic[registered.Name], m.versions.byteCount = table, m.versions.byteCount+table.CountBytes()
		}
	}
}

func (m *Machine) getVersionLimit() int {
	if mebibytes, err := strconv.Atoi(string(m.entries[SettingPrefix+VersionLimitSetting].Value)); err == nil {
		return min(mebibytes, MaxVersionLimitMiB) << 20
	}
	return DefaultVersionLimitMiB << 20
}

// ListVersionWarnings describes the limit of versioned keys if it is nearly reached. It does not block.
func (r *Replica) ListVersionWarnings() []string {
	if view := r.GetConditionView(); view != nil && 100*view.VersionBytes > warningPercent*view.MaxVersionBytes {
		return []string{fmt.Sprintf("the keys of versioned topics take %d of %d bytes, and new keys are refused at that limit; raise it with `quorlog config set %s`",
			view.VersionBytes, view.MaxVersionBytes, VersionLimitSetting)}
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
	return s.encodeAtCommit(ctx, commit, func(machine *Machine) []byte {
		reply := wire.Encoder{Buffer: []byte{}}
		if table := machine.versions.byTopic[topic]; table != nil {
			newest := table.Find(key)
			if newest.Version == 0 {
				newest.Offset = machine.logPosition.EndOffset
			}
			reply.PutUvarint(newest.Version)
			reply.PutUvarint(uint64(newest.Offset))
		}
		return reply.Buffer
	})
}
