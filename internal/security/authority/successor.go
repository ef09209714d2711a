package authority

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

// checkSuccessor returns an error if a certificate of the current or a former CA could be valid under successor,
// which may be nil. Every certificate of a CA is a trust anchor, and a peer may send any intermediate.
// Members also check the generation, but clients rely on this alone.
func (a *Authority) checkSuccessor(successor *CA, oldIssuers []*x509.Certificate) error {
	recordError := a.recordIntermediates(a.state.Members)
	if successor == nil {
		return nil // A generated CA has signed nothing.
	}
	previous, previousError := x509.ParseCertificates(slices.Concat(a.listKnownCertificates()...))
	previous, chainError := a.completeChains(previous, oldIssuers)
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
	return errors.Join(recordError, previousError, anchorError, chainError)
}

// completeChains records the candidates that are above a certificate in known, and returns known with them.
// It fails if an unexpired certificate has no chain to a root, because any CA could then be above it.
func (a *Authority) completeChains(known, candidates []*x509.Certificate) (completed []*x509.Certificate, err error) {
	for index := 0; index < len(known); index++ {
		certificate := known[index]
		isIssuer := func(issuer *x509.Certificate) bool {
			return bytes.Equal(issuer.RawSubject, certificate.RawIssuer) &&
				issuer.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature) == nil
		}
		for _, candidate := range candidates {
			if isIssuer(candidate) && !slices.ContainsFunc(known, candidate.Equal) {
				known = append(known, candidate)
				a.recordCertificate(candidate.Raw)
			}
		}
		if err == nil && !slices.ContainsFunc(known, isIssuer) && time.Now().Before(certificate.NotAfter) {
			err = fmt.Errorf("the current or former CA %q was issued by %q, whose certificate is unknown, so --ca-cert may be above it and keep the old certificates valid; "+
				"pass that certificate and its issuers up to the root as --old-ca-chain FILE", certificate.Subject.CommonName, certificate.Issuer.CommonName)
		}
	}
	return known, err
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
