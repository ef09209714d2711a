package voterstore

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// StoredSlot is what a data directory states about its voter.
type StoredSlot struct {
	// Name and VoterNames are those of Config, and empty until the directory has a state.
	Name       string
	VoterNames []string
	State      raft.HardState
	// IsRestored is true for a directory that a restore built.
	IsRestored bool
}

// ReadSlot takes no lock and writes nothing. It leaves damage to Open.
func ReadSlot(fileSystem vfs.FS, dataDirectory string) (StoredSlot, error) {
	copies, err := readStateCopies(fileSystem, dataDirectory)
	record := copies.getNewestRecord()
	_, originError := vfs.ReadFile(fileSystem, filepath.Join(dataDirectory, OriginFileName))
	return StoredSlot{Name: record.name, VoterNames: record.voterNames, State: record.hardState, IsRestored: !errors.Is(originError, fs.ErrNotExist)}, err
}
