package service

import "time"

// CredentialsStatus names what a member has loaded, so that an operator can follow a rotation.
// The IDs are hashes of public data. In each list, the one in use comes first.
type CredentialsStatus struct {
	CertificateID        string    `json:"certificate_id"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at"`
	CAIDs                []string  `json:"ca_ids"`
	GossipKeyIDs         []string  `json:"gossip_key_ids"`
	TokenKeyIDs          []string  `json:"token_key_ids"`
	RevokedTokenCount    int       `json:"revoked_token_count"`
}
