package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/console"
)

const consoleFileName = "console.html"

// statusNotSent tells the console that no node got its request. A 503 would leave the outcome of a write unknown.
const statusNotSent = http.StatusFailedDependency

//go:embed static
var controlFiles embed.FS

// GetConsoleURL returns the address of the web console. Its fragment holds the control server's secret, which is valid
// until the cluster stops.
func (c *Cluster) GetConsoleURL() string {
	return "http://" + c.control.Address + "/#token=" + c.control.Secret
}

// GetConsoleFileURL returns the address of a private file that redirects to GetConsoleURL. It is safe to log.
func (c *Cluster) GetConsoleFileURL() string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(c.directory, consoleFileName)}).String()
}

func (c *Cluster) writeConsoleFile() error {
	return config.WriteFile(filepath.Join(c.directory, consoleFileName), fmt.Appendf(nil,
		`<!doctype html><meta http-equiv="refresh" content="0; url=%s"><a href="%[1]s">EscrowDB console</a>`+"\n",
		html.EscapeString(c.GetConsoleURL())))
}

// registerConsole adds the web console to the control server, with the controls that no node has. The browser holds
// only the control server's secret. The proxy replaces it with the API token.
func (c *Cluster) registerConsole(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", console.ServeFile)
	mux.HandleFunc("GET /console/{file}", console.ServeFile)
	mux.Handle("GET /dev/static/", http.StripPrefix("/dev", http.FileServerFS(controlFiles)))
	mux.HandleFunc("GET /console/api/cluster", c.requireSecret(c.proxyToNode))
	mux.HandleFunc("/v1/", c.requireSecret(c.proxyToNode))
	mux.HandleFunc("/dev/regions/{region}/v1/", c.requireSecret(c.proxyToNode))
}

// proxyToNode forwards a request to a ready node of the region in its path, or of any region if there is none.
func (c *Cluster) proxyToNode(writer http.ResponseWriter, request *http.Request) {
	endpoints, err := client.LoadEndpoints(GetEndpointsPath(c.directory))
	if err != nil {
		http.Error(writer, "the cluster is starting", statusNotSent)
		return
	}
	region := request.PathValue("region")
	nodes := endpoints.Regions[region].Nodes
	if region == "" {
		for _, name := range endpoints.ListRegions() {
			nodes = append(nodes, endpoints.Regions[name].Nodes...)
		}
	}
	index := c.findReadyNode(request.Context(), nodes, endpoints.Token)
	if index < 0 {
		http.Error(writer, cmp.Or(region, "the cluster")+" has no ready node", statusNotSent)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: c.consoleTransport,
		Rewrite: func(proxied *httputil.ProxyRequest) {
			target := proxied.Out.URL
			target.Scheme, target.Host, _ = strings.Cut(nodes[index].HTTP, "://")
			target.Path, target.RawPath = strings.TrimPrefix(target.Path, "/dev/regions/"+region), ""
			proxied.Out.Header.Set("Authorization", "Bearer "+endpoints.Token)
		},
		ModifyResponse: addConsoleExtension,
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, fmt.Sprintf("node %s: %v", nodes[index].Name, err), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(writer, request)
}

// findReadyNode returns the index of the first node to report that it is ready, or -1. It asks all at once, since a paused one takes probeTimeout.
func (c *Cluster) findReadyNode(ctx context.Context, nodes []client.NodeEndpoint, token string) int {
	httpClient, results := &http.Client{Transport: c.consoleTransport, Timeout: probeTimeout}, make(chan int, len(nodes))
	for index, node := range nodes {
		go func() {
			// Canceling the slower probes would close their connections.
			if !probeReadiness(context.WithoutCancel(ctx), httpClient, node.HTTP, token) {
				index = -1
			}
			results <- index
		}()
	}
	for range nodes {
		if index := <-results; index >= 0 {
			return index
		}
	}
	return -1
}

// addConsoleExtension makes a cluster report name the script with the controls, which the console then loads.
func addConsoleExtension(response *http.Response) error {
	if response.Request.URL.Path != "/console/api/cluster" || response.StatusCode != http.StatusOK {
		return nil
	}
	defer response.Body.Close()
	var report map[string]json.RawMessage
	if err := json.NewDecoder(response.Body).Decode(&report); err != nil {
		return err
	}
	report["extension"] = json.RawMessage(`"/dev/static/controls.js"`)
	body, err := json.Marshal(report)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Del("Content-Length")
	return err
}
