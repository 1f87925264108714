package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// readerScenario steps a Reader. Its budgets are empty until the first tick.
type readerScenario struct {
	*shardtest.Scenario
	reader *Reader
	// request is that of the last read, and response the last reply.
	request   *wire.Request
	response  *wire.Response
	position  *wire.Position
	callCount uint64
}

// Commands:
//
//	deposit|withdraw account=ID id=ID amount=N     posts in the region of id
//	hold account=ID id=ID amount=N to=ID
//	void account=ID id=ID hold=ID
//	mark                                           stores the position for the later reads at a cut
//	read [timeout=DURATION]                        serves the request on the next lines
//	next-page                                      repeats the last read from the position in its reply
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(base *shardtest.Scenario) shardtest.Component {
		s := &readerScenario{Scenario: base}
		s.reader = NewReader(NewEnvironment(s.Turn), s.Ledger, func(operation *call.Operation, response *wire.Response) {
			s.response = response
			s.LogEventf("reply to call %d: %s", operation.CallID, shardtest.FormatResponse(response))
		})
		return shardtest.Component{
			Tick: func() {
				s.reader.Tick()
				s.RunBudgets()
			},
			Commands: map[string]func(){
				"deposit":  func() { s.applyWrite(postings.KindDeposit, s.GetInteger("amount"), nil) },
				"withdraw": func() { s.applyWrite(postings.KindWithdrawal, s.GetInteger("amount"), nil) },
				"hold":     s.applyHold, "void": s.applyVoid, "mark": s.storePosition, "read": s.readFirstPage, "next-page": s.readNextPage,
			},
		}
	})
}

func (s *readerScenario) applyWrite(kind postings.Kind, amount int64, detail []byte, payees ...ledger.Payee) {
	write := shardtest.NewWrite(kind, &wire.Request{Account: s.GetString("account"), PaymentId: s.GetString("id"), Amount: amount})
	write.Detail, write.Payees, write.Refusal = detail, payees, pb.Reason_insufficient_funds
	require.NoError(s.T, s.Ledgers[s.Turn.GetOwner(s.GetString("id"))].Apply(ledger.AppendWrite(s.StartEntry(), write)))
}

func (s *readerScenario) applyHold() {
	amount, key := s.GetInteger("amount"), s.GetAccountKey(s.Ledger, s.GetString("to"))
	detail := postings.AppendHoldDetail(nil, time.Hour, []*pb.Payee{{To: s.GetString("to"), Amount: amount}})
	s.applyWrite(postings.KindHold, amount, detail, ledger.Payee{Key: key, Currency: s.Ledger.Accounts.GetCurrency(key)})
}

func (s *readerScenario) applyVoid() {
	_, holdName := ids.Split(s.GetString("hold"))
	s.applyWrite(postings.KindVoid, 0, postings.AppendVoidDetail(nil, holdName, 0))
}

func (s *readerScenario) storePosition() {
	s.ApplyCut(s.Turn.Region)
	applied := *s.Ledger.History.GetCut()
	s.position = &wire.Position{CutNumber: applied.Number, Cut: applied.Vector[:s.Turn.RegionCount], ArrivalCount: s.Ledger.History.GetArrivalCount()}
}

func (s *readerScenario) readFirstPage() {
	s.request = new(wire.Request)
	if s.ParseInput(s.request); s.request.Position == nil {
		s.request.Position = s.position
	}
	s.serveRequest()
}

func (s *readerScenario) readNextPage() {
	s.request = proto.CloneOf(s.request)
	s.request.PageStart, s.request.Statement, s.request.Listing = s.response.NextPageStart, s.response.Statement.GetNext(), s.response.Listing.GetNext()
	if positions := s.response.Feed.GetPositions(); len(positions) > 0 {
		s.request.PageStart = positions[len(positions)-1]
	}
	s.serveRequest()
}

func (s *readerScenario) serveRequest() {
	handlers := map[wire.Operation]func(*call.Operation){
		wire.Operation_LIST_ENTRIES: s.reader.ReplyWithEntries, wire.Operation_GET_STATEMENT: s.reader.StartStatement,
		wire.Operation_LIST_HOLDS: s.reader.ReplyWithHolds, wire.Operation_READ_ARRIVALS: s.reader.ReplyWithArrivals,
		wire.Operation_READ_AT_CUT: s.reader.ReplyWithSnapshot, wire.Operation_AUDIT_AT_CUT: s.reader.StartAudit,
	}
	require.Contains(s.T, handlers, s.request.Operation, s.Command.Pos)
	operation := s.NewOperation(s.request)
	s.callCount++
	operation.CallID = s.callCount
	handlers[s.request.Operation](operation)
}
