// Package authority creates and rotates a cluster's credentials, offline. Its directory holds:
//
//	authority.json  every secret and the list of members; it never leaves the operator
//	members/NAME/   what one member needs, for `serve --credentials`
//	admin/          the CA certificates, an admin token, and the key that signs tokens
package authority

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/security/credentials"
)

const (
	stateFileName = "authority.json"
	stateVersion  = 1
	secretBytes   = 32
)

// state is the content of authority.json. Each list of generations has the active one first, and
// a second one only during a rotation.
type state struct {
	Version       int           `json:"version"`
	Cluster       string        `json:"cluster"`
	Validity      time.Duration `json:"validity_ns"`
	LastStep      Step          `json:"last_rotation_step"`
	CAs           []CA          `json:"cas"`
	GossipSecrets [][]byte      `json:"gossip_secrets"`
	TokenSeeds    [][]byte      `json:"token_seeds"`
	Members       []Member      `json:"members"`
	// RetiredCAs are those that StepFinish has removed, without their keys, and the other CA certificates that members have used.
	RetiredCAs []CA `json:"retired_cas,omitempty"`
	// SharedHosts are the values of --hosts so far. It is nil in a file of v0.2.0 or earlier.
	SharedHosts []string `json:"shared_hosts"`
}

// Authority is an open directory. Every change rewrites the directories that it affects.
type Authority struct {
	directory string
	state     state
}

// Create makes the credentials of a new cluster in directory, which must be empty or absent.
// With a nil ca, it generates one.
func Create(directory string, ca *CA, validity time.Duration) (*Authority, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 { // An unreadable directory fails below.
		return nil, fmt.Errorf("%s is not empty, and new credentials would lock out the members that use it; choose another directory, or add a member with `quorlog credentials issue`", directory)
	}
	a := &Authority{directory: directory, state: state{
		Version: stateVersion, Cluster: "c" + hex.EncodeToString(generateSecret()[:6]), Validity: validity, LastStep: StepFinish,
		GossipSecrets: [][]byte{generateSecret()}, TokenSeeds: [][]byte{generateSecret()}, SharedHosts: []string{},
	}}
	if err := a.addCA(ca); err != nil {
		return nil, err
	}
	return a, a.saveAndExport()
}

// Open reads a directory that Create has written. The error for another directory matches fs.ErrNotExist.
func Open(directory string) (*Authority, error) {
	path := filepath.Join(directory, stateFileName)
	content, err := credentials.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; name the directory that `quorlog init` created", err)
	} else if err != nil {
		return nil, err
	}
	a := &Authority{directory: directory}
	if json.Unmarshal(content, &a.state) != nil || !a.state.isValid() {
		return nil, fmt.Errorf("%s is damaged or does not have version %d; restore it from a backup", path, stateVersion)
	}
	return a, nil
}

func (s *state) isValid() bool {
	hasWrongLength := func(secret []byte) bool { return len(secret) != secretBytes }
	return s.Version == stateVersion && min(len(s.CAs), len(s.GossipSecrets), len(s.TokenSeeds)) > 0 &&
		!slices.ContainsFunc(slices.Concat(s.GossipSecrets, s.TokenSeeds), hasWrongLength) &&
		!slices.ContainsFunc(s.CAs, func(ca CA) bool { return len(ca.Certificates) == 0 })
}

// GetMemberDirectory returns the credentials directory of the member name.
func GetMemberDirectory(directory, name string) string {
	return filepath.Join(directory, "members", name)
}

// GetAdminDirectory returns the administrator's client credentials directory.
func GetAdminDirectory(directory string) string { return filepath.Join(directory, "admin") }

func generateSecret() []byte {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return secret
}
