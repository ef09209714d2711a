package nativeapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/net/clientproto"
)

func (r *queryRunner) serveSettingRequest(request *clientproto.Request) (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	var document any
	if request.Kind == clientproto.KindSetSetting {
		document, err = r.server.backend.SetSetting(ctx, request.Setting.Name, request.Setting.Value, request.GetTicket())
	} else {
		document, err = r.server.backend.ListSettings(ctx)
	}
	if err == nil {
		r.sendDocument(request.ID, document)
	}
	return err
}
