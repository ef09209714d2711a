package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
)

// SendRequest returns the body of the member's HTTP response. A status other than 200 is an error.
func (m Member) SendRequest(ctx context.Context, method, path string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, m.HTTPURL+path, body)
	if err != nil {
		return nil, err
	}
	response, err := m.sendAsAdministrator(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %s", method, request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (m Member) fetchJSON(ctx context.Context, path string, result any) error {
	body, err := m.SendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}

// FetchStatus asks the member for its status.
func (m Member) FetchStatus(ctx context.Context) (status service.Status, err error) {
	err = m.fetchJSON(ctx, "/v1/status", &status)
	if slices.Contains(status.Warnings, service.ReducedStatusWarning) {
		return service.Status{}, errors.New(service.ReducedStatusWarning)
	}
	return status, err
}

// FetchMembers asks the member for its membership view.
func (m Member) FetchMembers(ctx context.Context) ([]service.Member, error) {
	var body struct{ Members []service.Member }
	err := m.fetchJSON(ctx, "/v1/members", &body)
	return body.Members, err
}
