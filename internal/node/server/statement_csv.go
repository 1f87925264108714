package server

import (
	"context"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/node/statementcsv"
)

const statementCSVPath = "/v1/accounts/{account_id}/statement.csv"

// serveStatementCSV streams all pages of a statement. Request-Timeout applies to each page.
func (s *service) serveStatementCSV(writer http.ResponseWriter, request *http.Request, pathParameters map[string]string) {
	query := new(pb.GetStatementRequest)
	if err := runtime.PopulateQueryParameters(query, request.Form, utilities.NewDoubleArray(nil)); err != nil {
		writeError(writer, status.Error(codes.InvalidArgument, err.Error()))
		return
	}
	query.AccountId, query.PageSize, query.PageToken = pathParameters["account_id"], MaxPageSize, ""
	page, err := s.GetStatement(request.Context(), query)
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	writer.Header().Set("Content-Disposition", `attachment; filename="`+query.AccountId+`.csv"`)
	// The timeout of a later page starts when it is read, not when the socket received the request (getReceiveTime).
	pageContext := context.WithValue(request.Context(), http.LocalAddrContextKey, nil)
	output := statementcsv.NewWriter(writer)
	for err = output.WritePage(page); err == nil && page.NextPageToken != ""; {
		extendWriteDeadline(writer)
		query.PageToken = page.NextPageToken
		if page, err = s.GetStatement(pageContext, query); err == nil {
			err = output.WritePage(page)
		}
	}
	if err != nil {
		// The status line has been sent. Breaking the connection keeps a partial file from looking complete.
		panic(http.ErrAbortHandler)
	}
}

func extendWriteDeadline(writer http.ResponseWriter) {
	// If the writer has no deadline to set, the server's applies.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(timing.MaxRequestTimeout + readTimeout))
}
