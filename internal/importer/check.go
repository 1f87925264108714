package importer

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"
)

// maxListedErrors bounds the errors in a report.
const maxListedErrors = 20

// errorList collects errors of rows.
type errorList struct {
	count  int
	listed []*RowError
}

func (l *errorList) add(err *RowError) {
	if l.count++; len(l.listed) < maxListedErrors {
		l.listed = append(l.listed, err)
	}
}

// joinErrors returns nil if the list is empty, and otherwise summary followed by one line per error.
func (l *errorList) joinErrors(summary string) error {
	if l.count == 0 {
		return nil
	}
	slices.SortFunc(l.listed, func(a, b *RowError) int { return cmp.Compare(a.Line, b.Line) })
	errs := []error{errors.New(summary)}
	for _, err := range l.listed {
		errs = append(errs, err)
	}
	if l.count > len(l.listed) {
		errs = append(errs, fmt.Errorf("and %d more", l.count-len(l.listed)))
	}
	return errors.Join(errs...)
}

// fingerprint stands for a row in the search for duplicates, in 16 bytes.
type fingerprint struct {
	idHash   uint64
	bodyHash uint32
	line     uint32
}

// fileSummary describes a valid file.
type fileSummary struct {
	rowCount int
	digest   []byte
}

// checkFile validates every row, since an opening cannot be undone.
func (i *importer) checkFile(size int64) (fileSummary, error) {
	digest, counter := sha256.New(), new(byteCounter)
	reader, err := NewReader(io.TeeReader(i.Input, io.MultiWriter(digest, counter)), i.regions)
	if err != nil {
		return fileSummary{}, err
	}
	if ignored := reader.ListIgnoredColumns(); len(ignored) > 0 {
		fmt.Fprintf(i.Progress, "Ignoring the columns %s\n", strings.Join(ignored, ", "))
	}
	i.display.StartPhase("Checking the file", size)
	var defects errorList
	var fingerprints []fingerprint
	for seed := maphash.MakeSeed(); ; {
		row, err := reader.ReadRow()
		if rowError, found := errors.AsType[*RowError](err); found {
			defects.add(rowError)
			continue
		}
		if errors.Is(err, io.EOF) {
			break
		}
		if err = cmp.Or(err, i.ctx.Err()); err != nil {
			return fileSummary{}, err
		}
		bodyHash := maphash.Comparable(seed, Row{Currency: row.Currency, OpeningBalance: row.OpeningBalance})
		fingerprints = append(fingerprints, fingerprint{maphash.String(seed, row.ID), uint32(bodyHash), uint32(row.Line)})
		if len(fingerprints)%batchSize == 0 {
			i.display.UpdatePhase(int64(*counter), func() string { return fmt.Sprintf("%d accounts", len(fingerprints)) })
		}
	}
	slices.SortFunc(fingerprints, func(a, b fingerprint) int {
		return cmp.Or(cmp.Compare(a.idHash, b.idHash), cmp.Compare(a.line, b.line))
	})
	for index := 1; index < len(fingerprints); index++ {
		if first, second := fingerprints[index-1], fingerprints[index]; first.idHash == second.idHash && first.bodyHash != second.bodyHash {
			defects.add(reader.newCellError(int(second.line), idColumn,
				fmt.Errorf("line %d has the same id with another currency or opening_balance", first.line)))
		}
	}
	return fileSummary{len(fingerprints), digest.Sum(nil)},
		defects.joinErrors(fmt.Sprintf("no account was opened, because of %d invalid rows:", defects.count))
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}
