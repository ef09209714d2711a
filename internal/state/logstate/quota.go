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

// partitionSuffix matches what follows the group in the name of a Kafka group's cursor.
var partitionSuffix = regexp.MustCompile(`@[^@:]+:[0-9]+$`)

// GetCursorPattern returns name up to its first generated part, followed by "*", or else name itself.
// The cursors of one pattern share a quota, so an application that abandons one at each start
// cannot use up the space of others.
func GetCursorPattern(name string) string { return getCursorPattern(name, wire.MaxFeatureLevel) }

// getCursorPattern ignores the topic of a Kafka group's cursor from feature level 4, so that a group can read many numbered topics.
func getCursorPattern(name string, level wire.FeatureLevel) string {
	matches, end := generatedPart.FindAllStringIndex(name, -1), len(name)
	if len(matches) > 0 && level >= wire.FeatureLevel4 {
		end -= len(partitionSuffix.FindString(name))
	}
	for _, match := range matches {
		if match[0] >= end {
			break
		}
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
	case prefix == SettingPrefix:
		return usage{keyCount: MaxSettingKeys, byteCount: MaxSettingBytes}
	case prefix == TopicPrefix:
		return usage{MaxTopicKeys, MaxTopicBytes}
	case prefix == WriterPrefix && m.featureLevel < wire.FeatureLevel4:
		return usage{}
	case m.featureLevel < wire.FeatureLevel2:
	case prefix == CursorPrefix:
		return usage{MaxCursorKeys, MaxCursorBytes}
	case prefix == TokenPrefix:
		return usage{MaxTokenKeys, MaxTokenBytes}
	case prefix == KafkaGroupPrefix && m.featureLevel >= wire.FeatureLevel4:
		return usage{MaxGroupKeys, MaxGroupBytes}
	case prefix == KafkaPrefix && m.featureLevel >= wire.FeatureLevel5:
		return usage{MaxProducerKeys, MaxProducerBytes}
	}
	return defaultQuota
}

// getSharedUsage returns what another namespace holds of the quota of namespace.
func (m *Machine) getSharedUsage(namespace int) usage {
	switch prefix := namespaces[namespace]; {
	case m.featureLevel >= wire.FeatureLevel4:
	case prefix == KafkaPrefix:
		return m.usages[findNamespace(KafkaGroupPrefix)]
	case prefix == KafkaGroupPrefix:
		return m.usages[findNamespace(KafkaPrefix)]
	}
	return usage{}
}

// existingEntryPercent is the share of a quota that existing cursors may grow to from feature level 3, and groups from level 4.
// It has room for the longest offset and owner in each cursor.
const existingEntryPercent = 200

// chargeQuotas accounts for replacing the value of key, unless that exceeds a quota. isCreation is
// false for an entry of a snapshot, which may have grown since its creation.
func (m *Machine) chargeQuotas(key string, previous, stored []byte, isCreation bool) verdict {
	namespace := findNamespace(key)
	quota := attachmentQuotas[namespaces[namespace]]
	previousValue, previousAttachment := detachFromKey(key, previous)
	value, attachment := detachFromKey(key, stored)
	attachmentBytes := m.attachmentBytes[namespace] - quota.getChargedBytes(previousAttachment) + quota.getChargedBytes(attachment)
	if attachmentBytes > quota.maxTotalBytes {
		return verdictOverAttachmentQuota
	}
	if !m.chargeValueQuota(key, previousValue, value, isCreation) {
		return verdictOverQuota
	}
	m.attachmentBytes[namespace] = attachmentBytes
	return verdictApplied
}

func (m *Machine) chargeValueQuota(key string, previous, value []byte, isCreation bool) (isCharged bool) {
	namespace, percent := findNamespace(key), 100
	mayGrow := namespaces[namespace] == CursorPrefix && m.featureLevel >= wire.FeatureLevel3 ||
		namespaces[namespace] == KafkaGroupPrefix && m.featureLevel >= wire.FeatureLevel4
	if mayGrow && !isCreation {
		percent = existingEntryPercent
	}
	changed, other := m.usages[namespace].add(-1, key, previous).add(1, key, value), m.getSharedUsage(namespace)
	if (usage{changed.keyCount + other.keyCount, changed.byteCount + other.byteCount}).exceedsPercent(percent, m.getQuota(namespace)) {
		return false
	}
	if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor {
		pattern := getCursorPattern(name, m.featureLevel)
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

// recountPatterns follows the rise to feature level 4.
func (m *Machine) recountPatterns() {
	clear(m.patternUsages)
	for key, entry := range m.entries {
		if name, isCursor := strings.CutPrefix(key, CursorPrefix); isCursor {
			pattern := getCursorPattern(name, m.featureLevel)
			value, _ := Detach(entry.Value)
			m.patternUsages[pattern] = m.patternUsages[pattern].add(1, key, value)
		}
	}
}

// ListCursorWarnings describes the quotas of cursors and Kafka groups that are nearly used up.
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
	if namespace := findNamespace(KafkaGroupPrefix); m.usages[namespace].exceedsPercent(warningPercent, m.getQuota(namespace)) {
		used, quota := m.usages[namespace], m.getQuota(namespace)
		warnings = append(warnings, fmt.Sprintf("Kafka groups with consumers number %d of at most %d, in %d of %d bytes, and no more can form at that limit; "+
			"stop unneeded consumers", used.keyCount, quota.keyCount, used.byteCount, quota.byteCount))
	}
	addAttachmentWarning := func(prefix, subject, remedy string) {
		if used, limit := m.attachmentBytes[findNamespace(prefix)], attachmentQuotas[prefix].maxTotalBytes; 100*used > warningPercent*limit {
			warnings = append(warnings, fmt.Sprintf("%s take %d of %d bytes, and large ones are refused at that limit; %s", subject, used, limit, remedy))
		}
	}
	addAttachmentWarning(CursorPrefix, "the metadata of Kafka commits", "delete the cursors of abandoned groups with `quorlog cursors prune TIME`")
	addAttachmentWarning(KafkaGroupPrefix, "the subscriptions and assignments of Kafka groups", "stop unneeded consumers")
	return warnings
}

// ListCursorWarnings is Machine.ListCursorWarnings.
func (r *Replica) ListCursorWarnings() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.ListCursorWarnings()
}
