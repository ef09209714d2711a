package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
)

// errAppendsOmitted ends an import that has stored all the other appends.
var errAppendsOmitted = errors.New("the import is finished, and a repeat would omit the same appends")

// importDestination is what a conditionMapper needs of the cluster.
type importDestination struct {
	// readVersion returns 0 for a new key. It must be safe for concurrent use.
	readVersion func(topic string, key []byte) (uint64, error)
	// readAppend returns the stored events of requestID, or none. It must be safe for concurrent use.
	readAppend func(requestID string) ([]client.Record, error)
	// checkVersion refuses an expected version that may belong to another history.
	checkVersion func(expectedVersion uint64) error
	printWarning func(text string)
}

// conditionMapper decides what the versions and cursor moves of exported appends mean in the destination. An event is stored
// only directly after its key's previous event, so it omits an append whose key has other events, and that key's later appends.
type conditionMapper struct {
	importDestination
	// omitsCursorMoves is true if the destination may have the worker's cursor from before the moves.
	omitsCursorMoves bool
	// isRestored is true if producers may have sent the input's events to the destination again.
	isRestored bool

	// mutex guards keys, and not its values.
	mutex        sync.Mutex
	keys         map[versionedKey]*keyMapping
	omittedCount int
}

type versionedKey struct{ topic, key string }

// keyMapping relates the versions that one key has in the input to those in the destination.
type keyMapping struct {
	// awaitVersion returns the destination's version from before the import.
	awaitVersion func() (uint64, error)
	// lastVersion is that of the key's last event in the input, or 0. That event has lastMappedVersion in the destination.
	lastVersion, lastMappedVersion uint64
	// sentVersion is the highest that the import has sent.
	sentVersion uint64
	// isOmitted is true if that last event was omitted.
	isOmitted bool
}

// startLookup returns the mapping of a versioned event's key. The first call for a key reads its version in the background.
func (m *conditionMapper) startLookup(versioned *event.Event) *keyMapping {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := versionedKey{versioned.Topic, string(versioned.Key)}
	mapping := m.keys[key]
	if mapping == nil {
		mapping = &keyMapping{awaitVersion: sync.OnceValues(func() (uint64, error) { return m.readVersion(key.topic, []byte(key.key)) })}
		if m.keys == nil {
			m.keys = map[versionedKey]*keyMapping{}
		}
		m.keys[key] = mapping
		go func() { _, _ = mapping.awaitVersion() }() // mapAppend gets the same result.
	}
	return mapping
}

// storedAppendLookup returns the result of readAppend.
type storedAppendLookup func() ([]client.Record, error)

// startLookups starts in the background what mapAppend will need for record. The result is nil unless it is for the record's append.
func (m *conditionMapper) startLookups(record *event.Record) storedAppendLookup {
	awaitVersion := func() (uint64, error) { return 0, nil }
	if record.Version > 0 {
		awaitVersion = m.startLookup(&record.Event).awaitVersion
	}
	requestID := record.RequestID
	needsLookup := record.MovesCursor && m.omitsCursorMoves || record.AppendPosition.Count <= 1 && m.mayBeResent(&record.Event)
	if record.Version == 0 && !needsLookup || record.AppendPosition.Index > 0 || strings.HasPrefix(requestID, event.KafkaIDPrefix) {
		return nil
	}
	awaitStored := sync.OnceValues(func() ([]client.Record, error) { return m.readAppend(requestID) })
	go func() {
		if version, err := awaitVersion(); version > 0 || err != nil || needsLookup {
			_, _ = awaitStored() // mapAppend gets the same result.
		}
	}()
	return awaitStored
}

// mapAppend gives events their versions in the destination, or reports that the append is omitted. Calls follow the order of the input.
// awaitStored may be nil.
func (m *conditionMapper) mapAppend(lineNumber int, requestID string, events []event.Event, movesCursor bool, awaitStored storedAppendLookup) (isOmitted bool, err error) {
	if awaitStored != nil && len(events) == 1 && m.mayBeResent(&events[0]) {
		if stored, err := awaitStored(); err == nil { // Otherwise the cluster compares the event as it is.
			events[0] = matchResentEvent(stored, events[0])
		}
	}
	var reason string
	if movesCursor && m.omitsCursorMoves {
		reason = "it moved a cursor, which an import does not, so its worker processes that input again in this cluster"
	} else if !slices.ContainsFunc(events, func(current event.Event) bool { return current.Version > 0 }) {
		return false, nil
	}
	// mappings has the element of each versioned event, and changed their values if the append is sent.
	mappings, changed := make([]*keyMapping, len(events)), map[*keyMapping]*keyMapping{}
	needsLookup := reason != ""
	for i := range events {
		if events[i].Version == 0 {
			continue
		}
		mappings[i] = m.startLookup(&events[i])
		initialVersion, err := mappings[i].awaitVersion()
		if err != nil && !errors.Is(err, client.ErrForbidden) {
			return false, fmt.Errorf("read the version of key %.100q in topic %q: %w", events[i].Key, events[i].Topic, err)
		}
		changed[mappings[i]], needsLookup = new(*mappings[i]), needsLookup || initialVersion > 0 || err != nil
	}
	var stored []client.Record
	if needsLookup {
		if awaitStored == nil {
			awaitStored = func() ([]client.Record, error) { return m.readAppend(requestID) }
		}
		if stored, err = awaitStored(); err != nil {
			return false, fmt.Errorf("look up request ID %q: %w", requestID, err)
		} else if m.omitsCursorMoves && hasOtherContent(stored, events) {
			// A writer has decided again, or derives its request IDs from offsets, which a restored cluster reuses.
			reason, stored = "its request ID is stored with other events", nil
		} else if len(stored) > 0 {
			reason = "" // The cluster answers with a duplicate's receipt, or with a conflict.
		}
	}
	for i, mapping := range mappings {
		if mapping == nil {
			continue
		}
		mapping, version := changed[mapping], events[i].Version
		if len(stored) > 0 {
			events[i].Version = cmp.Or(stored[min(i, len(stored)-1)].Version, version)
		} else if reason == "" {
			if reason, err = m.mapNewEvent(mapping, &events[i]); err != nil {
				return false, err
			}
		}
		mapping.sentVersion = max(mapping.sentVersion, events[i].Version)
		if version >= mapping.lastVersion {
			mapping.lastVersion, mapping.lastMappedVersion, mapping.isOmitted = version, events[i].Version, false
		}
	}
	for mapping, result := range changed {
		if reason == "" {
			mapping.lastMappedVersion, mapping.sentVersion = result.lastMappedVersion, result.sentVersion
		}
		mapping.lastVersion, mapping.isOmitted = result.lastVersion, result.isOmitted || reason != ""
	}
	if reason != "" {
		m.omittedCount++
		m.printWarning(fmt.Sprintf("line %d: omitted the append %q: %s", lineNumber, requestID, reason))
	}
	return reason != "", nil
}

// mayBeResent reports whether the destination may have exported from a Kafka producer's resend, which has its own time and partition.
func (m *conditionMapper) mayBeResent(exported *event.Event) bool {
	return m.isRestored && (!exported.ProducerTime.IsZero() || !exported.ProducerPartition.IsZero())
}

// matchResentEvent returns exported with the producer time and partition of stored if nothing else differs, so that it is a duplicate.
func matchResentEvent(stored []client.Record, exported event.Event) event.Event {
	if len(stored) != 1 || stored[0].RequestID == "" {
		return exported
	}
	resent := exported
	resent.ProducerTime, resent.ProducerPartition = stored[0].ProducerTime, stored[0].ProducerPartition
	if hasOtherContent(stored, []event.Event{resent}) {
		return exported
	}
	return resent
}

// hasOtherContent ignores versions. It is false if stored is empty, or could not be read.
func hasOtherContent(stored []client.Record, events []event.Event) bool {
	return len(stored) > 0 && stored[0].RequestID != "" && !slices.EqualFunc(stored, events, func(record client.Record, exported event.Event) bool {
		exported.Version = record.Version
		return bytes.Equal(event.AppendPayload(nil, []event.Event{event.Event(record.Event)}), event.AppendPayload(nil, []event.Event{exported}))
	})
}

// mapNewEvent sets the version of an event that the destination lacked before the import, or returns why it cannot be stored.
func (m *conditionMapper) mapNewEvent(mapping *keyMapping, added *event.Event) (reason string, _ error) {
	initialVersion, lookupError := mapping.awaitVersion()
	currentVersion, version := max(initialVersion, mapping.sentVersion), added.Version
	mappedVersion := int64(version) + int64(mapping.lastMappedVersion) - int64(mapping.lastVersion)
	hasPredecessor := version <= mapping.lastVersion+1
	switch {
	case mapping.isOmitted:
		return fmt.Sprintf("it follows an omitted event of key %.100q in topic %q", added.Key, added.Topic), nil
	case lookupError != nil && hasPredecessor:
		return "", nil // The token may not read, so the cluster decides.
	case lookupError != nil:
		return "", m.checkVersion(version - 1)
	case currentVersion == 0:
		// A trim or --from has removed the earlier versions, and the versions of a key start at 1.
		added.Version = 1
		return "", nil
	case mappedVersion <= int64(initialVersion) || mappedVersion > int64(currentVersion)+1:
		return fmt.Sprintf("it expects version %d of key %.100q in topic %q, which has version %d in this cluster", max(mappedVersion-1, 0), added.Key, added.Topic, currentVersion), nil
	}
	// A version up to currentVersion repeats an earlier line.
	if added.Version = uint64(mappedVersion); hasPredecessor {
		return "", nil
	}
	return "", m.checkVersion(added.Version - 1)
}

// reportOmissions returns errAppendsOmitted if the import has omitted an append.
func (m *conditionMapper) reportOmissions() error {
	if m == nil || m.omittedCount == 0 {
		return nil
	}
	return fmt.Errorf("omitted %s, which the warnings list; have their writers decide again in this cluster: %w", formatCount(m.omittedCount, "append"), errAppendsOmitted)
}
