//go:build conformance

package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

// driver is the process of one language.
type driver struct {
	inputMutex sync.Mutex
	input      *json.Encoder
	lastTag    atomic.Int64
	// replies maps tags to channels, and calledMethods has the methods of all successful calls as keys.
	replies, calledMethods sync.Map
	exited                 chan struct{}
}

// startDriver runs a driver until the test ends. It must then exit by itself, so a client that leaks a timer or a thread fails.
func startDriver(t *testing.T, language string) *driver {
	process := exec.Command(getDriverPath(language), "run")
	process.Stderr, process.SysProcAttr = os.Stderr, devcluster.NewChildAttributes()
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	d := &driver{input: json.NewEncoder(input), exited: make(chan struct{})}
	go func() {
		defer close(d.exited)
		for lines, reply := json.NewDecoder(output), new(Reply); lines.Decode(reply) == nil; reply = new(Reply) {
			if waiting, isAwaited := d.replies.LoadAndDelete(reply.Tag); isAwaited {
				waiting.(chan *Reply) <- reply
			}
		}
	}()
	t.Cleanup(func() {
		defer time.AfterFunc(waitTimeout, func() { _ = process.Process.Kill() }).Stop()
		require.NoError(t, input.Close())
		<-d.exited
		require.NoError(t, process.Wait(), "the exit of the %s driver", language)
	})
	return d
}

func startDrivers(t *testing.T) map[string]*driver {
	drivers := map[string]*driver{}
	for _, language := range languages {
		drivers[language] = startDriver(t, language)
	}
	return drivers
}

// runCommand reports a failure of the driver itself as an error of the kind "driver".
func (d *driver) runCommand(command Command) *Reply {
	command.Tag = int(d.lastTag.Add(1))
	waiting, timeout := make(chan *Reply, 1), waitTimeout
	if d.replies.Store(command.Tag, waiting); command.Load != nil {
		timeout += time.Duration(command.WarmupMs+command.DurationMs) * time.Millisecond
	}
	d.inputMutex.Lock()
	err := d.input.Encode(command)
	d.inputMutex.Unlock()
	select {
	case reply := <-waiting:
		if reply.Error == nil && command.Command == "call" {
			d.calledMethods.Store(command.Method, nil)
		}
		return reply
	case <-d.exited:
		return &Reply{Error: &Error{Kind: "driver", Message: fmt.Sprint("the driver's output has ended or is no JSON; error of the input: ", err)}}
	case <-time.After(timeout):
		return &Reply{Error: &Error{Kind: "driver", Message: "no reply to " + command.Command + " " + command.Method}}
	}
}

// remoteClient is a client in a driver. The fields of template are part of each command.
type remoteClient struct {
	driver   *driver
	template Command
}

// openClient takes the fields of the command open.
func (d *driver) openClient(t *testing.T, command Command) remoteClient {
	command.Command, command.Client = "open", fmt.Sprint("client-", d.lastTag.Add(1))
	require.Nil(t, d.runCommand(command).Error)
	return remoteClient{d, Command{Client: command.Client}}
}

func (c remoteClient) withTimeout(timeout time.Duration) remoteClient {
	c.template.TimeoutMs = timeout.Milliseconds()
	return c
}

func (c remoteClient) withCancellation(delay time.Duration) remoteClient {
	c.template.CancelAfterMs = delay.Milliseconds()
	return c
}

func (c remoteClient) withToken(token string) remoteClient {
	c.template.ConsistencyToken = &token
	return c
}

func (c remoteClient) sendRequest(kind, method string, request proto.Message) *Reply {
	c.template.Command, c.template.Method = kind, method
	c.template.Request = json.RawMessage(protojson.MarshalOptions{UseProtoNames: true}.Format(request))
	return c.driver.runCommand(c.template)
}

func (c remoteClient) closeClient(t *testing.T) {
	require.Nil(t, c.driver.runCommand(Command{Command: "close", Client: c.template.Client}).Error)
}

// getState first merges mergedToken into the client's.
func (c remoteClient) getState(t *testing.T, mergedToken string) *Reply {
	reply := c.driver.runCommand(Command{Command: "state", Client: c.template.Client, MergeToken: mergedToken})
	require.Nil(t, reply.Error)
	return reply
}

func (c remoteClient) waitForRegion(t *testing.T, region string) {
	t.Helper()
	waitUntil(t, "the current region is "+region, func() bool { return c.getState(t, "").Region == region })
}

// requireError requires that a call fails with the given kind.
func (c remoteClient) requireError(t *testing.T, kind, method string, request proto.Message) *Error {
	t.Helper()
	reply := c.sendRequest("call", method, request)
	require.Equal(t, kind, reply.Error.GetKind(), "%s {%v} returned %s, %+v", method, request, reply.Response, reply.Error)
	return reply.Error
}

func (c remoteClient) requireConfirmation(t *testing.T, method string, request proto.Message) *pb.WriteResponse {
	t.Helper()
	response := requireResponse[pb.WriteResponse](t, c, method, request)
	require.Equal(t, pb.Status_confirmed, response.Status)
	return response
}

func (c remoteClient) getBalance(t *testing.T, accountID string) string {
	t.Helper()
	return requireResponse[pb.Account](t, c, "GetAccount", &pb.GetAccountRequest{Id: accountID}).Balance
}

func requireResponse[Response any](t *testing.T, c remoteClient, method string, request proto.Message) *Response {
	t.Helper()
	reply := c.sendRequest("call", method, request)
	require.Nil(t, reply.Error, "%s {%v}", method, request)
	return parseMessage[Response](t, reply.Response)
}

func requireItems[Item any](t *testing.T, c remoteClient, method string, request proto.Message) (items []*Item) {
	t.Helper()
	reply := c.sendRequest("list", method, request)
	require.Nil(t, reply.Error, "%s {%v}", method, request)
	for _, text := range reply.Items {
		items = append(items, parseMessage[Item](t, text))
	}
	return items
}

func parseMessage[Message any](t *testing.T, text json.RawMessage) *Message {
	message := new(Message)
	require.NoError(t, protojson.Unmarshal(text, any(message).(proto.Message)))
	return message
}
