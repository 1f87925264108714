package checker

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func newEmptyFixture() fixture {
	return fixture{New(Options{Regions: testRegions, GetAccountID: getTestAccountID})}
}

func (f fixture) importRecord(t testing.TB, source fixture, offset ClockOffset) {
	importer, err := f.StartImport(source.ExportHeader(), offset)
	require.NoError(t, err)
	require.NoError(t, source.ExportChunks(importer.ImportChunk))
	require.True(t, importer.IsComplete())
}

func newExportedFixture() fixture {
	source := newFixture()
	paid := source.recordPayment(newTransfer(alice, bob, 30), newAttempt(us, 10, 20), Confirmed)
	source.RecordAnswer(paid, newAttempt(eu, 21, 22), Confirmed)
	split := newTransfer(alice, 0, 3)
	split.Legs, split.LocalOnly = []Leg{{bob, 1}, {euros, 2}}, true
	source.recordPayment(split, newAttempt(ap, 5, 30), Unknown)
	source.RecordRead(bob, Attempt{Region: ap, SentAt: 30, AnsweredAt: 40, Token: paid}, newState(-1))
	source.RecordBalance(StatementRead, bob, newAttempt(us, 30, 40), 30)
	state := newState(100)
	state.ConsistencyToken = new("token")
	source.RecordSessionRead(alice, newAttempt(us, 7, 8), source.RecordSessionRead(alice, newAttempt(us, 5, 6), 0, state), state)
	return source
}

func TestImportWithoutOffsetReproducesTheRecord(t *testing.T) {
	source, target := newExportedFixture(), newEmptyFixture()
	target.importRecord(t, source, ClockOffset{})
	source.options, target.options = Options{}, Options{}
	require.Equal(t, source, target)
}

func TestExportCoversEveryRecordField(t *testing.T) {
	const message = "add the new field to ExportChunks, the Importer and newExportedFixture"
	require.Equal(t, 12, reflect.TypeFor[writeRecord]().NumField(), message)
	require.Equal(t, 8, reflect.TypeFor[readRecord]().NumField(), message)
}

func TestFrequentViolationsDoNotHideAnotherRule(t *testing.T) {
	const lateCount = maxExamplesPerRule + 50
	part := newFixture()
	for range lateCount {
		part.RecordReadError(alice, Attempt{SentAt: 10, AnsweredAt: 100, Timeout: 20}, Unknown)
	}
	collector := newFixture()
	collector.recordPayment(newTransfer(alice, bob, 101), newAttempt(us, 10, 20), Confirmed)
	for range 2 {
		header := part.ExportHeader()
		_, err := collector.StartImport(RecordHeader{ViolationCountByRule: header.ViolationCountByRule, Violations: header.Violations}, ClockOffset{})
		require.NoError(t, err)
	}
	for range 2 {
		report := collector.Check()
		require.Equal(t, map[Rule]int{RuleDeadline: 2 * lateCount, RuleOverdraft: 1}, report.ViolationCountByRule)
		require.Equal(t, 2*lateCount+1, report.ViolationCount)
		require.Len(t, report.Violations, maxExamplesPerRule+1)
		require.Equal(t, []Rule{RuleDeadline, RuleOverdraft}, getRules(report))
	}
}

func TestParallelCheckFindsTheSameViolations(t *testing.T) {
	record := newExportedFixture()
	refusal := record.recordPayment(newTransfer(bob, alice, 5), newAttempt(us, 50, 60), InsufficientFunds)
	expected := record.Check()
	record.options.WorkerCount = 3
	actual := record.Check()
	require.ElementsMatch(t, expected.Violations, actual.Violations)
	require.Equal(t, ClassFalseRefusal, record.GetClass(refusal))
}

func TestClockErrorHidesOnlyWhatItCouldExplain(t *testing.T) {
	// The transfer is confirmed at 20. A read that misses it starts at 1030 on a clock that is 1000 ahead.
	reader := newEmptyFixture()
	reader.RecordRead(bob, newAttempt(us, 1030, 1040), newState(0))
	for offset, expected := range map[ClockOffset][]Rule{{-1005, -995}: {RuleReadBounds}, {-1015, -985}: nil} {
		target := newFixture()
		target.recordPayment(newTransfer(alice, bob, 30), newAttempt(us, 10, 20), Confirmed)
		target.importRecord(t, reader, offset)
		require.Equal(t, expected, getRules(target.Check()), "%v", offset)
	}
}

func TestTokenKeepsAReadExactDespiteClockError(t *testing.T) {
	source, target := newEmptyFixture(), newFixture()
	paid := source.recordPayment(newTransfer(alice, bob, 30), newAttempt(us, 1010, 1020), Confirmed)
	source.RecordRead(alice, Attempt{Region: us, SentAt: 1030, AnsweredAt: 1040, Token: paid}, newState(100))
	target.importRecord(t, source, ClockOffset{-100, 100})
	require.Equal(t, []Rule{RuleReadBounds}, getRules(target.Check()))
}

func FuzzImportChunk(f *testing.F) {
	source := newExportedFixture()
	require.NoError(f, source.ExportChunks(func(chunk []byte) error { f.Add(chunk); return nil }))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		target := newEmptyFixture()
		importer, err := target.StartImport(source.ExportHeader(), ClockOffset{})
		require.NoError(t, err)
		if importer.ImportChunk(chunk) == nil && importer.IsComplete() {
			require.Positive(t, target.Check().ViolationCount, "the header has a violation")
		}
	})
}
