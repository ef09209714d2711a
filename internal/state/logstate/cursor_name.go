package logstate

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// IsCursorNamed reports whether names has the cursor, or its Kafka group.
func IsCursorNamed(name string, names []string) bool {
	group, _, _ := ParseCursorName(name)
	return slices.Contains(names, name) || slices.Contains(names, group)
}

// ListGroupNames returns the elements of names that are group, or one of its cursors.
func ListGroupNames(names []string, group string) (groupNames []string) {
	for _, name := range names {
		if strings.HasPrefix(name, group) && IsCursorNamed(name, []string{group}) {
			groupNames = append(groupNames, name)
		}
	}
	return groupNames
}

var partitionCursorName = regexp.MustCompile(`^(.+)@([^@:]+):(0|[1-9][0-9]{0,8})$`)

// FormatCursorName reverses ParseCursorName.
func FormatCursorName(group, topic string, partition int32) string {
	if topic == event.WholeLogTopic && partition == 0 {
		return group
	}
	return fmt.Sprintf("%s@%s:%d", group, topic, partition)
}

// ParseCursorName splits GROUP@TOPIC:PARTITION, the name of a Kafka group's offset. Any other name is
// its own group, with the whole log as its topic.
func ParseCursorName(name string) (group, topic string, partition int32) {
	parts := partitionCursorName.FindStringSubmatch(name)
	if parts == nil || parts[2] == event.WholeLogTopic || event.ValidateTopic(parts[2]) != nil {
		return name, event.WholeLogTopic, 0
	}
	index, _ := strconv.Atoi(parts[3]) // It has at most nine digits.
	return parts[1], parts[2], int32(index)
}
