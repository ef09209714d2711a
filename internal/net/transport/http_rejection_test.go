package transport

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestServerExplainsItsPortToAnHTTPClient(t *testing.T) {
	address, _ := startServer(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/v1/status", nil)
	requireError(t, err, nil)
	response, err := http.DefaultClient.Do(request)
	requireError(t, err, nil)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "--http-listen") {
		t.Errorf("status is %d and body is %q with error %v, expected 400 and a body that names --http-listen", response.StatusCode, body, err)
	}
}
