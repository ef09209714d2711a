package cursor

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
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

// markGroupsWithConsumers sets HasConsumers in cursors, whose names start with prefix.
func (s Store) markGroupsWithConsumers(ctx context.Context, prefix string, cursors []service.CursorStatus) error {
	groupPrefix, _, _ := strings.Cut(prefix, "@")
	entries, err := s.State.ListState(ctx, logstate.KafkaGroupPrefix+groupPrefix)
	hasEntry := make(map[string]bool, len(entries))
	for _, entry := range entries {
		hasEntry[strings.TrimPrefix(entry.Key, logstate.KafkaGroupPrefix)] = true
	}
	for index, current := range cursors {
		group, _, _ := ParseName(current.Name)
		cursors[index].HasConsumers = hasEntry[group] || hasEntry[current.Name]
	}
	return err
}
