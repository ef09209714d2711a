package archive

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// CheckpointReference names a checkpoint, and the last batch that its replicated state covers. The zero value is none.
type CheckpointReference struct {
	Key       string       `json:"key"`
	EndIndex  event.Index  `json:"end_index"`
	EndOffset event.Offset `json:"end_offset"`
}

// BuildWrite returns the write of CheckpointKey, which deletes it for the zero value:
//
//	version u8 | key bytes | end index uvarint | end offset uvarint
func (r CheckpointReference) BuildWrite() event.StateWrite {
	if r.Key == "" {
		return event.StateWrite{Key: CheckpointKey}
	}
	encoder := wire.Encoder{Buffer: []byte{checkpointVersion}}
	encoder.PutString(r.Key)
	encoder.PutUvarint(uint64(r.EndIndex))
	encoder.PutUvarint(uint64(r.EndOffset))
	return event.StateWrite{Key: CheckpointKey, Value: encoder.Buffer}
}

// checkpointRecord is the entry of CheckpointKey.
type checkpointRecord struct {
	CheckpointReference
	version event.Index
}

// decodeCheckpointRecord takes the state's entries under CheckpointKey. An unreadable one names no checkpoint.
func decodeCheckpointRecord(entries []service.StateEntry) checkpointRecord {
	if len(entries) == 0 {
		return checkpointRecord{}
	}
	decoder := wire.NewDecoder(entries[0].Value)
	decoder.ReadVersion("checkpoint record", checkpointVersion)
	decoded := CheckpointReference{Key: decoder.ReadString(), EndIndex: event.Index(decoder.ReadUvarint()), EndOffset: event.Offset(decoder.ReadUvarint())}
	if decoder.Finish() != nil {
		decoded = CheckpointReference{}
	}
	return checkpointRecord{CheckpointReference: decoded, version: entries[0].Version}
}

func (a *Archiver) getCheckpointRecord() checkpointRecord {
	return decodeCheckpointRecord(a.voter.ListState(CheckpointKey))
}

// GetCheckpointIndex returns the last batch that the replicated state of the newest checkpoint covers, or 0.
func (a *Archiver) GetCheckpointIndex() event.Index { return a.getCheckpointRecord().EndIndex }
