package nativeapi

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// substituteRequestID has the only reserved prefix, so no append has it.
const substituteRequestID = event.KafkaIDPrefix + "position"

func (r *queryRunner) serveTrim(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	result, err := r.server.backend.TrimLog(ctx, *request.Trim, request.GetTicket())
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

// addSubstituteAppend names a last append for a selection that has none. A client of wire version 3 continues after
// convertHistoryCheckError only if it knows such an append, and the server confirms that.
func addSubstituteAppend(selection *event.Selection) {
	if endOffset := selection.LogPosition.EndOffset; endOffset > 0 && selection.LogPositionAppend.RequestID == "" {
		selection.LogPositionAppend = event.LogPositionAppend{RequestID: substituteRequestID, Offset: endOffset - 1}
	}
}

// confirmSubstituteAppend succeeds only below startOffset. The substitute is no evidence for a batch that the archive may show later.
func confirmSubstituteAppend(offset, startOffset event.Offset) (event.Receipt, error) {
	if offset >= startOffset {
		return event.Receipt{}, problem.NewArchiveFailure("the client's last batch could not be compared")
	}
	return event.Receipt{Offset: offset}, nil
}
