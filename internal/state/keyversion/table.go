// Package keyversion is the exact map from the keys of versioned topics to their newest events. Recent changes are
// in Tables in memory, and the others in immutable Runs, so its memory does not depend on the number of keys.
package keyversion

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A record is:
//
//	version u64 | offset u64 | key length u16 | key
const (
	offsetField, keyLengthField, keyField = 8, 16, 18
	// chunkBytes bounds what the table copies when it grows.
	chunkBytes = 1 << 20
)

// JoinKey returns the key under which a Store has a topic's key. No topic has a zero byte.
func JoinKey(topic, key string) string { return topic + "\x00" + key }

// maxRecordBytes exceeds the record of any valid topic and key, and fits a page.
const maxRecordBytes = 1 << 10

// cutRecord returns nil unless records starts with a whole record.
func cutRecord(records []byte) (record, rest []byte) {
	if len(records) < keyField {
		return nil, nil
	}
	length := keyField + int(binary.LittleEndian.Uint16(records[keyLengthField:]))
	if length > min(len(records), maxRecordBytes) {
		return nil, nil
	}
	return records[:length], records[length:]
}

func getKeyVersion(record []byte) service.KeyVersion {
	return service.KeyVersion{Version: binary.LittleEndian.Uint64(record), Offset: event.Offset(binary.LittleEndian.Uint64(record[offsetField:]))}
}

// Table holds no pointer for a key, so the garbage collector's work does not depend on its size.
// Keys are never removed. It is not safe for concurrent use.
type Table struct {
	// chunks has the records in the order of the keys' first events.
	chunks    [][]byte
	byteCount int
	// locations maps a key's hash to its record. A key whose hash is taken has the next free integer.
	locations map[uint32]location
	hashKey   func(key string) uint32
}

// location is a chunk's index times chunkBytes, plus the position of a record in it.
type location uint32

var seed = maphash.MakeSeed()

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{locations: map[uint32]location{}, hashKey: func(key string) uint32 { return uint32(maphash.String(seed, key)) }}
}

// CountKeys returns the number of keys.
func (t *Table) CountKeys() int { return len(t.locations) }

// CountBytes returns the size of the records.
func (t *Table) CountBytes() int { return t.byteCount }

func getKey(record []byte) []byte {
	return record[keyField:][:binary.LittleEndian.Uint16(record[keyLengthField:])]
}

// findRecord returns nil and the free element of locations for an absent key.
func (t *Table) findRecord(key string) (record []byte, hash uint32) {
	for hash = t.hashKey(key); ; hash++ {
		found, exists := t.locations[hash]
		if !exists {
			return nil, hash
		}
		if record = t.chunks[found/chunkBytes][found%chunkBytes:]; string(getKey(record)) == key {
			return record, hash
		}
	}
}

// Find returns the zero value for an absent key.
func (t *Table) Find(key string) service.KeyVersion {
	if record, _ := t.findRecord(key); record != nil {
		return getKeyVersion(record)
	}
	return service.KeyVersion{}
}

// Set copies key, which is from JoinKey.
func (t *Table) Set(key string, newest service.KeyVersion) {
	record, hash := t.findRecord(key)
	if record == nil {
		record = t.addRecord(key, hash)
	}
	binary.LittleEndian.PutUint64(record, newest.Version)
	binary.LittleEndian.PutUint64(record[offsetField:], uint64(newest.Offset))
}

func (t *Table) addRecord(key string, hash uint32) []byte {
	if len(t.chunks) == 0 || len(t.chunks[len(t.chunks)-1])+keyField+len(key) > chunkBytes {
		t.chunks = append(t.chunks, make([]byte, 0, min(t.byteCount, chunkBytes)))
	}
	chunk := &t.chunks[len(t.chunks)-1]
	start := len(*chunk)
	*chunk = append(binary.LittleEndian.AppendUint16(append(*chunk, make([]byte, keyLengthField)...), uint16(len(key))), key...)
	t.locations[hash], t.byteCount = location((len(t.chunks)-1)*chunkBytes+start), t.byteCount+keyField+len(key)
	return (*chunk)[start:]
}

// Encode writes:
//
//	byte count uvarint | record...
func (t *Table) Encode(encoder *wire.Encoder) {
	encoder.PutUvarint(uint64(t.byteCount))
	for _, chunk := range t.chunks {
		encoder.PutRaw(chunk)
	}
}

// DecodeTable reads what Table.Encode wrote, and copies it.
func DecodeTable(decoder *wire.Decoder) *Table {
	table := NewTable()
	for records := decoder.ReadBytes(); len(records) > 0; {
		if record, _ := cutRecord(records); record == nil {
			decoder.Failf("the key versions end with a partial record of %d bytes", len(records))
			break
		}
		key := string(getKey(records))
		existing, hash := table.findRecord(key)
		if existing != nil {
			decoder.Failf("the key %.64q has two versions", key)
			break
		}
		records = records[copy(table.addRecord(key, hash), records):]
	}
	return table
}
