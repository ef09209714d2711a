package credentials

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	gossipKeyVersion = 1
	// TagBytes is the length of a packet's authentication tag.
	TagBytes = 16
)

// signingRoles are the roles that sign their gossip. Every member has the shared secret, so
// without signatures a gateway could speak for a voter.
var signingRoles = []service.Role{service.RoleVoter, service.RoleFollower}

// gossipKey is one member's part of one generation of gossip keys. Its PEM block:
//
//	version u8 | shared secret 32 bytes | voters' public key 32 bytes | followers' public key 32 bytes |
//	seed of the own role's private key, 32 bytes, absent on a gateway
type gossipKey struct {
	// macs holds HMAC states of the shared secret. Creating one costs more than a packet's tag.
	macs       *sync.Pool
	publicKeys map[service.Role]ed25519.PublicKey
	privateKey ed25519.PrivateKey
}

// DeriveGossipKey returns the content of the PEM block that members of role get from masterSecret.
func DeriveGossipKey(masterSecret []byte, role service.Role) []byte {
	encoded := append([]byte{gossipKeyVersion}, computeHMAC(masterSecret, []byte("shared"))...)
	var ownSeed []byte
	for _, signingRole := range signingRoles {
		seed := computeHMAC(masterSecret, []byte(signingRole))
		encoded = append(encoded, ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey)...)
		if signingRole == role {
			ownSeed = seed
		}
	}
	return append(encoded, ownSeed...)
}

func decodeGossipKey(encoded []byte, role service.Role) (gossipKey, error) {
	decoder := wire.NewDecoder(encoded)
	if version := decoder.ReadUint8(); version != gossipKeyVersion {
		decoder.Failf("gossip key version is %d, expected %d", version, gossipKeyVersion)
	}
	secret := decoder.ReadRaw(sha256.Size)
	key := gossipKey{macs: &sync.Pool{New: func() any { return hmac.New(sha256.New, secret) }}, publicKeys: map[service.Role]ed25519.PublicKey{}}
	for _, signingRole := range signingRoles {
		key.publicKeys[signingRole] = decoder.ReadRaw(ed25519.PublicKeySize)
	}
	var ownPublicKey ed25519.PublicKey
	if decoder.Err() == nil && decoder.Len() == ed25519.SeedSize {
		key.privateKey = ed25519.NewKeyFromSeed(decoder.ReadRaw(ed25519.SeedSize))
		ownPublicKey = key.privateKey.Public().(ed25519.PublicKey)
	}
	if !ownPublicKey.Equal(key.publicKeys[role]) {
		decoder.Failf("the gossip key was not made for a %s", role)
	}
	return key, decoder.Finish()
}

func computeHMAC(secret, message []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(message)
	return mac.Sum(nil)
}

func (k *gossipKey) computeTag(message []byte) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(message)
	return mac.Sum(nil)[:TagBytes]
}

// ComputeTag proves that a member of the cluster sent message.
func (m *Member) ComputeTag(message []byte) []byte {
	return m.current.Load().gossipKeys[0].computeTag(message)
}

// VerifyTag accepts the ComputeTag of any trusted generation of keys.
func (m *Member) VerifyTag(message, tag []byte) bool {
	return slices.ContainsFunc(m.current.Load().gossipKeys, func(key gossipKey) bool {
		return hmac.Equal(key.computeTag(message), tag)
	})
}

// SignAsRole proves that a member of this one's role wrote message. It returns nil on a gateway.
func (m *Member) SignAsRole(message []byte) []byte {
	if key := m.current.Load().gossipKeys[0].privateKey; key != nil {
		return ed25519.Sign(key, message)
	}
	return nil
}

// VerifyRole accepts the SignAsRole of a member of role, in any trusted generation of keys.
func (m *Member) VerifyRole(role service.Role, message, signature []byte) bool {
	if !slices.Contains(signingRoles, role) {
		return role == service.RoleGateway && len(signature) == 0
	}
	return slices.ContainsFunc(m.current.Load().gossipKeys, func(key gossipKey) bool {
		return ed25519.Verify(key.publicKeys[role], message, signature)
	})
}
