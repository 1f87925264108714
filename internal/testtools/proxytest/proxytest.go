// Package proxytest runs HAProxy or nginx before the gRPC ports of a cluster.
package proxytest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"text/template"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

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
{{range .Nodes}}  server {{.Name}} {{.GRPC}} {{if and $.IsHTTP2 $.Authority}}ssl ca-file {{$.Authority}} alpn h2{{else if $.IsHTTP2}}proto h2{{end}}
{{end}}`
	nginxTemplate = `{{if not .IsHTTP2}}load_module {{.Prefix}}/lib/nginx/modules/ngx_stream_module.so;{{end}}
daemon off;
pid nginx.pid;
events {}
{{if .IsHTTP2}}http{{else}}stream{{end}} {
  upstream nodes { {{range .Nodes}}server {{.GRPC}} max_fails=0; {{end}} {{if .IsHTTP2}}keepalive 32;{{end}} }
  server {
{{- if .IsHTTP2}}
    listen {{.Address}} ssl http2;
    ssl_protocols TLSv1.3;
    ssl_certificate {{.Certificate}};
    ssl_certificate_key {{.Certificate}};
    location / { grpc_pass grpc{{if .Authority}}s{{end}}://nodes; grpc_ssl_protocols TLSv1.3; client_max_body_size 0; }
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

// Variants lists each program with each mode.
var Variants = []string{"haproxy-tcp", "haproxy-http2", "nginx-tcp", "nginx-http2"}

// Options configures a Proxy.
type Options struct {
	// Variant is one of Variants. Directory gets a subdirectory with the configuration and the log.
	Variant, Address, Directory string
	// In the mode http2, Certificate is the path of the proxy's certificate and key. Authority is that of the nodes' authority, or empty
	// if they have no TLS.
	Certificate, Authority string
	Nodes                  []client.NodeEndpoint
}

// Proxy is a running program.
type Proxy struct {
	Options
	IsHTTP2 bool
	// Prefix is the directory above the program's, such as /usr.
	Prefix string

	command      *exec.Cmd
	reloadSignal syscall.Signal
}

// StartProxy returns once the proxy listens. It runs until the test ends.
func StartProxy(t *testing.T, options Options) *Proxy {
	program, mode, _ := strings.Cut(options.Variant, "-")
	executable, err := exec.LookPath(program)
	require.NoError(t, err)
	p := &Proxy{Options: options, IsHTTP2: mode == "http2", Prefix: filepath.Dir(filepath.Dir(executable))}
	directory, err := os.MkdirTemp(options.Directory, program)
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
	require.Eventually(t, func() bool {
		socket, err := net.Dial("tcp", p.Address)
		return err == nil && socket.Close() == nil
	}, time.Minute, 50*time.Millisecond, "%s does not listen on %s", program, p.Address)
	return p
}

// ReloadConfiguration makes the program start new worker processes.
func (p *Proxy) ReloadConfiguration() error { return p.command.Process.Signal(p.reloadSignal) }
