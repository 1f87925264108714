package server

import (
	"context"
	"net/http"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/statementcsv"
)

const statementCSVPath = "/v1/accounts/{account_id}/statement.csv"

// serveStatementCSV streams all pages of a statement. Request-Timeout applies to each page.
func (s *service) serveStatementCSV(writer http.ResponseWriter, request *http.Request) {
	query := &pb.GetStatementRequest{AccountId: request.PathValue("account_id"), PageSize: MaxPageSize}
	fields := query.ProtoReflect().Descriptor().Fields()
	if err := (queryFields{fields.ByName("start_time"), fields.ByName("end_time")}).decodeQuery(request.URL.RawQuery, query); err != nil {
		writeError(writer, err)
		return
	}
	// As in jsonCall.Cancel, the client may have only shut down its sending side. A download that it still reads goes on.
	readPage := func() (*pb.Statement, error) {
		ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
		defer cancel()
		defer context.AfterFunc(request.Context(), func() { time.AfterFunc(DefaultTimeout, cancel) })()
		return s.GetStatement(ctx, query)
	}
	page, err := readPage()
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	writer.Header().Set("Content-Disposition", `attachment; filename="`+query.AccountId+`.csv"`)
	output := statementcsv.NewWriter(writer)
	for err = output.WritePage(page); err == nil && page.NextPageToken != ""; {
		query.PageToken = page.NextPageToken
		if page, err = readPage(); err == nil {
			err = output.WritePage(page)
		}
	}
	if err != nil {
		// The status line has been sent. Breaking the connection keeps a partial file from looking complete.
		panic(http.ErrAbortHandler)
	}
}
