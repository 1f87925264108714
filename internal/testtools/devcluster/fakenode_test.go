package devcluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// A file with the node's name and one of these suffixes in the cluster's directory makes a fake node fail.
const (
	failFormatSuffix = ".fail-format"
	failStartSuffix  = ".fail-start"
)

// TestMain lets the test binary act as `escrowdb node` and as `escrowdb dev`.
func TestMain(m *testing.M) {
	run, found := map[string]func([]string) error{"node": runFakeNode, "dev": runSupervisor}[append(os.Args, "")[1]]
	if !found {
		os.Exit(m.Run())
	}
	if err := run(os.Args[2:]); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runSupervisor(arguments []string) error {
	cluster, err := Start(context.Background(), newTestOptions(arguments[0]))
	if err != nil {
		return err
	}
	if _, err = cluster.WaitUntilReady(context.Background()); err == nil {
		time.Sleep(testTimeout)
	}
	return errors.Join(err, cluster.Stop())
}

// runFakeNode logs each format and stop, and answers every HTTP request on its peer and API addresses with 200.
func runFakeNode(arguments []string) error {
	flags := flag.NewFlagSet("node", flag.ContinueOnError)
	configPath, name, directory := flags.String("config", "", ""), flags.String("name", "", ""), flags.String("data-dir", "", "")
	isFormat := flags.Bool("format", false, "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	failureSuffix := failStartSuffix
	if *isFormat {
		failureSuffix = failFormatSuffix
	}
	if _, err := os.Stat(*directory + failureSuffix); err == nil {
		return errors.New("injected failure")
	}
	if *isFormat {
		fmt.Println("formatted")
		return errors.Join(os.Mkdir(*directory, 0o700), os.WriteFile(filepath.Join(*directory, "disk"), nil, 0o600))
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	cluster, err := config.Load(*configPath)
	if err != nil {
		return err
	}
	id, _ := cluster.FindNode(*name)
	for _, address := range []string{cluster.GetNode(id).PeerAddress, cluster.GetNode(id).HTTPAddress} {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		reportReady := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(`{"ready":true}`)) }
		server := http.Server{Handler: http.HandlerFunc(reportReady), ReadTimeout: testTimeout}
		go func() { _ = server.Serve(listener) }()
	}
	<-ctx.Done()
	fmt.Println("terminated")
	return nil
}
