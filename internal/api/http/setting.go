package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	settingPathPrefix   = "/v1/config/"
	maxSettingBodyBytes = 4 << 10
)

func (h *handler) serveSettings(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	return h.writeQueryResult(response, request, func(ctx context.Context) (any, error) {
		settings, err := h.backend.ListSettings(ctx)
		return map[string][]service.Setting{"settings": settings}, err
	})
}

func (h *handler) serveSettingWrite(response http.ResponseWriter, request *http.Request, _ url.Values) error {
	text, err := io.ReadAll(io.LimitReader(request.Body, maxSettingBodyBytes))
	if err != nil {
		return newBodyError(err)
	}
	var body struct {
		Value *string `json:"value"`
	}
	if err := json.Unmarshal(text, &body, json.RejectUnknownMembers(true)); err != nil || body.Value == nil {
		return problem.Errorf(problem.InvalidRequest, `the body %.100q is invalid; send {"value": "TEXT"} in at most %d bytes`, text, maxSettingBodyBytes)
	}
	return h.serveUnconditionalWrite(response, request, func(ctx context.Context) (any, error) {
		return h.backend.SetSetting(ctx, strings.TrimPrefix(request.URL.Path, settingPathPrefix), *body.Value, noClientTicket)
	})
}
