package uplink

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// The frames of transport.ChannelRelay, whose handshake has the version:
//
//	to the relay    ping     time u64
//	                block    as on transport.ChannelUplink
//	from the relay  pong     the ping's time u64 | has route bool |
//	                         if the relay has a leader: leader hash u64
//	                block reply  as on transport.ChannelUplink
//
// A relay answers the pings of a gateway of wire version 3 without a route, so that gateway sends it nothing else.
const (
	kindRelayPing transport.Kind = iota + 32
	kindPong
)

func encodeInstant(encoder *wire.Encoder, instant clock.Instant) {
	encoder.PutUint64(uint64(instant))
}

func decodeInstant(payload []byte) (clock.Instant, error) {
	decoder := wire.NewDecoder(payload)
	instant := clock.Instant(decoder.ReadUint64())
	return instant, decoder.Finish()
}

type relayPong struct {
	forward.Pong
	// leaderHash is from getLeaderHashLocked. It is not encoded if it is 0.
	leaderHash uint64
}

func encodePong(encoder *wire.Encoder, pong relayPong) {
	encodeInstant(encoder, pong.PingTime)
	encoder.PutBool(pong.HasRoute)
	if pong.leaderHash != 0 {
		encoder.PutUint64(pong.leaderHash)
	}
}

func decodePong(payload []byte) (relayPong, error) {
	decoder := wire.NewDecoder(payload)
	pong := relayPong{Pong: forward.Pong{PingTime: clock.Instant(decoder.ReadUint64()), HasRoute: decoder.ReadBool()}}
	if decoder.Len() > 0 {
		pong.leaderHash = decoder.ReadUint64()
	}
	return pong, decoder.Finish()
}
