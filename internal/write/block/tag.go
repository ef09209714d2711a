package block

import (
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"

	"github.com/dchest/siphash"
	"github.com/minio/highwayhash"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// ReceiptKey is a process's random secret. It is sent to the voters, and never to a relay.
type ReceiptKey [32]byte

// Tag proves that a Run came from a voter, and is for exactly the appends that the gateway sent.
type Tag [16]byte

// Fingerprint is a keyed hash of an Entry, so that neither side keeps the payload for a tag.
type Fingerprint [2]uint64

// Authenticator computes the tags of one ReceiptKey with 128-bit SipHash, and with HighwayHash for payloads, on which that is three times as fast. It is immutable.
type Authenticator struct {
	payloadKey       [highwayhash.Size]byte
	entryKey, runKey [2]uint64
}

// NewAuthenticator derives a separate key for each use from key.
func NewAuthenticator(key ReceiptKey) *Authenticator {
	derived := sha512.Sum512(key[:])
	words := wire.NewDecoder(derived[:])
	readKey := func() [2]uint64 { return [2]uint64{words.ReadUint64(), words.ReadUint64()} }
	return &Authenticator{payloadKey: [highwayhash.Size]byte(words.ReadRaw(highwayhash.Size)), entryKey: readKey(), runKey: readKey()}
}

func computeHash(key [2]uint64, message []byte) (hash [2]uint64) {
	hash[0], hash[1] = siphash.Hash128(key[0], key[1], message)
	return hash
}

func appendHash(buffer []byte, hash [2]uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, hash[0]), hash[1])
}

// ComputeFingerprint covers everything that the log stores of entry, and what decides whether it is stored.
func (a *Authenticator) ComputeFingerprint(entry *Entry) Fingerprint {
	request := &entry.Append
	payloadHash := highwayhash.Sum128(request.Payload, a.payloadKey[:])
	message := append(make([]byte, 0, 160), payloadHash[:]...)
	message = binary.AppendUvarint(message, uint64(request.EventCount))
	for _, field := range [...]string{request.RequestID, request.After, request.Writer} {
		message = append(binary.AppendUvarint(message, uint64(len(field))), field...)
	}
	return computeHash(a.entryKey, append(message, request.Conditions...))
}

// NeedsTag reports whether the run states what the log contains. A tag on any other refusal would
// prove nothing, because the relay could send the append again afterwards.
func (r *Run) NeedsTag() bool {
	return r.Outcome == Stored || r.Outcome == Duplicate || r.Outcome == Failed && r.Problem.IsPermanent()
}

// ComputeTag returns the tag of a run that NeedsTag. firstID is that of its first append at the
// gateway, and fingerprints has one element for each append. The chain of hashes starts with the count.
func (a *Authenticator) ComputeTag(run *Run, firstID ID, fingerprints []Fingerprint) Tag {
	var buffer [32]byte
	header := appendHash(append(buffer[:0], byte(run.Outcome)), [2]uint64{uint64(firstID), uint64(run.Offset)})
	hash := computeHash(a.runKey, binary.LittleEndian.AppendUint64(header, uint64(len(fingerprints))))
	if run.Problem != nil {
		hash = computeHash(a.runKey, append(appendHash(nil, hash), run.Problem.Error()...))
	}
	for _, fingerprint := range fingerprints {
		hash = computeHash(a.runKey, appendHash(appendHash(buffer[:0], hash), fingerprint))
	}
	return Tag(appendHash(buffer[:0], hash))
}

// IsAuthentic reports whether the gateway may act on a run from its relay. fingerprints are those of the run's IDs.
func (a *Authenticator) IsAuthentic(run *Run, fingerprints []Fingerprint) bool {
	if !run.NeedsTag() {
		return true
	}
	expected := a.ComputeTag(run, run.FirstID, fingerprints)
	return len(fingerprints) == run.Count && subtle.ConstantTimeCompare(expected[:], run.Tag[:]) == 1
}
