package forward

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ReceiptKey is a process's random secret. It is sent to the voters, and never to a relay.
type ReceiptKey [32]byte

// Tag is a truncated HMAC-SHA-256 that proves that an Outcome came from a voter.
type Tag [16]byte

// Origin identifies the attempt for which a relay sends an append.
type Origin struct {
	// Gateway is empty if the append took no relay.
	Gateway string
	Attempt uint64
}

// Authenticator computes the tags of one ReceiptKey. It is not safe for concurrent use.
type Authenticator struct {
	mac     hash.Hash
	encoder wire.Encoder
}

// NewAuthenticator returns the Authenticator of key.
func NewAuthenticator(key ReceiptKey) *Authenticator {
	return &Authenticator{mac: hmac.New(sha256.New, key[:])}
}

// needsTag reports whether o states what the log contains. A tag on any other refusal would prove
// nothing, because the relay could send the append again afterwards.
func (o Outcome) needsTag() bool {
	return o.Problem == nil || o.Problem.Code == problem.RequestIDConflict
}

// ComputeTag returns the zero Tag unless outcome is a receipt or a conflict. The input of the MAC is:
//
//	attempt u64 | conflict bool | receipt | request ID bytes | after bytes | event count uvarint | payload
//
// It has the payload itself, because a relay could find a collision of event.ContentHash.
func (a *Authenticator) ComputeTag(attempt uint64, request event.Append, outcome Outcome) Tag {
	if !outcome.needsTag() {
		return Tag{}
	}
	encoder := &a.encoder
	encoder.Buffer = encoder.Buffer[:0]
	encoder.PutUint64(attempt)
	encoder.PutBool(outcome.Problem != nil)
	outcome.Receipt.Encode(encoder)
	encoder.PutString(request.RequestID)
	encoder.PutString(request.After)
	encoder.PutUvarint(uint64(request.EventCount))
	a.mac.Reset()
	a.mac.Write(encoder.Buffer)
	a.mac.Write(request.Payload)
	encoder.Buffer = a.mac.Sum(encoder.Buffer[:0])
	return Tag(encoder.Buffer)
}

func (a *Authenticator) isAuthentic(attempt uint64, request event.Append, outcome Outcome) bool {
	expected := a.ComputeTag(attempt, request, outcome)
	return hmac.Equal(expected[:], outcome.Tag[:])
}
