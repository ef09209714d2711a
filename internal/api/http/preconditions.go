package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// preconditionHeaders are those of RFC 9110, and WebDAV's.
var preconditionHeaders = [...]string{"If-Match", "If-None-Match", "If-Unmodified-Since", "If-Modified-Since", "If-Range", "If"}

// checkPreconditions refuses a request with a precondition header, because no resource has an entity tag or a
// modification time. parseSimpleRequest accepts none of these headers, so their requests always arrive here.
func checkPreconditions(request *http.Request) error {
	for _, name := range preconditionHeaders {
		if request.Header[name] == nil || isCacheValidator(request, name) {
			continue
		}
		remedy := "remove it"
		switch {
		case strings.HasPrefix(request.URL.Path, cursorPathPrefix):
			remedy = "use if_version=N on a write, with 0 for a cursor that must not exist"
		case request.Method == http.MethodPost:
			remedy = "remove it; a request ID is stored only once without it, and a versioned topic takes expected_version=N"
		}
		return problem.Errorf(problem.InvalidRequest, "the %s header is not supported; %s", name, remedy)
	}
	return nil
}

// isCacheValidator reports whether the header only offers to omit a read's body. The whole response is then always correct.
func isCacheValidator(request *http.Request, name string) bool {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	return isRead && (name == "If-Modified-Since" || name == "If-Range" || name == "If-None-Match" && !slices.Contains(request.Header[name], "*"))
}
