package credentials

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func FuzzDecodeGossipKey(f *testing.F) {
	seed := make([]byte, ed25519.SeedSize)
	publicKeys := slices.Repeat(ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey), len(signingRoles))
	example := slices.Concat([]byte{gossipKeyVersion}, make([]byte, sha256.Size), []byte(publicKeys), seed)
	if _, err := decodeGossipKey(example, service.RoleVoter); err != nil {
		f.Fatal(err)
	}
	f.Add(example)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		key, err := decodeGossipKey(encoded, service.RoleVoter)
		if err == nil && !ed25519.Verify(key.publicKeys[service.RoleVoter], encoded, ed25519.Sign(key.privateKey, encoded)) {
			t.Fatal("the accepted key cannot sign for its role")
		}
	})
}
