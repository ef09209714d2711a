package cursor

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Only a cursor with an owner has the second version, which needs feature level 2.
const (
	unownedValueVersion = 1
	ownedValueVersion   = 2
)

// encodeValue returns the value of the key logstate.CursorPrefix + name:
//
//	version u8 | next offset uvarint | [owner bytes]
func encodeValue(nextOffset event.Offset, owner string) []byte {
	encoder := wire.Encoder{Buffer: []byte{unownedValueVersion}}
	encoder.PutUvarint(uint64(nextOffset))
	if owner != "" {
		encoder.Buffer[0] = ownedValueVersion
		encoder.PutString(owner)
	}
	return encoder.Buffer
}

func decodeCursor(entry service.StateEntry) (service.Cursor, error) {
	decoder := wire.NewDecoder(entry.Value)
	version := decoder.ReadUint8()
	if version != unownedValueVersion {
		decoder.CheckVersion("cursor", uint32(version), ownedValueVersion)
	}
	decoded := service.Cursor{Name: strings.TrimPrefix(entry.Key, logstate.CursorPrefix), NextOffset: event.Offset(decoder.ReadUvarint()), Version: entry.Version}
	if version == ownedValueVersion {
		if decoded.Owner = decoder.ReadString(); decoded.Owner == "" {
			decoder.Failf("a cursor of version %d has no owner", version)
		}
	}
	if err := decoder.Finish(); err != nil {
		return service.Cursor{}, fmt.Errorf("read cursor %q: %w", decoded.Name, err)
	}
	return decoded, nil
}
