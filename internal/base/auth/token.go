package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A token is "qlt_" and the unpadded base64url encoding of:
//
//	claims version u8 | claims | Ed25519 signature of the preceding bytes
const (
	tokenPrefix = "qlt_"
	// MaxTokenBytes bounds the text of a token. It leaves room in the 4 KiB that some proxies allow for a header.
	MaxTokenBytes = 2048
)

// ClaimsVersion selects the encoding of Claims.
type ClaimsVersion uint8

// Only claims with Limits have the second version. Release v0.1.0 reads only the first, so it
// refuses a token whose limits it would not enforce, and accepts all others.
const (
	unlimitedClaimsVersion ClaimsVersion = 1
	limitedClaimsVersion   ClaimsVersion = 2
	// requestIDClaimsVersion has the encoding of the second, and stands for Limits.RequiresRequestID. It needs feature level 4.
	requestIDClaimsVersion ClaimsVersion = 3
)

var tokenEncoding = base64.RawURLEncoding.Strict()

// No error quotes a token, because errors reach logs.
var (
	errMissingToken   = problem.Errorf(problem.Unauthenticated, "the request has no token; create one with `quorlog token create`, and send it as `Authorization: Bearer TOKEN` or with --token-file")
	errMalformedToken = problem.Errorf(problem.Unauthenticated, "the token is malformed; use the whole output of `quorlog token create`, which starts with %s", tokenPrefix)
)

// TokenID identifies a token. It is not secret.
type TokenID [8]byte

// NewTokenID returns a random ID.
func NewTokenID() (id TokenID) {
	rand.Read(id[:])
	return id
}

func (id TokenID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns 16 hexadecimal digits.
func (id TokenID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// ParseTokenID reads what String returned.
func ParseTokenID(text string) (id TokenID, isValid bool) {
	decoded, err := hex.DecodeString(text)
	copy(id[:], decoded)
	return id, err == nil && len(decoded) == len(id)
}

// ComputeKeyID returns a short public name for a key or a certificate.
func ComputeKeyID(key []byte) string {
	digest := sha256.Sum256(key)
	return hex.EncodeToString(digest[:4])
}

// Claims are the statements of a token. They are not secret.
type Claims struct {
	ID      TokenID `json:"id"`
	Name    string  `json:"name"`
	Scopes  []Scope `json:"scopes"`
	Cluster string  `json:"cluster"`
	// KeyID names the public key that verifies the token.
	KeyID string `json:"key_id"`
	// ExpiresAt is zero for a token that never expires.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Limits
	// Quota limits the appends of all tokens with this name and quota together.
	event.Quota
}

// HasExpired reports whether the token is invalid at now.
func (c Claims) HasExpired(now time.Time) bool {
	return !c.ExpiresAt.IsZero() && !now.Before(c.ExpiresAt)
}

func (c Claims) isKeyHolder() bool { return len(c.Scopes) == 1 && c.Scopes[0] == ScopeKeyHolder }

// GetVersion returns the version that must precede the output of Encode.
func (c Claims) GetVersion() ClaimsVersion {
	switch {
	case c.RequiresRequestID:
		return requestIDClaimsVersion
	case c.IsLimited():
		return limitedClaimsVersion
	}
	return unlimitedClaimsVersion
}

// Encode writes:
//
//	ID 8 bytes | key ID | cluster | name | expiry in Unix seconds, or 0, uvarint | scope count uvarint | scope... | [limits]
func (c Claims) Encode(encoder *wire.Encoder) {
	encoder.PutRaw(c.ID[:])
	encoder.PutString(c.KeyID)
	encoder.PutString(c.Cluster)
	encoder.PutString(c.Name)
	encoder.PutUvarint(uint64(max(0, c.ExpiresAt.Unix())))
	quotaScopes := FormatQuota(c.Quota)
	encoder.PutUvarint(uint64(len(c.Scopes) + len(quotaScopes)))
	for _, scope := range c.Scopes {
		encoder.PutString(string(scope))
	}
	for _, scope := range quotaScopes {
		encoder.PutString(scope)
	}
	if c.IsLimited() {
		c.encode(encoder)
	}
}

// DecodeClaims reads what Encode wrote.
func DecodeClaims(decoder *wire.Decoder, version ClaimsVersion) (decoded Claims) {
	if version != unlimitedClaimsVersion && version != limitedClaimsVersion {
		decoder.CheckVersion("token", uint32(version), uint32(requestIDClaimsVersion))
	}
	copy(decoded.ID[:], decoder.ReadRaw(len(decoded.ID)))
	decoded.KeyID, decoded.Cluster, decoded.Name = decoder.ReadString(), decoder.ReadString(), decoder.ReadString()
	if seconds := decoder.ReadUvarint(); seconds != 0 {
		decoded.ExpiresAt = time.Unix(int64(seconds), 0).UTC()
	}
	for range decoder.ReadCount() {
		decoded.Scopes = append(decoded.Scopes, Scope(decoder.ReadString()))
	}
	decoded.MaxBytesRate = decoded.takeLimit(maxBytesRatePrefix)
	decoded.MaxRate = decoded.takeLimit(maxRatePrefix)
	if version != unlimitedClaimsVersion {
		decoded.Limits = decodeLimits(decoder, version)
	}
	return decoded
}

// SignToken returns the token for claims, with the KeyID of key.
func SignToken(claims Claims, key ed25519.PrivateKey) string {
	var encoder wire.Encoder
	encoder.PutUint8(uint8(claims.GetVersion()))
	claims.KeyID = ComputeKeyID(key.Public().(ed25519.PublicKey))
	claims.Encode(&encoder)
	encoder.PutRaw(ed25519.Sign(key, encoder.Buffer))
	return tokenPrefix + tokenEncoding.EncodeToString(encoder.Buffer)
}

// ReadClaims decodes token without verifying it.
func ReadClaims(token string) (Claims, error) {
	decoded, err := decodeToken(token)
	return decoded.Claims, err
}

type decodedToken struct {
	Claims
	signedBytes, signature []byte
}

func decodeToken(token string) (decoded decodedToken, err error) {
	if token == "" {
		return decodedToken{}, errMissingToken
	}
	text, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	encoded, err := tokenEncoding.DecodeString(text)
	decoder := wire.NewDecoder(encoded)
	// The length check rejects line breaks, which the base64 decoder skips.
	if !hasPrefix || err != nil || len(token) > MaxTokenBytes || len(text) != tokenEncoding.EncodedLen(len(encoded)) {
		return decodedToken{}, errMalformedToken
	}
	decoded.Claims = DecodeClaims(decoder, ClaimsVersion(decoder.ReadUint8()))
	if decoded.signature = decoder.ReadRaw(ed25519.SignatureSize); decoder.Finish() != nil {
		return decodedToken{}, errMalformedToken
	}
	decoded.signedBytes = encoded[:len(encoded)-ed25519.SignatureSize]
	return decoded, nil
}
