package gossip

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// With credentials, each UDP packet is an envelope:
//
//	version u8 | sender's role u8 | sender's session u64 | counter u64 | receiver's process ID u64 |
//	sender's count of revoked tokens u32 | swim packet bytes |
//	the role's signature of the preceding bytes, absent from gateways |
//	HMAC-SHA-256 of the preceding bytes, first 16 bytes
//
// No clock is compared. The counter stops a replay to the same process, and the process ID stops
// one to another member or to a restarted one.
const (
	envelopeVersion = 1
	// maxEnvelopeBytes is the most that an envelope adds to a packet.
	maxEnvelopeBytes = 32 + 64 + credentials.TagBytes
)

var (
	errInvalidTag      = errors.New("the packet is not authenticated by a gossip key of this member; check the sender's --credentials")
	errDuplicatePacket = errors.New("the packet is a duplicate")
)

// envelopeCodec belongs to one process. It is not safe for concurrent use.
type envelopeCodec struct {
	keys             *credentials.Member
	session, counter uint64
	replays          replayFilter
}

func newEnvelopeCodec(keys *credentials.Member) *envelopeCodec {
	return &envelopeCodec{keys: keys, session: rand.Uint64()}
}

func (c *envelopeCodec) sealPacket(packet swim.Message, revocationCount int) []byte {
	c.counter++
	encoder := wire.Encoder{Buffer: make([]byte, 0, len(packet.Payload)+maxEnvelopeBytes)}
	encoder.PutUint8(envelopeVersion)
	encoder.PutUint8(uint8(slices.Index(service.Roles, c.keys.Subject().Role)))
	encoder.PutUint64(c.session)
	encoder.PutUint64(c.counter)
	encoder.PutUint64(packet.ProcessID)
	encoder.PutUint32(uint32(revocationCount))
	encoder.PutBytes(packet.Payload)
	encoder.PutRaw(c.keys.SignAsRole(encoder.Buffer))
	encoder.PutRaw(c.keys.ComputeTag(encoder.Buffer))
	return encoder.Buffer
}

type openedPacket struct {
	swim.Envelope
	revocationCount int
	payload         []byte
}

// openPacket checks the cheap tag first, so that only members can cause a signature check.
func (c *envelopeCodec) openPacket(sealed []byte) (opened openedPacket, err error) {
	tagged := sealed[:max(0, len(sealed)-credentials.TagBytes)]
	if !c.keys.VerifyTag(tagged, sealed[len(tagged):]) {
		return opened, errInvalidTag
	}
	decoder := wire.NewDecoder(tagged)
	version, roleIndex, session, counter := decoder.ReadUint8(), int(decoder.ReadUint8()), decoder.ReadUint64(), decoder.ReadUint64()
	if version != envelopeVersion || roleIndex >= len(service.Roles) {
		return opened, fmt.Errorf("the envelope has version %d and role %d, expected version %d", version, roleIndex, envelopeVersion)
	}
	opened.Envelope = swim.Envelope{SenderRole: service.Roles[roleIndex], ReceiverProcessID: decoder.ReadUint64()}
	opened.revocationCount, opened.payload = int(decoder.ReadUint32()), decoder.ReadBytes()
	signedLength := len(tagged) - decoder.Len()
	if decoder.Err() != nil || !c.keys.VerifyRole(opened.SenderRole, tagged[:signedLength], tagged[signedLength:]) {
		return opened, fmt.Errorf("the packet does not have the signature of a %s", opened.SenderRole)
	}
	if !c.replays.acceptCounter(senderSession{opened.SenderRole, session}, counter) {
		return opened, errDuplicatePacket
	}
	return opened, nil
}
