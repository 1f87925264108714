package server

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	probeTimeout       = time.Second
	maxScrapesInFlight = 8
)

// gaugeHelpTexts lists the entries of NodeStatus.counters that are not totals.
var gaugeHelpTexts = map[string]string{
	"configuration_digest": "Hash of the running configuration.",
	"dead_replicas":        "Number of replicas on dead nodes whose re-creation has not started. Only the coordinator's leader counts them.",
	"recreating_groups":    "Number of groups of the region with a replica that is being re-created.",
	"pending_repairs":      "Number of damaged or deleted parts of the history and the write-ahead log that are not repaired yet.",
	"silent_peers":         "Number of nodes that share a group with this one, and have sent it nothing for 1 s.",
	"warming_replicas":     "Number of replicas that are still filling a cache that a leader needs, such as the payee table.",
	"quarantined_disks":    "Number of quarantine-* subdirectories of the data directory.",
	"payee_table_entries":  "Number of accounts of other shards in the payee table.",
	"payee_table_bytes":    "Size of the payee table.",
	"payee_table_slices":   "Number of equal parts of the region's accounts, of which the payee table has one.",
	"disk_used_bytes":      "Allocated size of the shards' files.",
	"disk_available_bytes": "Free space in the data directory's file system.",
	"disk_seconds_left":    "Time until the disk is full, at the growth of the last hour.",
	"local_history_bytes":  "Limit on the local history, or 0 without an archive.",
	"machine_cpus":         "Number of CPUs of the machine.",
	"heap_bytes":           "Size of the objects on the heap.",
	"resident_bytes":       "Resident memory of the process.",
	"conservation_failed":  "1 if this node's last audit found balances that differ from the net inflow.",
	"replica_mismatches":   "Number of comparisons with other replicas whose last result was a difference.",
}

// probeStatus returns the node's status for the probes and metrics.
func (s *service) probeStatus(ctx context.Context) (*pb.NodeStatus, error) {
	response, err := s.submitAndWait(ctx, &wire.Request{Operation: wire.Operation_STATUS}, probeTimeout)
	return response.GetStatus(), err
}

func newMetricsHandler(service *service, logger *slog.Logger) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		statusCollector{service},
		service.metrics,
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		ErrorLog:            slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		ErrorHandling:       promhttp.ContinueOnError,
		MaxRequestsInFlight: maxScrapesInFlight,
	})
}

// statusCollector exports the NodeStatus at the time of each scrape.
type statusCollector struct {
	service *service
}

// Describe sends nothing, which makes the collector unchecked: the backend chooses the counters' names.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	sendMetric := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		descriptor := prometheus.NewDesc("escrowdb_"+name, help, nil, labels)
		metric, err := prometheus.NewConstMetric(descriptor, kind, value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(descriptor, err)
		}
		metrics <- metric
	}
	sendGauge := func(name, help string, value float64, labels prometheus.Labels) {
		sendMetric(prometheus.GaugeValue, name, help, value, labels)
	}

	nodeStatus, err := c.service.probeStatus(context.Background())
	sendGauge("ready", "1 if the node has loaded its shards, and every Raft group of the region has a known leader.", convertBoolToFloat(nodeStatus.GetReady()), nil)
	if err != nil {
		return
	}
	sendGauge("closed", "1 while the region is closed after a restore.", convertBoolToFloat(nodeStatus.GetClosed()), nil)
	sendGauge("slow", "1 while the node's machine stalls repeatedly, and late_ratio is at least 0.1.", convertBoolToFloat(nodeStatus.GetSlow()), nil)
	sendGauge("gateway_withdrawn", "1 while the node is a slow gateway that fails its health checks.", convertBoolToFloat(nodeStatus.GetWithdrawalCause() != ""), nil)
	sendGauge("late_ratio", "Share of the last 6 s in which the node's timers or syncs were overdue.", nodeStatus.GetLateShare(), nil)
	sendGauge("alarms", "Number of active alarms.", float64(len(nodeStatus.GetAlarms())), nil)
	sendGauge("configuration_version", "Version of the running configuration.", float64(nodeStatus.GetConfigurationVersion()), nil)
	for name, value := range nodeStatus.GetCounters() {
		if help, isGauge := gaugeHelpTexts[name]; isGauge {
			sendGauge(name, help, float64(value), nil)
			continue
		}
		total := float64(value)
		// Prometheus names use base units.
		if stem, found := strings.CutSuffix(name, "_microseconds"); found {
			name, total = stem+"_seconds", total/1e6
		} else if stem, found := strings.CutSuffix(name, "_nanoseconds"); found {
			name, total = stem+"_seconds", total/1e9
		}
		help := "Total of " + name + " since the process started."
		if strings.HasPrefix(name, "machine_") {
			help = "Total of " + name + " since the machine booted."
		}
		sendMetric(prometheus.CounterValue, name+"_total", help, total, nil)
	}
	for _, replica := range nodeStatus.GetReplicas() {
		labels := prometheus.Labels{"group": replica.Group}
		sendGauge("replica_is_leader", "1 if this replica leads its group.", convertBoolToFloat(replica.Role == "leader"), labels)
		sendGauge("replica_has_leader", "1 if the group's leader is known.", convertBoolToFloat(replica.Leader != ""), labels)
		sendGauge("replica_term", "Raft term.", float64(replica.Term), labels)
		sendGauge("replica_applied_index", "Last applied Raft index.", float64(replica.AppliedIndex), labels)
		sendGauge("replica_accounts", "Number of accounts.", float64(replica.AccountCount), labels)
		sendGauge("replica_cut_number", "Last applied cut.", float64(replica.CutNumber), labels)
		sendGauge("replica_voters", "Number of voters in the group.", float64(replica.VoterCount), labels)
	}
	for _, peer := range nodeStatus.GetPeers() {
		labels := prometheus.Labels{"peer_region": peer.Region}
		sendGauge("peer_reachable", "1 if the region is reachable, directly or by relay.",
			convertBoolToFloat(peer.Link != "unreachable"), labels)
		sendGauge("peer_lag_seconds", "Age of the newest applied cut of the region.", peer.LagSeconds, labels)
		sendGauge("peer_balance_seconds_left", "Estimated time until the region's net changes have arrived.", peer.BalanceSecondsLeft, labels)
		sendGauge("peer_history_lag_seconds", "Age of the region's oldest posting that the history lacks.", peer.HistoryLagSeconds, labels)
		sendGauge("peer_history_backlog_bytes", "Size of the region's postings that the history lacks.",
			float64(peer.HistoryBacklogBytes), labels)
		sendGauge("peer_history_seconds_left", "Estimated time until the region's history is complete.", peer.HistorySecondsLeft, labels)
	}
}

func convertBoolToFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
