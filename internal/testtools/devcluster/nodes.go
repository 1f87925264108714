package devcluster

import (
	"errors"
	"fmt"
)

// StopNode sends SIGTERM to a node and waits for it to exit. It returns an error unless the exit was clean.
func (c *Cluster) StopNode(name string) error {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	process, err := c.findRunningProcess(name)
	if err != nil {
		return err
	}
	process.terminate()
	return process.current.Load().exitError
}

// GetProcessID returns the process ID of a running node.
func (c *Cluster) GetProcessID(name string) (int, error) {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	process, err := c.findRunningProcess(name)
	if err != nil {
		return 0, err
	}
	return process.current.Load().handle.Pid, nil
}

// CheckProcesses returns an error for each node that has exited without being told to.
func (c *Cluster) CheckProcesses() (err error) {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	for _, process := range c.processes {
		err = errors.Join(err, process.getFailure())
	}
	return err
}

func (c *Cluster) findRunningProcess(name string) (*process, error) {
	if process := c.processes[name]; process != nil && process.isRunning() {
		return process, nil
	}
	return nil, fmt.Errorf("node is %q, expected the name of a running node", name)
}
