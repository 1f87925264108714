package importer

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"

	"woodhaven.example/escrowdb/internal/base/annotation"
)

// maxListedErrors bounds the errors in a report.
const maxListedErrors = 20

var errFileChanged = errors.New("the file has changed since it was checked")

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

// fingerprintPartitionCount lists divide the fingerprints by a second hash of the ID, so that none is copied as a whole. With 400 million
// rows, that also lowers the probability of taking two IDs for one from 0.4% to a millionth.
const fingerprintPartitionCount = 1 << 12

// fingerprint stands for a row in the search for duplicates, in 16 bytes.
type fingerprint struct {
	idHash   uint64
	bodyHash uint32
	line     uint32
}

func newFingerprint(seed maphash.Seed, row *Row) fingerprint {
	type body struct {
		currency, annotation, rightsRegions string
		openingBalance                      int64
		frozen                              bool
	}
	bodyHash := maphash.Comparable(seed, body{
		row.Currency, string(annotation.Encode(row.Reference, row.Metadata)), strings.Join(row.RightsRegions, " "), row.OpeningBalance, row.Frozen,
	})
	return fingerprint{maphash.String(seed, row.ID), uint32(bodyHash), uint32(row.Line)}
}

// fileSummary describes a valid file.
type fileSummary struct {
	rowCount, accountCount int
	totals                 totalsByCurrency
	seed                   maphash.Seed
	// batchHashes has the sum of the fingerprints' hashes for each batchSize rows.
	batchHashes []uint64
}

// matchesBatch reports whether rows are those that the file had at batchIndex when it was checked. Past its end, it had none.
func (s *fileSummary) matchesBatch(batchIndex int, rows []Row) bool {
	if batchIndex >= len(s.batchHashes) {
		return len(rows) == 0
	}
	var sum uint64
	for index := range rows {
		sum += maphash.Comparable(s.seed, newFingerprint(s.seed, &rows[index]))
	}
	return sum == s.batchHashes[batchIndex]
}

func (s *fileSummary) addRow(row *Row) fingerprint {
	if s.rowCount%batchSize == 0 {
		s.batchHashes = append(s.batchHashes, 0)
	}
	added := newFingerprint(s.seed, row)
	s.batchHashes[s.rowCount/batchSize] += maphash.Comparable(s.seed, added)
	s.rowCount++
	s.totals.addRow(row, 1)
	return added
}

// checkFile validates every row and the control totals, since an opening cannot be undone.
func (i *importer) checkFile(size int64) (*fileSummary, error) {
	counter := new(byteCounter)
	reader, err := NewReader(io.TeeReader(i.Input, counter), i.schema)
	if err != nil {
		return nil, err
	}
	i.display.StartPhase("Checking the file", size)
	summary := &fileSummary{totals: totalsByCurrency{}, seed: maphash.MakeSeed()}
	var defects errorList
	fingerprints, partitionSeed := make([][]fingerprint, fingerprintPartitionCount), maphash.MakeSeed()
	for {
		row, err := reader.ReadRow()
		if rowError, found := errors.AsType[*RowError](err); found && i.ctx.Err() == nil {
			defects.add(rowError)
			continue
		}
		if errors.Is(err, io.EOF) {
			break
		}
		if err = cmp.Or(i.ctx.Err(), err); err != nil {
			return nil, err
		}
		partition := &fingerprints[maphash.String(partitionSeed, row.ID)%fingerprintPartitionCount]
		if *partition = append(*partition, summary.addRow(&row)); summary.rowCount%batchSize == 0 {
			i.display.UpdatePhase(int64(*counter), func() string { return fmt.Sprintf("%d accounts", summary.rowCount) })
		}
	}
	i.display.FinishPhase()
	i.reportAmbiguities(reader, &defects)
	var repeatedLines []repeatedLine
	for _, partition := range fingerprints {
		repeatedLines = appendRepeatedLines(repeatedLines, partition)
	}
	slices.SortFunc(repeatedLines, func(a, b repeatedLine) int { return cmp.Compare(a.line, b.line) })
	summary.accountCount = summary.rowCount - len(repeatedLines)
	if err := i.checkRepeatedRows(repeatedLines, summary.totals, &defects); err != nil {
		return nil, err
	}
	if defects.count > 0 {
		return nil, defects.joinErrors(fmt.Sprintf("no account was opened, because of %d invalid rows:", defects.count))
	}
	return summary, i.ControlTotals.checkTotals(summary.accountCount, summary.totals)
}

// reportAmbiguities reports what reader, which is at the end of the file, could not decide. Control totals decide the amounts.
func (i *importer) reportAmbiguities(reader *Reader, defects *errorList) {
	if len(i.ControlTotals.Balances) > 0 {
		return
	}
	if err := reader.splitAmounts.firstError; err != nil {
		defects.add(err)
	}
	for _, line := range reader.lines.unterminatedLines {
		if slices.ContainsFunc(defects.listed, func(err *RowError) bool { return err.Line == line }) {
			continue
		}
		defects.add(&RowError{line, len(reader.header.names), errors.New("the line has no line break, so the file may be truncated; " +
			"pass the exporting system's totals with --expect-total, or add the line break if the file is complete")})
	}
}

// repeatedLine is a row whose ID first occurs on firstLine.
type repeatedLine struct {
	line, firstLine uint32
	hasSameBody     bool
}

// appendRepeatedLines reorders fingerprints.
func appendRepeatedLines(repeated []repeatedLine, fingerprints []fingerprint) []repeatedLine {
	slices.SortFunc(fingerprints, func(a, b fingerprint) int {
		if a.idHash != b.idHash {
			return cmp.Compare(a.idHash, b.idHash)
		}
		return cmp.Compare(a.line, b.line)
	})
	var first fingerprint
	for index, current := range fingerprints {
		if index == 0 || current.idHash != first.idHash {
			first = current
		} else {
			repeated = append(repeated, repeatedLine{current.line, first.line, current.bodyHash == first.bodyHash})
		}
	}
	return repeated
}

// checkRepeatedRows reads the file again up to the last of repeated. It subtracts those rows from totals, and adds the
// ones with another body to defects.
func (i *importer) checkRepeatedRows(repeated []repeatedLine, totals totalsByCurrency, defects *errorList) error {
	if err := i.rewindInput(); err != nil {
		return err
	}
	for len(repeated) > 0 {
		row, err := i.reader.ReadRow()
		switch _, isRowError := errors.AsType[*RowError](err); {
		case isRowError:
		case errors.Is(err, io.EOF):
			return errFileChanged
		case err != nil:
			return err
		case row.Line == int(repeated[0].line):
			if totals.addRow(&row, -1); !repeated[0].hasSameBody {
				defects.add(&RowError{row.Line, row.IDColumn, fmt.Errorf("line %d has the id %q with other values", repeated[0].firstLine, row.ID)})
			}
			repeated = repeated[1:]
		}
	}
	return nil
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}
