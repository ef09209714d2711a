package authority

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// RequestFileName is the certificate signing request that a member gets if the CA signs elsewhere.
const RequestFileName = "member.csr"

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Member describes the certificate of one member.
type Member struct {
	// Name must be a valid member name.
	Name string       `json:"name"`
	Role service.Role `json:"role"`
	// Hosts are the names and IP addresses that HTTPS clients use, besides Name and loopback.
	Hosts []string `json:"hosts"`
}

// ValidateHost returns an error unless a certificate can hold host.
func ValidateHost(host string) error {
	if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("host is %q; use a DNS name or an IP address", host)
	}
	return nil
}

// ListMembers returns the members that have credentials.
func (a *Authority) ListMembers() []Member { return slices.Clone(a.state.Members) }

// CanSign is false if members get a signing request instead of a certificate.
func (a *Authority) CanSign() bool { return a.state.CAs[0].Key != nil }

// IssueCredentials gives each of members a new key and certificate.
func (a *Authority) IssueCredentials(members []Member) error {
	for _, member := range members {
		switch index := slices.IndexFunc(a.state.Members, func(known Member) bool { return known.Name == member.Name }); {
		case index < 0:
			a.state.Members = append(a.state.Members, member)
		case a.state.Members[index].Role != member.Role:
			return fmt.Errorf("%q is already a %s; give the %s another name", member.Name, a.state.Members[index].Role, member.Role)
		default:
			a.state.Members[index] = member
		}
	}
	if err := a.writeCertificates(members); err != nil {
		return err
	}
	return a.saveAndExport()
}

func (a *Authority) writeCertificates(members []Member) error {
	_ = a.recordIntermediates(members) // A damaged certificate must not prevent its replacement.
	for _, member := range members {
		if err := a.writeCertificate(member); err != nil {
			return fmt.Errorf("issue the certificate of %s: %w", member.Name, err)
		}
	}
	return nil
}

func (a *Authority) writeCertificate(member Member) error {
	key, encodedKey, err := generateKey()
	if err != nil {
		return err
	}
	template, fileName, blockType := a.newMemberTemplate(member), credentials.CertificateFileName, credentials.CertificateBlock
	var encoded []byte
	if a.CanSign() {
		encoded, err = a.state.CAs[0].signCertificate(template, &key.PublicKey)
	} else {
		fileName, blockType = RequestFileName, "CERTIFICATE REQUEST"
		request := &x509.CertificateRequest{Subject: template.Subject, URIs: template.URIs, DNSNames: template.DNSNames, IPAddresses: template.IPAddresses}
		encoded, err = x509.CreateCertificateRequest(rand.Reader, request, key)
	}
	if err != nil {
		return err
	}
	directory := GetMemberDirectory(a.directory, member.Name)
	return errors.Join(
		writePrivateFile(filepath.Join(directory, credentials.KeyFileName), encodePEM(credentials.PrivateKeyBlock, encodedKey)),
		writePrivateFile(filepath.Join(directory, fileName), encodePEM(blockType, encoded)),
	)
}

func (a *Authority) newMemberTemplate(member Member) *x509.Certificate {
	template := newTemplate(member.Name, a.state.Validity)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	subject := credentials.Subject{Cluster: a.state.Cluster, Role: member.Role, Name: member.Name, Generation: a.state.CAs[0].Generation}
	template.URIs = append(template.URIs, subject.URI())
	for _, host := range slices.Concat(member.Hosts, []string{member.Name, "localhost", "127.0.0.1", "::1"}) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}
