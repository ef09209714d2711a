package cursor

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// encodeValue returns the value of the key logstate.CursorPrefix + name. KafkaMetadata is its attachment.
func encodeValue(stored service.Cursor) []byte {
	value := logstate.CursorValue{
		NextOffset: stored.NextOffset, Owner: stored.Owner, HasNoKafkaOffset: stored.HasNoKafkaOffset, IsPassed: stored.IsPassed, IsMovedByAppend: stored.IsMovedByAppend,
		IsRewound: stored.IsRewound, PassEndOffset: stored.PassEndOffset, PassIndex: stored.PassIndex,
	}
	return logstate.Attach(value.Encode(), []byte(stored.KafkaMetadata))
}

func decodeCursor(entry service.StateEntry) (service.Cursor, error) {
	name := strings.TrimPrefix(entry.Key, logstate.CursorPrefix)
	encoded, attachment := logstate.Detach(entry.Value)
	value, err := logstate.DecodeCursorValue(encoded)
	if err != nil {
		return service.Cursor{}, fmt.Errorf("read cursor %q: %w", name, err)
	}
	return service.Cursor{
		Name: name, NextOffset: value.NextOffset, Version: entry.Version, Owner: value.Owner, HasNoKafkaOffset: value.HasNoKafkaOffset, KafkaMetadata: string(attachment),
		IsPassed: value.IsPassed, IsMovedByAppend: value.IsMovedByAppend, IsRewound: value.IsRewound, PassEndOffset: value.PassEndOffset, PassIndex: value.PassIndex,
	}, nil
}
