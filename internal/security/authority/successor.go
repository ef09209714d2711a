package authority

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// checkSuccessor returns an error if a certificate of the current or a former CA could be valid under successor,
// which may be nil. Every certificate of a CA is a trust anchor, and a peer may send any intermediate.
func (a *Authority) checkSuccessor(successor *CA) error {
	recordError := a.recordIntermediates(a.state.Members)
	if successor == nil {
		return nil // A generated CA has signed nothing.
	}
	previous, previousError := x509.ParseCertificates(slices.Concat(a.listKnownCertificates()...))
	anchors, anchorError := x509.ParseCertificates(slices.Concat(successor.Certificates...))
	for _, anchor := range anchors {
		if slices.ContainsFunc(previous, func(certificate *x509.Certificate) bool {
			return bytes.Equal(certificate.RawSubjectPublicKeyInfo, anchor.RawSubjectPublicKeyInfo) || certificate.CheckSignatureFrom(anchor) == nil
		}) {
			return fmt.Errorf("--ca-cert has the certificate %q, which is the current or a former CA, has signed members' certificates, or is an issuer of such a CA, "+
				"so the old certificates would be valid after finish; pass only a new intermediate without its issuers, or keep the CA with --only gossip,token, "+
				"or install a renewed certificate of the current CA with `quorlog credentials renew --ca-cert FILE`", anchor.Subject.CommonName)
		}
	}
	return errors.Join(recordError, previousError, anchorError, checkUnknownIssuers(previous, anchors, successor.Key != nil))
}

// checkUnknownIssuers applies if a chain in previous does not reach its root, so that an anchor may be further up that chain.
// It refuses the anchors that typically are: the issuer of another anchor, and a root that signs elsewhere.
func checkUnknownIssuers(previous, anchors []*x509.Certificate, hasKey bool) error {
	index := slices.IndexFunc(previous, func(certificate *x509.Certificate) bool {
		return !slices.ContainsFunc(previous, func(issuer *x509.Certificate) bool { return bytes.Equal(issuer.RawSubject, certificate.RawIssuer) })
	})
	if index < 0 {
		return nil
	}
	for _, anchor := range anchors {
		if slices.ContainsFunc(anchors, func(certificate *x509.Certificate) bool {
			return bytes.Equal(anchor.RawSubject, certificate.RawIssuer) && (certificate != anchor || !hasKey)
		}) {
			return fmt.Errorf("--ca-cert has the certificate %q, which may be above %q, the issuer of the current or former CA %q, so the old certificates could be valid after finish; "+
				"pass only a new intermediate without its issuers", anchor.Subject.CommonName, previous[index].Issuer.CommonName, previous[index].Subject.CommonName)
		}
	}
	return nil
}

func (a *Authority) listKnownCertificates() (certificates [][]byte) {
	for _, ca := range slices.Concat(a.state.CAs, a.state.RetiredCAs) {
		certificates = append(certificates, ca.Certificates...)
	}
	return certificates
}

// recordIntermediates stores the CA certificates that follow the certificates of members, which a CA that signs elsewhere has added.
func (a *Authority) recordIntermediates(members []Member) (failures error) {
	for _, member := range members {
		path := filepath.Join(GetMemberDirectory(a.directory, member.Name), credentials.CertificateFileName)
		chain, err := credentials.ReadPEMFile(path, credentials.CertificateBlock, x509.ParseCertificate)
		if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
		for _, certificate := range chain {
			if certificate.IsCA {
				a.recordCertificate(certificate.Raw)
			}
		}
	}
	return failures
}

// recordCertificate makes checkSuccessor consider a CA certificate.
func (a *Authority) recordCertificate(encoded []byte) {
	if !slices.ContainsFunc(a.listKnownCertificates(), func(known []byte) bool { return bytes.Equal(known, encoded) }) {
		a.state.RetiredCAs = append(a.state.RetiredCAs, CA{Certificates: [][]byte{encoded}})
	}
}
