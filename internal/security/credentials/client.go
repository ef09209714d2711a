package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// ClientSource names a client's CA certificates and token. The zero value selects no TLS.
// Files are read again for each new connection, so they can be replaced while the client runs.
type ClientSource = struct {
	// CAFile is the path of the cluster's ca.pem. CAPEM is its content, as an alternative.
	CAFile, CAPEM string
	// TokenFile is the path of a file that holds the token. Token is its content, as an alternative.
	TokenFile, Token string
}

// NewDirectorySource names the files of a client's directory. For "" it returns the zero value.
func NewDirectorySource(directory string) ClientSource {
	if directory == "" {
		return ClientSource{}
	}
	return ClientSource{CAFile: filepath.Join(directory, CAFileName), TokenFile: filepath.Join(directory, TokenFileName)}
}

// Client supplies the credentials of a client's connections. It is safe for concurrent use.
type Client struct {
	source ClientSource

	mutex              sync.Mutex
	serverCertificates *certificateCache
	token              string
	loadTime           time.Time
}

// LoadClient checks that source is readable. It returns nil for the zero source.
func LoadClient(source ClientSource) (*Client, error) {
	switch {
	case source == ClientSource{}:
		return nil, nil
	case (source.CAFile == "") == (source.CAPEM == ""):
		return nil, errors.New("credentials need exactly one of CAFile and CAPEM, because a token is sent only over TLS")
	case (source.TokenFile == "") == (source.Token == ""):
		return nil, errors.New("credentials need exactly one of TokenFile and Token; create a token with `quorlog token create`")
	}
	client := &Client{source: source}
	return client, client.readSource()
}

// PrepareDial returns a new TLS configuration, and the token to send once it has verified the server.
func (c *Client) PrepareDial() (config *tls.Config, token string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) > clientCacheLifetime {
		_ = c.readSource() // A file that is being replaced is unreadable for a moment, and its last content applies.
	}
	return newDialConfig(c.serverCertificates.verifyServer), c.token
}

func (c *Client) readSource() error {
	c.loadTime = time.Now()
	authorities, err := readAuthorities(c.source)
	if err != nil {
		return err
	}
	token, err := ReadToken(c.source)
	if err != nil {
		return err
	}
	claims, err := auth.ReadClaims(token)
	if err != nil {
		return err
	}
	if c.token = token; c.serverCertificates == nil || !c.serverCertificates.hasSameTrust(authorities, claims.Cluster) {
		c.serverCertificates = newCertificateCache(authorities, claims.Cluster)
	}
	return nil
}

func readAuthorities(s ClientSource) ([]*x509.Certificate, error) {
	if s.CAFile == "" {
		return parsePEM("CAPEM", normalizeText([]byte(s.CAPEM)), CertificateBlock, x509.ParseCertificate)
	}
	return ReadPEMFile(s.CAFile, CertificateBlock, x509.ParseCertificate)
}

// ReadToken returns the current token of s.
func ReadToken(s ClientSource) (string, error) {
	if s.TokenFile == "" {
		return strings.TrimSpace(string(normalizeText([]byte(s.Token)))), nil
	}
	return ReadTokenFile(s.TokenFile)
}
