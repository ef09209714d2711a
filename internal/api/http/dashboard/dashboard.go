// Package dashboard holds the operator's web page. The page is static: it contains no data of the
// cluster, and polls the HTTP API of the member that served it.
package dashboard

import (
	"embed"
	"net/http"
	"strings"
)

// AssetPathPrefix starts the path of every file except the page, which is at "/".
const AssetPathPrefix = "/assets/"

//go:embed index.html assets
var files embed.FS

// HasPath reports whether path is that of the page or of an asset.
func HasPath(path string) bool { return path == "/" || strings.HasPrefix(path, AssetPathPrefix) }

// ServeFile serves the page or one of its assets.
func ServeFile(response http.ResponseWriter, request *http.Request) {
	// Trusted types make the browser reject any string that is assigned as HTML.
	response.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'; require-trusted-types-for 'script'")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Cache-Control", "no-cache")
	http.FileServerFS(files).ServeHTTP(response, request)
}
