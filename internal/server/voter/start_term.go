package voter

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	startRecordFileName = "start-term"
	startRecordVersion  = 1
)

// startRecord is the payload of a checksummed file in the data directory.
type startRecord struct {
	Version int `json:"version"`
	// Addresses has the address in --voters of each name at the last start.
	Addresses map[string]string `json:"addresses"`
	// Term is the term on the disk at the first start, or at the last one at which all of Addresses changed.
	Term event.Term `json:"term"`
}

// updateStartTerm returns archive.Config.StartTerm for a voter that starts with addresses and has storedTerm on its disk.
// The result is valid also with an error, but a restart may then raise it.
func updateStartTerm(fileSystem vfs.FS, dataDirectory string, addresses map[string]string, storedTerm event.Term) (event.Term, error) {
	path := filepath.Join(dataDirectory, startRecordFileName)
	var previous startRecord
	payload, err := vfs.ReadChecksummedFile(fileSystem, path)
	if err == nil {
		err = json.Unmarshal(payload, &previous)
	}
	// With term 0, the move term depends only on the other voters.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		storedTerm = 0
	}
	if maps.Equal(previous.Addresses, addresses) {
		return previous.Term, nil
	}
	current := startRecord{Version: startRecordVersion, Addresses: addresses, Term: storedTerm}
	for name, address := range addresses {
		if previous.Addresses[name] == address {
			current.Term = previous.Term
		}
	}
	if payload, err = json.Marshal(current); err != nil {
		return current.Term, err
	}
	return current.Term, vfs.WriteChecksummedFile(fileSystem, path, payload)
}
