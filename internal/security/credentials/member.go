package credentials

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Member holds the content of a member's credentials directory. It is safe for concurrent use.
type Member struct {
	directory   string
	reloadError atomic.Pointer[error]
	current     atomic.Pointer[memberFiles]
}

// memberFiles is one consistent reading of the directory.
type memberFiles struct {
	verifier
	loadTime     time.Time
	subject      Subject
	authorities  []*x509.Certificate
	certificates []*x509.Certificate
	certificate  tls.Certificate
	// clientAcceptConfig is shared, because each connection retains its configuration.
	clientAcceptConfig *tls.Config
	// gossipKeys are all accepted, and the first is used for sending.
	gossipKeys []gossipKey
	tokenKeys  []ed25519.PublicKey
}

// LoadMember reads directory, which must hold valid credentials for role and name.
func LoadMember(directory string, role service.Role, name string) (*Member, error) {
	files, err := readMemberFiles(directory, role, name)
	if err != nil {
		return nil, err
	}
	member := &Member{directory: directory}
	member.current.Store(files)
	return member, nil
}

// Reload reads the directory again. After an error, the previous content stays in use.
func (m *Member) Reload() error {
	err := m.replaceFiles()
	m.reloadError.Store(&err)
	return err
}

func (m *Member) replaceFiles() error {
	subject := m.Subject()
	files, err := readMemberFiles(m.directory, subject.Role, subject.Name)
	if err != nil {
		return err
	}
	if files.subject.Cluster != subject.Cluster {
		return fmt.Errorf("%s has credentials of the cluster %q, expected %q", m.directory, files.subject.Cluster, subject.Cluster)
	}
	files.loadTime = time.Now()
	m.current.Store(files)
	return nil
}

func readMemberFiles(directory string, role service.Role, name string) (files *memberFiles, err error) {
	files = &memberFiles{}
	certificatePath, keyPath := filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName)
	if files.certificate, files.certificates, err = ReadKeyPair(certificatePath, keyPath); err != nil {
		return nil, err
	}
	files.clientAcceptConfig = newNativeConfig()
	files.clientAcceptConfig.Certificates = []tls.Certificate{files.certificate}
	if files.subject, err = ReadSubject(files.certificates[0]); err != nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, err)
	}
	if files.subject.Role != role || files.subject.Name != name {
		return nil, fmt.Errorf("%s is for the %s %q, and this member is the %s %q", certificatePath, files.subject.Role, files.subject.Name, role, name)
	}
	caPath := filepath.Join(directory, CAFileName)
	caPEM, err := ReadTextFile(caPath)
	if err != nil {
		return nil, err
	}
	if files.authorities, err = parsePEM(caPath, caPEM, CertificateBlock, x509.ParseCertificate); err != nil {
		return nil, err
	}
	files.verifier = verifier{roots: newCertificatePool(files.authorities), cluster: files.subject.Cluster, generations: decodeGenerations(caPEM)}
	// A CA that signs elsewhere may drop the generation. That must fail at activate, while the previous certificate is still accepted.
	if len(files.generations) > 0 && files.subject.Generation != files.generations[0] {
		return nil, fmt.Errorf("%s has the CA generation %s, and %s expects %s; copy both from the same rotation step, and keep the whole URI of member.csr when you sign it",
			certificatePath, files.subject.Generation, caPath, files.generations[0])
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if err := files.verifyCertificates(files.certificates, usage, time.Now()); err != nil {
			return nil, fmt.Errorf("%s: %w", certificatePath, err)
		}
	}
	gossipPath := filepath.Join(directory, GossipKeysFileName)
	if files.gossipKeys, err = ReadPEMFile(gossipPath, GossipKeyBlock, func(encoded []byte) (gossipKey, error) { return decodeGossipKey(encoded, role) }); err != nil {
		return nil, err
	}
	files.tokenKeys, err = ReadPEMFile(filepath.Join(directory, TokenVerifiersFileName), PublicKeyBlock, parseTokenVerifier)
	return files, cmp.Or(err, checkPrivateMode(keyPath), checkPrivateMode(gossipPath))
}

// ReadKeyPair reads a chain of certificates, and the private key of the first.
func ReadKeyPair(certificatePath, keyPath string) (pair tls.Certificate, certificates []*x509.Certificate, err error) {
	certificatePEM, certificateError := ReadTextFile(certificatePath)
	keyPEM, keyError := ReadTextFile(keyPath)
	certificates, err = parsePEM(certificatePath, certificatePEM, CertificateBlock, x509.ParseCertificate)
	if err = cmp.Or(certificateError, keyError, err); err != nil {
		return pair, nil, err
	}
	if pair, err = tls.X509KeyPair(certificatePEM, keyPEM); err != nil {
		return pair, nil, fmt.Errorf("%s is not the unencrypted private key of %s: %w", keyPath, certificatePath, err)
	}
	return pair, certificates, nil
}

func parseTokenVerifier(encoded []byte) (ed25519.PublicKey, error) {
	parsed, err := x509.ParsePKIXPublicKey(encoded)
	key, isEd25519 := parsed.(ed25519.PublicKey)
	if err == nil && !isEd25519 {
		err = fmt.Errorf("the key has type %T, expected Ed25519", parsed)
	}
	return key, err
}

// ReadTokenKey reads the key that signs tokens.
func ReadTokenKey(path string) (ed25519.PrivateKey, error) {
	keys, err := ReadPEMFile(path, PrivateKeyBlock, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := keys[0].(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("the key in %s has type %T, expected Ed25519", path, keys[0])
	}
	return key, checkPrivateMode(path)
}

// Subject returns what this member's certificate states. Only its Generation can change.
func (m *Member) Subject() Subject { return m.current.Load().subject }

// GetLoadTime returns the time of the last successful Reload, or zero.
func (m *Member) GetLoadTime() time.Time { return m.current.Load().loadTime }

// ListTokenKeys returns the keys that verify tokens.
func (m *Member) ListTokenKeys() []ed25519.PublicKey { return m.current.Load().tokenKeys }
