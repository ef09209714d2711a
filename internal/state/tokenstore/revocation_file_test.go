package tokenstore

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestOnlyAVoterWithAnIntactLogUsesItsOwnList(t *testing.T) {
	for _, hasIntactLog := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := Server{Authenticator: auth.NewAuthenticator(nil), DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), HasIntactLog: hasIntactLog}
			server.Replica = logstate.OpenReplica(logstate.Config{
				FS: vfs.OS, DataDirectory: server.DataDirectory, GetClusterID: func() event.ClusterID { return event.ClusterID{} },
			})
			server.LoadRevocations()
			go server.Run(t.Context())
			time.Sleep(time.Minute)
			if hasList := server.Authenticator.HasRevocationList(); hasList != hasIntactLog || server.isWaitingForPeerList() == hasList {
				t.Errorf("with hasIntactLog %t, hasList is %t and isWaitingForPeerList is %t", hasIntactLog, hasList, server.isWaitingForPeerList())
			}
		})
	}
}
