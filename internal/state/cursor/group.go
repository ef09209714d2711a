package cursor

import (
	"regexp"
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
)

var partitionCursorName = regexp.MustCompile(`^(.+)@([^@:]+):(0|[1-9][0-9]{0,8})$`)

// ParseName splits GROUP@TOPIC:PARTITION, the name of a Kafka group's offset. Any other name is
// its own group, with the whole log as its topic.
func ParseName(name string) (group, topic string, partition int32) {
	parts := partitionCursorName.FindStringSubmatch(name)
	if parts == nil || parts[2] == event.WholeLogTopic || event.ValidateTopic(parts[2]) != nil {
		return name, event.WholeLogTopic, 0
	}
	index, _ := strconv.Atoi(parts[3]) // It has at most nine digits.
	return parts[1], parts[2], int32(index)
}

// IsInGroup reports whether the cursor with name holds an offset of group.
func IsInGroup(name, group string) bool {
	parsedGroup, _, _ := ParseName(name)
	return name == group || parsedGroup == group
}
