package logstate

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

// Encode returns a snapshot, which is the same on all voters for one log position, except for its keyversion.Store. It has no checksum.
// Its version is the feature level, so a voter whose binary is too old for that refuses to start.
//
//	version u8 | log position | 256 deletion indexes uvarint | entries | evicted index uvarint |
//	result count uvarint | (nonce u64, verdict u8, index uvarint)... in log order |
//	from level 4: unregistered topics bytes | topic ends... | keyversion.Store, if a topic is versioned
func (m *Machine) Encode() []byte {
	var encoder wire.Encoder
	encoder.PutUint8(uint8(m.featureLevel))
	m.logPosition.Encode(&encoder)
	for _, index := range m.deletionIndexes {
		encoder.PutUvarint(uint64(index))
	}
	encodeEntries(&encoder, m.List(""))
	encoder.PutUvarint(uint64(m.results.evictedIndex))
	encoder.PutUvarint(uint64(len(m.results.nonces)))
	for _, nonce := range m.results.nonces {
		stored := m.results.byNonce[nonce]
		encoder.PutUint64(nonce)
		encoder.PutUint8(uint8(stored.verdict))
		encoder.PutUvarint(uint64(stored.index))
	}
	if m.featureLevel >= wire.FeatureLevel4 {
		encoder.PutBytes(m.unregisteredTopics)
	}
	m.encodeAllTopicEnds(&encoder)
	m.encodeVersions(&encoder)
	return encoder.Buffer
}

// DecodeWithRuns is Decode for a snapshot whose runs of key versions are in source.
func DecodeWithRuns(snapshot []byte, source keyversion.Source) (*Machine, error) {
	machine, err := Decode(snapshot)
	if err == nil {
		machine.versions.SetSource(source)
	}
	return machine, err
}

// Decode reads what Machine.Encode wrote. The result cannot read its runs.
func Decode(snapshot []byte) (*Machine, error) {
	decoder := wire.NewDecoder(snapshot)
	level := wire.FeatureLevel(decoder.ReadUint8())
	if decoder.Err() == nil && !level.IsSupported() {
		return nil, wire.NewFormatError("the replicated state has feature level %d, expected 1 to %d", level, wire.MaxFeatureLevel)
	}
	m := NewMachine(event.DecodeLogPosition(decoder))
	m.featureLevel = level
	for bucket := range m.deletionIndexes {
		m.deletionIndexes[bucket] = event.Index(decoder.ReadUvarint())
	}
	for _, entry := range decodeEntries(decoder) {
		if validateWrite(event.StateWrite{Key: entry.Key, Value: entry.Value}) != nil || m.storeEntry(entry, false) != verdictApplied {
			decoder.Failf("entry %.64q violates the limits", entry.Key)
		}
	}
	m.results.evictedIndex = event.Index(decoder.ReadUvarint())
	for range min(decoder.ReadCount(), maxResults) {
		nonce, decoded := decoder.ReadUint64(), result{verdict: verdict(decoder.ReadUint8()), index: event.Index(decoder.ReadUvarint())}
		if _, isRepeated := m.results.byNonce[nonce]; isRepeated || decoded.verdict >= verdictCount {
			decoder.Failf("the result of nonce %x is repeated or has unknown verdict %d", nonce, decoded.verdict)
		}
		m.results.add(nonce, decoded)
	}
	m.trim = FindTrim(m.entries[TrimKey])
	if level >= wire.FeatureLevel4 {
		m.unregisteredTopics = decodeUnregisteredTopics(decoder)
	}
	m.decodeAllTopicEnds(decoder)
	m.decodeVersions(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return m, nil
}

// encodeEntries writes:
//
//	count uvarint | (key bytes, value bytes, version uvarint)...
func encodeEntries(encoder *wire.Encoder, entries []service.StateEntry) {
	encoder.PutUvarint(uint64(len(entries)))
	for _, entry := range entries {
		encoder.PutString(entry.Key)
		encoder.PutBytes(entry.Value)
		encoder.PutUvarint(uint64(entry.Version))
	}
}

func decodeEntries(decoder *wire.Decoder) (entries []service.StateEntry) {
	for count := decoder.ReadCount(); len(entries) < count && decoder.Err() == nil; {
		entries = append(entries, service.StateEntry{Key: decoder.ReadString(), Value: decoder.ReadBytes(), Version: event.Index(decoder.ReadUvarint())})
	}
	return entries
}
