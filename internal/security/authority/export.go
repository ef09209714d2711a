package authority

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// saveAndExport stores the state before it derives files from it, so that no member gets a key
// that a crash could lose. Any later change completes an interrupted export.
func (a *Authority) saveAndExport() error {
	if err := a.saveState(); err != nil {
		return err
	}
	var caPEM, verifiersPEM []byte
	var generations []credentials.Generation
	for _, ca := range a.state.CAs {
		generations = append(generations, ca.Generation)
		caPEM = append(caPEM, encodePEM(credentials.CertificateBlock, ca.Certificates...)...)
	}
	for _, seed := range a.state.TokenSeeds {
		encoded, err := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(seed).Public())
		if err != nil {
			return err
		}
		verifiersPEM = append(verifiersPEM, encodePEM(credentials.PublicKeyBlock, encoded)...)
	}
	gossipPEMs := map[service.Role][]byte{}
	for _, role := range service.Roles {
		for _, secret := range a.state.GossipSecrets {
			gossipPEMs[role] = append(gossipPEMs[role], encodePEM(credentials.GossipKeyBlock, credentials.DeriveGossipKey(secret, role))...)
		}
	}
	memberCAPEM := append(credentials.EncodeGenerations(generations), caPEM...)
	for _, member := range a.state.Members {
		contents := map[string][]byte{credentials.CAFileName: memberCAPEM, credentials.TokenVerifiersFileName: verifiersPEM, credentials.GossipKeysFileName: gossipPEMs[member.Role]}
		if err := writeDirectory(GetMemberDirectory(a.directory, member.Name), contents); err != nil {
			return err
		}
	}
	return a.exportAdmin(caPEM)
}

// exportAdmin replaces the admin token only when the active token key has changed.
func (a *Authority) exportAdmin(caPEM []byte) error {
	directory, key := GetAdminDirectory(a.directory), ed25519.NewKeyFromSeed(a.state.TokenSeeds[0])
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	contents := map[string][]byte{credentials.CAFileName: caPEM, credentials.TokenKeyFileName: encodePEM(credentials.PrivateKeyBlock, encodedKey)}
	// A missing or malformed token has no key ID, and is replaced too.
	token, _ := credentials.ReadToken(credentials.NewDirectorySource(directory))
	if claims, _ := auth.ReadClaims(token); claims.KeyID != auth.ComputeKeyID(key.Public().(ed25519.PublicKey)) {
		claims = auth.Claims{ID: auth.NewTokenID(), Name: auth.InitialTokenName, Scopes: []auth.Scope{auth.ScopeAdmin}, Cluster: a.state.Cluster}
		contents[credentials.TokenFileName] = []byte(auth.SignToken(claims, key) + "\n")
	}
	return writeDirectory(directory, contents)
}

func (a *Authority) saveState() error {
	content, err := json.MarshalIndent(a.state, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(a.directory, stateFileName), append(content, '\n'), os.O_SYNC)
}

func encodePEM(blockType string, blocks ...[]byte) (encoded []byte) {
	for _, block := range blocks {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: block})...)
	}
	return encoded
}

func writeDirectory(directory string, contentsByName map[string][]byte) (err error) {
	for name, content := range contentsByName {
		err = errors.Join(err, writePrivateFile(filepath.Join(directory, name), content))
	}
	return err
}

// WriteTokenFile replaces a regular file atomically, so that a running client never reads part of a token.
func WriteTokenFile(path, token string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; name another", path)
	}
	return replaceFile(path, []byte(token+"\n"), os.O_SYNC)
}

// writePrivateFile leaves an unchanged file alone, so that deployment tools copy only what changed.
func writePrivateFile(path string, content []byte) error {
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, content) {
		return nil
	}
	return replaceFile(path, content, 0)
}

// replaceFile is atomic, and gives access to the owner only.
func replaceFile(path string, content []byte, openFlags int) error {
	temporaryPath := path + "." + rand.Text()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL|openFlags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return os.Rename(temporaryPath, path)
}
