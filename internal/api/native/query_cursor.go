package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveCursorRequest(request *clientproto.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	switch cursors := r.server.backend.CursorStore; request.Kind {
	case clientproto.KindTicket:
		if request.Reservation > 0 {
			document, err = cursors.ReserveTicket(ctx, request.Cursor.Name, request.Reservation)
		} else {
			document, err = cursors.IssueTicket(ctx)
		}
	case clientproto.KindGetCursor:
		document, err = cursors.GetCursor(ctx, request.Cursor.Name)
	case clientproto.KindListCursors:
		r.sendEncodedDocument(request.ID, func(memory *budget.Reservation) ([]byte, error) {
			prefix := request.Cursor.Name
			return r.server.backend.EncodeStateList(ctx, "native "+prefix, memory, func(ctx context.Context) (any, error) { return cursors.ListCursors(ctx, prefix) })
		})
		return nil
	case clientproto.KindWriteCursor:
		document, err = cursors.WriteCursor(ctx, *request.Cursor)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
