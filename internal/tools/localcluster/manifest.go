package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// ManifestName is the name of the manifest in a cluster's directory.
const ManifestName = "cluster.json"

// Manifest is the content of cluster.json.
type Manifest struct {
	Members Members `json:"members"`
}

// Member describes one process. Its paths are absolute and exist for every role, so that a
// script can empty them without checking the role.
type Member struct {
	Name             string       `json:"name"`
	Role             service.Role `json:"role"`
	PID              int          `json:"pid"`
	Address          string       `json:"address"`
	HTTPURL          string       `json:"http_url"`
	DataDirectory    string       `json:"data_dir"`
	RuntimeDirectory string       `json:"runtime_dir"`
	LogFile          string       `json:"log_file"`
	// Zone is empty without Config.ZoneCount.
	Zone string `json:"zone,omitempty"`
	// KafkaAddress is empty on voters.
	KafkaAddress string `json:"kafka_address,omitempty"`
	// ClientCredentials is a directory with ca.pem and an admin token, if the cluster is secure.
	ClientCredentials string `json:"client_credentials_dir,omitempty"`
	// Command starts the member, in any working directory and with no special environment.
	Command []string `json:"command"`
	// environment is empty without Config.HasReleasedMembers.
	environment []string
}

// Members is a list of members.
type Members []Member

// FilterByRole returns the members that have role.
func (m Members) FilterByRole(role service.Role) Members {
	return slices.DeleteFunc(slices.Clone(m), func(member Member) bool { return member.Role != role })
}

// ListNames returns the members' names.
func (m Members) ListNames() (names []string) {
	for _, member := range m {
		names = append(names, member.Name)
	}
	return names
}

// ListAddresses returns the members' native addresses.
func (m Members) ListAddresses() (addresses []string) {
	for _, member := range m {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// ReadManifest reads a cluster.json that lists at least one member.
func ReadManifest(path string) (manifest Manifest, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Manifest{}, err
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if len(manifest.Members) == 0 {
		return Manifest{}, fmt.Errorf("%s lists no members", path)
	}
	return manifest, nil
}

// write replaces the file at path atomically.
func (m Manifest) write(path string) error {
	content, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
