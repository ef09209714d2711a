package dedup

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"github.com/minio/highwayhash"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ContentDigest distinguishes a resent append from different events under the same request ID. It is a
// HighwayHash with a secret key, because anyone can construct payloads with equal event.ContentHash.
// The key belongs to this process, so a digest must never be stored or sent.
type ContentDigest uint64

var digestKey = func() (key [highwayhash.Size]byte) {
	rand.Read(key[:])
	return key
}()

// GenerateKey returns a random Key.
func GenerateKey() Key {
	var encoded [16]byte
	rand.Read(encoded[:])
	return Key{binary.LittleEndian.Uint64(encoded[:]), binary.LittleEndian.Uint64(encoded[8:])}
}

// ComputeDigest returns the digest of an event.Append.Payload.
func ComputeDigest(payload []byte) ContentDigest {
	return ContentDigest(highwayhash.Sum64(payload, digestKey[:]))
}

// NewOriginal returns the Original of a stored append.
func NewOriginal(stored event.DirectoryEntry, payload []byte) Original {
	return Original{Offset: stored.Offset, EventCount: stored.EventCount, ContentDigest: ComputeDigest(payload)}
}

var (
	decoderPool  = sync.Pool{New: func() any { return new(event.RecordDecoder) }}
	decoderSlots = make(chan struct{}, maxDecodedBatches)
)

// VisitPayloads is event.RecordDecoder.VisitPayloads within maxDecodedBatches. visit must not block.
func VisitPayloads(batch event.Batch, visit func(stored event.DirectoryEntry, payload []byte)) error {
	decoderSlots <- struct{}{}
	defer func() { <-decoderSlots }()
	decoder := decoderPool.Get().(*event.RecordDecoder)
	defer decoderPool.Put(decoder)
	return decoder.VisitPayloads(batch, visit)
}
