package uplink

import (
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/wire"
)

// The frames of transport.ChannelRelay, whose handshake has the version:
//
//	to the relay    ping     time u64
//	                request  as on transport.ChannelUplink, and only with forward.KindAppend
//	from the relay  pong     the ping's time u64 | has route bool
//	                reply    as on transport.ChannelUplink
const (
	kindRelayPing transport.Kind = iota + 32
	kindPong
)

func encodeRelayPing(encoder *wire.Encoder, pingTime clock.Instant) {
	encoder.PutUint64(uint64(pingTime))
}

func decodeRelayPing(payload []byte) (clock.Instant, error) {
	decoder := wire.NewDecoder(payload)
	pingTime := clock.Instant(decoder.ReadUint64())
	return pingTime, decoder.Finish()
}

func encodePong(encoder *wire.Encoder, pong forward.Pong) {
	encodeRelayPing(encoder, pong.PingTime)
	encoder.PutBool(pong.HasRoute)
}

func decodePong(payload []byte) (forward.Pong, error) {
	decoder := wire.NewDecoder(payload)
	pong := forward.Pong{PingTime: clock.Instant(decoder.ReadUint64()), HasRoute: decoder.ReadBool()}
	return pong, decoder.Finish()
}
