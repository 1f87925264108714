package shardtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

// Scenario runs one scenario file on a Fixture with all of RegionNames. The expected output of a command lists its
// events, each with the time since the start. `go test -rewrite` updates it. Every file can use these commands:
//
//	run for=DURATION                   ticks; no entry commits
//	pause for=DURATION                 lets time pass without a tick or a message
//	commit                             applies the proposed entries
//	confirm-reads                      passes a quorum round, which serves the waiting linearizable reads
//	new-term                           replaces the leader, and loses its uncommitted entries
//	open account=ID shares=(N,N,N)     opens an account in its owner's region
//	replicate from=REGION to=REGION    applies the postings of one region in another, with a cut
//	peer region=REGION [OPTION...]     sets what a region sends every link.StatusInterval (see configurePeer)
type Scenario struct {
	*Fixture
	T *testing.T
	// Command is the command that is running.
	Command *datadriven.TestData
	// Ledgers holds shard 0 of each region.
	Ledgers []*ledger.Ledger
	// LogsStatuses adds the outgoing link statuses to the output.
	LogsStatuses bool

	component  Component
	output     strings.Builder
	startTime  time.Duration
	statusTime time.Duration
	term       uint64
	reads      []func()
	peers      []peer
	// randomIDs lists nonces and call IDs in order of first use.
	randomIDs []uint64
}

// Component connects the code under test to a Scenario. Each function may be nil.
type Component struct {
	Commands                               map[string]func()
	StartTerm, Tick, Flush, ObserveApplied func()
	// Apply replaces the Fixture's ledger and proposer as the receiver of a committed entry.
	Apply func(entry []byte) error
	// ReceiveRegionMessage replaces the Fixture's links as the receiver of the other regions' statuses.
	ReceiveRegionMessage func(message *wire.RegionMessage)
}

// RunScenarios runs each file in the directory testdata on a new Scenario.
func RunScenarios(t *testing.T, shardCount int, newComponent func(s *Scenario) Component) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &Scenario{Fixture: NewFixture(t, len(RegionNames), shardCount), T: t}
		s.startTime, s.Outbox, s.Ledgers = s.Turn.Now, outbox.New(outbox.NewEnvironment(s.Turn), s), []*ledger.Ledger{s.Ledger}
		for region := 1; region < len(RegionNames); region++ {
			s.Ledgers, s.peers = append(s.Ledgers, s.OpenLedger(region, 0)), append(s.peers, newPeer(region))
		}
		require.NoError(t, s.Ledger.Apply(s.StartEntry()))
		if s.component = newComponent(s); s.component.Apply == nil {
			s.component.Apply = s.applyEntry
		}
		if s.component.ReceiveRegionMessage == nil {
			s.component.ReceiveRegionMessage = s.receiveStatus
		}
		s.startTerm()
		datadriven.RunTest(t, path, s.runCommand)
	})
}

func (s *Scenario) runCommand(t *testing.T, command *datadriven.TestData) string {
	s.Command = command
	s.output.Reset()
	switch command.Cmd {
	case "run":
		s.runTicks(s.GetDuration("for"))
	case "pause":
		s.Turn.Now += s.GetDuration("for")
	case "commit":
		s.commitEntries()
	case "confirm-reads":
		s.serveReads()
	case "new-term":
		s.startTerm()
	case "open":
		s.OpenAccount(s.Ledgers[s.Turn.GetOwner(s.GetString("account"))], s.GetString("account"), s.GetIntegers("shares"))
	case "replicate":
		s.replicatePostings(s.GetRegion("from"), s.GetRegion("to"))
	case "peer":
		s.configurePeer()
	default:
		require.Contains(t, s.component.Commands, command.Cmd, command.Pos)
		s.component.Commands[command.Cmd]()
	}
	s.endTurn()
	return s.output.String()
}

func callIfSet(function func()) {
	if function != nil {
		function()
	}
}

func (s *Scenario) startTerm() {
	clock := new(walltime.ShardClock)
	clock.ObserveCommitted(s.Ledger.GetClock(), s.Turn.Now)
	s.term, s.reads = s.term+1, nil
	s.Entries, s.Links = nil, link.NewTable(link.NewEnvironment(s.Turn), s.Outbox, s.Ledger.History.GetLifecycles(), 0, s.term)
	s.Proposer = proposal.New(proposal.NewEnvironment(s.Turn), s.Ledger, s.Fixture, clock)
	callIfSet(s.component.StartTerm)
}

// GetTerm returns the number of the leader's term, from 1.
func (s *Scenario) GetTerm() uint64 { return s.term }

// Read calls serve at the next confirm-reads of this term.
func (s *Scenario) Read(serve func()) { s.reads = append(s.reads, serve) }

func (s *Scenario) serveReads() {
	reads := s.reads
	s.reads = nil
	for _, serve := range reads {
		serve()
	}
}

func (s *Scenario) runTicks(duration time.Duration) {
	for endTime := s.Turn.Now + duration; s.Turn.Now < endTime; {
		s.Turn.Now += timing.TickInterval
		if s.Turn.Now >= s.statusTime {
			s.statusTime = s.Turn.Now.Truncate(link.StatusInterval) + link.StatusInterval
			s.receiveStatuses()
		}
		if s.Links.Tick(func(int, *wire.LinkStatus) {}) {
			s.LogEventf("a link has healed")
		}
		callIfSet(s.component.Tick)
		s.endTurn()
	}
}

// RunBudgets runs the steps of audits and history reads that this tick has offered.
func (s *Scenario) RunBudgets() {
	s.Turn.Background.RunSlice(s.Turn.Now, s.Turn.Tuning.BackgroundShare)
	s.Turn.HistoryReads.RunSlice(s.Turn.Now, s.Turn.Tuning.BackgroundShare)
}

func (s *Scenario) endTurn() {
	callIfSet(s.component.Flush)
	s.Links.Flush()
	s.Proposer.Flush(0)
	s.flushOutbox()
	require.NoError(s.T, s.Turn.Err, s.Command.Pos)
}

// commitEntries takes one tick, so that the proposer's round interval has passed.
func (s *Scenario) commitEntries() {
	s.runTicks(timing.TickInterval)
	if len(s.Entries) == 0 {
		s.LogEventf("no entry is proposed")
	}
	for ; len(s.Entries) > 0; s.Entries = s.Entries[1:] {
		require.NoError(s.T, s.component.Apply(s.Entries[0]), s.Command.Pos)
		callIfSet(s.component.ObserveApplied)
	}
}

func (s *Scenario) applyEntry(entry []byte) error {
	defer s.Proposer.FinishEntry()
	return s.Ledger.Apply(entry)
}

// LogEventf adds a line to the output of the command.
func (s *Scenario) LogEventf(format string, arguments ...any) {
	fmt.Fprintf(&s.output, "%dms: %s\n", (s.Turn.Now - s.startTime).Milliseconds(), fmt.Sprintf(format, arguments...))
}

// LogReply is a call.ReplyFunc.
func (s *Scenario) LogReply(operation *call.Operation, response *wire.Response) {
	switch {
	case response.Code != wire.Code_OK:
		s.LogEventf("%s fails with %v: %s", operation.GetWriteID(), response.Code, response.Message)
	case response.Reason != 0:
		s.LogEventf("%s is refused: %v", operation.GetWriteID(), response.Reason)
	default:
		s.LogEventf("%s is confirmed", operation.GetWriteID())
	}
}

// NewOperation returns an operation that expires after the command's argument timeout, by default a minute.
func (s *Scenario) NewOperation(request *wire.Request) *call.Operation {
	timeout := time.Minute
	if s.Command.HasArg("timeout") {
		timeout = s.GetDuration("timeout")
	}
	return &call.Operation{Request: request, Deadline: s.Turn.Now + timeout}
}

// getAlias returns the number, from 1, that stands for a random ID in the scenario file.
func (s *Scenario) getAlias(id uint64) int {
	if !slices.Contains(s.randomIDs, id) {
		s.randomIDs = append(s.randomIDs, id)
	}
	return slices.Index(s.randomIDs, id) + 1
}
