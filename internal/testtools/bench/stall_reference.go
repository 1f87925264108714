package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

// referenceEpochVariable makes a process that links this package a reference process. It has the epoch of the run, in RFC 3339.
const referenceEpochVariable = "ESCROWDB_STALL_REFERENCE_EPOCH"

// The executable may be escrowdb or a test, so no main function can do this.
func init() {
	if epoch, err := time.Parse(time.RFC3339Nano, os.Getenv(referenceEpochVariable)); err == nil {
		now := time.Now()
		serveStalls(clock{now.Add(epoch.Sub(now))}) // That epoch has a monotonic reading.
		os.Exit(0)
	}
}

// serveStalls answers each line of the standard input with the stalls of this process so far, until the input ends.
func serveStalls(runClock clock) {
	monitor := &stallMonitor{lastHeartbeatAt: runClock.Now()}
	go monitor.recordHeartbeats(context.Background(), runClock)
	for requests := bufio.NewScanner(os.Stdin); requests.Scan(); {
		monitor.recordHeartbeat(runClock.Now())
		if json.NewEncoder(os.Stdout).Encode(monitor.listStalls()) != nil {
			return
		}
	}
}

// referenceProcess runs no SDK and does nothing but heartbeats, so only the machine can stall it.
type referenceProcess struct {
	command  *exec.Cmd
	requests io.Writer
	answers  *json.Decoder
}

// startReferenceProcess returns once the process records its stalls. ctx ends it.
func startReferenceProcess(ctx context.Context, runClock clock) (*referenceProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable)
	command.Env = append(os.Environ(), referenceEpochVariable+"="+runClock.epoch.Format(time.RFC3339Nano))
	requests, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = command.Wait() }) // It is killed, so its status says nothing.
	started := &referenceProcess{command, requests, json.NewDecoder(answers)}
	_, err = started.listStalls()
	return started, err
}

func (p *referenceProcess) listStalls() (stalls []stallPeriod, err error) {
	if _, err = fmt.Fprintln(p.requests); err == nil {
		err = p.answers.Decode(&stalls)
	}
	if err != nil {
		return nil, fmt.Errorf("read the stalls of the reference process: %w", err)
	}
	return stalls, nil
}
