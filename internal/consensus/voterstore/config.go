package voterstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// Config holds the arguments of Open.
type Config struct {
	// FS holds DataDirectory, and RuntimeFS holds RuntimeDirectory.
	FS, RuntimeFS vfs.FS
	DataDirectory string
	// RuntimeDirectory holds the freshness marker. It must never be restored with DataDirectory.
	RuntimeDirectory string
	// PrepareRuntimeDirectory, unless nil, must succeed before a deleted RuntimeDirectory is used again.
	PrepareRuntimeDirectory func() error
	// BootID identifies the current boot of the kernel; see ReadBootID.
	BootID string
	// Name is one of VoterNames, whose order does not matter. Both are the names with which the cluster was created, also after a rename.
	Name       string
	VoterNames []string
	// SegmentBytes is the size of a segment file, or 0 for segment.DefaultSegmentBytes.
	SegmentBytes int64
	// MinReservedBytes is a lower bound on the reserve of HasFreeSpace.
	MinReservedBytes int64
	// CanRecoverFromPeers, unless nil, reports whether a majority serves the cluster without this voter.
	// Only then does Open take an unreadable end of the log for a loss. Otherwise it fails.
	CanRecoverFromPeers func(event.ClusterID) bool
	// IdentifyDirectory, unless nil, runs under the directory's lock. It calls recordCopy for a file-level copy.
	// mustHaveID is true if a release with directory IDs has written the state.
	IdentifyDirectory func(mustHaveID bool, recordCopy func() error) error
}

func (c *Config) validate() error {
	switch {
	case len(c.VoterNames) > raft.MaxVoters:
		return fmt.Errorf("the voter set has %d names and the limit is %d; check --voters", len(c.VoterNames), raft.MaxVoters)
	case !slices.Contains(c.VoterNames, c.Name):
		return fmt.Errorf("name %q is not in the voter set %q; check --name and --voters", c.Name, c.VoterNames)
	case c.BootID == "":
		return errors.New("BootID is empty; use ReadBootID")
	}
	if relativePath, err := filepath.Rel(c.DataDirectory, c.RuntimeDirectory); err == nil && c.FS == c.RuntimeFS && filepath.IsLocal(relativePath) {
		return fmt.Errorf("runtime directory %s is inside data directory %s, so a restored backup would look current; move --runtime-dir",
			c.RuntimeDirectory, c.DataDirectory)
	}
	return nil
}

// ReadBootID returns the ID that the kernel draws at each boot.
func ReadBootID() (string, error) {
	contents, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	return strings.TrimSpace(string(contents)), nil
}
