package credentials

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	subjectScheme       = "quorlog"
	generationParameter = "generation"
)

// Subject is what a certificate states about a member, as the subject alternative name
// quorlog://CLUSTER/ROLE/NAME[?generation=GENERATION]. Cluster separates clusters that share a CA.
type Subject struct {
	Cluster string
	Role    service.Role
	Name    string
	// Generation changes with each rotation of the CA. Clients ignore it, so their tokens outlast one.
	Generation Generation
}

// URI returns the subject alternative name.
func (s Subject) URI() *url.URL {
	uri := &url.URL{Scheme: subjectScheme, Host: s.Cluster, Path: "/" + string(s.Role) + "/" + s.Name}
	if s.Generation != "" {
		uri.RawQuery = url.Values{generationParameter: {string(s.Generation)}}.Encode()
	}
	return uri
}

// ReadSubject does not verify certificate.
func ReadSubject(certificate *x509.Certificate) (Subject, error) {
	for _, uri := range certificate.URIs {
		role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
		if uri.Scheme == subjectScheme && name != "" && slices.Contains(service.Roles, service.Role(role)) {
			return Subject{Cluster: uri.Host, Role: service.Role(role), Name: name, Generation: Generation(uri.Query().Get(generationParameter))}, nil
		}
	}
	return Subject{}, fmt.Errorf("the certificate %q has no subject alternative name of the form URI:%s://CLUSTER/ROLE/NAME", certificate.Subject.CommonName, subjectScheme)
}

// verifier accepts the certificates of one cluster's members. It ignores host names: members move
// and are found through gossip, so the Subject identifies them.
type verifier struct {
	roots   *x509.CertPool
	cluster string
	// generations is empty on a client, and if ca.pem lists none. Every generation is then accepted.
	generations []Generation
}

// verifyCertificates checks certificates, of which the first is the member's, as of now.
func (v verifier) verifyCertificates(certificates []*x509.Certificate, usage x509.ExtKeyUsage, now time.Time) error {
	options := x509.VerifyOptions{Roots: v.roots, Intermediates: newCertificatePool(certificates[1:]), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: now}
	if _, err := certificates[0].Verify(options); err != nil {
		return fmt.Errorf("the certificate of %q is not valid under the trusted CA certificates: %w", certificates[0].Subject.CommonName, err)
	}
	subject, err := ReadSubject(certificates[0])
	if err == nil && subject.Cluster != v.cluster {
		return fmt.Errorf("the certificate of %q belongs to the cluster %q, expected %q", subject.Name, subject.Cluster, v.cluster)
	}
	if err == nil && len(v.generations) > 0 && !slices.Contains(v.generations, subject.Generation) {
		return fmt.Errorf("the certificate of %q has the CA generation %s, and %s accepts only %s; use the files of the current rotation step",
			subject.Name, subject.Generation, CAFileName, v.generations)
	}
	return err
}

func (v verifier) verifyServer(certificates []*x509.Certificate, now time.Time) error {
	return v.verifyCertificates(certificates, x509.ExtKeyUsageServerAuth, now)
}
