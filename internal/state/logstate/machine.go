// Package logstate is the replicated state that is not events: a key-value map that is derived
// from the control records of the committed log.
//
//	Client (any member) -> uplink -> Server (the leader) -> log -> Replica (every voter) -> Machine
//
// A Machine does no I/O, reads no clock and is deterministic.
package logstate

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// Machine is the state at one log position of the log. Only its ConditionView is safe for concurrent use.
type Machine struct {
	// viewMutex excludes the reads of a ConditionView during Apply.
	viewMutex   sync.RWMutex
	logPosition event.LogPosition
	entries     map[string]service.StateEntry
	// producerEntries has the keys under KafkaProducerPrefix instead, so that no scan for other keys visits them.
	producerEntries map[string]service.StateEntry
	usages          [len(namespaces)]usage
	// attachmentBytes holds the sum of attachmentQuota.getChargedBytes for each namespace.
	attachmentBytes [len(namespaces)]int
	// patternUsages has the results of getCursorPattern as its keys.
	patternUsages map[string]usage
	// deletionIndexes holds the index of the latest deletion in each hash bucket of keys. Unlike
	// tombstones it is bounded, and a collision only costs a writer one retry.
	deletionIndexes [256]event.Index
	// writeIndexes holds, for each namespace, an index that no entry's version exceeds. Snapshots omit it.
	writeIndexes [len(namespaces)]event.Index
	results      resultWindow
	// featureLevel is the highest among the batches through log position.
	featureLevel wire.FeatureLevel
	// topicEnds has the names of topics as its keys. It is empty below feature level 4.
	topicEnds map[string]*topicEnds
	// versionedTopics is replaced and never modified, so a ConditionView may read it without a lock.
	versionedTopics map[string]bool
	versions        keyversion.Store
	// unregisteredTopics is empty below feature level 4.
	unregisteredTopics unregisteredTopics
	// trim is the decoded entry of TrimKey.
	trim Trim
	// summary is reusable memory for Apply.
	summary event.PartitionSummary
}

// NewMachine returns the state of a log that has no control record through log position.
func NewMachine(logPosition event.LogPosition) *Machine {
	return &Machine{
		logPosition: logPosition, featureLevel: wire.FeatureLevel1, entries: map[string]service.StateEntry{}, patternUsages: map[string]usage{},
		results: resultWindow{byNonce: map[uint64]result{}}, topicEnds: map[string]*topicEnds{}, producerEntries: map[string]service.StateEntry{},
	}
}

// LogPosition describes the last applied batch.
func (m *Machine) LogPosition() event.LogPosition { return m.logPosition }

// FeatureLevel returns the cluster's feature level at LogPosition.
func (m *Machine) FeatureLevel() wire.FeatureLevel { return m.featureLevel }

// Get returns the entry of key.
func (m *Machine) Get(key string) (entry service.StateEntry, exists bool) {
	entry, exists = m.selectEntries(key)[key]
	return entry, exists
}

// selectEntries returns the map for key.
func (m *Machine) selectEntries(key string) map[string]service.StateEntry {
	if strings.HasPrefix(key, KafkaProducerPrefix) {
		return m.producerEntries
	}
	return m.entries
}

// iterateEntries yields the entries whose keys start with prefix, in no order.
func (m *Machine) iterateEntries(prefix string) iter.Seq[service.StateEntry] {
	sources := []map[string]service.StateEntry{m.selectEntries(prefix)}
	if prefix != KafkaProducerPrefix && strings.HasPrefix(KafkaProducerPrefix, prefix) {
		sources = append(sources, m.producerEntries)
	}
	return func(yield func(service.StateEntry) bool) {
		for _, source := range sources {
			for key, entry := range source {
				if strings.HasPrefix(key, prefix) && !yield(entry) {
					return
				}
			}
		}
	}
}

// List returns the entries whose keys start with prefix, sorted by key.
func (m *Machine) List(prefix string) (entries []service.StateEntry) {
	return slices.SortedFunc(m.iterateEntries(prefix), func(a, b service.StateEntry) int { return strings.Compare(a.Key, b.Key) })
}

// IsDecided reports whether no later record with ticket can take effect.
func (m *Machine) IsDecided(ticket event.IdempotencyToken) bool { return m.results.isDecided(ticket) }

// GetResult returns the version that a decided record wrote, or the error for its writer.
func (m *Machine) GetResult(record event.ControlRecord) (event.Index, error) {
	return m.results.getResult(record)
}

// Apply advances by the committed batch that follows LogPosition. After an error nothing has changed.
func (m *Machine) Apply(batch event.Batch) error {
	if !batch.Follows(m.logPosition) {
		return fmt.Errorf("batch %d does not follow the replicated state at index %d with checksum %x", batch.Index(), m.logPosition.Index, m.logPosition.Checksum)
	}
	records, err := batch.DecodeControlRecords()
	if err != nil {
		return err
	}
	defer m.summary.Reset()
	if err := m.summary.Decode(batch); err != nil {
		return err
	}
	versionChanges, cursorMoves, err := batch.DecodeStateChanges(nil, nil)
	if err != nil {
		return err
	}
	m.viewMutex.Lock()
	defer m.viewMutex.Unlock()
	previousLevel := m.featureLevel
	m.logPosition, m.featureLevel = batch.LogPosition(), max(m.featureLevel, batch.FeatureLevel())
	if previousLevel < wire.FeatureLevel4 && m.featureLevel >= wire.FeatureLevel4 {
		m.startCountingAll(batch.FirstOffset())
		m.recountPatterns()
		// Earlier levels have not recorded the names that found the registry full.
		if m.hasMaxAutomaticTopics() {
			m.unregisteredTopics.addAllNames()
		}
	}
	if previousLevel < wire.FeatureLevel5 && m.featureLevel >= wire.FeatureLevel5 {
		m.recordTopicsOfLevel4()
		m.markCursorsOfLevel4Trim()
	}
	m.registerTopics(batch)
	m.countEvents(batch)
	m.applyStateChanges(versionChanges, cursorMoves)
	for _, record := range records {
		if !m.IsDecided(record.Ticket) && validateWrite(record.StateWrite) == nil {
			m.results.add(record.Ticket.Nonce, result{verdict: m.applyRecord(record), index: m.logPosition.Index})
		}
	}
	return nil
}

// applyRecord refuses a record whose key may have changed after its ticket was issued. This prevents:
//  1. Write A waits in a slow link, and its writer times out.
//  2. The writer's next write, B, commits.
//  3. A arrives and overwrites B.
func (m *Machine) applyRecord(record event.ControlRecord) verdict {
	modificationIndex := m.deletionIndexes[hashKey(record.Key)]
	current, exists := m.Get(record.Key)
	if exists {
		modificationIndex = current.Version
	}
	switch {
	case m.selectEntries(record.Condition.Key)[record.Condition.Key].Version != record.Condition.Version:
		return verdictConditionFailed
	case modificationIndex > record.Ticket.BaseIndex:
		return verdictSuperseded
	case record.Key == TrimKey && !m.permitsTrim(record.Value), m.unregisteredTopics.forbidsWrite(record.StateWrite):
		return verdictConditionFailed
	}
	switch stored := m.storeEntry(service.StateEntry{Key: record.Key, Value: record.Value, Version: m.logPosition.Index}, !exists && record.Value != nil); {
	case stored != verdictApplied:
		return stored
	case record.Key == TrimKey:
		m.applyTrim()
	case !exists:
		m.startCountingCreated(record.Key)
		m.coverUnregisteredEvents(record.Key, m.logPosition.EndOffset)
		m.addVersionedTopic(record.Key)
		m.endRunningPass(record.Key)
	case record.Value == nil && strings.HasPrefix(record.Key, TopicPrefix):
		delete(m.topicEnds, strings.TrimPrefix(record.Key, TopicPrefix))
	}
	return verdictApplied
}

func hashKey(key string) uint8 { return uint8(xxh3.HashString(key)) }

// storeEntry copies entry, or deletes its key if Value is nil, unless that exceeds the quota.
func (m *Machine) storeEntry(entry service.StateEntry, isCreation bool) verdict {
	entries := m.selectEntries(entry.Key)
	if charged := m.chargeQuotas(entry.Key, entries[entry.Key].Value, entry.Value, isCreation); charged != verdictApplied {
		return charged
	}
	if entry.Value != nil {
		entry.Value = bytes.Clone(entry.Value)
		entries[entry.Key] = entry
		namespace := findNamespace(entry.Key)
		m.writeIndexes[namespace] = max(m.writeIndexes[namespace], entry.Version)
	} else {
		delete(entries, entry.Key)
		m.deletionIndexes[hashKey(entry.Key)] = entry.Version
	}
	return verdictApplied
}
