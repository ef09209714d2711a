package voterstore

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// The versions of a state file. A record has the second from wire.FeatureLevel4 on, so that v0.3.0 can open the directory until then.
const (
	stateVersion           = 1
	stateVersionWithEpochs = 2
)

// stateRecord is the contents of a state file. The zero counter means that none was written.
type stateRecord struct {
	name       string
	voterNames []string
	// stateCounter rises with every write of the record.
	stateCounter uint64
	// logCounterBase plus the log's last index is the log counter. Appends raise that sum
	// without a write here, and a truncation adds more to the base than it takes from the index.
	logCounterBase uint64
	// truncateFrom, unless 0, is the first index of a truncation that may be incomplete.
	// Nothing is appended until it is 0 again.
	truncateFrom event.Index
	// logBase is the committed log position through which the log needs no batch, or zero.
	logBase   event.LogPosition
	hardState raft.HardState
}

// encode returns the payload of a state file, which vfs.EncodeChecksummed frames:
//
//	version u8 | name bytes | voter count uvarint | voter names bytes... |
//	state counter uvarint | log counter base uvarint | truncate from uvarint | log base log position | raft.HardState
func (r *stateRecord) encode() []byte {
	var encoder wire.Encoder
	if r.hardState.Epochs.Current == 0 {
		encoder.PutUint8(stateVersion)
	} else {
		encoder.PutUint8(stateVersionWithEpochs)
	}
	encoder.PutString(r.name)
	encoder.PutUvarint(uint64(len(r.voterNames)))
	for _, name := range r.voterNames {
		encoder.PutString(name)
	}
	encoder.PutUvarint(r.stateCounter)
	encoder.PutUvarint(r.logCounterBase)
	encoder.PutUvarint(uint64(r.truncateFrom))
	r.logBase.Encode(&encoder)
	r.hardState.Encode(&encoder)
	return encoder.Buffer
}

func decodeStateRecord(payload []byte) (stateRecord, error) {
	decoder := wire.NewDecoder(payload)
	hasEpochs := len(payload) > 0 && payload[0] != stateVersion
	if hasEpochs {
		decoder.ReadVersion("state file", stateVersionWithEpochs)
	} else {
		decoder.ReadVersion("state file", stateVersion)
	}
	record := stateRecord{name: decoder.ReadString()}
	for range decoder.ReadCount() {
		record.voterNames = append(record.voterNames, decoder.ReadString())
	}
	record.stateCounter = decoder.ReadUvarint()
	record.logCounterBase = decoder.ReadUvarint()
	record.truncateFrom = event.Index(decoder.ReadUvarint())
	record.logBase = event.DecodeLogPosition(decoder)
	record.hardState = raft.DecodeHardState(decoder, hasEpochs)
	return record, decoder.Finish()
}
