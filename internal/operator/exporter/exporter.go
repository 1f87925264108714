// Package exporter writes the balances of all accounts at a time as CSV.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	// partitionCount partitions are read at the same time, and written one after the other.
	partitionCount = 8
	pollInterval   = 200 * time.Millisecond
	// progressSteps is the resolution of the progress bar.
	progressSteps = 1000
	// maxAuditAttempts bounds the calls of an audit that continues after each timeout.
	maxAuditAttempts = 1000
)

// Ledger is the part of client.Client that an export calls.
type Ledger interface {
	ListAccounts(ctx context.Context, request *pb.ListAccountsRequest, options ...client.CallOption) (*pb.ListAccountsResponse, error)
	IterateAccounts(ctx context.Context, first *pb.ListAccountsRequest, options ...client.CallOption) iter.Seq2[*pb.ListAccountsResponse, error]
	GetAuditAt(ctx context.Context, cutOff time.Time, options ...client.CallOption) (*pb.Audit, error)
}

// Options configure Run.
type Options struct {
	Ledger Ledger
	// Time is nil for the present.
	Time      *time.Time
	Partition ids.Partition
	// FinalTimeout bounds the wait until the balances are final. There is none with AllowProvisional.
	FinalTimeout     time.Duration
	AllowProvisional bool
	// Output gets nothing unless all accounts have been read and checked. Until then, unnamed files in TemporaryDirectory hold them.
	Output             io.Writer
	TemporaryDirectory string
	// Progress may be nil.
	Progress io.Writer
}

// Result has the control totals of the file.
type Result struct {
	Time         time.Time `json:"time"`
	Final        bool      `json:"final"`
	AccountCount int       `json:"account_count"`
	// Totals is sorted by currency.
	Totals []CurrencyTotal `json:"totals"`
	// Audited means that the account count and the totals equal those of the region's audit at Time.
	Audited bool    `json:"audited"`
	Seconds float64 `json:"seconds"`
}

type exporter struct {
	Options
	cutOff time.Time
	parts  []*part

	// mutex guards display, and the progress and accountCount of parts.
	mutex   sync.Mutex
	display *progress.Display
}

// Run writes a header, and a row for each account.
func Run(ctx context.Context, options Options) (*Result, error) {
	e, startTime := &exporter{Options: options, display: progress.NewDisplay(options.Progress)}, time.Now()
	defer e.display.FinishPhase()
	isFinal, err := e.waitUntilFinal(ctx)
	if err != nil {
		return nil, err
	}
	for _, partition := range e.listPartitions() {
		file, err := os.CreateTemp(e.TemporaryDirectory, ".escrowdb-export-*")
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := os.Remove(file.Name()); err != nil {
			return nil, err
		}
		e.parts = append(e.parts, &part{partition: partition, file: file, totals: totalsByCurrency{}})
	}
	result, err := e.readAccounts(ctx, isFinal && e.Partition.Count <= 1)
	if err == nil {
		err = e.writeParts()
	}
	if err != nil {
		return nil, err
	}
	result.Seconds = time.Since(startTime).Seconds()
	return result, nil
}

func (e *exporter) listPartitions() (partitions []ids.Partition) {
	if e.Partition.Count > 1 {
		return []ids.Partition{e.Partition}
	}
	for index := range partitionCount {
		partitions = append(partitions, ids.Partition{Index: index, Count: partitionCount})
	}
	return partitions
}

// waitUntilFinal sets cutOff.
func (e *exporter) waitUntilFinal(ctx context.Context) (isFinal bool, _ error) {
	request := &pb.ListAccountsRequest{PageSize: 1, Partition: e.Partition.String()}
	if e.Time != nil {
		request.Time = timestamppb.New(*e.Time)
	}
	for deadline := time.Now().Add(e.FinalTimeout); ; timing.WaitFor(ctx, pollInterval) {
		page, err := e.Ledger.ListAccounts(ctx, request)
		if err != nil {
			return false, err
		}
		request.Time, e.cutOff = page.GetTime(), page.GetTime().AsTime()
		switch {
		case page.GetFinal() || e.AllowProvisional:
			return page.GetFinal(), nil
		case e.Time != nil && e.Time.After(deadline):
			return false, fmt.Errorf("%s is in the future, so its balances are not final; pass an earlier --at, or --allow-provisional", e.formatCutOff())
		case time.Now().After(deadline):
			return false, e.newNotFinalError()
		}
	}
}

func (e *exporter) newNotFinalError() error {
	return fmt.Errorf("the balances at %s are not final after %v, since a region's payments up to then may be missing; "+
		"check `escrowdb status` and repeat the command, or pass --allow-provisional", e.formatCutOff(), e.FinalTimeout)
}

func (e *exporter) formatCutOff() string { return e.cutOff.Format(time.RFC3339Nano) }

// readAccounts fills the parts, and sums them.
func (e *exporter) readAccounts(ctx context.Context, needsAudit bool) (*Result, error) {
	e.display.StartPhase("reading the balances at "+e.formatCutOff(), progressSteps)
	group, ctx := errgroup.WithContext(ctx)
	var audit *pb.Audit
	if needsAudit {
		group.Go(func() (err error) {
			audit, err = e.fetchFinalAudit(ctx)
			return err
		})
	}
	for _, current := range e.parts {
		group.Go(func() error { return e.readPart(ctx, current) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result, totals := &Result{Time: e.cutOff, Final: true}, totalsByCurrency{}
	for _, current := range e.parts {
		result.Final, result.AccountCount = result.Final && current.isFinal, result.AccountCount+current.accountCount
		totals.addTotals(current.totals)
	}
	if result.Totals, result.Audited = totals.listTotals(), result.Final && needsAudit; result.Audited {
		return result, totals.compareWithAudit(audit)
	}
	return result, nil
}

// fetchFinalAudit repeats an audit that is not final, since a shard may apply the cut a little later than that of waitUntilFinal.
func (e *exporter) fetchFinalAudit(ctx context.Context) (*pb.Audit, error) {
	for deadline := time.Now().Add(e.FinalTimeout); ; timing.WaitFor(ctx, pollInterval) {
		if audit, err := e.fetchAudit(ctx); err != nil || audit.GetFinal() {
			return audit, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("the audit at %s is not final after %v, so the balances cannot be checked; check `escrowdb status`, "+
				"and run `escrowdb cluster upgrade` if the cluster version is below %d", e.formatCutOff(), e.FinalTimeout, version.V7)
		}
	}
}

// fetchAudit repeats a call that times out, since each continues the audit's scan of the later changes.
func (e *exporter) fetchAudit(ctx context.Context) (*pb.Audit, error) {
	for attemptCount := 1; ; attemptCount++ {
		audit, err := e.Ledger.GetAuditAt(ctx, e.cutOff)
		if err == nil {
			return audit, nil
		}
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || attemptCount == maxAuditAttempts {
			return nil, fmt.Errorf("audit at %s: %w", e.formatCutOff(), err)
		}
	}
}

// readPart repeats a page that is not final, since its shard may apply the cut a little later than that of waitUntilFinal.
func (e *exporter) readPart(ctx context.Context, current *part) error {
	request := &pb.ListAccountsRequest{Time: timestamppb.New(e.cutOff), Partition: current.partition.String()}
	for deadline := time.Now().Add(e.FinalTimeout); ; timing.WaitFor(ctx, pollInterval) {
		for page, err := range e.Ledger.IterateAccounts(ctx, request) {
			if err == nil && !page.GetFinal() && !e.AllowProvisional {
				break
			}
			if err == nil {
				err = current.writePage(page)
			}
			if err != nil {
				return fmt.Errorf("partition %s: %w", current.partition, err)
			}
			e.reportProgress(current, page)
			if request.PageToken, deadline = page.GetNextPageToken(), time.Now().Add(e.FinalTimeout); request.PageToken == "" {
				return nil
			}
		}
		if time.Now().After(deadline) {
			return e.newNotFinalError()
		}
	}
}

func (e *exporter) reportProgress(current *part, page *pb.ListAccountsResponse) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	current.progress, current.accountCount = page.GetProgress(), current.accountCount+len(page.GetAccounts())
	meanProgress, accountCount := 0.0, 0
	for _, other := range e.parts {
		meanProgress, accountCount = meanProgress+other.progress/float64(len(e.parts)), accountCount+other.accountCount
	}
	e.display.UpdatePhase(int64(meanProgress*progressSteps), func() string { return fmt.Sprintf("%d accounts", accountCount) })
	if meanProgress == 1 {
		e.display.StartPhase("checking the totals", progress.UnknownTotal)
	}
}

func (e *exporter) writeParts() error {
	if _, err := io.WriteString(e.Output, header); err != nil {
		return err
	}
	for _, current := range e.parts {
		if err := current.moveTo(e.Output); err != nil {
			return err
		}
	}
	return nil
}
