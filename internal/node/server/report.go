package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	nodeReportPath = "/console/api/node"
	// reportTimeout bounds the wait for another node's report, which may be on another continent.
	reportTimeout = 1500 * time.Millisecond
	maxReportSize = 4 << 20
	// hotAccountCount is the number of accounts per shard in a node's report.
	hotAccountCount = 10
)

// nodeReport is what the web console shows of one node.
type nodeReport struct {
	// Status is a NodeStatus.
	Status json.RawMessage `json:"status"`
	// UptimeSeconds is monotonic, so that the console can turn counts into rates, and notice a restart.
	UptimeSeconds float64         `json:"uptime_seconds"`
	LatencyBounds []float64       `json:"latency_bounds"`
	Requests      []requestSeries `json:"requests,omitempty"`
}

// clusterReport lists every node that serves the API, and the witnesses.
type clusterReport struct {
	ShardCount int `json:"shard_count"`
	// Region is that of the node that answers.
	Region string              `json:"region"`
	Nodes  []*clusterReportRow `json:"nodes"`
	// Witnesses have neither a report nor an error. The nodes' reports list those that they are connected to.
	Witnesses []clusterReportRow `json:"witnesses,omitempty"`
}

// clusterReportRow has either Report, which is a nodeReport, or Error.
type clusterReportRow struct {
	Name    string          `json:"name"`
	Region  string          `json:"region"`
	Gateway bool            `json:"gateway,omitempty"`
	Report  json.RawMessage `json:"report,omitempty"`
	Error   string          `json:"error,omitempty"`
}

func (s *service) encodeNodeReport(ctx context.Context) ([]byte, error) {
	response, err := s.submitAndWait(ctx, &wire.Request{Operation: wire.Operation_STATUS, PageSize: hotAccountCount}, probeTimeout)
	if err != nil {
		return nil, err
	}
	nodeStatus, err := MarshalJSON(response.Status)
	if err != nil {
		return nil, err
	}
	return json.Marshal(nodeReport{
		Status: nodeStatus, UptimeSeconds: s.getUptime().Seconds(),
		LatencyBounds: latencyBounds[:], Requests: slices.Collect(s.metrics.iterateSeries()),
	})
}

func (s *service) serveNodeReport(writer http.ResponseWriter, request *http.Request) {
	body, err := s.encodeNodeReport(request.Context())
	writeReport(writer, body, err)
}

// serveClusterReport asks every node for its report with the caller's token. It uses their API addresses, so that the
// console of a cluster whose links are down still shows both sides if it can reach them.
func (s *service) serveClusterReport(writer http.ResponseWriter, request *http.Request) {
	ctx, cluster := request.Context(), s.cluster.Load()
	report := clusterReport{ShardCount: cluster.ShardCount, Region: cluster.Regions[s.node.Region()].Name}
	var calls sync.WaitGroup
	for id, node := range cluster.IterateRunningRegionNodes() {
		row := &clusterReportRow{Name: node.Name, Region: cluster.Regions[id.Region()].Name, Gateway: node.Gateway}
		if node.Witness && node.State != config.NodeRemoved {
			report.Witnesses = append(report.Witnesses, *row)
		}
		if !node.IsServing() {
			continue
		}
		report.Nodes = append(report.Nodes, row)
		calls.Go(func() {
			var err error
			if id == s.node {
				row.Report, err = s.encodeNodeReport(ctx)
			} else {
				row.Report, err = s.fetchNodeReport(ctx, node)
			}
			if err != nil {
				row.Error = err.Error()
			}
		})
	}
	calls.Wait()
	body, err := json.Marshal(report)
	writeReport(writer, body, err)
}

func writeReport(writer http.ResponseWriter, body []byte, err error) {
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	writeJSON(writer, http.StatusOK, body)
}

// newReportClient returns a client that uses no proxy and follows no redirect, since its requests carry a token.
func newReportClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{
		Transport:     &http.Transport{TLSClientConfig: tlsConfig, IdleConnTimeout: 30 * time.Second, TLSHandshakeTimeout: 10 * time.Second},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       reportTimeout,
	}
}

func (s *service) fetchNodeReport(ctx context.Context, node *config.Node) ([]byte, error) {
	scheme := "http://"
	if node.UsesAPITLS() {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+node.HTTPAddress+nodeReportPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(authorizationHeader, "Bearer "+getCallOptions(ctx).secret)
	response, err := s.reportClient.Load().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReportSize))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK || !json.Valid(body) {
		return nil, fmt.Errorf("%s answered HTTP %d: %s", node.HTTPAddress, response.StatusCode, quoteValue(string(body)))
	}
	return body, nil
}
