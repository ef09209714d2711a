package authority

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
		if err := issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: next, OldIssuers: parseCAs(t, root)}); (err != nil) != isFormer {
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

func parseCAs(t *testing.T, cas ...*CA) (certificates []*x509.Certificate) {
	for _, ca := range cas {
		certificate, err := x509.ParseCertificate(ca.Certificates[0])
		requireNoError(t, err)
		certificates = append(certificates, certificate)
	}
	return certificates
}

func TestRotationNeedsTheOldChainUpToItsRoot(t *testing.T) {
	root := createTestCA(t, "root", nil)
	policy, other := createTestCA(t, "policy", root), createTestCA(t, "other", nil)
	first, second := createTestCA(t, "first", policy), createTestCA(t, "second", root)
	for name, test := range map[string]struct {
		oldIssuers []*CA
		next       *CA
		isAccepted bool
	}{
		"root without the chain":             {nil, root, false},
		"intermediate without the chain":     {nil, second, false},
		"part of the chain":                  {[]*CA{policy}, second, false},
		"another root with the same name":    {[]*CA{policy, createTestCA(t, "root", nil)}, second, false},
		"root with the chain":                {[]*CA{policy, root}, root, false},
		"intermediate with the chain":        {[]*CA{root, policy}, second, true},
		"intermediate that is in the bundle": {[]*CA{second, policy, root}, second, true},
		"unrelated root with the chain":      {[]*CA{policy, root}, other, true},
	} {
		issuer, err := Create(t.TempDir(), first, time.Hour)
		requireNoError(t, err)
		err = issuer.RunRotationStep(StepPrepare, Rotation{ReplacesCA: true, CA: test.next, OldIssuers: parseCAs(t, test.oldIssuers...)})
		if (err == nil) != test.isAccepted {
			t.Errorf("%s has error %v, expected acceptance to be %t", name, err, test.isAccepted)
		}
	}
}

func TestMembersRefuseTheOldGenerationWhateverItsChain(t *testing.T) {
	first, second, directory := createTestCA(t, "first", nil), createTestCA(t, "second", nil), t.TempDir()
	issuer, err := Create(directory, first, time.Hour)
	requireNoError(t, err)
	requireNoError(t, issuer.IssueCredentials([]Member{{Name: "a", Role: service.RoleVoter}}))
	member, err := credentials.LoadMember(GetMemberDirectory(directory, "a"), service.RoleVoter, "a")
	requireNoError(t, err)
	// The new CA has cross-signed the old one, which no file in the directory shows.
	template := parseCAs(t, first)[0]
	crossCertificate, err := second.signCertificate(template, template.PublicKey.(*ecdsa.PublicKey))
	requireNoError(t, err)
	oldChain, err := x509.ParseCertificates(slices.Concat(member.NewDialConfig().Certificates[0].Certificate[0], crossCertificate))
	requireNoError(t, err)
	for _, step := range []Step{StepPrepare, StepActivate, StepFinish} {
		requireNoError(t, issuer.RunRotationStep(step, Rotation{ReplacesCA: true, CA: second}))
		requireNoError(t, member.Reload())
		err := member.NewMemberAcceptConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: oldChain})
		if (err != nil && strings.Contains(err.Error(), "CA generation initial")) != (step == StepFinish) || member.IsStillTrusted(oldChain, time.Now()) == (step == StepFinish) {
			t.Errorf("after %s the old certificate has the error %v, expected a refusal of its generation only after finish", step, err)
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
