package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// GetAuthorityDirectory returns where a secure cluster keeps what `quorlog init` creates.
func (c Config) GetAuthorityDirectory() string { return filepath.Join(c.Directory, "credentials") }

// addCredentials changes the plan of a member for a secure cluster.
func (m *Member) addCredentials(authorityDirectory string) {
	m.HTTPURL = "https" + m.HTTPURL[len("http"):]
	m.ClientCredentials = authority.GetAdminDirectory(authorityDirectory)
	m.Command = append(m.Command, "--credentials", authority.GetMemberDirectory(authorityDirectory, m.Name))
}

// issueCredentials keeps the CA and the tokens of an earlier run, and renews the certificates.
func issueCredentials(config Config, members Members) error {
	if !config.IsSecure {
		return nil
	}
	issuer, err := authority.Open(config.GetAuthorityDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		issuer, err = authority.Create(config.GetAuthorityDirectory(), nil, authority.DefaultValidity)
	}
	if err != nil {
		return err
	}
	var subjects []authority.Member
	for index, member := range members {
		subjects = append(subjects, authority.Member{Name: member.Name, Role: member.Role, Hosts: []string{config.getAddress(index).Addr().String()}})
	}
	if err := issuer.IssueCredentials(subjects); err != nil {
		return err
	}
	source := members[0].GetClientSource()
	token, err := credentials.ReadToken(source)
	if err != nil {
		return err
	}
	return os.WriteFile(members[0].GetCurlConfigPath(), fmt.Appendf(nil, "cacert = %q\nheader = %q\n", source.CAFile, "Authorization: Bearer "+token), 0o600)
}

// GetCurlConfigPath returns the file that gives curl the credentials of a secure cluster, so that
// the token is in no process listing.
func (m Member) GetCurlConfigPath() string { return filepath.Join(m.ClientCredentials, "curl.conf") }

// GetClientSource returns an administrator's credentials, which are zero unless the cluster is secure.
func (m Member) GetClientSource() credentials.ClientSource {
	return credentials.NewDirectorySource(m.ClientCredentials)
}

// GetClientSource is Member.GetClientSource, which is the same for all members.
func (c *Cluster) GetClientSource() credentials.ClientSource { return c.planned[0].GetClientSource() }

// sendAsAdministrator adds the administrator's credentials, if the cluster has any.
func (m Member) sendAsAdministrator(request *http.Request) (*http.Response, error) {
	administrator, err := credentials.LoadClient(m.GetClientSource())
	if err != nil {
		return nil, err
	}
	// The transport uses no proxy, and leaves no idle connection at the members.
	transport := &http.Transport{DisableKeepAlives: true}
	if administrator != nil {
		var token string
		transport.TLSClientConfig, token = administrator.PrepareDial()
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return (&http.Client{Timeout: requestTimeout, Transport: transport}).Do(request)
}
