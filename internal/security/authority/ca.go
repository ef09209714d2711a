package authority

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// CA is a certificate authority, in DER.
type CA struct {
	// Certificates has the issuing certificate first, and then any of its issuers. Members trust all.
	Certificates [][]byte `json:"certificates"`
	// Key is nil if the CA signs elsewhere.
	Key []byte `json:"key"`
	// Generation is in the certificates that this CA issues.
	Generation credentials.Generation `json:"generation,omitempty"`
}

// ReadCA reads an operator's own CA. keyPath may be empty.
func ReadCA(certificatePath, keyPath string) (*CA, error) {
	certificates, err := credentials.ReadPEMFile(certificatePath, credentials.CertificateBlock, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	ca, err := buildCA(certificatePath, certificates)
	if err != nil || keyPath == "" {
		return ca, err
	}
	pair, _, err := credentials.ReadKeyPair(certificatePath, keyPath)
	if err == nil {
		ca.Key, err = x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	}
	return ca, err
}

// ReadRenewedCA reads the argument of ReplaceCACertificates. It omits an expired CA certificate if another with its subject and key expires later.
func ReadRenewedCA(certificatePath string) (*CA, error) {
	certificates, err := credentials.ReadPEMFile(certificatePath, credentials.CertificateBlock, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	return buildCA(certificatePath, slices.DeleteFunc(slices.Clone(certificates), func(previous *x509.Certificate) bool {
		return previous.IsCA && time.Now().After(previous.NotAfter) && slices.ContainsFunc(certificates, func(other *x509.Certificate) bool {
			return haveSameSubjectAndKey(previous, other) && other.NotAfter.After(previous.NotAfter)
		})
	}))
}

// buildCA returns a CA without a key. certificatePath is the source of certificates, for the error message.
func buildCA(certificatePath string, certificates []*x509.Certificate) (*CA, error) {
	ca := &CA{}
	for _, certificate := range certificates {
		if !certificate.IsCA || time.Now().After(certificate.NotAfter) {
			return nil, fmt.Errorf("%s has the certificate %q, which has expired or is not a CA certificate", certificatePath, certificate.Subject.CommonName)
		}
		ca.Certificates = append(ca.Certificates, certificate.Raw)
	}
	return ca, nil
}

func haveSameSubjectAndKey(first, second *x509.Certificate) bool {
	return bytes.Equal(first.RawSubject, second.RawSubject) && bytes.Equal(first.RawSubjectPublicKeyInfo, second.RawSubjectPublicKeyInfo)
}

// ReplaceCACertificates replaces each trusted CA certificate with the one in renewed that has its subject and key.
// It refuses any other, which could make former certificates valid again. IssueCredentials saves the result.
func (a *Authority) ReplaceCACertificates(renewed *CA) error {
	replacements, err := x509.ParseCertificates(slices.Concat(renewed.Certificates...))
	if err != nil {
		return err
	}
	// Of several with one subject and key, the one that expires last is installed last.
	slices.SortStableFunc(replacements, func(first, second *x509.Certificate) int { return first.NotAfter.Compare(second.NotAfter) })
	for _, replacement := range replacements {
		if time.Now().Before(replacement.NotBefore) {
			return fmt.Errorf("--ca-cert has the certificate %q, which members reject before %s; repeat the command then", replacement.Subject.CommonName, replacement.NotBefore.Format(time.RFC3339))
		}
		isTrusted := false
		for _, ca := range a.state.CAs {
			for index, previousEncoded := range ca.Certificates {
				previous, err := x509.ParseCertificate(previousEncoded)
				if err != nil {
					return err
				}
				if haveSameSubjectAndKey(previous, replacement) {
					ca.Certificates[index], isTrusted = replacement.Raw, true
					a.recordCertificate(previousEncoded)
				}
			}
		}
		if !isTrusted {
			return fmt.Errorf("--ca-cert has the certificate %q, and none in %s has its subject and key; remove it from the file, or change the CA with `quorlog credentials rotate`",
				replacement.Subject.CommonName, credentials.CAFileName)
		}
	}
	return nil
}

// generateKey uses P-256, because browsers and Kafka clients do not all accept Ed25519 certificates.
func generateKey() (key *ecdsa.PrivateKey, encoded []byte, err error) {
	if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err == nil {
		encoded, err = x509.MarshalPKCS8PrivateKey(key)
	}
	return key, encoded, err
}

// addCA appends ca, or a generated one if ca is nil.
func (a *Authority) addCA(ca *CA) error {
	if ca != nil {
		a.state.CAs = append(a.state.CAs, *ca)
		return nil
	}
	key, encodedKey, err := generateKey()
	if err != nil {
		return err
	}
	template := newTemplate(fmt.Sprintf("quorlog %s CA %s", a.state.Cluster, auth.ComputeKeyID(generateSecret())), caValidity)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	a.state.CAs = append(a.state.CAs, CA{Certificates: [][]byte{certificate}, Key: encodedKey})
	return err
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotBefore: now.Add(-clockSkewTolerance), NotAfter: now.Add(validity), BasicConstraintsValid: true}
}

func (ca CA) signCertificate(template *x509.Certificate, publicKey *ecdsa.PublicKey) ([]byte, error) {
	issuer, err := x509.ParseCertificate(ca.Certificates[0])
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(ca.Key)
	if err != nil {
		return nil, err
	}
	return x509.CreateCertificate(rand.Reader, template, issuer, publicKey, key)
}
