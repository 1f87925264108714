//go:build conformance

package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	// An odd number of instances makes each alternate between deposits and transfers. The Go SDK sends to the gateways only if they have
	// many clients, so its first instances send to the leaders, and its last ones to the gateways.
	instanceCount = 25
	// instancesPerEventLoop share a process of Node.js. If all reconnect together on one event loop, they delay each other by seconds.
	instancesPerEventLoop = 5
	paymentInterval       = 10 * time.Millisecond
	trafficBalance        = 1 << 40
)

// payment is a deposit to the payee or a transfer to it, with its index as its reference.
type payment struct {
	instance  remoteClient
	method    string
	request   proto.Message
	startTime time.Time
	duration  time.Duration
	// id is the one that the client has minted, and failure is nil for a confirmation.
	id      string
	failure *Error
}

// traffic is the payments of one language. Its instances have the home region us, the failover region eu, and a record each.
type traffic struct {
	driver       *driver
	payer, payee string
	instances    []remoteClient
	recordPaths  []string
	payments     []*payment
	// feedCursor precedes the restore.
	feedCursor string
}

func openTraffic(t *testing.T, c *testCluster, language string, d *driver) *traffic {
	r := &traffic{driver: d, payer: "us." + language + "-payer", payee: "us." + language + "-payee"}
	for index := range instanceCount {
		if language == "typescript" && index > 0 && index%instancesPerEventLoop == 0 {
			d = startDriver(t, language)
		}
		// With only the gateways in its file, a client must discover the other nodes.
		command := Command{Endpoints: c.getApplicationEndpointsPath(), Region: "us", FailoverRegions: []string{"eu"}}
		if command.Record = filepath.Join(c.directory, fmt.Sprintf("%s-%d.jsonl", language, index)); index == 0 {
			command.Endpoints = c.saveEndpoints(t, keepOnlyGateways)
		}
		r.instances, r.recordPaths = append(r.instances, d.openClient(t, command)), append(r.recordPaths, command.Record)
	}
	r.instances[0].requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: r.payer, Currency: "USD", OpeningBalance: trafficBalance})
	r.instances[0].requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: r.payee, Currency: "USD"})
	return r
}

// startPayments sends payments without IDs, in an open loop. stop waits for their outcomes, and returns them.
func (r *traffic) startPayments(timeout time.Duration) (stop func() []*payment) {
	var running sync.WaitGroup
	stopped, firstIndex := make(chan struct{}), len(r.payments)
	running.Go(func() {
		for ticks := time.Tick(paymentInterval); ; {
			index := len(r.payments)
			next := &payment{instance: r.instances[index%len(r.instances)], startTime: time.Now()}
			if next.method, next.request = "Deposit", (&pb.DepositRequest{AccountId: r.payee, Amount: 1, Reference: fmt.Sprint(index)}); index%2 == 1 {
				next.method, next.request = "Transfer", &pb.TransferRequest{AccountId: r.payer, To: r.payee, Amount: 1, Reference: fmt.Sprint(index)}
			}
			r.payments = append(r.payments, next)
			running.Go(func() { next.sendRequest(timeout) })
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return func() []*payment {
		close(stopped)
		running.Wait()
		return r.payments[firstIndex:]
	}
}

func (p *payment) sendRequest(timeout time.Duration) {
	reply := p.instance.withTimeout(timeout).sendRequest("call", p.method, p.request)
	var response struct{ ID string }
	if p.duration, p.failure = time.Since(p.startTime), reply.Error; reply.Error != nil {
		p.id = reply.Error.ID
	} else if err := json.Unmarshal(reply.Response, &response); err != nil {
		p.failure = &Error{Kind: "driver", Message: err.Error()}
	} else {
		p.id = response.ID
	}
}

func (p *payment) String() string {
	return fmt.Sprintf("%s %s {%v} at %s took %v, and ended with %+v", p.method, p.id, p.request, p.startTime.Format(time.StampMilli), p.duration, p.failure)
}

// resolveUnknownOutcomes repeats those payments with their IDs, as an application does.
func (r *traffic) resolveUnknownOutcomes(t *testing.T) {
	var repeats sync.WaitGroup
	for _, p := range r.payments {
		if p.failure.GetKind() == "unknown_outcome" {
			require.NotEmpty(t, p.id, "%v", p)
			if deposit, isDeposit := p.request.(*pb.DepositRequest); isDeposit {
				deposit.Id = p.id
			} else {
				p.request.(*pb.TransferRequest).Id = p.id
			}
			repeats.Go(func() { p.sendRequest(waitTimeout / 2) })
		}
	}
	repeats.Wait()
}

// listExecutedIDs returns the IDs of the payee's entries in a region, by their references.
func (r *traffic) listExecutedIDs(t *testing.T, c *testCluster, region string) map[string][]string {
	executed := map[string][]string{}
	for entry, err := range c.references[region].IterateEntries(t.Context(), r.payee) {
		require.NoError(t, err)
		if entry.Reference != "" {
			executed[entry.Reference] = append(executed[entry.Reference], entry.PaymentId)
		}
	}
	return executed
}

// requireExactlyOnce requires that every payment is confirmed, and that both regions have it once, under the ID that its caller knows.
func (r *traffic) requireExactlyOnce(t *testing.T, c *testCluster) {
	expected := map[string][]string{}
	for index, p := range r.payments {
		require.Nil(t, p.failure, "%v", p)
		expected[fmt.Sprint(index)] = []string{p.id}
	}
	for region := range c.references {
		require.Equal(t, expected, r.listExecutedIDs(t, c, region), "the entries in %s", region)
	}
	require.NoError(t, c.references.CheckBalances(t.Context(), map[string]int64{r.payer: trafficBalance - int64(len(r.payments)/2), r.payee: int64(len(r.payments))}))
}

// requireCompleteRecord requires that the records have each payment under one ID, first without an answer and last with its confirmation.
func (r *traffic) requireCompleteRecord(t *testing.T) {
	statuses := map[string][]pb.Status{}
	for _, path := range r.recordPaths {
		for _, line := range readRecord(t, path) {
			deposit, transfer := line.Request.GetDeposit(), line.Request.GetTransfer()
			if reference := deposit.GetReference() + transfer.GetReference(); reference != "" {
				key := reference + " " + deposit.GetId() + transfer.GetId()
				statuses[key] = append(statuses[key], line.Answer.GetStatus())
			}
		}
	}
	require.Len(t, statuses, len(r.payments))
	for index, p := range r.payments {
		lines := statuses[fmt.Sprint(index, " ", p.id)]
		require.True(t, len(lines) >= 2 && lines[0] == pb.Status_status_unspecified && lines[len(lines)-1] == pb.Status_confirmed, "%v has the answers %v", p, lines)
	}
}

// readRecord returns an answer without a status for an error.
func readRecord(t *testing.T, path string) (lines []*pb.AnsweredWrite) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		var fields struct{ Request, Answer json.RawMessage }
		require.NoError(t, json.Unmarshal(line, &fields))
		write := &pb.AnsweredWrite{Request: parseMessage[pb.Operation](t, fields.Request)}
		if strings.Contains(string(fields.Answer), `"code"`) {
			write.Answer = new(pb.WriteResponse)
		} else if string(fields.Answer) != "null" {
			write.Answer = parseMessage[pb.WriteResponse](t, fields.Answer)
		}
		lines = append(lines, write)
	}
	return lines
}
