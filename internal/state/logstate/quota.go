package logstate

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// warningPercent is the share of a quota from which the status warns.
const warningPercent = 80

// generatedPart matches what may be a UUID, a hash, a timestamp, a counter or a random ID. It
// decides which records take effect, so a change needs a new feature level.
var generatedPart = regexp.MustCompile(`[0-9A-Fa-f]{8}|[0-9A-Za-z]{20,}|[0-9]{4}`)

// GetCursorPattern returns name up to its first generated part, followed by "*", or else name itself.
// The cursors of one pattern share a quota, so an application that abandons one at each start
// cannot use up the space of others.
func GetCursorPattern(name string) string {
	for _, match := range generatedPart.FindAllStringIndex(name, -1) {
		// A long word without a digit is not generated.
		if part := name[match[0]:match[1]]; len(part) < 20 || strings.ContainsAny(part, "0123456789") {
			return name[:match[0]] + "*"
		}
	}
	return name
}

// usage is what a namespace or a cursor pattern holds, or may hold.
type usage struct{ keyCount, byteCount int }

// defaultQuota applies to each namespace and to each cursor pattern.
var defaultQuota = usage{MaxNamespaceKeys, MaxNamespaceBytes}

// add returns the usage with count more copies of an entry. A nil value is no entry.
func (u usage) add(count int, key string, value []byte) usage {
	if value == nil {
		return u
	}
	return usage{u.keyCount + count, u.byteCount + count*(len(key)+len(value)+entryOverheadBytes)}
}

func (u usage) exceedsPercent(percent int, quota usage) bool {
	return 100*u.keyCount > percent*quota.keyCount || 100*u.byteCount > percent*quota.byteCount
}

func (m *Machine) getQuota(namespace int) usage {
	switch prefix := namespaces[namespace]; {
	case prefix == TopicPrefix:
		return usage{MaxTopicKeys, MaxTopicBytes}
	case m.featureLevel < wire.FeatureLevel2:
	case prefix == CursorPrefix:
		return usage{MaxCursorKeys, MaxCursorBytes}
	case prefix == TokenPrefix:
		return usage{MaxTokenKeys, MaxTokenBytes}
	}
	return defaultQuota
}

// existingCursorPercent is the share of a quota that existing cursors may grow to from feature level 3.
// It has room for the longest offset and owner in each of them.
const existingCursorPercent = 200

// chargeQuota accounts for replacing the value of key, unless that exceeds a quota. isCreation is
// false for an entry of a snapshot, which may have grown since its creation.
func (m *Machine) chargeQuota(key string, previous, value []byte, isCreation bool) (isCharged bool) {
	namespace, percent := findNamespace(key), 100
	if !isCreation && m.featureLevel >= wire.FeatureLevel3 && strings.HasPrefix(key, CursorPrefix) {
		percent = existingCursorPercent
	}
	changed := m.usages[namespace].add(-1, key, previous).add(1, key, value)
	if changed.exceedsPercent(percent, m.getQuota(namespace)) {
		return false
	}
	if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor {
		pattern := GetCursorPattern(name)
		switch shared := m.patternUsages[pattern].add(-1, key, previous).add(1, key, value); {
		case shared.exceedsPercent(percent, defaultQuota):
			return false
		case shared.keyCount == 0:
			delete(m.patternUsages, pattern)
		default:
			m.patternUsages[pattern] = shared
		}
	}
	m.usages[namespace] = changed
	return true
}

// ListCursorWarnings describes the cursor quotas that are nearly used up.
func (m *Machine) ListCursorWarnings() (warnings []string) {
	addWarning := func(subject, flag string, used, quota usage) {
		warnings = append(warnings, fmt.Sprintf("%s number %d of at most %d, in %d of %d bytes, and no more can be created at that limit; "+
			"delete those of abandoned readers and Kafka groups with `quorlog cursors prune%s TIME`", subject, used.keyCount, quota.keyCount, used.byteCount, quota.byteCount, flag))
	}
	for pattern, used := range m.patternUsages {
		if used.exceedsPercent(warningPercent, defaultQuota) {
			addWarning(fmt.Sprintf("the cursors with the name pattern %q", pattern), " --pattern PATTERN", used, defaultQuota)
		}
	}
	slices.Sort(warnings)
	if namespace := findNamespace(CursorPrefix); m.usages[namespace].exceedsPercent(warningPercent, m.getQuota(namespace)) {
		addWarning("all cursors", "", m.usages[namespace], m.getQuota(namespace))
	}
	return warnings
}

// ListCursorWarnings is Machine.ListCursorWarnings.
func (r *Replica) ListCursorWarnings() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.ListCursorWarnings()
}
