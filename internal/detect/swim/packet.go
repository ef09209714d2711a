package swim

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// MaxPacketBytes bounds a UDP payload, so that an ordinary network never fragments it,
	// even with the 112 bytes that authentication adds.
	MaxPacketBytes = 1287
	packetVersion  = 1
	checksumBytes  = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type packetKind uint8

const (
	// kindGossip only carries records. It is never answered.
	kindGossip packetKind = iota
	// kindHeartbeat has the sender's clock as its sequence.
	kindHeartbeat
	kindPing
	// kindIndirectPing asks the receiver to ping target and to relay the result.
	kindIndirectPing
	// kindAck states that target answered the ping with this sequence.
	kindAck
	// kindNack states that the relay got an indirect ping and no answer from target.
	kindNack
	// kindSuspicionReport asks the receiver to probe target and to become an independent accuser.
	kindSuspicionReport
	// kindBacklogHeartbeat is the heartbeat of a sender that may have unread packets.
	kindBacklogHeartbeat
	// kindPauseHeartbeat is the heartbeat of a sender that is starved, or has just skipped one because of a pause.
	kindPauseHeartbeat
	// kindGrace has the rest of the grace period of target, in nanoseconds, as its sequence.
	kindGrace
	// kindReports has reports in place of records.
	kindReports
	// kindFullProbeResult has a bitmap in place of records, and its member list's digest as its sequence.
	kindFullProbeResult
	// kindGraceFilter answers a ping for graceQueryTarget, with its sequence, and has a graceFilter in place of records.
	kindGraceFilter
	packetKindCount
)

// A packet:
//
//	CRC-32C of the rest u32 | version u8 | cluster ID 16 bytes | kind u8 | sequence uvarint |
//	view digest u64 | target name | sender's record | record...
type packet struct {
	clusterID event.ClusterID
	kind      packetKind
	sequence  uint64
	digest    uint64
	target    string
	sender    record
	records   []record
	reports   []report
	bitmap    []byte
}

func (p *packet) encode() []byte {
	const typicalRecordBytes = 96
	encoder := wire.Encoder{Buffer: make([]byte, checksumBytes, typicalRecordBytes*(2+len(p.records)))}
	encoder.PutUint8(packetVersion)
	p.clusterID.Encode(&encoder)
	encoder.PutUint8(uint8(p.kind))
	encoder.PutUvarint(p.sequence)
	encoder.PutUint64(p.digest)
	encoder.PutString(p.target)
	p.sender.encode(&encoder)
	for i := range p.records {
		p.records[i].encode(&encoder)
	}
	for i := range p.reports {
		p.reports[i].encode(&encoder)
	}
	encoder.PutRaw(p.bitmap)
	binary.LittleEndian.PutUint32(encoder.Buffer, crc32.Checksum(encoder.Buffer[checksumBytes:], castagnoliTable))
	return encoder.Buffer
}

func decodePacket(payload []byte) (packet, error) {
	decoder := wire.NewDecoder(payload)
	if len(payload) > MaxPacketBytes {
		decoder.Failf("packet exceeds the limit of %d bytes", MaxPacketBytes)
	}
	if checksum := decoder.ReadUint32(); decoder.Err() == nil && checksum != crc32.Checksum(payload[checksumBytes:], castagnoliTable) {
		decoder.Failf("packet checksum mismatch")
	}
	if version := decoder.ReadUint8(); version != packetVersion {
		decoder.Failf("packet version is %d, expected %d", version, packetVersion)
	}
	p := packet{
		clusterID: event.DecodeClusterID(decoder),
		kind:      packetKind(decodeEnum(decoder, "packet kind", int(packetKindCount))),
		sequence:  decoder.ReadUvarint(),
		digest:    decoder.ReadUint64(),
		target:    decoder.ReadString(),
		sender:    decodeRecord(decoder),
	}
	switch p.kind {
	case kindReports:
		p.reports = decodeReports(decoder)
	case kindFullProbeResult, kindGraceFilter:
		p.bitmap = decoder.ReadRaw(decoder.Len())
	default:
		p.records = decodeRecords(decoder)
	}
	if len(p.target) > maxNameBytes {
		decoder.Failf("target has %d bytes and the limit is %d", len(p.target), maxNameBytes)
	}
	return p, decoder.Finish()
}
