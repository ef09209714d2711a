package transport

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/wire"
)

// Each side's first frame has kind 0 and this payload:
//
//	"QLOG\n" | protocol version u8 | channel u8 | cluster ID 16 bytes | name bytes | token bytes |
//	code and detail, only if the accepting side rejects the connection
//
// With credentials, a TLS handshake precedes it.
// The dialing side sends first. The version covers the messages of every channel. The newline
// makes an HTTP server that was dialed by mistake answer at once; it would otherwise wait for one.
const (
	helloKind       Kind = 0
	helloMagic           = "QLOG\n"
	protocolVersion      = 1
	maxHelloBytes        = 512 + auth.MaxTokenBytes
)

// Hello is one side's handshake.
type Hello struct {
	Channel Channel
	// ClusterID is zero if that side did not know it when the connection opened.
	ClusterID event.ClusterID
	// Name is empty for clients.
	Name string
	// Role comes from the peer's certificate, and is RoleClient without one. It is empty without TLS.
	Role service.Role
}

// helloMessage is a Hello with the fields that a connection does not keep.
type helloMessage struct {
	Hello
	token     string
	rejection *problem.Error
}

func (h helloMessage) encode() []byte {
	encoder := wire.Encoder{Buffer: []byte(helloMagic)}
	encoder.PutUint8(protocolVersion)
	encoder.PutUint8(uint8(h.Channel))
	h.ClusterID.Encode(&encoder)
	encoder.PutString(h.Name)
	encoder.PutString(h.token)
	if h.rejection != nil {
		h.rejection.Encode(&encoder)
	}
	return encoder.Buffer
}

func decodeHello(frame Frame) (hello helloMessage, err error) {
	decoder := wire.NewDecoder(frame.Payload)
	if frame.Kind != helloKind || string(decoder.ReadRaw(len(helloMagic))) != helloMagic {
		return hello, errors.New("the first frame is not a quorlog handshake")
	}
	if version := decoder.ReadUint8(); version != protocolVersion {
		return hello, fmt.Errorf("the peer has protocol version %d, expected %d", version, protocolVersion)
	}
	hello.Hello = Hello{Channel: Channel(decoder.ReadUint8()), ClusterID: event.DecodeClusterID(decoder), Name: decoder.ReadString()}
	if hello.token = decoder.ReadString(); decoder.Len() > 0 {
		hello.rejection = problem.Decode(decoder)
	}
	return hello, decoder.Finish()
}

func (c *Conn) sendHello(identity *Identity, channel Channel, token string) error {
	return c.Send(helloKind, helloMessage{Hello: Hello{Channel: channel, ClusterID: identity.ClusterID(), Name: identity.Name}, token: token}.encode())
}

func (c *Conn) receiveHello(identity *Identity) (token string, err error) {
	frame, err := c.Receive()
	if errors.Is(err, ErrMalformedFrame) {
		return "", fmt.Errorf("the peer does not use the native protocol; check that the port is not an HTTP port: %w", err)
	}
	if err != nil {
		return "", err
	}
	hello, err := decodeHello(frame)
	if err != nil {
		return "", err
	}
	if hello.rejection != nil {
		return "", hello.rejection
	}
	c.peer, c.receiver.payloadLimit = hello.Hello, MaxPayloadBytes
	if c.tls != nil {
		err = c.identifyPeer()
	}
	return hello.token, cmp.Or(err, identity.CheckClusterID(c.peer.ClusterID))
}
