package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// terminateTimeout is how long a node has between SIGTERM and SIGKILL.
	terminateTimeout = 5 * time.Second
	logTailSize      = 2000
)

// process supervises one node. It never restarts the node by itself, so that a crash stays visible.
// Only isRunning and getFailure may be called concurrently with other methods.
type process struct {
	name          string
	executable    string
	configPath    string
	dataDirectory string
	environment   []string
	arguments     []string
	lockFile      *os.File
	logger        *log.Logger
	// cpus is empty if the node may run on any CPU.
	cpus []int

	current atomic.Pointer[child]
	// stopThrottle is nil unless throttle has run. It returns once the throttle sends no more signals.
	stopThrottle func()
}

// child is one execution of a node.
type child struct {
	handle         *os.Process
	isExitExpected atomic.Bool
	exited         chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (p *process) getLogPath() string { return p.dataDirectory + ".log" }

func (p *process) spawnChild(extraArguments ...string) (*child, error) {
	logFile, err := os.OpenFile(p.getLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	arguments := []string{"node", "--config", p.configPath, "--name", p.name, "--data-dir", p.dataDirectory}
	command := exec.Command(p.executable, slices.Concat(arguments, p.arguments, extraArguments)...)
	command.Env, command.Stdout, command.Stderr = p.environment, logFile, logFile
	command.ExtraFiles = []*os.File{p.lockFile}
	command.SysProcAttr = NewChildAttributes()

	spawned := &child{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal follows the starting thread, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := startCommand(command, p.cpus)
		started <- err
		if err == nil {
			spawned.exitError = command.Wait()
			close(spawned.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", p.name, err)
	}
	spawned.handle = command.Process
	return spawned, nil
}

func (p *process) formatDisk(ctx context.Context) error {
	formatter, err := p.spawnChild("--format")
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = formatter.handle.Kill() })()
	<-formatter.exited
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if formatter.exitError != nil {
		return fmt.Errorf("format %s: %w; %s", p.name, formatter.exitError, p.describeLog())
	}
	return nil
}

// start does nothing if the node is running.
func (p *process) start() error {
	if p.isRunning() {
		return nil
	}
	spawned, err := p.spawnChild()
	if err != nil {
		return err
	}
	p.current.Store(spawned)
	go func() {
		<-spawned.exited
		if spawned.exitError != nil && !spawned.isExitExpected.Load() {
			p.logger.Printf("%s exited (%v); see %s, and restart it with `escrowdb fault start %[1]s`",
				p.name, spawned.exitError, p.getLogPath())
		}
	}()
	return nil
}

func (p *process) isRunning() bool {
	current := p.current.Load()
	return current != nil && !current.hasExited()
}

// getFailure returns an error if the node has exited without being told to.
func (p *process) getFailure() error {
	current := p.current.Load()
	if current == nil || !current.hasExited() || current.isExitExpected.Load() {
		return nil
	}
	return errors.Join(fmt.Errorf("%s exited; %s", p.name, p.describeLog()), current.exitError)
}

// kill returns once the node has exited. It does nothing if the node is not running.
func (p *process) kill() error {
	current := p.current.Load()
	if current == nil {
		return nil
	}
	current.isExitExpected.Store(true)
	if err := current.handle.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("kill %s: %w", p.name, err)
	}
	<-current.exited
	return nil
}

func (p *process) pause() error  { return p.sendSignal(syscall.SIGSTOP) }
func (p *process) resume() error { return p.sendSignal(syscall.SIGCONT) }

func (p *process) sendSignal(signal syscall.Signal) error {
	if p.stopThrottle != nil {
		p.stopThrottle()
	}
	if !p.isRunning() {
		return errors.Join(fmt.Errorf("%s is not running; start it with `escrowdb fault start %[1]s`", p.name), p.getFailure())
	}
	return p.current.Load().handle.Signal(signal)
}

// terminate stops the node gracefully, or kills it after terminateTimeout.
func (p *process) terminate() {
	if !p.isRunning() {
		return
	}
	current := p.current.Load()
	current.isExitExpected.Store(true)
	// Both calls fail only if the node has just exited.
	_ = p.sendSignal(syscall.SIGTERM)
	_ = p.resume()
	select {
	case <-current.exited:
	case <-time.After(terminateTimeout):
		p.logger.Printf("%s did not stop within %v of SIGTERM; killing it", p.name, terminateTimeout)
		if err := p.kill(); err != nil {
			p.logger.Print(err)
		}
	}
}

func (p *process) describeLog() string {
	file, err := os.Open(p.getLogPath())
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// Seek fails and leaves the offset at 0 if the file is shorter than logTailSize.
	_, _ = file.Seek(-logTailSize, io.SeekEnd)
	tail, _ := io.ReadAll(file)
	return fmt.Sprintf("%s ends with:\n%s", p.getLogPath(), strings.TrimSpace(string(tail)))
}
