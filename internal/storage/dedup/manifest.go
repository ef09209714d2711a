package dedup

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// formatVersion covers the manifest and the run files. Open refuses another version.
	formatVersion = 3
	// maxStoredCount keeps arithmetic on decoded counts from overflowing.
	maxStoredCount = 1 << 48
)

// manifest names the runs that together hold every request ID of the log that ends at log position.
// It is the payload of a checksummed file:
//
//	version u32 | key 2 x u64 | log position | run count uvarint | runs
//	run: number uvarint | salt u64 | shard u8 | entry count uvarint | entry pages uvarint | bound pages uvarint
type manifest struct {
	key         Key
	logPosition event.LogPosition
	runs        []runDescriptor
}

func (m manifest) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUint32(formatVersion)
	encoder.PutUint64(m.key[0])
	encoder.PutUint64(m.key[1])
	m.logPosition.Encode(&encoder)
	encoder.PutUvarint(uint64(len(m.runs)))
	for _, descriptor := range m.runs {
		encoder.PutUvarint(descriptor.number)
		encoder.PutUint64(descriptor.salt)
		encoder.PutUint8(uint8(descriptor.shard))
		encoder.PutUvarint(uint64(descriptor.entryCount))
		encoder.PutUvarint(uint64(descriptor.entryPageCount))
		encoder.PutUvarint(uint64(descriptor.boundPageCount))
	}
	return encoder.Buffer
}

func decodeManifest(encoded []byte) (manifest, error) {
	decoder := wire.NewDecoder(encoded)
	decoder.CheckVersion("request ID index", decoder.ReadUint32(), formatVersion)
	decoded := manifest{key: Key{decoder.ReadUint64(), decoder.ReadUint64()}, logPosition: event.DecodeLogPosition(decoder)}
	for range decoder.ReadCount() {
		decoded.runs = append(decoded.runs, runDescriptor{
			number:         decoder.ReadUvarint(),
			salt:           decoder.ReadUint64(),
			shard:          shard(decoder.ReadUint8()),
			entryCount:     decodePositiveCount(decoder),
			entryPageCount: decodePositiveCount(decoder),
			boundPageCount: decodePositiveCount(decoder),
		})
		if last := decoded.runs[len(decoded.runs)-1]; last.shard > shardCount {
			decoder.Failf("shard is %d, expected at most %d", last.shard, shardCount)
		}
	}
	return decoded, decoder.Finish()
}

func decodePositiveCount(decoder *wire.Decoder) int {
	count := decoder.ReadUvarint()
	if count == 0 || count > maxStoredCount {
		decoder.Failf("count is %d, expected 1 to %d", count, maxStoredCount)
	}
	return int(count)
}
