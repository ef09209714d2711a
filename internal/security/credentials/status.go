package credentials

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
)

// GetStatus names the loaded certificates and keys. It holds no secret.
func (m *Member) GetStatus() *service.CredentialsStatus {
	files := m.current.Load()
	status := &service.CredentialsStatus{CertificateID: auth.ComputeKeyID(files.certificates[0].Raw), CertificateExpiresAt: files.certificates[0].NotAfter}
	for _, authority := range files.authorities {
		status.CAIDs = append(status.CAIDs, auth.ComputeKeyID(authority.Raw))
	}
	for _, key := range files.gossipKeys {
		status.GossipKeyIDs = append(status.GossipKeyIDs, auth.ComputeKeyID(key.publicKeys[service.RoleVoter]))
	}
	for _, key := range files.tokenKeys {
		status.TokenKeyIDs = append(status.TokenKeyIDs, auth.ComputeKeyID(key))
	}
	return status
}

// ListWarnings describes a failed reload, and the loaded certificates that expire within ExpiryWarningPeriod of now.
func (m *Member) ListWarnings(now time.Time) (warnings []string) {
	files := m.current.Load()
	for index, certificate := range slices.Concat(files.certificates, files.authorities) {
		kind, remedy := "CA certificate", "quorlog credentials rotate"
		if index == 0 {
			kind, remedy = "certificate", "quorlog credentials renew"
		}
		if certificate.NotAfter.Sub(now) < ExpiryWarningPeriod {
			warnings = append(warnings, fmt.Sprintf("the %s %q expires at %s, and new connections fail from then on; replace it with `%s`",
				kind, certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339), remedy))
		}
	}
	if err := m.reloadError.Load(); err != nil && *err != nil {
		warnings = append(warnings, fmt.Sprintf("the previous credentials stay in use, because reloading failed (%v); correct the files and send SIGHUP again", *err))
	}
	return slices.Compact(warnings)
}
