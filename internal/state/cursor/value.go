package cursor

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Only a cursor with an owner has the second version, which needs feature level 2. The third means HasNoKafkaOffset, and needs level 3.
const (
	unownedValueVersion = 1
	ownedValueVersion   = 2
	resetValueVersion   = 3
)

// encodeValue returns the value of the key logstate.CursorPrefix + name:
//
//	version u8 | next offset uvarint | [owner bytes]
//
// KafkaMetadata is its attachment.
func encodeValue(stored service.Cursor) []byte {
	encoder := wire.Encoder{Buffer: []byte{unownedValueVersion}}
	encoder.PutUvarint(uint64(stored.NextOffset))
	if stored.HasNoKafkaOffset {
		encoder.Buffer[0] = resetValueVersion
		encoder.PutString(stored.Owner)
	} else if stored.Owner != "" {
		encoder.Buffer[0] = ownedValueVersion
		encoder.PutString(stored.Owner)
	}
	return logstate.Attach(encoder.Buffer, []byte(stored.KafkaMetadata))
}

func decodeCursor(entry service.StateEntry) (service.Cursor, error) {
	value, attachment := logstate.Detach(entry.Value)
	decoder := wire.NewDecoder(value)
	version := decoder.ReadUint8()
	if version != unownedValueVersion && version != ownedValueVersion {
		decoder.CheckVersion("cursor", uint32(version), resetValueVersion)
	}
	decoded := service.Cursor{Name: strings.TrimPrefix(entry.Key, logstate.CursorPrefix), NextOffset: event.Offset(decoder.ReadUvarint()), Version: entry.Version}
	decoded.KafkaMetadata = string(attachment)
	switch version {
	case resetValueVersion:
		decoded.Owner, decoded.HasNoKafkaOffset = decoder.ReadString(), true
	case ownedValueVersion:
		if decoded.Owner = decoder.ReadString(); decoded.Owner == "" {
			decoder.Failf("a cursor of version %d has no owner", version)
		}
	}
	if err := decoder.Finish(); err != nil {
		return service.Cursor{}, fmt.Errorf("read cursor %q: %w", decoded.Name, err)
	}
	return decoded, nil
}
