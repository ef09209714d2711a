package kafkaapi

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A topic stores the configs that CreateTopics has set, other than the defaults, as lines of NAME=VALUE.
// Only values whose promise to clients holds are accepted.

const (
	maxMessageBytesConfig = "max.message.bytes"
	// minUnlimitedMilliseconds is 100 years.
	minUnlimitedMilliseconds = 100 * 365 * 24 * 3600 * 1000
	// changelogSuffix ends the names of the topics that back the stores of Kafka Streams.
	changelogSuffix = "-changelog"
)

// configTarget is the topic whose configs are checked.
type configTarget struct {
	topicName  string
	voterCount int
}

// configRule describes one config. checkValue returns "" for an accepted value, and otherwise what to use.
type configRule struct {
	name, defaultValue string
	valueType          kmsg.ConfigType
	checkValue         func(value string, target configTarget) (remedy string)
}

var maxLong = strconv.Itoa(math.MaxInt64)

var topicConfigRules = []configRule{
	// Kafka promises no time by which it compacts, and tools take `compact` to mean that offsets have gaps.
	{"cleanup.policy", "compact", kmsg.ConfigTypeList, acceptValues("compact", "delete", "compact,delete", "delete,compact")},
	{"compression.type", "uncompressed", kmsg.ConfigTypeString, acceptValues("uncompressed", "producer")},
	{maxMessageBytesConfig, strconv.Itoa(event.MaxAppendBytes), kmsg.ConfigTypeInt, acceptRange(0, event.MaxAppendBytes)},
	{"message.timestamp.type", "CreateTime", kmsg.ConfigTypeString, acceptValues("CreateTime")},
	{"min.insync.replicas", "1", kmsg.ConfigTypeInt, checkMinReplicas},
	{"retention.bytes", "-1", kmsg.ConfigTypeLong, acceptValues("-1", maxLong)},
	{"retention.ms", "-1", kmsg.ConfigTypeLong, checkRetention},
	{"unclean.leader.election.enable", "false", kmsg.ConfigTypeBoolean, acceptValues("false")},
	{"max.compaction.lag.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(minUnlimitedMilliseconds, math.MaxInt64)},
	{"message.timestamp.after.max.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(minUnlimitedMilliseconds, math.MaxInt64)},
	{"message.timestamp.before.max.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(minUnlimitedMilliseconds, math.MaxInt64)},
	{"message.timestamp.difference.max.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(minUnlimitedMilliseconds, math.MaxInt64)},
	// The rest only delay a removal or hasten a sync. No record is removed, and each is synced before its acknowledgement.
	{"delete.retention.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(0, math.MaxInt64)},
	{"file.delete.delay.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(0, math.MaxInt64)},
	{"flush.messages", "1", kmsg.ConfigTypeLong, acceptRange(1, math.MaxInt64)},
	{"flush.ms", "0", kmsg.ConfigTypeLong, acceptRange(0, math.MaxInt64)},
	{"min.cleanable.dirty.ratio", "1", kmsg.ConfigTypeDouble, checkRatio},
	{"min.compaction.lag.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(0, math.MaxInt64)},
	{"segment.bytes", "1073741824", kmsg.ConfigTypeInt, acceptRange(1, math.MaxInt32)},
	{"segment.ms", maxLong, kmsg.ConfigTypeLong, acceptRange(1, math.MaxInt64)},
}

func acceptValues(accepted ...string) func(string, configTarget) string {
	return func(value string, _ configTarget) string {
		if slices.Contains(accepted, strings.ReplaceAll(value, ", ", ",")) {
			return ""
		}
		return fmt.Sprintf("use one of %q", accepted)
	}
}

func acceptRange(minimum, maximum int64) func(string, configTarget) string {
	return func(value string, _ configTarget) string {
		if number, err := strconv.ParseInt(value, 10, 64); err == nil && minimum <= number && number <= maximum {
			return ""
		}
		return fmt.Sprintf("use an integer from %d to %d", minimum, maximum)
	}
}

func checkRatio(value string, _ configTarget) string {
	if ratio, err := strconv.ParseFloat(value, 64); err == nil && 0 <= ratio && ratio <= 1 {
		return ""
	}
	return "use a number from 0 to 1"
}

func checkMinReplicas(value string, target configTarget) string {
	if remedy := acceptRange(1, int64(target.voterCount/2+1))(value, target); remedy != "" {
		return fmt.Sprintf("a record is acknowledged once a majority of the %d voters has it, so %s", target.voterCount, remedy)
	}
	return ""
}

// checkRetention accepts any time for a changelog. Streams sets it only to save space, and itself skips the expired windows.
func checkRetention(value string, target configTarget) string {
	minimum := int64(minUnlimitedMilliseconds)
	if strings.HasSuffix(target.topicName, changelogSuffix) {
		minimum = 0
	}
	if value == "-1" || acceptRange(minimum, math.MaxInt64)(value, target) == "" {
		return ""
	}
	return "all topics share one log, which removes no topic's records by their age, so use -1"
}

// encodeTopicConfigs returns service.Topic.KafkaConfigs. Its errors wrap kerr.InvalidConfig.
func encodeTopicConfigs(configs []kmsg.CreateTopicsRequestTopicConfig, target configTarget) (string, error) {
	const maxValueBytes = 32
	values := map[string]string{}
	for _, config := range configs {
		index := slices.IndexFunc(topicConfigRules, func(rule configRule) bool { return rule.name == config.Name })
		if index < 0 {
			return "", fmt.Errorf("quorlog does not implement the topic config %.100q; omit it: %w", config.Name, kerr.InvalidConfig)
		} else if config.Value == nil || len(*config.Value) > maxValueBytes {
			return "", fmt.Errorf("the value of %s is null or exceeds %d bytes: %w", config.Name, maxValueBytes, kerr.InvalidConfig)
		}
		values[config.Name] = strings.TrimSpace(*config.Value)
		if remedy := topicConfigRules[index].checkValue(values[config.Name], target); remedy != "" {
			return "", fmt.Errorf("quorlog cannot honour %s=%q; %s, or omit the config: %w", config.Name, *config.Value, remedy, kerr.InvalidConfig)
		}
	}
	var encoded strings.Builder
	for _, rule := range topicConfigRules {
		if value, isSet := values[rule.name]; isSet && value != rule.defaultValue {
			fmt.Fprintf(&encoded, "%s=%s\n", rule.name, value)
		}
	}
	return encoded.String(), nil
}

func findTopicConfig(topic service.Topic, name string) (value string, isSet bool) {
	for line := range strings.Lines(topic.KafkaConfigs) {
		if lineName, value, _ := strings.Cut(strings.TrimSpace(line), "="); lineName == name {
			return value, true
		}
	}
	return "", false
}

func listTopicConfigs(topic service.Topic) []describedConfig {
	return mapSlice(topicConfigRules, func(rule configRule) describedConfig {
		if value, isSet := findTopicConfig(topic, rule.name); isSet {
			return describedConfig{rule.name, value, rule.valueType, kmsg.ConfigSourceDynamicTopicConfig}
		}
		return describedConfig{rule.name, rule.defaultValue, rule.valueType, kmsg.ConfigSourceDefaultConfig}
	})
}

// checkBatchBytes applies the topic's max.message.bytes to a producer's batch.
func checkBatchBytes(topic service.Topic, byteCount int) error {
	if value, isSet := findTopicConfig(topic, maxMessageBytesConfig); isSet {
		if maxBytes, err := strconv.Atoi(value); err == nil && byteCount > maxBytes {
			return fmt.Errorf("the batch has %d bytes, and topic %q has %s=%d; send smaller batches: %w",
				byteCount, topic.Name, maxMessageBytesConfig, maxBytes, kerr.MessageTooLarge)
		}
	}
	return nil
}
