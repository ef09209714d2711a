// Package credentials reads the files that `quorlog init` writes, and builds TLS configurations from them.
package credentials

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// The files of a member's directory.
const (
	CAFileName             = "ca.pem"
	CertificateFileName    = "member.pem"
	KeyFileName            = "member-key.pem"
	GossipKeysFileName     = "gossip-keys.pem"
	TokenVerifiersFileName = "token-verifiers.pem"
)

// The files of a client's directory, besides CAFileName.
const (
	TokenFileName = "token"
	// TokenKeyFileName signs tokens. Only the administrator's directory has it.
	TokenKeyFileName = "token-key.pem"
)

// ClusterIDFileName is an optional file in either directory. It holds the output of `quorlog cluster create`.
const ClusterIDFileName = "cluster-id"

// The types of PEM blocks.
const (
	CertificateBlock = "CERTIFICATE"
	PrivateKeyBlock  = "PRIVATE KEY"
	PublicKeyBlock   = "PUBLIC KEY"
	GossipKeyBlock   = "QUORLOG GOSSIP KEY"
)

// normalizeText removes byte order marks, also those between concatenated files, and
// indentation, carriage returns and blank lines.
func normalizeText(content []byte) (normalized []byte) {
	for line := range bytes.Lines(bytes.ReplaceAll(content, []byte("\uFEFF"), nil)) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			normalized = append(append(normalized, line...), '\n')
		}
	}
	return normalized
}

// ReadTextFile returns the content of a PEM or token file, in normal form.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if bytes.Contains(content, []byte{0}) {
		return nil, fmt.Errorf("%s is binary or UTF-16; save it as UTF-8 text", path)
	}
	return normalizeText(content), err
}

// ReadTokenFile returns the token in the file at path.
func ReadTokenFile(path string) (string, error) {
	if _, err := auth.ReadClaims(path); err == nil {
		return "", errors.New("the path of the token file is itself a token; save the token in a file, and name that")
	}
	content, err := ReadTextFile(path)
	if err == nil && len(content) == 0 {
		err = fmt.Errorf("%s is empty; it must hold the output of `quorlog token create`", path)
	}
	return string(bytes.TrimSpace(content)), err
}

// ReadPEMFile parses each block of blockType in the file at path, which must have at least one.
func ReadPEMFile[T any](path, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	return parsePEM(path, content, blockType, parse)
}

func parsePEM[T any](source string, content []byte, blockType string, parse func([]byte) (T, error)) (values []T, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		values = append(values, value)
	}
	// pem.Decode skips damaged blocks, and a half-copied file would lose a key without an error.
	if len(values) == 0 || len(values) != bytes.Count(content, []byte("-----BEGIN "+blockType+"-----")) {
		return nil, fmt.Errorf("%s has a missing or damaged PEM block of type %q; copy the file again", source, blockType)
	}
	return values, nil
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// checkPrivateMode permits group access, which service managers and container platforms use.
func checkPrivateMode(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o006 != 0 {
		return fmt.Errorf("%s has mode %#o, so every user can access the key; run `chmod 600` on it, or give its Kubernetes volume `defaultMode: 0440`", path, info.Mode().Perm())
	}
	return err
}
