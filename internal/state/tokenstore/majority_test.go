package tokenstore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestLookupFindsAnUncommittedRevocationAndCountsOnlyIntactLogs(t *testing.T) {
	record := Record{Claims: auth.Claims{ID: auth.NewTokenID()}, IsRevoked: true}
	write := event.ControlRecord{StateWrite: event.StateWrite{Key: keyPrefix + record.ID.String(), Value: record.encode()}}
	server := &Server{
		Authenticator: auth.NewAuthenticator(nil), HasIntactLog: true, VoterCount: 1, ListVoters: func() []service.Endpoint { return nil },
		Replica: logstate.OpenReplica(logstate.Config{
			FS: vfs.OS, DataDirectory: t.TempDir(), GetClusterID: func() (id event.ClusterID) { return id }, Logger: slog.New(slog.DiscardHandler),
		}),
		ListUncommittedBatches: func() (event.Index, []event.Batch) {
			return 0, []event.Batch{event.BuildControlBatch(event.LogPosition{}, 1, 0, 0, []event.ControlRecord{write})}
		},
	}
	if stored, err := server.FindInMajority(record.ID); err != nil || !stored.IsRevoked {
		t.Errorf("the revoked token is %+v with error %v", stored, err)
	}
	if stored, err := server.FindInMajority(auth.NewTokenID()); err != nil || stored != (auth.StoredToken{}) {
		t.Errorf("an unknown token is %+v with error %v", stored, err)
	}
	server.HasIntactLog = false
	if _, err := server.FindInMajority(auth.NewTokenID()); !errors.Is(err, problem.NoQuorum) {
		t.Errorf("a log that lost data gives error %v, expected no_quorum", err)
	}
}
