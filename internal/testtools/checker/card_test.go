package checker

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func newStatement(end int64, isFinal bool, timesAndAmounts ...int64) *pb.Statement {
	statement := &pb.Statement{EndTime: timestamppb.New(time.Unix(end, 0)), Final: isFinal, OpeningBalance: "0"}
	var balance int64
	for index := 0; index < len(timesAndAmounts); index += 2 {
		balance += timesAndAmounts[index+1]
		statement.Entries = append(statement.Entries, &pb.Entry{
			Time: timestamppb.New(time.Unix(timesAndAmounts[index], 0)), Amount: timesAndAmounts[index+1],
			Balance: new(strconv.FormatInt(balance, 10)),
		})
	}
	statement.ClosingBalance = strconv.FormatInt(balance, 10)
	return statement
}

// cardFixture has a hold of 60 from alice to bob for a minute, and sends each further write after the last answer.
type cardFixture struct {
	fixture
	now time.Duration
}

const heldIndex = WriteIndex(4)

var heldWrite = NewHold("us.p4", alice, bob, 60, time.Minute)

func (f *cardFixture) send(region int, write Write, outcome Outcome) WriteIndex {
	f.now += 20
	return f.recordPayment(write, newAttempt(region, f.now, f.now+10), outcome)
}

func (f *cardFixture) capture(amount int64, keepOpen bool, outcome Outcome) WriteIndex {
	write := heldWrite.NewFollowUp(heldIndex, pb.PaymentKind_capture, "", amount)
	write.Terms.KeepOpen = keepOpen
	return f.send(us, write, outcome)
}

func (f *cardFixture) adjustHold(amount int64, timeout time.Duration, outcome Outcome) {
	write := heldWrite.NewFollowUp(heldIndex, pb.PaymentKind_hold_adjustment, "", amount)
	write.Terms.Timeout = timeout
	f.send(us, write, outcome)
}

func (f *cardFixture) voidHold(outcome Outcome) {
	f.send(us, heldWrite.NewFollowUp(heldIndex, pb.PaymentKind_hold_void, "", 0), outcome)
}

func (f *cardFixture) captureExcess(amount int64, outcome Outcome) {
	write := heldWrite.NewFollowUp(heldIndex, pb.PaymentKind_capture, "", amount)
	write.Terms.AllowExcess = true
	f.send(us, write, outcome)
}

func (f *cardFixture) voidAllowingMissing(outcome Outcome) {
	void := heldWrite.NewFollowUp(heldIndex, pb.PaymentKind_hold_void, "", 0)
	void.Terms.AllowMissing = true
	f.send(us, void, outcome)
}

// voidBeforeHold confirms a void with allow_missing, and then answers its hold.
func (f *cardFixture) voidBeforeHold(outcome Outcome) {
	void := heldWrite.NewFollowUp(heldIndex+2, pb.PaymentKind_hold_void, "", 0)
	void.Terms.AllowMissing = true
	f.send(us, void, Confirmed)
	f.send(us, NewHold("", alice, bob, 1, time.Minute), outcome)
}

func (f *cardFixture) refund(original WriteIndex, amount int64, outcome Outcome) {
	f.send(us, heldWrite.NewFollowUp(original, pb.PaymentKind_refund, "", amount), outcome)
}

func (f *cardFixture) setFrozen(region int, kind pb.PaymentKind) WriteIndex {
	return f.send(region, Write{Kind: kind, Account: alice}, Confirmed)
}

func listFeed() []*pb.Payment {
	return []*pb.Payment{
		{Id: "us.a0", AccountId: "us.a0", Kind: pb.PaymentKind_opening, Amount: 100},
		{Id: "us.a1", AccountId: "us.a1", Kind: pb.PaymentKind_opening},
		{Id: "us.a2", AccountId: "us.a2", Kind: pb.PaymentKind_opening},
		{Id: "us.p4", AccountId: "us.a0", Kind: pb.PaymentKind_hold, Amount: 60},
		{RelatedId: "us.p4", AccountId: "us.a0", Kind: pb.PaymentKind_hold_expiry, Amount: 60},
	}
}

func (f *cardFixture) liftFreeze(region int, freeze WriteIndex, outcome Outcome) WriteIndex {
	return f.send(region, Write{Kind: pb.PaymentKind_unfreeze, Account: alice, Terms: &Terms{RelatedID: "us.freeze", Related: freeze}}, outcome)
}

func TestCardRules(t *testing.T) {
	const freeze, unfreeze = pb.PaymentKind_freeze, pb.PaymentKind_unfreeze
	debit := newTransfer(alice, bob, 1)
	for name, test := range map[string]struct {
		record   func(f *cardFixture)
		expected Rule
	}{
		"captures in parts": {func(f *cardFixture) {
			f.capture(20, true, Confirmed)
			f.capture(40, true, Confirmed)
			f.capture(1, true, HoldClosed)
		}, ""},
		"captures above hold":   {func(f *cardFixture) { f.capture(21, true, Confirmed); f.capture(40, true, Confirmed) }, RuleFollowUp},
		"capture after closing": {func(f *cardFixture) { f.capture(1, false, Confirmed); f.capture(1, true, Confirmed) }, RuleFollowUp},
		"capture after timeout": {func(f *cardFixture) { f.now += time.Hour; f.capture(1, true, Confirmed) }, RuleFollowUp},
		"early expiry":          {func(f *cardFixture) { f.capture(1, true, HoldExpired) }, RuleFalseRefusal},
		"open hold closed":      {func(f *cardFixture) { f.capture(1, true, HoldClosed) }, RuleFalseRefusal},
		"hold not found":        {func(f *cardFixture) { f.capture(1, true, HoldNotFound) }, RuleFalseRefusal},
		"covered capture":       {func(f *cardFixture) { f.capture(60, true, AmountExceedsHold) }, RuleFalseRefusal},
		"refused hold captured": {func(f *cardFixture) {
			f.send(us, heldWrite.NewFollowUp(f.send(us, heldWrite, InsufficientFunds), pb.PaymentKind_capture, "", 1), Confirmed)
		}, RuleFollowUp},
		"held money refused": {func(f *cardFixture) { f.send(us, newTransfer(alice, bob, 41), InsufficientFunds) }, ""},
		"free money refused": {func(f *cardFixture) { f.send(us, newTransfer(alice, bob, 40), InsufficientFunds) }, RuleFalseRefusal},
		"released money refused": {func(f *cardFixture) {
			f.capture(1, false, Confirmed)
			f.send(us, newTransfer(alice, bob, 99), InsufficientFunds)
		}, RuleFalseRefusal},
		"held money spent": {func(f *cardFixture) {
			f.send(us, newTransfer(alice, bob, 41), Confirmed)
			f.capture(60, false, Confirmed)
		}, RuleOverdraft},

		"expired hold voided":       {func(f *cardFixture) { f.now += time.Hour; f.voidAllowingMissing(Confirmed) }, ""},
		"expired hold not voided":   {func(f *cardFixture) { f.now += time.Hour; f.voidAllowingMissing(HoldExpired) }, RuleFalseRefusal},
		"exhausted hold not voided": {func(f *cardFixture) { f.capture(60, true, Confirmed); f.voidAllowingMissing(HoldClosed) }, RuleFalseRefusal},
		"plain void expired":        {func(f *cardFixture) { f.now += time.Hour; f.voidHold(HoldExpired) }, RuleFalseRefusal},
		"plain void exhausted":      {func(f *cardFixture) { f.capture(60, true, Confirmed); f.voidHold(HoldClosed) }, RuleFalseRefusal},
		"hold voided twice":         {func(f *cardFixture) { f.voidAllowingMissing(Confirmed); f.voidAllowingMissing(Confirmed) }, RuleFollowUp},

		"raised hold captured":   {func(f *cardFixture) { f.adjustHold(90, 0, Confirmed); f.capture(90, false, Confirmed) }, ""},
		"raise ignored":          {func(f *cardFixture) { f.adjustHold(90, 0, Confirmed); f.capture(90, false, AmountExceedsHold) }, RuleFalseRefusal},
		"lowering ignored":       {func(f *cardFixture) { f.adjustHold(30, 0, Confirmed); f.capture(31, false, Confirmed) }, RuleFollowUp},
		"lowered below captures": {func(f *cardFixture) { f.capture(20, true, Confirmed); f.adjustHold(19, 0, Confirmed) }, RuleFollowUp},
		"lowered to captures":    {func(f *cardFixture) { f.capture(20, true, Confirmed); f.adjustHold(20, 0, AmountBelowCaptured) }, RuleFalseRefusal},
		"funded raise refused":   {func(f *cardFixture) { f.adjustHold(100, 0, InsufficientFunds) }, RuleFalseRefusal},
		"unfunded raise refused": {func(f *cardFixture) { f.adjustHold(101, 0, InsufficientFunds) }, ""},
		"raised money refused": {func(f *cardFixture) {
			f.adjustHold(90, 0, Confirmed)
			f.send(us, newTransfer(alice, bob, 11), InsufficientFunds)
		}, ""},
		"extension ignored": {func(f *cardFixture) {
			f.adjustHold(60, time.Hour, Confirmed)
			f.now += 10 * time.Minute
			f.capture(1, true, HoldExpired)
		}, RuleFalseRefusal},
		"raise while frozen":       {func(f *cardFixture) { f.setFrozen(us, freeze); f.adjustHold(61, 0, Confirmed) }, RuleFreeze},
		"lowering while frozen":    {func(f *cardFixture) { f.setFrozen(us, freeze); f.adjustHold(59, 0, AccountFrozen) }, RuleFalseRefusal},
		"excess while frozen":      {func(f *cardFixture) { f.setFrozen(us, freeze); f.captureExcess(61, Confirmed) }, RuleFreeze},
		"late excess":              {func(f *cardFixture) { f.now += time.Hour; f.captureExcess(100, Confirmed) }, ""},
		"late excess refused":      {func(f *cardFixture) { f.now += time.Hour; f.captureExcess(1, HoldExpired) }, RuleFalseRefusal},
		"funded excess refused":    {func(f *cardFixture) { f.captureExcess(100, InsufficientFunds) }, RuleFalseRefusal},
		"excess after final":       {func(f *cardFixture) { f.capture(1, false, Confirmed); f.captureExcess(1, Confirmed) }, RuleFollowUp},
		"hold's payee mismatches":  {func(f *cardFixture) { f.capture(1, false, PayeeMismatch) }, RuleFalseRefusal},
		"late hold refused":        {func(f *cardFixture) { f.voidBeforeHold(HoldClosed) }, ""},
		"late hold confirmed":      {func(f *cardFixture) { f.voidBeforeHold(Confirmed) }, RuleFollowUp},
		"hold closed without void": {func(f *cardFixture) { f.send(us, heldWrite, HoldClosed) }, RuleFalseRefusal},

		"refund in full": {func(f *cardFixture) { f.refund(f.capture(30, false, Confirmed), 30, Confirmed) }, ""},
		"covered refund": {func(f *cardFixture) { f.refund(f.capture(30, false, Confirmed), 30, AmountExceedsPayment) }, RuleFalseRefusal},
		"refund too much": {func(f *cardFixture) {
			f.capture(9, true, Confirmed)
			f.refund(f.capture(30, false, Confirmed), 31, Confirmed)
		}, RuleFollowUp},

		"debit while frozen":   {func(f *cardFixture) { f.setFrozen(us, freeze); f.send(us, debit, Confirmed) }, RuleFreeze},
		"freeze not arrived":   {func(f *cardFixture) { f.setFrozen(us, freeze); f.send(eu, debit, Confirmed) }, ""},
		"capture while frozen": {func(f *cardFixture) { f.setFrozen(us, freeze); f.capture(1, true, Confirmed) }, ""},
		"never frozen":         {func(f *cardFixture) { f.send(us, debit, AccountFrozen) }, RuleFalseRefusal},
		"unfrozen": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.setFrozen(us, unfreeze)
			f.send(us, debit, AccountFrozen)
		}, RuleFalseRefusal},
		"lifted by an earlier unfreeze": {func(f *cardFixture) {
			f.setFrozen(eu, unfreeze)
			f.setFrozen(us, freeze)
			f.send(us, debit, Confirmed)
		}, RuleFreeze},
		"possibly lifted by a later unfreeze": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.setFrozen(eu, unfreeze)
			f.send(us, debit, AccountFrozen)
			f.send(us, debit, Confirmed)
		}, ""},
		"named unfreeze lifts another freeze": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.liftFreeze(us, f.setFrozen(us, freeze), Confirmed)
			f.send(us, debit, Confirmed)
		}, RuleFreeze},
		"named unfreeze keeps another freeze": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.liftFreeze(us, f.setFrozen(us, freeze), Confirmed)
			f.send(us, debit, AccountFrozen)
		}, ""},
		"named unfreeze has no effect": {func(f *cardFixture) {
			f.liftFreeze(eu, f.setFrozen(us, freeze), Confirmed)
			f.send(eu, debit, AccountFrozen)
		}, RuleFalseRefusal},
		"answer lists another freeze": {func(f *cardFixture) {
			f.RecordLiftedFreezes(f.liftFreeze(us, f.setFrozen(us, freeze), Confirmed), []string{"us.other"})
		}, RuleFreeze},
		"confirmed freeze not found": {func(f *cardFixture) { f.liftFreeze(eu, f.setFrozen(us, freeze), FreezeNotFound) }, RuleFalseRefusal},
		"unknown freeze not found":   {func(f *cardFixture) { f.liftFreeze(us, 0, FreezeNotFound) }, ""},
		"unknown freeze lifted":      {func(f *cardFixture) { f.liftFreeze(us, 0, Confirmed) }, RuleFreeze},
		"unnamed unfreeze of two freezes": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.setFrozen(us, freeze)
			f.setFrozen(us, unfreeze)
		}, RuleFreeze},
		"freeze_id required for one freeze": {func(f *cardFixture) {
			f.setFrozen(us, freeze)
			f.send(us, Write{Kind: unfreeze, Account: alice}, FreezeIDRequired)
		}, RuleFalseRefusal},
		"first freeze exceeds the limit": {func(f *cardFixture) {
			f.send(us, Write{Kind: freeze, Account: alice}, TooManyFreezes)
		}, RuleFalseRefusal},
		"applied region ignores it": {func(f *cardFixture) {
			f.RecordAppliedRegions(f.setFrozen(us, freeze), newAttempt(us, 0, f.now+10), &pb.RegionProgress{Applied: []string{"us", "eu"}})
			f.send(eu, debit, Confirmed)
		}, RuleFreeze},

		"negative running balance": {func(f *cardFixture) {
			f.RecordStatement(alice, Attempt{},
				newStatement(9, false, 1, -5, 2, 5))
		}, RuleStatement},
		"statement out of order": {func(f *cardFixture) {
			f.RecordStatement(alice, Attempt{},
				newStatement(9, false, 2, 5, 1, 5))
		}, RuleStatement},
		"final statement changes": {func(f *cardFixture) {
			f.RecordStatement(alice, Attempt{}, newStatement(5, true, 1, 5))
			f.RecordStatement(alice, Attempt{}, newStatement(9, true, 1, 5, 4, 1))
		}, RuleStatement},
		"complete feed": {func(f *cardFixture) { f.RecordFeed(us, listFeed()) }, ""},
		"feed skips":    {func(f *cardFixture) { f.RecordFeed(us, listFeed()[1:]) }, RuleFeed},
		"feed repeats":  {func(f *cardFixture) { f.RecordFeed(us, append(listFeed(), listFeed()[4])) }, RuleFeed},
		"feed invents":  {func(f *cardFixture) { f.RecordFeed(us, append(listFeed(), &pb.Payment{Id: "us.x"})) }, RuleFeed},
	} {
		t.Run(name, func(t *testing.T) {
			f := &cardFixture{fixture: newFixture()}
			f.RecordHealthyPeriod(0, 2*time.Hour)
			f.send(us, heldWrite, Confirmed)
			test.record(f)
			if report := f.Check(); test.expected == "" {
				require.Empty(t, report.Violations)
			} else {
				require.Equal(t, []Rule{test.expected}, getRules(report), "%v", report.Violations)
			}
		})
	}
}
