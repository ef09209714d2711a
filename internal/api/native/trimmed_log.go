package nativeapi

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveTrim(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	result, err := r.server.backend.TrimLog(ctx, *request.Trim)
	if err == nil {
		r.sendDocument(request.ID, result)
	}
	return err
}

// convertHistoryCheckError keeps a client of wire version 3 working after a trim of the last event that it read. On each
// connection it reads that event again, and continues without it only after a failure of the archive.
func (r *queryRunner) convertHistoryCheckError(read service.ReadRequest, err error) error {
	isHistoryCheck := read.Limit == 1 && read.Consistency == service.ConsistencyFollower && read.MinEndOffset == read.From+1
	if isHistoryCheck && r.conn.Version() <= wire.Version3 && errors.Is(err, problem.Trimmed) {
		return problem.NewArchiveFailure(err.Error())
	}
	return err
}
