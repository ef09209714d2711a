package voterstore

import (
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// ForkDirectory makes a closed data directory of cluster parentID that of the voter name in cluster clusterID, whose voters are sorted by name.
// It does nothing to the directory of another cluster. The state is written last, so a call after a crash completes the work.
func ForkDirectory(fileSystem vfs.FS, dataDirectory string, parentID, clusterID event.ClusterID, name string, voters []service.Endpoint) error {
	lock, err := lockDataDirectory(fileSystem, dataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	stored, err := ReadSlot(fileSystem, dataDirectory)
	if err != nil || stored.State.ClusterID != parentID {
		return err
	}
	state := &stateFiles{}
	defer state.close()
	if _, err := state.open(&Config{FS: fileSystem, DataDirectory: dataDirectory, Name: stored.Name, VoterNames: stored.VoterNames}); err != nil {
		return err
	}
	if err := segment.RelabelLog(fileSystem, filepath.Join(dataDirectory, LogDirectoryName), parentID, clusterID); err != nil {
		return err
	}
	if err := logstate.RelabelCheckpoint(fileSystem, dataDirectory, parentID, clusterID); err != nil {
		return err
	}
	record := state.current
	record.name, record.voterNames = name, nil
	var addresses []string
	for _, voter := range voters {
		record.voterNames, addresses = append(record.voterNames, voter.Name), append(addresses, voter.Address)
	}
	record.hardState = record.hardState.Fork(clusterID, addresses)
	return state.write(record)
}
