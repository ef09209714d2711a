package logstate

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// The key prefixes. Each has its own quota, so that cursors cannot displace the archive's records.
const (
	ArchivePrefix = "archive/"
	CursorPrefix  = "cursor/"
	KafkaPrefix   = "kafka/"
	TokenPrefix   = "token/"
	// TopicPrefix needs feature level 2.
	TopicPrefix = "topic/"
	// VoterPrefix, SettingPrefix and WriterPrefix need feature level 4.
	VoterPrefix   = "voter/"
	SettingPrefix = "setting/"
	WriterPrefix  = "writer/"
)

// KafkaGroupPrefix and a name form a key that exists while that Kafka group may have consumers.
// Below feature level 4 these keys share the quota of KafkaPrefix.
const KafkaGroupPrefix = KafkaPrefix + "group/"

// KafkaProducerPrefix starts the keys of idempotent Kafka producers, which are all the others under KafkaPrefix.
const KafkaProducerPrefix = KafkaPrefix + "producer/"

// The limits. They decide which records take effect, so all voters must agree on them. They also
// keep each list within one transport frame, except that of all Kafka producers, and a snapshot too below feature level 4.
const (
	MaxKeyBytes       = 512
	MaxValueBytes     = 64 << 10
	MaxNamespaceKeys  = 10_000
	MaxNamespaceBytes = 1 << 20
	// From feature level 2 these replace those two for CursorPrefix, and those apply to each name pattern.
	MaxCursorKeys  = 50_000
	MaxCursorBytes = 4 << 20
	// These replace them for TopicPrefix.
	MaxTopicKeys  = 4000
	MaxTopicBytes = 384 << 10
	// From feature level 2 these apply to TokenPrefix. During a rotation each client has two tokens.
	MaxTokenKeys  = 30_000
	MaxTokenBytes = 4 << 20
	// From feature level 4 these apply to KafkaGroupPrefix.
	MaxGroupKeys  = 10_000
	MaxGroupBytes = 2 << 20
	// From feature level 5 these apply to KafkaPrefix. They cover 9,000 producers with 12 partitions each, before and after a restart of all.
	MaxProducerKeys  = 250_000
	MaxProducerBytes = 32 << 20
	// These apply to SettingPrefix.
	MaxSettingKeys  = 100
	MaxSettingBytes = 64 << 10
	// These bound one attachment. See attachmentQuotas for their sums.
	MaxCursorAttachmentBytes = 4 << 10
	MaxGroupAttachmentBytes  = 2 << 20

	// entryOverheadBytes covers an encoded entry's length prefixes and version.
	entryOverheadBytes = 16
)

var namespaces = [...]string{ArchivePrefix, CursorPrefix, KafkaGroupPrefix, KafkaPrefix, TokenPrefix, TopicPrefix, VoterPrefix, SettingPrefix, WriterPrefix}

// findNamespace returns the index of key's first prefix in namespaces, or -1.
func findNamespace(key string) int {
	return slices.IndexFunc(namespaces[:], func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func validateWrite(write event.StateWrite) error {
	value, attachment := detachFromKey(write.Key, write.Value)
	switch keyBytes := max(len(write.Key), len(write.Condition.Key)); {
	case keyBytes > MaxKeyBytes:
		return problem.Errorf(problem.TooLarge, "the key has %d bytes and the limit is %d; use a shorter one", keyBytes, MaxKeyBytes)
	case findNamespace(write.Key) < 0:
		return problem.Errorf(problem.InvalidRequest, "key %q has an unknown prefix; use one of %q", write.Key, namespaces)
	case len(value) > MaxValueBytes:
		return problem.Errorf(problem.TooLarge, "the value of %q has %d bytes and the limit is %d; use a smaller one", write.Key, len(value), MaxValueBytes)
	case attachment != nil:
		if maxBytes := attachmentQuotas[namespaces[findNamespace(write.Key)]].maxBytes; len(attachment) > maxBytes {
			return problem.Errorf(problem.TooLarge, "the attachment of %q has %d bytes and the limit is %d; use a smaller one", write.Key, len(attachment), maxBytes)
		}
	}
	return nil
}
