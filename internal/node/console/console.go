// Package console embeds the web console: static files that need no build step, and hold no data or secret.
package console

import (
	"cmp"
	"embed"
	"encoding/json"
	"net/http"
	"sync"

	"woodhaven.example/escrowdb/internal/base/money"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows only the console's own files and requests to its origin. Trusted Types make the browser
// reject every assignment of a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// exponentsFileName is a generated file: a JSON object with the decimal places of each currency that has some.
const exponentsFileName = "exponents.json"

var getExponents = sync.OnceValue(money.ListExponents)

// ServeFile serves the file that the path value "file" names, or the page if there is none.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cache-Control", "no-cache")
	if request.PathValue("file") == exponentsFileName {
		header.Set("Content-Type", "application/json")
		// A write fails only if the client has disconnected.
		_ = json.NewEncoder(writer).Encode(getExponents())
		return
	}
	http.ServeFileFS(writer, request, files, "static/"+cmp.Or(request.PathValue("file"), "index.html"))
}
