package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/quorlog/quorlog/internal/api/http/dashboard"
	"github.com/quorlog/quorlog/internal/base/auth"
)

// routeScopes are what a route's safe methods, and its other methods, need.
type routeScopes struct {
	get, other auth.Scope
}

// scopesByRoute omits the routes that need the admin scope.
var scopesByRoute = map[*route]routeScopes{
	routes["/v1/events"]:              {get: auth.ScopeRead, other: auth.ScopeAppend},
	routes["/v1/appends"]:             {other: auth.ScopeAppend},
	routes[eventPathPrefix]:           {get: auth.ScopeRead},
	routes["/v1/tail"]:                {get: auth.ScopeRead},
	routes["/v1/cursors"]:             {get: auth.ScopeRead},
	routes[cursorPathPrefix]:          {get: auth.ScopeRead, other: auth.ScopeRead},
	routes["/v1/writers"]:             {get: auth.ScopeAppend},
	routes[writerPathPrefix]:          {other: auth.ScopeAppend},
	routes["/v1/topics"]:              {get: auth.ScopeAny},
	routes[topicPathPrefix]:           {get: auth.ScopeAny},
	routes[requestPathPrefix]:         {get: auth.ScopeAny},
	routes["/v1/config"]:              {get: auth.ScopeAny},
	routes["/v1/status"]:              {get: auth.ScopeAny},
	routes["/v1/members"]:             {get: auth.ScopeAny},
	routes["/v1/elections"]:           {get: auth.ScopeAny},
	routes["/v1/replicas"]:            {get: auth.ScopeAny},
	routes["/v1/usage"]:               {get: auth.ScopeMonitor},
	routes["/metrics"]:                {get: auth.ScopeAny},
	routes["/healthz"]:                {get: auth.ScopePublic},
	routes["/readyz"]:                 {get: auth.ScopePublic},
	routes["/"]:                       {get: auth.ScopePublic},
	routes[dashboard.AssetPathPrefix]: {get: auth.ScopePublic},
}

func getRequiredScope(request *http.Request, matched *route) auth.Scope {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		return scopesByRoute[matched].get
	}
	return scopesByRoute[matched].other
}

// authorizeRequest returns a nil Grant if the request needs no token.
func (h *handler) authorizeRequest(request *http.Request, matched *route) (*auth.Grant, error) {
	required := getRequiredScope(request, matched)
	if required == auth.ScopePublic {
		return nil, nil
	}
	return authorizeHeader(request.Header.Get("Authorization"), required, h.backend.Authenticator.Authenticate)
}

func authorizeHeader(authorization string, required auth.Scope, authenticate func(token string) (*auth.Grant, error)) (*auth.Grant, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := authenticate(strings.TrimSpace(token))
	if err != nil {
		return nil, err
	}
	return grant, grant.Authorize(required)
}

// authorizeLines turns each line that grant forbids into a refused one. It must follow the read of lines.
func authorizeLines(grant *auth.Grant, lines []decodedLine) {
	refusal := grant.Authorize(auth.ScopeAppend)
	for index := range lines {
		if line := &lines[index]; line.err == nil {
			if err := cmp.Or(refusal, grant.AuthorizeAppend(&line.request)); err != nil {
				line.refuse(err)
			}
		}
	}
}

// refuse keeps the request ID of a valid line, so that the lines that depend on it fail too.
func (l *decodedLine) refuse(err error) {
	*l = decodedLine{err: err, statedIDs: []string{l.request.RequestID}}
}

// closeWithGrant ends a tail or an upload when its token ends, unless stop is called first.
func closeWithGrant(request *http.Request, grant *auth.Grant) (stop func() bool) {
	return context.AfterFunc(grant.Context(), func() { closeRequestConn(request.Context()) })
}

// attachGrant returns a request whose reads and body are authorized again as they proceed. After a
// pause of the process, closeWithGrant alone would race with the data that waits in the socket.
func attachGrant(request *http.Request, matched *route, grant *auth.Grant) *http.Request {
	request = request.WithContext(auth.WithGrant(request.Context(), grant))
	// An upload uses authorizeLines instead, because each of its lines needs a result.
	if matched != routes["/v1/appends"] {
		request.Body = authorizedBody{ReadCloser: request.Body, grant: grant, required: getRequiredScope(request, matched)}
	}
	return request
}

// authorizedBody discards what it reads while grant does not permit the request.
type authorizedBody struct {
	io.ReadCloser
	grant    *auth.Grant
	required auth.Scope
}

func (b authorizedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if byteCount > 0 {
		if refusal := b.grant.Authorize(b.required); refusal != nil {
			return 0, refusal
		}
	}
	return byteCount, err
}
