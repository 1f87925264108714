//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"text/template"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

// loadBalancerHost is in no certificate without --load-balancer.
const loadBalancerHost = "127.0.0.2"

// The proxies have no health checks, so only the client can leave a paused node.
const (
	haproxyTemplate = `global
  maxconn 200
  nbthread 1
listen nodes
  mode {{if .IsHTTP2}}http{{else}}tcp{{end}}
  bind {{.Address}} {{if .IsHTTP2}}ssl crt {{.Certificate}} alpn h2{{end}}
  balance roundrobin
  option redispatch 1
  timeout connect 1s
  timeout client 1h
  timeout server 1h
{{range .Nodes}}  server {{.Name}} {{.GRPC}} {{if $.IsHTTP2}}ssl ca-file {{$.Authority}} alpn h2{{end}}
{{end}}`
	nginxTemplate = `{{if not .IsHTTP2}}load_module {{.Prefix}}/lib/nginx/modules/ngx_stream_module.so;{{end}}
daemon off;
pid nginx.pid;
events {}
{{if .IsHTTP2}}http{{else}}stream{{end}} {
  upstream nodes { {{range .Nodes}}server {{.GRPC}}; {{end}} {{if .IsHTTP2}}keepalive 32;{{end}} }
  server {
{{- if .IsHTTP2}}
    listen {{.Address}} ssl http2;
    ssl_protocols TLSv1.3;
    ssl_certificate {{.Certificate}};
    ssl_certificate_key {{.Certificate}};
    location / { grpc_pass grpcs://nodes; grpc_ssl_protocols TLSv1.3; client_max_body_size 0; }
  }
  access_log off;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
{{- else}}
    listen {{.Address}};
    proxy_pass nodes;
  }
{{- end}}
}`
)

// proxy is HAProxy or nginx before the gRPC ports of a deployment.
type proxy struct {
	IsHTTP2                         bool
	Address, Certificate, Authority string
	// Prefix is the directory above the program's, such as /usr.
	Prefix string
	Nodes  []client.NodeEndpoint

	command      *exec.Cmd
	reloadSignal syscall.Signal
}

func startProxy(t *testing.T, d *deployment, program string, isHTTP2 bool) *proxy {
	p := &proxy{
		IsHTTP2: isHTTP2, Address: fmt.Sprintf("%s:%d", loadBalancerHost, porttest.FindFreePort(t)), Nodes: d.endpoints.Regions["us"].Nodes,
		Certificate: d.getPath("cluster/credentials/nodes/us-1.pem"), Authority: d.getPath("cluster/credentials/ca.pem"),
	}
	executable, err := exec.LookPath(program)
	require.NoError(t, err)
	p.Prefix = filepath.Dir(filepath.Dir(executable))
	directory, err := os.MkdirTemp(d.directory, program)
	require.NoError(t, err)
	configPath, text := filepath.Join(directory, "proxy.conf"), haproxyTemplate
	if p.command, p.reloadSignal = exec.Command(program, "-W", "-db", "-f", configPath), syscall.SIGUSR2; program == "nginx" {
		p.command, p.reloadSignal, text = exec.Command(program, "-p", directory, "-e", "stderr", "-c", configPath), syscall.SIGHUP, nginxTemplate
	}
	var content strings.Builder
	require.NoError(t, template.Must(template.New(program).Parse(text)).Execute(&content, p))
	require.NoError(t, os.WriteFile(configPath, []byte(content.String()), 0o600))
	logFile, err := os.Create(filepath.Join(directory, "proxy.log"))
	require.NoError(t, err)
	defer logFile.Close()
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, devcluster.NewChildAttributes()
	p.command.SysProcAttr.Setpgid = true
	require.NoError(t, p.command.Start())
	t.Cleanup(func() { _, _ = syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL), p.command.Wait() })
	waitUntil(t, program+" listens", func() bool {
		socket, err := net.Dial("tcp", p.Address)
		return err == nil && socket.Close() == nil
	})
	return p
}

// proxyLoad makes concurrent deposits, and reads the feed on the same connection, through one client that knows only a proxy.
type proxyLoad struct {
	confirmedCount, readCount atomic.Int64
	calls                     sync.WaitGroup

	mutex          sync.Mutex
	errs           []error
	longestDeposit time.Duration
}

func (l *proxyLoad) runCalls(ctx, stop context.Context, ledger *client.Client, accountID string) {
	for ; stop.Err() == nil; time.Sleep(10 * time.Millisecond) {
		l.calls.Go(func() {
			startTime := time.Now()
			_, err := ledger.Deposit(ctx, accountID, 1)
			l.confirmedCount.Add(1)
			l.recordCall(err, time.Since(startTime))
		})
		l.calls.Go(func() {
			_, err := ledger.ListChanges(ctx, &pb.ListChangesRequest{Cursor: "latest"})
			l.readCount.Add(1)
			l.recordCall(err, 0)
		})
	}
}

func (l *proxyLoad) recordCall(err error, depositDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.longestDeposit = max(l.longestDeposit, depositDuration); err != nil && len(l.errs) < 3 {
		l.errs = append(l.errs, err)
	}
}

// waitForCalls returns the duration of the slowest deposit since its last call.
func (l *proxyLoad) waitForCalls(t *testing.T) (longest time.Duration) {
	const callCount = 100
	expectedDeposits, expectedReads := l.confirmedCount.Load()+callCount, l.readCount.Load()+callCount
	waitUntil(t, "calls end", func() bool { return l.confirmedCount.Load() >= expectedDeposits && l.readCount.Load() >= expectedReads })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.NoError(t, errors.Join(l.errs...))
	longest, l.longestDeposit = l.longestDeposit, 0
	return longest.Round(time.Millisecond)
}

// findStreamNode returns the node that is receiving the deposits.
func (d *deployment) findStreamNode() (name string) {
	readDepositMetrics := func(node client.NodeEndpoint) (lines string) {
		_, body := d.sendGet(node.HTTP+"/metrics", d.endpoints.Token)
		for line := range strings.Lines(body) {
			if strings.HasPrefix(line, "escrowdb_request_duration_seconds_count") && strings.Contains(line, `"deposit"`) {
				lines += line
			}
		}
		return lines
	}
	waitUntil(d.t, "a node counts deposits", func() bool {
		for _, node := range d.endpoints.Regions["us"].Nodes {
			before := readDepositMetrics(node)
			if time.Sleep(pollInterval); readDepositMetrics(node) != before {
				name = node.Name
			}
		}
		return name != ""
	})
	return name
}

func TestClientLeavesADeadNodeBehindAProxy(t *testing.T) {
	d := startDeployment(t, "--load-balancer", loadBalancerHost)
	for _, name := range []string{"haproxy-tcp", "haproxy-http2", "nginx-tcp", "nginx-http2"} {
		t.Run(name, func(t *testing.T) {
			program, mode, _ := strings.Cut(name, "-")
			runFaultsBehindProxy(t, d, startProxy(t, d, program, mode == "http2"))
		})
	}
}

func runFaultsBehindProxy(t *testing.T, d *deployment, p *proxy) {
	endpoints, accountID := *d.endpoints, newID("us")
	endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: []client.NodeEndpoint{{Name: "proxy", HTTP: "https://" + p.Address, GRPC: p.Address}}}}
	d.requireCLI("account create " + accountID + " --currency USD")
	// An HTTP/2 proxy may give the paused node several attempts of a read.
	ledger, err := client.New(&endpoints, client.Options{Timeout: 30 * time.Second})
	require.NoError(t, err)
	defer ledger.Close()
	load := new(proxyLoad)
	stop, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load.calls.Go(func() { load.runCalls(t.Context(), stop, ledger, accountID) })
	load.waitForCalls(t)

	pauseStreamNode := func(description string) {
		process := d.processes[d.findStreamNode()].Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		defer d.waitUntilReady()
		defer func() { require.NoError(t, process.Signal(syscall.SIGCONT)) }()
		t.Logf("%s: the slowest deposit took %v", description, load.waitForCalls(t))
	}
	pauseStreamNode("pause")
	require.NoError(t, p.command.Process.Signal(p.reloadSignal))
	t.Logf("reload: the slowest deposit took %v", load.waitForCalls(t))
	// The stream is now on a connection to the old process, and an HTTP/2 proxy has moved the reads to a new one.
	pauseStreamNode("pause after the reload")
	node := d.findStreamNode()
	_, _ = d.processes[node].Process.Kill(), d.processes[node].Wait()
	t.Logf("kill: the slowest deposit took %v", load.waitForCalls(t))
	d.startNode(node)
	d.waitUntilReady()

	stopLoad()
	load.calls.Wait()
	require.NoError(t, errors.Join(load.errs...))
	account, err := ledger.GetAccount(t.Context(), accountID)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(load.confirmedCount.Load()), account.GetBalance())
}
