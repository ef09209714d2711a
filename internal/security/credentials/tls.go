package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// newNativeConfig returns what both sides of the native port share.
func newNativeConfig() *tls.Config {
	// A resumed session would outlive the certificate that authenticated it.
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}

func newDialConfig(verifyServer func(certificates []*x509.Certificate, now time.Time) error) *tls.Config {
	config := newNativeConfig()
	// P-256 is Go's cheapest key exchange, and the default adds ML-KEM to X25519; see journal/decisions/tls-storm.md.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	// VerifyConnection replaces the default verification, which requires a host name.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return verifyServer(state.PeerCertificates, time.Now())
	}
	return config
}

// NewDialConfig returns the configuration of a connection to another member.
func (m *Member) NewDialConfig() *tls.Config {
	files := m.current.Load()
	config := newDialConfig(files.verifyServer)
	config.Certificates = []tls.Certificate{files.certificate}
	return config
}

// NewMemberAcceptConfig returns the configuration of a connection from another member.
func (m *Member) NewMemberAcceptConfig() *tls.Config {
	files := m.current.Load()
	config := files.clientAcceptConfig.Clone()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return files.verifyCertificates(state.PeerCertificates, x509.ExtKeyUsageClientAuth, time.Now())
	}
	return config
}

// GetClientAcceptConfig returns the configuration of a connection from a client, which has no certificate. It must not be modified.
func (m *Member) GetClientAcceptConfig() *tls.Config { return m.current.Load().clientAcceptConfig }

// IsStillTrusted reports whether a certificate chain that was verified at handshakeTime leads to a current
// CA certificate. Expiry alone does not end a connection.
func (m *Member) IsStillTrusted(certificates []*x509.Certificate, handshakeTime time.Time) bool {
	return m.current.Load().verifyCertificates(certificates, x509.ExtKeyUsageAny, handshakeTime) == nil
}
