package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	httppprof "net/http/pprof"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
)

const cpuProfileDuration = 10 * time.Second

// serveProfiles serves /debug/pprof/ until ctx ends. It has no authentication, so address must be on loopback.
func serveProfiles(ctx context.Context, address string, logger *slog.Logger) error {
	if !config.IsLoopback(address) {
		return fmt.Errorf("the pprof address is %q, expected a loopback host:port such as 127.0.0.1:6060", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serve pprof: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", httppprof.Index)
	mux.HandleFunc("/debug/pprof/profile", httppprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", httppprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	logger.Info("serving pprof", "address", listener.Addr().String())
	return nil
}

// profileOnSignal writes a CPU profile into directory for each SIGUSR1, until ctx ends.
func profileOnSignal(ctx context.Context, directory, nodeName string, logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	defer signal.Stop(signals)
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		path := filepath.Join(directory, fmt.Sprintf("%s-%d.pprof", nodeName, time.Now().Unix()))
		if err := writeCPUProfile(ctx, path); err != nil {
			logger.Error("cannot write the CPU profile", "path", path, "error", err)
		} else {
			logger.Info("wrote a CPU profile", "path", path)
		}
	}
}

func writeCPUProfile(ctx context.Context, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		timing.WaitFor(ctx, cpuProfileDuration)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
