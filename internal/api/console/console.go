// Package console serves the read-only web console.
//
// The package holds static files only. The page asks the user for a credential and reads everything that it
// shows from the public API on the same origin, so it has exactly the rights of that credential.
package console

import (
	"embed"
	"encoding/json"
	"net/http"
	"net/url"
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

// Provider is the OIDC provider at which the page can sign in. None of it is secret.
type Provider struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	ClientID string `json:"client_id"`
	Scope    string `json:"scope"`
}

// NewHandler returns the handler for requests whose path starts with Path. provider may be nil.
func NewHandler(provider *Provider) http.Handler {
	mux, policy := http.NewServeMux(), contentSecurityPolicy
	if provider != nil {
		issuer, _ := url.Parse(provider.Issuer) // The configuration has checked it.
		policy = strings.Replace(policy, "connect-src 'self'", "connect-src 'self' "+issuer.Scheme+"://"+issuer.Host, 1)
	}
	mux.HandleFunc("GET "+Path+"provider.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(provider) // fails only if the browser is gone
	})
	mux.HandleFunc("GET "+Path, func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", policy)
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
