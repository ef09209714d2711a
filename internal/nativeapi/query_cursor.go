package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/native"
)

func (r *queryRunner) serveCursorRequest(request *native.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	switch cursors := r.server.backend.CursorStore; request.Kind {
	case native.KindTicket:
		document, err = cursors.IssueTicket(ctx)
	case native.KindGetCursor:
		document, err = cursors.GetCursor(ctx, request.Cursor.Name)
	case native.KindListCursors:
		document, err = cursors.ListCursors(ctx, request.Cursor.Name)
	case native.KindWriteCursor:
		document, err = cursors.WriteCursor(ctx, *request.Cursor)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
