package checker

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// modelCluster is a sequential ledger that serves withdrawals and reads, with optional defects.
type modelCluster struct {
	now          time.Duration
	entries      map[string][]*pb.Entry
	paymentCount uint64
	callCount    int

	neverAnswers bool
	// balanceError, rightsError and paymentCountError are added to reads, to spendable funds and to audits.
	balanceError, rightsError int64
	paymentCountError         uint64
	divergesUntil             time.Duration
	hidesEntriesInAP          bool
}

func (m *modelCluster) getBalance(accountID string) (balance int64) {
	for _, entry := range m.entries[accountID] {
		balance += entry.GetAmount()
	}
	return balance
}

func (m *modelCluster) Execute(_ int, operations []*pb.Operation) []*pb.Result {
	results := make([]*pb.Result, len(operations))
	m.now++
	for index, operation := range operations {
		if m.callCount++; m.neverAnswers || m.callCount%3 == 0 {
			continue
		}
		if read := operation.GetGetAccount(); read != nil {
			results[index] = &pb.Result{Response: &pb.Result_Account{Account: newState(m.getBalance(read.GetId()) + m.balanceError)}}
			continue
		}
		request := operation.GetWithdraw()
		response := &pb.WriteResponse{Status: pb.Status_refused, Reason: pb.Reason_insufficient_funds}
		if accountID := request.GetAccountId(); request.GetAmount() <= m.getBalance(accountID)+m.rightsError {
			response = &pb.WriteResponse{Status: pb.Status_confirmed}
			m.entries[accountID] = append(m.entries[accountID], &pb.Entry{PaymentId: request.GetId(), Amount: -request.GetAmount()})
			m.paymentCount++
		}
		results[index] = &pb.Result{Response: &pb.Result_Write{Write: response}}
	}
	return results
}

// ListEntries returns one entry per page.
func (m *modelCluster) ListEntries(region int, request *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	start, _ := strconv.Atoi(request.GetPageToken())
	entries := m.entries[request.GetAccountId()]
	if start == len(entries) || m.hidesEntriesInAP && region == ap {
		return &pb.ListEntriesResponse{}, nil
	}
	return &pb.ListEntriesResponse{Entries: entries[start : start+1], NextPageToken: strconv.Itoa(start + 1)}, nil
}

func (m *modelCluster) GetAudit(region int) (*pb.Audit, error) {
	audit := &pb.Audit{AccountCount: 3, PaymentCount: m.paymentCount + m.paymentCountError}
	if m.now < m.divergesUntil {
		audit.Digest = fmt.Sprint(region)
	}
	return audit, nil
}

func (m *modelCluster) Now() time.Duration           { return m.now }
func (m *modelCluster) Sleep(duration time.Duration) { m.now += duration }

func TestVerify(t *testing.T) {
	cases := []struct {
		name     string
		cluster  modelCluster
		expected Rule
	}{
		{"correct cluster", modelCluster{divergesUntil: time.Second}, ""},
		{"no answer", modelCluster{neverAnswers: true}, RuleLiveness},
		{"no convergence", modelCluster{divergesUntil: time.Hour}, RuleConvergence},
		{"extra payment", modelCluster{paymentCountError: 1}, RuleAuditCount},
		{"wrong balance", modelCluster{balanceError: 1}, RuleFinalBalance},
		{"incomplete history", modelCluster{hidesEntriesInAP: true}, RuleHistory},
		{"lost grant", modelCluster{rightsError: -1}, RuleFinalRights},
		{"duplicated grant", modelCluster{rightsError: 1}, RuleFinalRights},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture()
			pending := f.recordPayment(Write{Kind: pb.PaymentKind_withdrawal, Account: alice, Amount: 30}, newAttempt(eu, 10, 20), Unknown)
			cluster := &testCase.cluster
			cluster.now = 100
			cluster.entries = map[string][]*pb.Entry{"us.a0": {{PaymentId: "us.a0", Amount: 100}}}

			convergedAt, converged := f.Verify(cluster, VerifyOptions{})
			report := f.Check()
			if testCase.expected != "" {
				require.NotEmpty(t, report.Violations)
				require.Equal(t, testCase.expected, report.Violations[0].Rule, report.Violations)
				return
			}
			require.Empty(t, report.Violations)
			require.True(t, converged)
			require.InDelta(t, time.Second, convergedAt, float64(2*retryInterval))
			require.Equal(t, Confirmed, f.GetOutcome(pending))
			require.Zero(t, cluster.getBalance("us.a0"))
		})
	}
}
