package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// ErrServerBusy is the error of a dial that the server has refused because it has no time for the TLS handshake.
var ErrServerBusy = errors.New("too many TLS handshakes are waiting at the server")

// internalErrorAlert is how crypto/tls sends ErrServerBusy.
const internalErrorAlert tls.AlertError = 80

// Security holds the credentials of an Identity. With the zero value, connections have no TLS.
// The exported fields are immutable.
type Security struct {
	// A member sets both Member and Authenticator.
	Member        *credentials.Member
	Authenticator *auth.Authenticator
	// A client sets Client.
	Client *credentials.Client

	// handshakeTimes has a time.Time for each open *Conn between this member and another.
	handshakeTimes sync.Map
	peerExpiries   peerExpiryTable
}

func (s *Security) getRole() service.Role {
	if s.Member == nil {
		return RoleClient
	}
	return s.Member.Subject().Role
}

// getProtocolName returns the ALPN name with which a dialer announces its role, before any
// expensive step of the handshake. It is a hint, and only the certificate proves the role.
func getProtocolName(role service.Role) string { return "quorlog-" + string(role) }

// dialTLS starts TLS if s has credentials, and returns a client's token.
func (s *Security) dialTLS(conn *Conn) (token string, err error) {
	var config *tls.Config
	switch {
	case s.Member != nil:
		config = s.Member.NewDialConfig()
	case s.Client != nil:
		config, token = s.Client.PrepareDial()
	default:
		return "", nil
	}
	config.NextProtos = []string{getProtocolName(s.getRole())}
	err = conn.startTLS(conn.socket, tls.Client, config)
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return "", errors.New("the server does not use TLS; start it with --credentials, or connect without credentials")
	}
	// crypto/tls exports no type for a received alert.
	if remote, isRemote := errors.AsType[*net.OpError](err); isRemote && remote.Err.Error() == internalErrorAlert.Error() {
		return "", ErrServerBusy
	}
	return token, err
}

// trackMember records a connection whose peer was verified at handshakeTime.
func (s *Security) trackMember(conn *Conn, handshakeTime time.Time) {
	s.peerExpiries.addConnection(conn.peer.Name, conn.peerCertificates[0].NotAfter)
	s.handshakeTimes.Store(conn, handshakeTime)
	context.AfterFunc(conn.ctx, func() {
		s.handshakeTimes.Delete(conn)
		s.peerExpiries.removeConnection(conn.peer.Name)
	})
	// CloseUntrusted misses a handshake that spans the reload.
	if s.Member.GetLoadTime().After(handshakeTime) && !s.Member.IsStillTrusted(conn.peerCertificates, handshakeTime) {
		conn.Abort()
	}
}

// CloseUntrusted ends the connections to members whose CA is no longer trusted. Call it after a reload.
func (s *Security) CloseUntrusted() {
	for key, handshakeTime := range s.handshakeTimes.Range {
		if conn := key.(*Conn); !s.Member.IsStillTrusted(conn.peerCertificates, handshakeTime.(time.Time)) {
			time.AfterFunc(rand.N(UntrustedClosePeriod), conn.Abort)
		}
	}
}

// ListPeersExpiringBefore returns the sorted names of the connected members whose latest certificate expires before limit.
func (s *Security) ListPeersExpiringBefore(limit time.Time) []string {
	return slices.DeleteFunc(s.peerExpiries.listExpiringBefore(limit), func(name string) bool { return name == s.Member.Subject().Name })
}

// Grant returns what the dialing side of an accepted connection may request. It is nil without TLS.
func (c *Conn) Grant() *auth.Grant { return c.grant }
