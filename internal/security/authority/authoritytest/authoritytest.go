// Package authoritytest creates credentials for tests.
package authoritytest

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// Cluster is an authority whose methods fail the test instead of returning errors.
type Cluster struct {
	Directory string
	issuer    *authority.Authority
	t         testing.TB
}

// NewCluster creates an authority in a temporary directory. ca may be nil.
func NewCluster(t testing.TB, ca *authority.CA) *Cluster {
	c := &Cluster{Directory: t.TempDir(), t: t}
	var err error
	c.issuer, err = authority.Create(c.Directory, ca, authority.DefaultValidity)
	c.requireNoError(err)
	return c
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// IssueMember returns new credentials, and an Authenticator that needs no quorum.
func (c *Cluster) IssueMember(role service.Role, name string) (*credentials.Member, *auth.Authenticator) {
	c.requireNoError(c.issuer.IssueCredentials([]authority.Member{{Name: name, Role: role}}))
	member, err := credentials.LoadMember(authority.GetMemberDirectory(c.Directory, name), role, name)
	c.requireNoError(err)
	authenticator := auth.NewAuthenticator(member.ListTokenKeys())
	authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
	return member, authenticator
}

// GetAdminSource names the administrator's credentials.
func (c *Cluster) GetAdminSource() credentials.ClientSource {
	return credentials.NewDirectorySource(authority.GetAdminDirectory(c.Directory))
}

// RotateKeys runs one step of a rotation of all keys.
func (c *Cluster) RotateKeys(step authority.Step) {
	c.requireNoError(c.issuer.RunRotationStep(step, authority.Rotation{ReplacesCA: true, ReplacesGossipKey: true, ReplacesTokenKey: true}))
}
