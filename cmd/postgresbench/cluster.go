package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"woodhaven.example/escrowdb/internal/testtools/devcluster/wan"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	// The primary is in the default topology's first region, and the standbys are in the two regions nearest to it.
	primaryRegion      = 0
	standbyCount       = 2
	maxConnectionCount = 2000
	startTimeout       = time.Minute
	pollInterval       = 50 * time.Millisecond
	// clockTick is the unit of CPU time in /proc.
	clockTick = 10 * time.Millisecond
)

// cluster is a primary and its standbys, in a temporary directory.
type cluster struct {
	binDirectory, directory, password string
	// credential is set under root, as which PostgreSQL refuses to run.
	credential     *syscall.Credential
	network        *wan.Network
	primaryAddress string
	servers        []*exec.Cmd
}

func newCluster(binDirectory string, layout *topology.Topology) (*cluster, error) {
	c := &cluster{binDirectory: binDirectory, password: rand.Text(), network: wan.NewNetwork(layout)}
	var err error
	if os.Geteuid() == 0 {
		if c.credential, err = findCredential("nobody"); err != nil {
			return nil, err
		}
	}
	c.directory, err = os.MkdirTemp("", "postgresbench-")
	return c, err
}

func findCredential(name string) (*syscall.Credential, error) {
	account, err := user.Lookup(name)
	if err != nil {
		return nil, err
	}
	userID, userErr := strconv.ParseUint(account.Uid, 10, 32)
	groupID, groupErr := strconv.ParseUint(account.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}, errors.Join(userErr, groupErr)
}

// writeFile creates a file in the cluster's directory that the servers can read.
func (c *cluster) writeFile(name, content string) error {
	path := filepath.Join(c.directory, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil || c.credential == nil {
		return err
	}
	userID, groupID := int(c.credential.Uid), int(c.credential.Gid)
	return errors.Join(os.Chown(path, userID, groupID), os.Chown(c.directory, userID, groupID))
}

func (c *cluster) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(c.binDirectory, program), arguments...)
	command.Dir, command.Env = c.directory, []string{"PGPASSWORD=" + c.password, "LC_ALL=C"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: c.credential}
	return command
}

func (c *cluster) runProgram(ctx context.Context, program string, arguments ...string) error {
	if output, err := c.newCommand(ctx, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// startServer serves the data directory called name on a free loopback port.
func (c *cluster) startServer(ctx context.Context, name string, arguments ...string) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	address = listener.Addr().String()
	if err := listener.Close(); err != nil {
		return "", err
	}
	_, port, _ := net.SplitHostPort(address)
	server := c.newCommand(context.WithoutCancel(ctx), "postgres", append([]string{"-D", name, "-p", port}, arguments...)...)
	server.Stderr = os.Stderr
	if err := server.Start(); err != nil {
		return "", err
	}
	c.servers = append(c.servers, server)
	return address, nil
}

func (c *cluster) startPrimary(ctx context.Context, connectionCount int) (err error) {
	if err := c.writeFile("password", c.password); err != nil {
		return err
	}
	if err := c.runProgram(ctx, "initdb", "-D", "primary", "-U", "ledger", "-A", "scram-sha-256", "--pwfile", "password", "-N"); err != nil {
		return err
	}
	settings := fmt.Sprintf(`listen_addresses = '127.0.0.1'
unix_socket_directories = ''
log_min_messages = panic
max_connections = %d
shared_buffers = 1GB
max_wal_size = 16GB
synchronous_standby_names = 'ANY 1 (*)'
`, connectionCount+barrierConnectionCount+10)
	if err := c.writeFile("primary/postgresql.auto.conf", settings); err != nil {
		return err
	}
	if c.primaryAddress, err = c.startServer(ctx, "primary"); err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		connection, err := pgx.Connect(ctx, c.getPrimaryURL())
		if err != nil {
			return err
		}
		return connection.Close(ctx)
	})
}

func (c *cluster) getPrimaryURL() string {
	return fmt.Sprintf("postgres://ledger:%s@%s/postgres?sslmode=disable", c.password, c.primaryAddress)
}

// startStandbys copies the primary without delay, and then streams from it through the emulated links.
func (c *cluster) startStandbys(ctx context.Context, isLocal bool) (err error) {
	for index := range standbyCount {
		name, source := fmt.Sprint("standby-", index), c.primaryAddress
		if err := c.runProgram(ctx, "pg_basebackup", "-D", name, "-d", "postgres://ledger@"+source, "-c", "fast", "-N"); err != nil {
			return err
		}
		if err := c.writeFile(name+"/standby.signal", ""); err != nil {
			return err
		}
		if !isLocal {
			if source, err = c.network.AddProxy(primaryRegion+1+index, primaryRegion, source); err != nil {
				return err
			}
		}
		if _, err := c.startServer(ctx, name, "-c", "primary_conninfo=postgres://ledger@"+source); err != nil {
			return err
		}
	}
	return nil
}

// getCPUTime sums the servers' processes, those that have exited included.
func (c *cluster) getCPUTime() (total time.Duration, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && slices.ContainsFunc(c.servers, func(s *exec.Cmd) bool {
			return s.Process.Pid == stat.PID ||
				s.Process.Pid == stat.PPID
		}) {
			total += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * clockTick
		}
	}
	return total, err
}

// stop ends the servers without a checkpoint, and deletes their data.
func (c *cluster) stop() (err error) {
	for _, server := range slices.Backward(c.servers) {
		err = errors.Join(err, server.Process.Signal(syscall.SIGQUIT), server.Wait())
	}
	c.network.Close()
	return errors.Join(err, os.RemoveAll(c.directory))
}

// waitUntil calls check until it returns nil, for up to startTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		if err := check(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
