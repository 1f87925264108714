// Package console embeds the web console: static files that need no build step, and hold no data or secret.
package console

import (
	"cmp"
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows only the console's own files and requests to its origin. Trusted Types make the browser
// reject every assignment of a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// ServeFile serves the file that the path value "file" names, or the page if there is none.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, "static/"+cmp.Or(request.PathValue("file"), "index.html"))
}
