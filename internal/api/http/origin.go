package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/quorlog/quorlog/internal/api/http/dashboard"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// checkOrigin keeps web pages from using a browser to reach this member. A page that has rebound
// its own DNS name to 127.0.0.1 has a matching Origin, and shows only in the Host header.
func (h *handler) checkOrigin(request *http.Request) error {
	if h.isLoopback && !isLocalHost(request.Host) {
		return problem.Errorf(problem.Forbidden, "Host %.100q is not local and this member listens on loopback; use localhost or a loopback address", request.Host)
	}
	for _, origin := range request.Header["Origin"] {
		if !strings.EqualFold(origin, "http://"+request.Host) && !strings.EqualFold(origin, "https://"+request.Host) && !mayBeProxiedAssetRequest(request) {
			return problem.Errorf(problem.Forbidden, "Origin %.100q differs from Host %.100q; send the request from a server or from the same origin", origin, request.Host)
		}
	}
	return nil
}

// mayBeProxiedAssetRequest covers the dashboard's module scripts, the only requests of the page that have an
// Origin. Behind a proxy that replaces Host, that Origin looks foreign. Browsers send Sec-Fetch-Site
// only over HTTPS and to local hosts, so its absence is accepted: assets hold no data of the cluster.
func mayBeProxiedAssetRequest(request *http.Request) bool {
	site := request.Header.Get("Sec-Fetch-Site")
	return strings.HasPrefix(request.URL.Path, dashboard.AssetPathPrefix) && (site == "" || site == "same-origin")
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
