package cursor

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/logstate"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/wire"
)

const valueVersion = 1

// encodeValue returns the value of the key logstate.CursorPrefix + name:
//
//	version u8 | next offset uvarint
func encodeValue(nextOffset event.Offset) []byte {
	encoder := wire.Encoder{Buffer: []byte{valueVersion}}
	encoder.PutUvarint(uint64(nextOffset))
	return encoder.Buffer
}

func decodeCursor(entry service.StateEntry) (service.Cursor, error) {
	decoder := wire.NewDecoder(entry.Value)
	decoder.ReadVersion("cursor", valueVersion)
	decoded := service.Cursor{Name: strings.TrimPrefix(entry.Key, logstate.CursorPrefix), NextOffset: event.Offset(decoder.ReadUvarint()), Version: entry.Version}
	if err := decoder.Finish(); err != nil {
		return service.Cursor{}, fmt.Errorf("read cursor %q: %w", decoded.Name, err)
	}
	return decoded, nil
}
