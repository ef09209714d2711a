package credentials

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// certificateCache is a client's verifier. It remembers the valid certificate chains of servers, which
// saves a signature check on each further connection to one. Every handshake still proves that the
// server has the certificate's key. It is safe for concurrent use.
type certificateCache struct {
	verifier    verifier
	authorities []*x509.Certificate

	mutex sync.Mutex
	// expiryTimes maps the SHA-256 of a valid certificate chain to the first expiry among it and authorities.
	expiryTimes map[[sha256.Size]byte]time.Time
}

func newCertificateCache(authorities []*x509.Certificate, cluster string) *certificateCache {
	return &certificateCache{
		verifier:    verifier{roots: newCertificatePool(authorities), cluster: cluster},
		authorities: authorities, expiryTimes: map[[sha256.Size]byte]time.Time{},
	}
}

// hasSameTrust reports whether newCertificateCache had these arguments.
func (c *certificateCache) hasSameTrust(authorities []*x509.Certificate, cluster string) bool {
	return c.verifier.cluster == cluster && slices.EqualFunc(c.authorities, authorities, (*x509.Certificate).Equal)
}

func (c *certificateCache) verifyServer(certificates []*x509.Certificate, now time.Time) error {
	hash := sha256.New()
	for _, certificate := range certificates {
		hash.Write(certificate.Raw)
	}
	key := [sha256.Size]byte(hash.Sum(nil))
	c.mutex.Lock()
	expiryTime := c.expiryTimes[key]
	c.mutex.Unlock()
	if now.Before(expiryTime) {
		return nil
	}
	if err := c.verifier.verifyServer(certificates, now); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.expiryTimes) >= maxCachedCertificates {
		clear(c.expiryTimes)
	}
	compareExpiry := func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
	c.expiryTimes[key] = slices.MinFunc(slices.Concat(certificates, c.authorities), compareExpiry).NotAfter
	return nil
}
