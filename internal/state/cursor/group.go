package cursor

import (
	"context"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// ParseName is logstate.ParseCursorName.
func ParseName(name string) (group, topic string, partition int32) {
	return logstate.ParseCursorName(name)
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
