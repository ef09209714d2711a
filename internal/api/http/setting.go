package httpapi

import (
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
	ctx, cancel := newBackendContext(request)
	defer cancel()
	settings, err := h.backend.ListSettings(ctx)
	if err != nil {
		return err
	}
	return h.writeDocument(response, request, map[string][]service.Setting{"settings": settings})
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
	ctx, cancel := newBackendContext(request)
	defer cancel()
	stored, err := h.backend.SetSetting(ctx, strings.TrimPrefix(request.URL.Path, settingPathPrefix), *body.Value)
	if err != nil {
		return err
	}
	return h.writeDocument(response, request, stored)
}
