package kafkastate

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Membership is one generation of a group.
type Membership struct {
	Generation int32
	// Protocol is the name of the assignment protocol that the generation uses.
	Protocol string
	// Members starts with the one that computes the assignments.
	Members []Member
}

// Member is a consumer as it last joined, with its assignment.
type Member struct {
	ID string
	// InstanceID is nil unless the member is static.
	InstanceID                       *string
	ClientID, ClientHost, TokenName  string
	SessionTimeout, RebalanceTimeout time.Duration
	// Protocols is in the member's order of preference.
	Protocols  []Protocol
	Assignment []byte
}

// Protocol is an assignment protocol that a member supports.
type Protocol struct {
	Name         string
	Subscription []byte
}

// The members of a group name the same topics, so a membership usually compresses to little more than one member.
// Neither constructor fails with these options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(membershipWindowBytes), zstd.WithLowerEncoderMem(true))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxMembershipBytes))
		return decompressor
	})
)

// encode returns one zstd frame of:
//
//	generation uvarint | protocol bytes | member count uvarint | member...
//
//	member: ID bytes | is static bool | [instance ID bytes] | client ID bytes | client host bytes | token name bytes |
//	        session timeout in milliseconds uvarint | rebalance timeout in milliseconds uvarint |
//	        protocol count uvarint | (name bytes | subscription bytes)... | assignment bytes
func (m Membership) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUvarint(uint64(m.Generation))
	encoder.PutString(m.Protocol)
	encoder.PutUvarint(uint64(len(m.Members)))
	for _, member := range m.Members {
		encoder.PutString(member.ID)
		if encoder.PutBool(member.InstanceID != nil); member.InstanceID != nil {
			encoder.PutString(*member.InstanceID)
		}
		encoder.PutString(member.ClientID)
		encoder.PutString(member.ClientHost)
		encoder.PutString(member.TokenName)
		encoder.PutUvarint(uint64(member.SessionTimeout.Milliseconds()))
		encoder.PutUvarint(uint64(member.RebalanceTimeout.Milliseconds()))
		encoder.PutUvarint(uint64(len(member.Protocols)))
		for _, protocol := range member.Protocols {
			encoder.PutString(protocol.Name)
			encoder.PutBytes(protocol.Subscription)
		}
		encoder.PutBytes(member.Assignment)
	}
	return getCompressor().EncodeAll(encoder.Buffer, nil)
}

func decodeMembership(attachment []byte) (Membership, error) {
	encoded, err := getDecompressor().DecodeAll(attachment, nil)
	if err != nil {
		return Membership{}, fmt.Errorf("decompress a Kafka group's members: %w", err)
	}
	decoder := wire.NewDecoder(encoded)
	generation := decoder.ReadUvarint()
	if generation > math.MaxInt32 {
		decoder.Failf("a Kafka group has generation %d, expected at most %d", generation, math.MaxInt32)
	}
	decoded := Membership{Generation: int32(generation), Protocol: decoder.ReadString()}
	for count := decoder.ReadCount(); len(decoded.Members) < count && decoder.Err() == nil; {
		decoded.Members = append(decoded.Members, decodeMember(decoder))
	}
	return decoded, decoder.Finish()
}

// decodeMember copies the bytes, so that one member does not retain those of all others.
func decodeMember(decoder *wire.Decoder) Member {
	member := Member{ID: decoder.ReadString()}
	if decoder.ReadBool() {
		member.InstanceID = new(decoder.ReadString())
	}
	member.ClientID, member.ClientHost, member.TokenName = decoder.ReadString(), decoder.ReadString(), decoder.ReadString()
	member.SessionTimeout, member.RebalanceTimeout = readTimeout(decoder), readTimeout(decoder)
	for count := decoder.ReadCount(); len(member.Protocols) < count && decoder.Err() == nil; {
		member.Protocols = append(member.Protocols, Protocol{Name: decoder.ReadString(), Subscription: bytes.Clone(decoder.ReadBytes())})
	}
	member.Assignment = bytes.Clone(decoder.ReadBytes())
	return member
}
