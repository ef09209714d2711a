package client_test

import (
	"context"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// hungArchiveReader answers no read of offset 0 before its deadline.
type hungArchiveReader struct{ service.Reader }

func (r hungArchiveReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if request.From == 0 {
		<-ctx.Done()
		return service.Page{}, problem.Errorf(problem.Lagging, "the archive is down")
	}
	return r.Reader.Read(ctx, request)
}

func TestUnreadableTipIsCheckedByItsRequestID(t *testing.T) {
	for storedID, expected := range map[string]error{"first": nil, "other": client.ErrHistoryMismatch} {
		t.Run(storedID, func(t *testing.T) {
			t.Parallel()
			firstLog, secondLog := servicetest.NewLog(), servicetest.NewLog()
			appendDirectly(t, firstLog, "first")
			appendDirectly(t, secondLog, storedID)
			appendDirectly(t, secondLog, "recent")
			backend := secondLog.NewBackend()
			backend.Reader = hungArchiveReader{backend.Reader}
			second := startServerWithOrigin(t, backend, firstOrigin)
			first := startServerWithOrigin(t, firstLog.NewBackend(), firstOrigin, service.Member{Role: service.RoleGateway, State: service.Alive, Address: second.address})
			cluster := newClient(t, client.Config{}, first.address)
			_, err := cluster.Read(t.Context(), client.ReadRequest{})
			expectError(t, err, nil)
			first.stop()

			_, err = cluster.Read(t.Context(), client.ReadRequest{From: 1})
			expectError(t, err, expected)
			_, err = cluster.Append(t.Context(), "new", scan)
			if expected == nil {
				expectError(t, err, nil)
			} else {
				expectError(t, err, client.ErrRefused, expected)
			}
		})
	}
}
