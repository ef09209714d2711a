package tokenstore

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// RevocationSet collects the revocations that copies of a log have and a restored log lacks.
// It maps a token's key to its revoked record, or to nil if only its ID is known.
type RevocationSet map[string][]byte

// HasRevocation reports whether batch revokes a token.
func HasRevocation(batch event.Batch) bool { return len(listRevocationWrites(batch)) > 0 }

func listRevocationWrites(batch event.Batch) []event.ControlRecord {
	records, _ := batch.DecodeControlRecords() // The replicated state reports malformed records.
	return slices.DeleteFunc(records, func(record event.ControlRecord) bool { return !isRevocation(record.Key, record.Value) })
}

func isRevocation(key string, value []byte) bool {
	if !strings.HasPrefix(key, keyPrefix) {
		return false
	}
	record, err := decodeRecord(value)
	return err == nil && record.IsRevoked
}

// AddBatch adds the revocations in a batch of any copy.
func (s RevocationSet) AddBatch(batch event.Batch) {
	for _, write := range listRevocationWrites(batch) {
		s[write.Key] = slices.Clone(write.Value)
	}
}

// RemoveBatch forgets the records in a batch of the restored log, which may later delete them as obsolete.
func (s RevocationSet) RemoveBatch(batch event.Batch) {
	for _, write := range listRevocationWrites(batch) {
		s[write.Key] = nil
	}
}

// AddDirectory adds the revocations in the checkpoint and the revocation file of a stopped voter. It ignores damaged files.
func (s RevocationSet) AddDirectory(dataDirectory string, clusterID event.ClusterID) {
	ids, _ := readRevocationFile(filepath.Join(dataDirectory, revocationFileName))
	for _, id := range ids {
		if key := keyPrefix + id.String(); s[key] == nil {
			s[key] = nil
		}
	}
	s.addEntries(logstate.ListCheckpointEntries(vfs.OS, dataDirectory, clusterID, keyPrefix))
}

// AddState adds the revocations in the replicated state of any copy.
func (s RevocationSet) AddState(machine *logstate.Machine) { s.addEntries(machine.List(keyPrefix)) }

func (s RevocationSet) addEntries(entries []service.StateEntry) {
	for _, entry := range entries {
		if isRevocation(entry.Key, entry.Value) {
			s[entry.Key] = entry.Value
		}
	}
}

// AuthoritySet has the names that `quorlog init` gave to the credentials of listed tokens, as auth.Claims.Cluster.
type AuthoritySet map[string]bool

// AddBatch adds the authorities of the tokens that batch lists.
func (s AuthoritySet) AddBatch(batch event.Batch) {
	records, _ := batch.DecodeControlRecords() // The replicated state reports malformed records.
	for _, record := range records {
		s.addEntry(record.Key, record.Value)
	}
}

// AddState adds the authorities of the tokens that machine lists.
func (s AuthoritySet) AddState(machine *logstate.Machine) {
	for _, entry := range machine.List(keyPrefix) {
		s.addEntry(entry.Key, entry.Value)
	}
}

func (s AuthoritySet) addEntry(key string, value []byte) {
	if !strings.HasPrefix(key, keyPrefix) {
		return
	}
	if record, err := decodeRecord(value); err == nil && record.Cluster != "" {
		s[record.Cluster] = true
	}
}

// Merge adds the revocations of other.
func (s RevocationSet) Merge(other RevocationSet) {
	for key, value := range other {
		if value != nil || s[key] == nil {
			s[key] = value
		}
	}
}

// ListWrites returns the writes that add the revocations to machine, sorted by key. The quota can
// refuse only those of unlisted tokens, which members do not accept.
func (s RevocationSet) ListWrites(machine *logstate.Machine) (writes []event.StateWrite) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		value := s[key]
		if entry, isListed := machine.Get(key); isListed {
			record, err := decodeRecord(entry.Value)
			if err != nil || record.IsRevoked {
				continue
			}
			// Without CreationIndex the record keeps its length and suits every feature level. It then counts as created now.
			record.IsRevoked = true
			value = record.encode()
		} else if record, err := decodeRecord(value); err == nil {
			record.CreationIndex = 0
			value = record.encode()
		}
		if value != nil {
			writes = append(writes, event.StateWrite{Key: key, Value: value})
		}
	}
	return writes
}
