package logstate

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Only a cursor with an owner has the second version, which needs feature level 2. The third means HasNoKafkaOffset, and needs level 3.
const (
	unownedValueVersion = 1
	ownedValueVersion   = 2
	resetValueVersion   = 3
)

// These flags need feature level 5. They share the byte of the version, so setting one cannot exceed a quota.
const (
	passedFlag        = 0x10
	movedByAppendFlag = 0x20
	rewoundFlag       = 0x40
)

// passEndFlag needs feature level 5, and means that the value ends with PassEndOffset and PassIndex.
const passEndFlag = 0x80

// CursorValue has the fields of service.Cursor that the value of a key under CursorPrefix holds, without its attachment.
type CursorValue struct {
	NextOffset       event.Offset
	Owner            string
	HasNoKafkaOffset bool
	IsPassed         bool
	IsMovedByAppend  bool
	IsRewound        bool
	// PassEndOffset and PassIndex need IsPassed. Once the group has saved another cursor after PassIndex, the pass covers only the events before PassEndOffset.
	PassEndOffset event.Offset
	PassIndex     event.Index
}

// Encode returns:
//
//	version and flags u8 | next offset uvarint | [owner bytes] | [pass end offset uvarint | pass index uvarint]
func (v CursorValue) Encode() []byte {
	encoder := wire.Encoder{Buffer: []byte{unownedValueVersion}}
	encoder.PutUvarint(uint64(v.NextOffset))
	if v.HasNoKafkaOffset {
		encoder.Buffer[0] = resetValueVersion
		encoder.PutString(v.Owner)
	} else if v.Owner != "" {
		encoder.Buffer[0] = ownedValueVersion
		encoder.PutString(v.Owner)
	}
	if v.IsPassed {
		encoder.Buffer[0] |= passedFlag
	}
	if v.IsMovedByAppend {
		encoder.Buffer[0] |= movedByAppendFlag
	}
	if v.IsRewound {
		encoder.Buffer[0] |= rewoundFlag
	}
	if v.PassEndOffset > 0 {
		encoder.Buffer[0] |= passEndFlag
		encoder.PutUvarint(uint64(v.PassEndOffset))
		encoder.PutUvarint(uint64(v.PassIndex))
	}
	return encoder.Buffer
}

// DecodeCursorValue reads what CursorValue.Encode wrote.
func DecodeCursorValue(value []byte) (CursorValue, error) {
	decoder := wire.NewDecoder(value)
	header := decoder.ReadUint8()
	version := header &^ (passedFlag | movedByAppendFlag | rewoundFlag | passEndFlag)
	if version != unownedValueVersion && version != ownedValueVersion {
		decoder.CheckVersion("cursor", uint32(version), resetValueVersion)
	}
	decoded := CursorValue{
		NextOffset: event.Offset(decoder.ReadUvarint()), IsPassed: header&passedFlag != 0, IsMovedByAppend: header&movedByAppendFlag != 0, IsRewound: header&rewoundFlag != 0,
	}
	switch version {
	case resetValueVersion:
		decoded.Owner, decoded.HasNoKafkaOffset = decoder.ReadString(), true
	case ownedValueVersion:
		if decoded.Owner = decoder.ReadString(); decoded.Owner == "" {
			decoder.Failf("a cursor of version %d has no owner", version)
		}
	}
	if header&passEndFlag != 0 {
		decoded.PassEndOffset, decoded.PassIndex = event.Offset(decoder.ReadUvarint()), event.Index(decoder.ReadUvarint())
		if decoded.PassEndOffset == 0 {
			decoder.Failf("a cursor with the flag %#x has the pass end offset 0", passEndFlag)
		}
	}
	return decoded, decoder.Finish()
}

// decodeCursorValue returns the readable fields of an invalid value, so that all voters decide alike.
func decodeCursorValue(entry service.StateEntry) CursorValue {
	value, _ := Detach(entry.Value)
	decoded, _ := DecodeCursorValue(value)
	return decoded
}
