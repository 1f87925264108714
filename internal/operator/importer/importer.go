// Package importer opens the accounts of a CSV file.
//
// It reads the file twice: once to check every row, and once to open the accounts in their owner regions. An opening
// is idempotent, so running an import again is always safe. Every run sends every row, because a restore may have lost
// any account that an earlier run opened.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/progress"
)

const (
	batchSize = 2048
	// maxBatchesInFlight keeps the openings in flight below what one shard queues.
	maxBatchesInFlight = 12
)

// Options configures an import.
type Options struct {
	Input     io.ReadSeeker
	Endpoints *client.Endpoints
	// Timeout limits one opening, retries included.
	Timeout time.Duration
	// ControlTotals must match the file, or no account is opened.
	ControlTotals ControlTotals
	// IgnoredColumns and AllowedCurrencies are those of the Schema.
	IgnoredColumns, AllowedCurrencies []string
	// Durability is that of every opening.
	Durability pb.Durability
	// CheckOnly stops after the file is checked.
	CheckOnly bool
	// Progress receives the progress bar. It may be nil.
	Progress io.Writer
}

// Result describes an import.
type Result struct {
	RowCount int `json:"row_count"`
	// AccountCount is RowCount less the rows that repeat an earlier one.
	AccountCount int `json:"account_count"`
	// Totals is sorted by currency.
	Totals []CurrencyTotal `json:"totals"`
	// ConfirmedCount includes the accounts that were already open with the same body.
	ConfirmedCount int     `json:"confirmed_count"`
	Seconds        float64 `json:"seconds"`
}

type importer struct {
	// windows is indexed by region.
	windows map[string]*sendWindow
	// failure is the first opening that got no answer.
	failure atomic.Pointer[RowError]
	Options
	ctx     context.Context
	schema  Schema
	clients map[string]*client.Client
	display *progress.Display
	reader  *Reader
	summary *fileSummary
	result  Result
	// nextBatchIndex counts batches from the start of the file.
	nextBatchIndex int

	rejections errorList
}

// Run imports the file. It returns an error unless every account is open afterwards.
func Run(ctx context.Context, options Options) (Result, error) {
	start := time.Now()
	options.Progress = cmp.Or(options.Progress, io.Discard)
	i := &importer{
		Options: options, ctx: ctx, clients: map[string]*client.Client{}, display: progress.NewDisplay(options.Progress),
		schema: Schema{slices.Concat(options.Endpoints.ListRegions(), slices.Sorted(maps.Keys(options.Endpoints.Successors))), options.IgnoredColumns, options.AllowedCurrencies},
	}
	err := i.importFile()
	i.display.FinishPhase()
	for _, regionClient := range i.clients {
		err = errors.Join(err, regionClient.Close())
	}
	i.result.Seconds = time.Since(start).Seconds()
	return i.result, err
}

func (i *importer) importFile() error {
	size, err := i.Input.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = i.Input.Seek(0, io.SeekStart)
	}
	if err != nil {
		return fmt.Errorf("the file is read twice, so it cannot be a pipe: %w", err)
	}
	if i.summary, err = i.checkFile(size); err != nil {
		return err
	}
	i.result = Result{RowCount: i.summary.rowCount, AccountCount: i.summary.accountCount, Totals: i.summary.totals.listTotals()}
	if i.CheckOnly {
		return nil
	}
	for _, region := range i.schema.Regions {
		regionClient, err := client.New(i.Endpoints, client.Options{Region: cmp.Or(i.Endpoints.Successors[region], region), Timeout: i.Timeout, DisableConsistencyToken: true})
		if err != nil {
			return err
		}
		i.clients[region] = regionClient
	}
	if err := i.rewindInput(); err != nil {
		return err
	}
	if err := i.openAccounts(); err != nil {
		return fmt.Errorf("stopped after %d of %d accounts; run the same command again: %w", i.result.ConfirmedCount,
			i.summary.rowCount, err)
	}
	return i.rejections.joinErrors(fmt.Sprintf("%d accounts are open, and %d rows were rejected:", i.result.ConfirmedCount,
		i.rejections.count))
}

func (i *importer) rewindInput() (err error) {
	if _, err = i.Input.Seek(0, io.SeekStart); err == nil {
		i.reader, err = NewReader(i.Input, i.schema)
	}
	return err
}

// batch is consecutive rows whose openings have been submitted.
type batch struct {
	rows []Row
	// errs is indexed like rows, and complete once done is closed.
	errs         []error
	pendingCount atomic.Int32
	done         chan struct{}
}

func (i *importer) openAccounts() error {
	i.display.StartPhase("Opening accounts", int64(i.result.RowCount))
	var inFlight []*batch
	i.windows = map[string]*sendWindow{}
	for {
		next, err := i.submitBatch()
		if err != nil {
			return err
		}
		if next != nil {
			inFlight = append(inFlight, next)
		} else if len(inFlight) == 0 {
			return nil
		}
		if next == nil || len(inFlight) == maxBatchesInFlight {
			if err := i.finishBatch(inFlight[0]); err != nil {
				return err
			}
			inFlight = inFlight[1:]
		}
	}
}

// readBatch returns the next rows, or none at the end of the file. They are as they were checked.
func (i *importer) readBatch() ([]Row, error) {
	rows := make([]Row, 0, batchSize)
	for len(rows) < batchSize {
		row, err := i.reader.ReadRow()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	if !i.summary.matchesBatch(i.nextBatchIndex, rows) {
		return nil, errFileChanged
	}
	i.nextBatchIndex++
	return rows, nil
}

// submitBatch returns nil at the end of the file.
func (i *importer) submitBatch() (*batch, error) {
	rows, err := i.readBatch()
	if len(rows) == 0 {
		return nil, err
	}
	return i.submitRows(rows)
}

// submitRows takes at least one row.
func (i *importer) submitRows(rows []Row) (*batch, error) {
	b := &batch{rows: rows, errs: make([]error, len(rows)), done: make(chan struct{})}
	indexesByOwner := map[string][]int{}
	for index := range rows {
		owner, _ := ids.Split(rows[index].ID)
		indexesByOwner[owner] = append(indexesByOwner[owner], index)
	}
	b.pendingCount.Store(int32(len(b.rows)))
	for owner, indexes := range indexesByOwner {
		operations := make([]*pb.Operation, len(indexes))
		for position, index := range indexes {
			row := &b.rows[index]
			operations[position] = &pb.Operation{Request: &pb.Operation_CreateAccount{
				CreateAccount: &pb.CreateAccountRequest{
					Id: row.ID, Currency: row.Currency, OpeningBalance: row.OpeningBalance, Durability: i.Durability,
					Frozen: row.Frozen, Reference: row.Reference, Metadata: row.Metadata, RightsRegions: row.RightsRegions,
				},
			}}
		}
		if i.windows[owner] == nil {
			i.windows[owner] = newSendWindow()
		}
		for window := i.windows[owner]; len(indexes) > 0 && i.failure.Load() == nil; {
			count := window.acquireRows(len(indexes))
			sentIndexes, sendTime := indexes[:count], time.Now()
			i.clients[owner].Submit(i.ctx, operations[:count], client.SubmitOptions{}, func(position int, _ *pb.Result, err error) {
				if errors.Is(err, client.ErrUnknownOutcome) {
					i.failure.CompareAndSwap(nil, &RowError{Line: b.rows[sentIndexes[position]].Line, Err: err})
				}
				window.releaseRow(time.Since(sendTime))
				if b.errs[sentIndexes[position]] = err; b.pendingCount.Add(-1) == 0 {
					close(b.done)
				}
			})
			indexes, operations = indexes[count:], operations[count:]
		}
	}
	// The rest of the batch would wait for its timeout one window at a time.
	if failure := i.failure.Load(); failure != nil {
		return nil, fmt.Errorf("line %d: %w", failure.Line, failure.Err)
	}
	return b, nil
}

// finishBatch waits for a batch. It returns an error if an opening has no final answer.
func (i *importer) finishBatch(b *batch) error {
	<-b.done
	var trimmedRows []Row
	for index, row := range b.rows {
		switch err := b.errs[index]; {
		case err == nil:
			i.result.ConfirmedCount++
		case errors.Is(err, client.ErrConflict) && row.Trimmed != nil:
			// The account exists, so this can only confirm it.
			row.Reference, row.Metadata, row.Trimmed = row.Trimmed.Reference, row.Trimmed.Metadata, nil
			trimmedRows = append(trimmedRows, row)
		case errors.Is(err, client.ErrConflict):
			i.rejections.add(&RowError{row.Line, row.IDColumn, newConflictError(&row)})
		case errors.Is(err, client.ErrInvalid):
			i.rejections.add(&RowError{row.Line, row.IDColumn, err})
		default:
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	i.display.UpdatePhase(int64(i.result.ConfirmedCount+i.rejections.count), nil)
	if len(trimmedRows) == 0 {
		return nil
	}
	repeated, err := i.submitRows(trimmedRows)
	if err != nil {
		return err
	}
	return i.finishBatch(repeated)
}

func newConflictError(row *Row) error {
	if row.Frozen {
		return fmt.Errorf("account %q was already opened with other values, so this row has not frozen it; run: escrowdb account freeze %[1]s", row.ID)
	}
	return fmt.Errorf("account %q was already opened with other values", row.ID)
}
