package tokenstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A restarted voter does not know that its last batches committed until it reaches a quorum, so it
// keeps the revoked IDs in a checksummed file too:
//
//	version u8 | token ID 8 bytes...
const (
	revocationFileName    = "revoked-tokens"
	revocationFileVersion = 1
)

// LoadRevocations must precede Run and ServeConn, which would otherwise send an empty list.
func (s *Server) LoadRevocations() {
	path := filepath.Join(s.DataDirectory, revocationFileName)
	s.peerListDeadline = time.Now().Add(peerListTimeout)
	saved, err := readRevocationFile(path)
	if err == nil {
		s.savedCount = len(saved)
		s.Authenticator.AddRevocations(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("rebuilding the list of revoked tokens from the log", "path", path, "error", err)
	}
}

// Run applies the revocations that commit, and saves them, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	path := filepath.Join(s.DataDirectory, revocationFileName)
	for hasFailed := false; notify.Sleep(ctx, replicaPollInterval); {
		if s.isWaitingForPeerList() {
			continue
		}
		if s.applyReplica(); s.Authenticator.CountRevocations() == s.savedCount {
			continue
		}
		ids := s.Authenticator.ListRevocations()
		err := vfs.WriteChecksummedFile(vfs.OS, path, append([]byte{revocationFileVersion}, encodeIDs(ids)...))
		if err == nil {
			s.savedCount = len(ids)
		} else if !hasFailed {
			s.Logger.Warn("saving the list of revoked tokens failed and will be retried", "error", err)
		}
		hasFailed = err != nil
	}
}

func (s *Server) isWaitingForPeerList() bool {
	return !s.Authenticator.HasRevocationList() && (!s.HasIntactLog || time.Now().Before(s.peerListDeadline))
}

func readRevocationFile(path string) ([]auth.TokenID, error) {
	content, err := vfs.ReadChecksummedFile(vfs.OS, path)
	if err != nil {
		return nil, err
	}
	payload, hasVersion := bytes.CutPrefix(content, []byte{revocationFileVersion})
	if !hasVersion {
		return nil, fmt.Errorf("the file does not have version %d", revocationFileVersion)
	}
	return decodeIDs(payload)
}

// applyReplica returns the list in this voter's copy of the state.
func (s *Server) applyReplica() listUpdate {
	entries, logPosition := s.Replica.List(keyPrefix)
	list := newListUpdate(entries, logPosition.Index)
	s.Authenticator.AddRevocations(list.revokedIDs)
	return list
}
