package httpapi

import (
	"context"
	"net/http"
	"strings"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/dashboard"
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
	routes[requestPathPrefix]:         {get: auth.ScopeAny},
	routes["/v1/status"]:              {get: auth.ScopeAny},
	routes["/v1/members"]:             {get: auth.ScopeAny},
	routes["/v1/elections"]:           {get: auth.ScopeAny},
	routes["/v1/replicas"]:            {get: auth.ScopeAny},
	routes["/metrics"]:                {get: auth.ScopeAny},
	routes["/healthz"]:                {get: auth.ScopePublic},
	routes["/readyz"]:                 {get: auth.ScopePublic},
	routes["/"]:                       {get: auth.ScopePublic},
	routes[dashboard.AssetPathPrefix]: {get: auth.ScopePublic},
}

// authorizeRequest returns a nil Grant if the request needs no token.
func (h *handler) authorizeRequest(request *http.Request, matched *route) (*auth.Grant, error) {
	required := scopesByRoute[matched].other
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		required = scopesByRoute[matched].get
	}
	if required == auth.ScopePublic {
		return nil, nil
	}
	return h.authorizeHeader(request.Header.Get("Authorization"), required)
}

func (h *handler) authorizeHeader(authorization string, required auth.Scope) (*auth.Grant, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := h.backend.Authenticator.Authenticate(strings.TrimSpace(token))
	if err != nil {
		return nil, err
	}
	return grant, grant.Authorize(required)
}

// closeWithGrant ends a tail or an upload when its token ends, unless stop is called first.
func closeWithGrant(request *http.Request, grant *auth.Grant) (stop func() bool) {
	return context.AfterFunc(grant.Context(), func() { closeRequestConn(request.Context()) })
}
