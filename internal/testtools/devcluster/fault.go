package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FaultUsage lists the actions that ApplyFault accepts.
const FaultUsage = `  isolate REGION            block all traffic to and from REGION
  partition GROUP GROUP...  block traffic between groups of regions, such as: us,eu sa,ap,af
  block FROM TO             block traffic from region FROM to region TO
  loss PERCENT              lose PERCENT of the packets on every link between regions
  heal                      remove all of the faults above
  kill NODE                 kill the node with SIGKILL
  stop NODE                 stop the node with SIGTERM
  start NODE                start the node again
  pause NODE                freeze the node with SIGSTOP
  slow NODE PERCENT         freeze the node for PERCENT of every 100 ms, as a busy host does
  resume NODE               continue a paused or slowed node`

type faultAction struct {
	// argumentCount is the exact number of arguments, or the minimum if isVariadic.
	argumentCount int
	isVariadic    bool
	apply         func(cluster *Cluster, arguments []string) error
}

var faultActions = map[string]faultAction{
	"isolate":   {argumentCount: 1, apply: (*Cluster).isolateRegion},
	"partition": {argumentCount: 2, isVariadic: true, apply: (*Cluster).partitionGroups},
	"block":     {argumentCount: 2, apply: (*Cluster).blockDirection},
	"loss":      {argumentCount: 1, apply: (*Cluster).setLoss},
	"heal":      {apply: (*Cluster).healLinks},
	"kill":      newNodeAction((*process).kill),
	"stop":      newNodeAction(func(target *process) error { target.terminate(); return nil }),
	"start":     {argumentCount: 1, apply: (*Cluster).startNode},
	"pause":     newNodeAction((*process).pause),
	"slow":      {argumentCount: 2, apply: (*Cluster).slowDownNode},
	"resume":    newNodeAction((*process).resume),

	ActionAddNode:   {argumentCount: 4, apply: (*Cluster).addNode},
	actionAddRegion: {argumentCount: 2, apply: (*Cluster).addRegion},
	ActionReload:    {apply: (*Cluster).reloadConfiguration},
}

// ApplyFault executes one action of FaultUsage, given as its name and arguments. An invalid action changes nothing.
func (c *Cluster) ApplyFault(name string, arguments ...string) error {
	action, found := faultActions[name]
	if !found {
		return fmt.Errorf("unknown action %q, expected one of:\n%s", name, FaultUsage)
	}
	if len(arguments) < action.argumentCount || len(arguments) > action.argumentCount && !action.isVariadic {
		return fmt.Errorf("%s has the arguments %q, expected:\n%s", name, arguments, FaultUsage)
	}
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	if c.isStopped {
		return errStopped
	}
	if err := action.apply(c, arguments); err != nil {
		return err
	}
	c.logger.Printf("Applied: %s", strings.Join(append([]string{name}, arguments...), " "))
	return nil
}

func newNodeAction(apply func(*process) error) faultAction {
	return faultAction{argumentCount: 1, apply: func(cluster *Cluster, arguments []string) error {
		if process, found := cluster.processes[arguments[0]]; found {
			return apply(process)
		}
		var names []string
		for _, node := range cluster.configuration.IterateNodes() {
			names = append(names, node.Name)
		}
		return fmt.Errorf("unknown node %q, expected one of: %s", arguments[0], strings.Join(names, ", "))
	}}
}

// listenTimeout bounds the wait for a started node's sockets.
const listenTimeout = 2 * time.Second

// startNode returns once the node accepts connections, so that the next request is not refused one. It needs no quorum.
func (c *Cluster) startNode(arguments []string) error {
	if err := newNodeAction((*process).start).apply(c, arguments); err != nil {
		return err
	}
	id, found := c.configuration.FindNode(arguments[0])
	if !found {
		return nil
	}
	node := c.configuration.GetNode(id)
	ctx, cancel := context.WithTimeout(context.Background(), listenTimeout)
	defer cancel()
	for c.processes[node.Name].isRunning() {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(node.HTTPAddress, node.PeerAddress)); err == nil {
			return connection.Close()
		}
		if !waitForNextPoll(ctx) {
			break
		}
	}
	return nil
}

// findRegions returns the indexes of distinct regions.
func (c *Cluster) findRegions(names []string) ([]int, error) {
	var knownNames []string
	for _, region := range c.configuration.Regions {
		knownNames = append(knownNames, region.Name)
	}
	var indexes []int
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("unknown region %q, expected one of: %s", name, strings.Join(knownNames, ", "))
		}
		if slices.Contains(indexes, index) {
			return nil, fmt.Errorf("region %q is given twice", name)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

func (c *Cluster) isolateRegion(arguments []string) error {
	regions, err := c.findRegions(arguments)
	if err != nil {
		return err
	}
	for other := range c.configuration.Regions {
		c.network.BlockDirection(regions[0], other)
		c.network.BlockDirection(other, regions[0])
	}
	return nil
}

// partitionGroups leaves the links of regions that are in no group unchanged.
func (c *Cluster) partitionGroups(groups []string) error {
	var names []string
	var groupIndexes []int
	for groupIndex, group := range groups {
		for name := range strings.SplitSeq(group, ",") {
			names, groupIndexes = append(names, name), append(groupIndexes, groupIndex)
		}
	}
	regions, err := c.findRegions(names)
	if err != nil {
		return err
	}
	for from := range regions {
		for to := range regions {
			if groupIndexes[from] != groupIndexes[to] {
				c.network.BlockDirection(regions[from], regions[to])
			}
		}
	}
	return nil
}

func (c *Cluster) blockDirection(arguments []string) error {
	regions, err := c.findRegions(arguments)
	if err != nil {
		return err
	}
	c.network.BlockDirection(regions[0], regions[1])
	return nil
}

func parsePercent(text string, limit float64) (float64, error) {
	percent, err := strconv.ParseFloat(strings.TrimSuffix(text, "%"), 64)
	if isInRange := percent >= 0 && percent <= limit; err != nil || !isInRange {
		return 0, fmt.Errorf("PERCENT is %q, expected a number from 0 to %v", text, limit)
	}
	return percent, nil
}

func (c *Cluster) setLoss(arguments []string) error {
	percent, err := parsePercent(arguments[0], 100)
	if err != nil {
		return err
	}
	c.network.SetLoss(percent)
	return nil
}

func (c *Cluster) healLinks([]string) error {
	c.network.HealLinks()
	return nil
}
