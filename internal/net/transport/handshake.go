package transport

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Each side's first frame has kind 0 and this payload, in every wire version:
//
//	"QLOG\n" | minimum version u8 | channel u8 | cluster ID 16 bytes | name bytes | token bytes |
//	code and detail, only if the accepting side rejects the connection
//
// With credentials, a TLS handshake precedes it. The dialing side sends first. The newline makes
// an HTTP server that was dialed by mistake answer at once; it would otherwise wait for one.
//
// Version 1 has no field for a maximum version, and reads any added field as a rejection. The
// maximum therefore replaces a field that version 1 ignores: the name in the hello of a client
// that uses TLS, and the token in every other hello. That field then holds an extension:
//
//	0x00 | maximum version u8 | bytes that a later version may define
//
// Without an extension, the maximum equals the minimum. Both sides use the highest common version.
const (
	helloKind       Kind = 0
	helloMagic           = "QLOG\n"
	extensionPrefix      = "\x00"
	maxHelloBytes        = 512 + auth.MaxTokenBytes
)

// retiredMemberRemedy is the upgrade step for a member of a release before wire.OldestVersion.
const retiredMemberRemedy = "upgrade members of v0.1.0 or v0.2.0 to v0.3.0 first, or stop all members and start them with the new release (docs/upgrades.md)"

// ErrVersionMismatch reports that two processes have no wire version in common.
var ErrVersionMismatch = errors.New("no common wire version")

// versionMismatchError is ErrVersionMismatch with both ranges.
type versionMismatchError struct {
	own, peer wire.VersionRange
}

func (e *versionMismatchError) Unwrap() error { return ErrVersionMismatch }

func (e *versionMismatchError) Error() string {
	older := "the peer"
	if e.own.Max < e.peer.Max {
		older = "this process"
	}
	remedy := "upgrade " + older
	if e.peer.Max < wire.OldestVersion {
		remedy = retiredMemberRemedy
	}
	return fmt.Sprintf("%v: the peer supports %s and this process supports %s; %s", ErrVersionMismatch, e.peer, e.own, remedy)
}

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
	versions wire.VersionRange
	// isTLSClient selects the name field for the extension. Otherwise token is not sent.
	isTLSClient bool
	token       string
	rejection   *problem.Error
}

func (h helloMessage) encode() []byte {
	name, token := h.Name, h.token
	if h.versions.Max > h.versions.Min {
		if extension := extensionPrefix + string([]byte{byte(h.versions.Max)}); h.isTLSClient {
			name = extension
		} else {
			token = extension
		}
	}
	encoder := wire.Encoder{Buffer: []byte(helloMagic)}
	encoder.PutUint8(uint8(h.versions.Min))
	encoder.PutUint8(uint8(h.Channel))
	h.ClusterID.Encode(&encoder)
	encoder.PutString(name)
	encoder.PutString(token)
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
	minVersion := wire.Version(decoder.ReadUint8())
	hello.versions = wire.VersionRange{Min: minVersion, Max: minVersion}
	hello.Hello = Hello{Channel: Channel(decoder.ReadUint8()), ClusterID: event.DecodeClusterID(decoder), Name: decoder.ReadString()}
	if hello.token = decoder.ReadString(); decoder.Len() > 0 {
		hello.rejection = problem.Decode(decoder)
	}
	field := &hello.token
	if hello.isTLSClient = strings.HasPrefix(hello.Name, extensionPrefix); hello.isTLSClient {
		field = &hello.Name
	}
	if extension, exists := strings.CutPrefix(*field, extensionPrefix); exists {
		if extension == "" || wire.Version(extension[0]) <= minVersion {
			decoder.Failf("the handshake's extension has no version above the minimum version %d", minVersion)
		} else {
			hello.versions.Max, *field = wire.Version(extension[0]), ""
		}
	}
	return hello, decoder.Finish()
}

func (c *Conn) sendHello(identity *Identity, channel Channel, token string) error {
	hello := Hello{Channel: channel, Name: identity.Name}
	if !c.acceptsAnyCluster {
		hello.ClusterID = identity.ClusterID()
	}
	return c.Send(helloKind, helloMessage{
		Hello:    hello,
		versions: identity.getVersions(channel), isTLSClient: identity.Member == nil && identity.Client != nil, token: token,
	}.encode())
}

// sendRejection uses version 1, so that every release can decode the reason.
func (c *Conn) sendRejection(rejection *problem.Error) {
	hello := helloMessage{versions: wire.VersionRange{Min: 1, Max: 1}, rejection: rejection}
	_ = c.Send(helloKind, hello.encode()) // The connection ends in either case.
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
	c.peer, c.receiver.payloadLimit = hello.Hello, hello.Channel.getMaxPayloadBytes()
	if c.tls != nil {
		err = c.identifyPeer()
	}
	if !c.acceptsAnyCluster {
		err = cmp.Or(err, identity.CheckClusterID(c.peer.ClusterID))
	}
	if err != nil {
		return "", err
	}
	if err = identity.negotiateVersion(c, hello.versions); err == nil && c.peer.Name != "" && identity.ObserveMemberConn != nil {
		identity.ObserveMemberConn(c)
	}
	return hello.token, err
}
