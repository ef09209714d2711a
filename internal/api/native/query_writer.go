package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveWriterRequest(request *clientproto.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	switch writers := r.server.backend.ConditionStore; request.Kind {
	case clientproto.KindStartWriter:
		document, err = writers.StartWriter(ctx, request.Cursor.Name, request.GetTicket())
	case clientproto.KindDeleteWriter:
		err = writers.DeleteWriter(ctx, request.Cursor.Name, request.GetTicket())
	case clientproto.KindListWriters:
		document, err = writers.ListWriters(ctx)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
