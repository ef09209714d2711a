package kafkastate

import (
	"regexp"
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// A topic's name contains neither separator.
var partitionCursorName = regexp.MustCompile(`^(.+)@([^@:]+):(0|[1-9][0-9]{0,8})$`)

// FormatCursorName names the cursor that holds a group's committed offset:
//
//	GROUP                  for the topic events
//	GROUP@TOPIC:PARTITION  for any other
func FormatCursorName(group, topic string, partition int32) string {
	return logstate.FormatCursorName(group, topic, partition)
}

// CursorKey holds the arguments of FormatCursorName.
type CursorKey struct {
	Group, Topic string
	Partition    int32
}

// ParseCursorName reverses FormatCursorName. Every cursor belongs to some group.
func ParseCursorName(name string) CursorKey {
	parts := partitionCursorName.FindStringSubmatch(name)
	if parts == nil || parts[2] == event.WholeLogTopic || event.ValidateTopic(parts[2]) != nil {
		return CursorKey{Group: name, Topic: event.WholeLogTopic}
	}
	index, _ := strconv.Atoi(parts[3]) // It has at most nine digits.
	return CursorKey{parts[1], parts[2], int32(index)}
}
