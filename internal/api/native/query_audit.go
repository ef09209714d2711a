package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveAuditPage(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	r.sendEncodedDocument(request.ID, func(memory *budget.Reservation) ([]byte, error) {
		return r.server.backend.EncodeAuditPage(ctx, memory, *request.Audit)
	})
	return nil
}
