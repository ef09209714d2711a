package authority

import (
	"crypto/rand"
	"crypto/x509"
	"slices"
	"testing"
	"time"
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
