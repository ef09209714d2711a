package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/problem"
)

// checkOrigin keeps web pages from using a browser to reach this member. A page that has rebound
// its own DNS name to 127.0.0.1 has a matching Origin, and shows only in the Host header.
func (h *handler) checkOrigin(request *http.Request) error {
	if h.isLoopback && !isLocalHost(request.Host) {
		return problem.Errorf(problem.Forbidden, "Host %.100q is not local and this member listens on loopback; use localhost or a loopback address", request.Host)
	}
	for _, origin := range request.Header["Origin"] {
		if !strings.EqualFold(origin, "http://"+request.Host) && !strings.EqualFold(origin, "https://"+request.Host) {
			return problem.Errorf(problem.Forbidden, "Origin %.100q differs from Host %.100q; send the request from a server or from the same origin", origin, request.Host)
		}
	}
	return nil
}

func isLocalHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsLoopback() || address.IsUnspecified()
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	// Only HTTP/1.0 clients omit the header, and browsers never do.
	return hostPort == "" || host == "localhost" || strings.HasSuffix(host, ".localhost")
}
