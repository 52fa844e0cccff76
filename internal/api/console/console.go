// Package console serves the read-only web console.
//
// The package holds static files only. The page asks the user for an API token and reads everything that it
// shows from the public API on the same origin, so it has exactly the rights of that token.
package console

import (
	"embed"
	"net/http"
	"strings"
)

// Path is the URL path prefix under which the handler must be mounted.
const Path = "/console/"

// contentSecurityPolicy forbids inline code, other origins, framing, and DOM calls that parse strings as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var staticFiles embed.FS

// NewHandler returns the handler for requests whose path starts with Path.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path, func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		name := strings.TrimPrefix(request.URL.Path, Path)
		if name == "" {
			name = "index.html"
		}
		http.ServeFileFS(writer, request, staticFiles, "static/"+name)
	})
	return mux
}
