package archive

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// StateKey holds the Record in the replicated state.
	StateKey      = "archive/catalog"
	recordVersion = 1
)

// Record is the committed statement of what the archive holds.
type Record struct {
	Catalog
	// Uploader is the voter that added the last object.
	Uploader string
	// version is that of StateKey.
	version event.Index
}

// Encode returns:
//
//	version u8 | uploader bytes | catalog
func (r Record) Encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{recordVersion}}
	encoder.PutString(r.Uploader)
	r.encode(&encoder)
	return encoder.Buffer
}

// DecodeRecord takes the state's entries under StateKey, and returns the zero Record for none.
func DecodeRecord(entries []service.StateEntry) (Record, error) {
	if len(entries) == 0 {
		return Record{}, nil
	}
	decoder := wire.NewDecoder(entries[0].Value)
	decoder.ReadVersion("archive record", recordVersion)
	decoded := Record{Uploader: decoder.ReadString(), Catalog: decodeCatalog(decoder), version: entries[0].Version}
	if err := decoder.Finish(); err != nil {
		return Record{}, err
	}
	return decoded, nil
}

func (r Record) isSameAs(other Record) bool {
	return r.version == other.version && r.GetLast() == other.GetLast()
}
