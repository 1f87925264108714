package server

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"

	"woodhaven.example/escrowdb/api"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/console"
	"woodhaven.example/escrowdb/internal/node/httpio"
)

// scopePublic marks a route that needs no token.
const scopePublic config.Scope = 0

const metricsPattern = "GET /metrics"

// route is an HTTP route that ledger.proto does not declare.
type route struct {
	pattern string
	scope   config.Scope
	handler http.HandlerFunc
}

// listRoutes returns the routes that are no methods. A nil tlsConfig means that the node listens on loopback only.
func (s *service) listRoutes(tlsConfig *tls.Config, logger *slog.Logger) []route {
	metricsScope := config.ScopeRead
	if tlsConfig == nil {
		metricsScope = scopePublic
	}
	return []route{
		{"GET /healthz", scopePublic, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }},
		{"GET /readyz", scopePublic, s.serveReadiness},
		{"GET /openapi.json", scopePublic, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusOK, api.OpenAPIDocument)
		}},
		{metricsPattern, metricsScope, newMetricsHandler(s, logger).ServeHTTP},
		{"GET " + statementCSVPath, config.ScopeRead, s.serveStatementCSV},
		{"GET /{$}", scopePublic, console.ServeFile},
		{"GET /console/{file}", scopePublic, console.ServeFile},
		{"GET " + nodeReportPath, config.ScopeRead, s.serveNodeReport},
		{"GET /console/api/cluster", config.ScopeRead, s.serveClusterReport},
	}
}

// protectRoute returns the route's handler behind the check of its scope.
func (s *service) protectRoute(r route) http.HandlerFunc {
	if r.scope == scopePublic {
		return r.handler
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, err := s.parseHeaders(request.Context(), request.Header.Values, r.pattern == metricsPattern)
		if err == nil {
			httpio.MarkAuthenticated(writer)
			err = getCallOptions(ctx).requireScope(r.scope)
		}
		if err != nil {
			writeError(writer, err)
			return
		}
		r.handler(writer, request.WithContext(ctx))
	}
}
