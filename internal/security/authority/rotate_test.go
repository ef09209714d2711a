package authority

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// createTestCA returns a self-signed CA if issuer is nil.
func createTestCA(t *testing.T, name string, issuer *CA) *CA {
	t.Helper()
	key, encodedKey, err := generateKey()
	if err != nil {
		t.Fatal(err)
	}
	template := newTemplate(name, time.Hour)
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	var certificate []byte
	if issuer == nil {
		certificate, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	} else {
		certificate, err = issuer.signCertificate(template, &key.PublicKey)
	}
	if err != nil {
		t.Fatal(err)
	}
	return &CA{Certificates: [][]byte{certificate}, Key: encodedKey}
}

func TestRotationRefusesACAThatKeepsTheOldCertificatesValid(t *testing.T) {
	root := createTestCA(t, "root", nil)
	first, second := createTestCA(t, "first", root), createTestCA(t, "second", root)
	addRoot := func(ca *CA) *CA {
		return &CA{Certificates: slices.Concat(ca.Certificates, root.Certificates), Key: ca.Key}
	}
	for name, test := range map[string]struct {
		current, next *CA
		isAccepted    bool
	}{
		"both chains":       {addRoot(first), addRoot(second), false},
		"only a new chain":  {first, addRoot(second), false},
		"same intermediate": {first, first, false},
		"its root":          {first, root, false},
		"new intermediate":  {addRoot(first), second, true},
		"below the old CA":  {root, second, true},
		"generated":         {addRoot(first), nil, true},
	} {
		issuer, err := Create(t.TempDir(), test.current, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		if err := issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: test.next}); (err == nil) != test.isAccepted {
			t.Errorf("%s has error %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

func TestRotationRefusesAFormerCA(t *testing.T) {
	root, directory := createTestCA(t, "root", nil), t.TempDir()
	first := createTestCA(t, "first", root)
	issuer, err := Create(directory, first, time.Hour)
	for _, step := range []Step{StepPrepare, StepActivate, StepFinish} {
		if err == nil {
			err = issuer.RunRotationStep(step, Rotation{ReplacesCA: true})
		}
	}
	for _, next := range []*CA{first, root, createTestCA(t, "second", root)} {
		if err == nil {
			issuer, err = Open(directory)
		}
		if err != nil {
			t.Fatal(err)
		}
		isFormer := next == first || next == root
		if err := issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: next}); (err != nil) != isFormer {
			t.Errorf("prepare returned %v, expected a refusal to be %t", err, isFormer)
		}
	}
}

func TestRotationRefusesAnIntermediateThatSignedMembers(t *testing.T) {
	root := createTestCA(t, "root", nil)
	first, members := createTestCA(t, "first", root), []Member{{Name: "a", Role: service.RoleVoter}}
	for name, replaceCertificates := range map[string]func(*Authority) error{
		"current": func(*Authority) error { return nil },
		"renewed": func(issuer *Authority) error {
			return errors.Join(issuer.IssueCredentials(members), os.Remove(filepath.Join(GetMemberDirectory(issuer.directory, "a"), credentials.CertificateFileName)))
		},
		"rotated": func(issuer *Authority) error {
			rotation := Rotation{ReplacesCA: true}
			return errors.Join(issuer.RunRotationStep(StepPrepare, rotation), issuer.RunRotationStep(StepActivate, rotation), issuer.RunRotationStep(StepFinish, rotation))
		},
	} {
		directory := t.TempDir()
		issuer, err := Create(directory, &CA{Certificates: root.Certificates}, time.Hour)
		requireNoError(t, err)
		requireNoError(t, issuer.IssueCredentials(members))
		key, _, err := generateKey()
		requireNoError(t, err)
		leaf, err := first.signCertificate(issuer.newMemberTemplate(members[0]), &key.PublicKey)
		requireNoError(t, err)
		path := filepath.Join(GetMemberDirectory(directory, "a"), credentials.CertificateFileName)
		requireNoError(t, writePrivateFile(path, encodePEM(credentials.CertificateBlock, leaf, first.Certificates[0])))
		requireNoError(t, replaceCertificates(issuer))
		for _, next := range []*CA{first, createTestCA(t, "second", root)} {
			issuer, err = Open(directory)
			requireNoError(t, err)
			if err := issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: next}); (err != nil) != (next == first) {
				t.Errorf("%s: prepare returned %v, expected a refusal to be %t", name, err, next == first)
			}
		}
	}
}

func TestRotationRefusesAPossibleAncestorOfAnIncompleteChain(t *testing.T) {
	root := createTestCA(t, "root", nil)
	policy, other := createTestCA(t, "policy", root), createTestCA(t, "other", nil)
	first, second := createTestCA(t, "first", policy), createTestCA(t, "second", root)
	concatenate := func(cas ...*CA) *CA {
		chain := &CA{}
		for _, ca := range cas {
			chain.Certificates = append(chain.Certificates, ca.Certificates...)
		}
		return chain
	}
	for name, test := range map[string]struct {
		current, next *CA
		isAccepted    bool
	}{
		"chain to the root":            {first, concatenate(second, root), false},
		"root that signs elsewhere":    {first, concatenate(root), false},
		"intermediate alone":           {first, concatenate(second), true},
		"self-signed with its key":     {first, other, true},
		"chain after a complete chain": {concatenate(first, policy, root), concatenate(createTestCA(t, "third", other), other), true},
	} {
		issuer, err := Create(t.TempDir(), test.current, time.Hour)
		requireNoError(t, err)
		if err := issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: test.next}); (err == nil) != test.isAccepted {
			t.Errorf("%s has error %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

func TestRenewedCACertificateReplacesOnlyItsPredecessor(t *testing.T) {
	root, directory := createTestCA(t, "root", nil), t.TempDir()
	first := createTestCA(t, "first", root)
	template, err := x509.ParseCertificate(first.Certificates[0])
	requireNoError(t, err)
	template.NotAfter = template.NotAfter.Add(time.Hour)
	renewed, err := root.signCertificate(template, template.PublicKey.(*ecdsa.PublicKey))
	requireNoError(t, err)
	issuer, err := Create(directory, first, time.Hour)
	requireNoError(t, err)
	for name, refused := range map[string]*CA{"an untrusted issuer": root, "another key": createTestCA(t, "first", root)} {
		if issuer.ReplaceCACertificates(refused) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	requireNoError(t, issuer.ReplaceCACertificates(&CA{Certificates: [][]byte{renewed}}))
	for range 2 {
		requireNoError(t, issuer.IssueCredentials([]Member{{Name: "a", Role: service.RoleVoter}}))
		_, err = credentials.LoadMember(GetMemberDirectory(directory, "a"), service.RoleVoter, "a")
		requireNoError(t, err)
		if content, err := os.ReadFile(filepath.Join(GetAdminDirectory(directory), credentials.CAFileName)); !slices.Equal(content, encodePEM(credentials.CertificateBlock, renewed)) {
			t.Fatalf("ca.pem is %q with error %v, expected only the renewed certificate", content, err)
		}
		issuer, err = Open(directory)
		requireNoError(t, err)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReplaceCACertificatesInstallsTheLatestValidOne(t *testing.T) {
	root := createTestCA(t, "root", nil)
	first := createTestCA(t, "first", root)
	template, err := x509.ParseCertificate(first.Certificates[0])
	requireNoError(t, err)
	template.NotAfter = template.NotAfter.Add(2 * time.Hour)
	renewed, err := root.signCertificate(template, template.PublicKey.(*ecdsa.PublicKey))
	requireNoError(t, err)
	template.NotBefore = time.Now().Add(time.Hour)
	postdated, err := root.signCertificate(template, template.PublicKey.(*ecdsa.PublicKey))
	requireNoError(t, err)
	previous := first.Certificates[0]
	issuer, err := Create(t.TempDir(), first, time.Hour)
	requireNoError(t, err)
	if issuer.ReplaceCACertificates(&CA{Certificates: [][]byte{postdated}}) == nil {
		t.Error("a certificate with a NotBefore in the future is accepted")
	}
	for index, certificates := range [][][]byte{{renewed, previous}, {previous, renewed}} {
		requireNoError(t, issuer.ReplaceCACertificates(&CA{Certificates: certificates}))
		if !slices.Equal(issuer.state.CAs[0].Certificates[0], renewed) {
			t.Errorf("the renewed certificate at index %d is not installed", index)
		}
	}
}

func TestReadRenewedCAOmitsOnlySupersededCertificates(t *testing.T) {
	root := createTestCA(t, "root", nil)
	renewed := createTestCA(t, "first", root).Certificates[0]
	template, err := x509.ParseCertificate(renewed)
	requireNoError(t, err)
	template.NotAfter = time.Now().Add(-time.Second)
	expired, err := root.signCertificate(template, template.PublicKey.(*ecdsa.PublicKey))
	requireNoError(t, err)
	otherKey := createTestCA(t, "first", root).Certificates[0]
	for name, test := range map[string]struct{ certificates, expected [][]byte }{
		"expired first": {[][]byte{expired, renewed}, [][]byte{renewed}},
		"expired last":  {[][]byte{renewed, expired}, [][]byte{renewed}},
		"only expired":  {[][]byte{expired, expired}, nil},
		"another key":   {[][]byte{expired, otherKey}, nil},
	} {
		var content []byte
		for _, certificate := range test.certificates {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: credentials.CertificateBlock, Bytes: certificate})...)
		}
		path := filepath.Join(t.TempDir(), "renewed.pem")
		requireNoError(t, os.WriteFile(path, content, 0o600))
		ca, err := ReadRenewedCA(path)
		if (err == nil) != (test.expected != nil) || err == nil && !slices.EqualFunc(ca.Certificates, test.expected, slices.Equal) {
			t.Errorf("%s: expected %d certificates; ReadRenewedCA returned others, or the error %v", name, len(test.expected), err)
		}
	}
}
