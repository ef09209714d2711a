package dedup

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// The versions cover the manifest and the run files. Open refuses any other. An index gets archivedFormatVersion once its
	// cluster has a checkpoint or a trim. Those need feature level 4, so no voter that copies the index runs an earlier release.
	formatVersion         = 3
	archivedFormatVersion = 4
	// maxStoredCount keeps arithmetic on decoded counts from overflowing.
	maxStoredCount = 1 << 48
)

// manifest names the runs that together hold every request ID of the log that ends at log position.
// It is the payload of a checksummed file, of which version 3 lacks the parts in brackets:
//
//	version u32 | key 2 x u64 | log position | run count uvarint | runs | [archived key 2 x u64 | local start uvarint | archived runs]
//	run: number uvarint | salt u64 | shard u8 | entry count uvarint | entry pages uvarint | bound pages uvarint | [start uvarint | end uvarint]
type manifest struct {
	key         Key
	logPosition event.LogPosition
	runs        []runDescriptor
	// hasOffsetRanges selects archivedFormatVersion.
	hasOffsetRanges bool
	archived        archivedTier
}

func (m manifest) encode() []byte {
	var encoder wire.Encoder
	if m.hasOffsetRanges {
		encoder.PutUint32(archivedFormatVersion)
	} else {
		encoder.PutUint32(formatVersion)
	}
	m.key.encode(&encoder)
	m.logPosition.Encode(&encoder)
	encoder.PutUvarint(uint64(len(m.runs)))
	for _, descriptor := range m.runs {
		encoder.PutUvarint(descriptor.number)
		encoder.PutUint64(descriptor.salt)
		encoder.PutUint8(uint8(descriptor.shard))
		encoder.PutUvarint(uint64(descriptor.entryCount))
		encoder.PutUvarint(uint64(descriptor.entryPageCount))
		encoder.PutUvarint(uint64(descriptor.boundPageCount))
		if m.hasOffsetRanges {
			encoder.PutUvarint(uint64(descriptor.startOffset))
			encoder.PutUvarint(uint64(descriptor.endOffset))
		}
	}
	if m.hasOffsetRanges {
		m.archived.key.encode(&encoder)
		encoder.PutUvarint(uint64(m.archived.localStart))
		encodeArchivedRuns(&encoder, m.archived.runs)
	}
	return encoder.Buffer
}

func decodeManifest(encoded []byte) (manifest, error) {
	decoder := wire.NewDecoder(encoded)
	version := decoder.ReadUint32()
	if version != formatVersion {
		decoder.CheckVersion("request ID index", version, archivedFormatVersion)
	}
	decoded := manifest{key: decodeKey(decoder), logPosition: event.DecodeLogPosition(decoder), hasOffsetRanges: version == archivedFormatVersion}
	for range decoder.ReadCount() {
		descriptor := runDescriptor{
			number:         decoder.ReadUvarint(),
			salt:           decoder.ReadUint64(),
			shard:          decodeShard(decoder),
			entryCount:     decodePositiveCount(decoder),
			entryPageCount: decodePositiveCount(decoder),
			boundPageCount: decodePositiveCount(decoder),
			endOffset:      decoded.logPosition.EndOffset,
		}
		if decoded.hasOffsetRanges {
			descriptor.startOffset, descriptor.endOffset = event.Offset(decoder.ReadUvarint()), event.Offset(decoder.ReadUvarint())
		}
		decoded.runs = append(decoded.runs, descriptor)
	}
	if decoded.hasOffsetRanges {
		decoded.archived = archivedTier{key: decodeKey(decoder), localStart: event.Offset(decoder.ReadUvarint()), runs: decodeArchivedRuns(decoder)}
	}
	return decoded, decoder.Finish()
}

func (k Key) encode(encoder *wire.Encoder) {
	encoder.PutUint64(k[0])
	encoder.PutUint64(k[1])
}

func decodeKey(decoder *wire.Decoder) Key { return Key{decoder.ReadUint64(), decoder.ReadUint64()} }

func decodeShard(decoder *wire.Decoder) shard {
	decoded := shard(decoder.ReadUint8())
	if decoded > shardCount {
		decoder.Failf("shard is %d, expected at most %d", decoded, shardCount)
	}
	return decoded
}

func decodePositiveCount(decoder *wire.Decoder) int {
	count := decoder.ReadUvarint()
	if count == 0 || count > maxStoredCount {
		decoder.Failf("count is %d, expected 1 to %d", count, maxStoredCount)
	}
	return int(count)
}
