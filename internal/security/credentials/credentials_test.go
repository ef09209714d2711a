package credentials_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func writeFile(path, content string) { requireValue(0, os.WriteFile(path, []byte(content), 0o600)) }

func writePEM(path, blockType string, content []byte) {
	writeFile(path, string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})))
}

func TestFilesArePrivateAndSurviveAWindowsEditor(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	member, authenticator := cluster.IssueMember(service.RoleVoter, "a")
	requireValue(0, filepath.Walk(cluster.Directory, func(path string, info fs.FileInfo, err error) error {
		if path != cluster.Directory && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s", path, info.Mode())
		}
		if !info.IsDir() {
			writeFile(path, "\uFEFF"+strings.ReplaceAll(string(requireValue(os.ReadFile(path))), "\n", " \r\n\r\n"))
		}
		return err
	}))
	requireValue(authority.Open(cluster.Directory))
	requireValue(0, member.Reload())
	_, token := requireValue(credentials.LoadClient(cluster.GetAdminSource())).PrepareDial()
	requireValue(authenticator.Authenticate(token))
}

func TestFailedReloadNamesTheCauseAndKeepsTheCredentials(t *testing.T) {
	foreign := authoritytest.NewCluster(t, nil)
	foreign.IssueMember(service.RoleGateway, "a")
	copyForeign := func(path string) {
		writeFile(path, string(requireValue(os.ReadFile(filepath.Join(authority.GetMemberDirectory(foreign.Directory, "a"), filepath.Base(path))))))
	}
	for _, test := range []struct {
		fileNames, expected string
		alter               func(path string)
	}{
		{"member-key.pem", "chmod 600", func(path string) { requireValue(0, os.Chmod(path, 0o644)) }},
		{"member-key.pem", "is not the unencrypted private key", copyForeign},
		{"member.pem member-key.pem", `is for the gateway "a"`, copyForeign},
		{"ca.pem", "unknown authority", copyForeign},
		{"gossip-keys.pem", "not made for a voter", copyForeign},
		{"ca.pem", "UTF-16", func(path string) { writeFile(path, "\xff\xfe-\x00") }},
		{"token-verifiers.pem", "damaged PEM block", func(path string) {
			writeFile(path, string(requireValue(os.ReadFile(path)))+"-----BEGIN PUBLIC KEY-----\nMCow")
		}},
	} {
		cluster := authoritytest.NewCluster(t, nil)
		member, _ := cluster.IssueMember(service.RoleVoter, "a")
		tag := member.ComputeTag(nil)
		for name := range strings.FieldsSeq(test.fileNames) {
			test.alter(filepath.Join(authority.GetMemberDirectory(cluster.Directory, "a"), name))
		}
		err := member.Reload()
		if warnings := member.ListWarnings(time.Now()); err == nil || len(warnings) != 1 || !strings.Contains(warnings[0], test.expected) || !member.VerifyTag(nil, tag) {
			t.Errorf("error is %v and the warnings are %q, expected %q", err, warnings, test.expected)
		}
	}
}

func TestOwnCASignsHereOrElsewhereAndSeparatesClusters(t *testing.T) {
	key, certificatePath, keyPath := requireValue(rsa.GenerateKey(rand.Reader, 2048)), filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "key")
	ca := &x509.Certificate{Subject: pkix.Name{CommonName: "company"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	writePEM(certificatePath, "CERTIFICATE", requireValue(x509.CreateCertificate(rand.Reader, ca, ca, key.Public(), key)))
	writePEM(keyPath, "RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(key))
	local, _ := authoritytest.NewCluster(t, requireValue(authority.ReadCA(certificatePath, keyPath))).IssueMember(service.RoleVoter, "a")

	root := t.TempDir()
	issuer := requireValue(authority.Create(root, requireValue(authority.ReadCA(certificatePath, "")), time.Hour))
	requireValue(0, issuer.IssueCredentials([]authority.Member{{Name: "a", Role: service.RoleVoter}}))
	directory := authority.GetMemberDirectory(root, "a")
	request := requireValue(credentials.ReadPEMFile(filepath.Join(directory, authority.RequestFileName), "CERTIFICATE REQUEST", x509.ParseCertificateRequest))[0]
	signed := requireValue(x509.CreateCertificate(rand.Reader, &x509.Certificate{Subject: request.Subject, URIs: request.URIs, NotAfter: ca.NotAfter}, ca, request.PublicKey, key))
	writePEM(filepath.Join(directory, credentials.CertificateFileName), "CERTIFICATE", signed)
	external := requireValue(credentials.LoadMember(directory, service.RoleVoter, "a"))

	if certificates := requireValue(x509.ParseCertificates(signed)); !external.IsStillTrusted(certificates, time.Now()) || local.IsStillTrusted(certificates, time.Now()) {
		t.Error("expected only the certificate's own cluster to trust it")
	}
	if warnings := local.ListWarnings(time.Now()); len(warnings) != 1 || !strings.Contains(warnings[0], `CA certificate "company" expires`) {
		t.Errorf("the warnings are %q", warnings)
	}
}
