package admin

import (
	"context"
	"errors"
	"io"
	"log"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// partitionedCluster has scripted nodes whose shards are ready for any step. The nodes of a region share one configuration, and the
// regions exchange none, so a change reaches another region only through a command.
type partitionedCluster struct {
	t         *testing.T
	endpoints *client.Endpoints

	mutex          sync.Mutex
	configurations []*config.Cluster
	// interceptRequest, if set, precedes each change. Its error is the answer.
	interceptRequest func(region int, next *config.Cluster) error
	// interceptCommit, if set, follows the commit of a membership, before the node merges the rest of the request. Its error is the answer.
	interceptCommit func() error
	// missingHistoryRegion is the index of a region whose shard lacks history, or -1.
	missingHistoryRegion int
	// stoppedRegions answer no request.
	stoppedRegions []int
	// unansweredCount is the number of requests to stoppedRegions.
	unansweredCount int
}

func newTestRegions(names ...string) *config.Cluster { return configtest.NewCluster(1, 6, 3, names...) }

// startPartitionedCluster starts us and eu with the result of prepare, and the nodes of me for its addition.
func startPartitionedCluster(t *testing.T, prepare func(next *config.Cluster)) *partitionedCluster {
	t.Parallel()
	cluster := newTestRegions("us", "eu").NewSuccessor()
	prepare(cluster)
	c := &partitionedCluster{t: t, configurations: []*config.Cluster{cluster.Clone(), cluster.Clone(), cluster.Clone()}, missingHistoryRegion: -1}
	var nodes []*clienttest.Node
	for id, member := range newTestRegions("us", "eu", "me").IterateNodes() {
		nodes = append(nodes, &clienttest.Node{Name: member.Name, HandleUnary: func(_ context.Context, request any) (any, error) {
			return c.serveRequest(id.Region(), member.Name, request)
		}})
	}
	c.endpoints = clienttest.StartNodes(t, "us", nodes...)
	return c
}

func (c *partitionedCluster) serveRequest(region int, name string, request any) (any, error) {
	c.mutex.Lock()
	isStopped := slices.Contains(c.stoppedRegions, region)
	if isStopped {
		c.unansweredCount++
	}
	c.mutex.Unlock()
	if isStopped {
		return nil, status.Error(codes.Unavailable, "the node is stopped")
	}
	if request, isChange := request.(*pb.Configuration); isChange {
		return new(pb.ApplyConfigurationResponse), c.applyRequest(region, request.Content)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cluster := c.configurations[region]
	if _, isRead := request.(*pb.GetConfigurationRequest); isRead {
		return &pb.Configuration{Content: string(cluster.Encode())}, nil
	}
	leader := &pb.ReplicaStatus{
		Group: "shard-0", Role: "leader", VoterCount: config.ReplicaCount, CurrentChildReplicaCount: config.ReplicaCount, LacksHistory: region == c.missingHistoryRegion,
	}
	states := map[string]string{}
	for _, member := range cluster.Regions {
		if states[member.Name] = member.Lifecycle.State.String(); member.Lifecycle.State.IsRetiring() {
			leader.Retirement = &pb.RetirementStatus{
				LifecycleVersion: member.Lifecycle.Version, LifecycleState: states[member.Name], PassCount: 1, FinalCut: []uint64{1, 1}, HistoryFloors: []uint64{1, 1},
			}
		}
	}
	return &pb.NodeStatus{
		Name: name, ConfigurationVersion: cluster.Version, MembershipVersion: cluster.Version, RegionStates: states, Replicas: []*pb.ReplicaStatus{leader},
		Version: &pb.NodeVersion{MaxVersion: version.Latest},
	}, nil
}

// applyRequest has the steps of a node's ApplyConfiguration.
func (c *partitionedCluster) applyRequest(region int, content string) error {
	next, err := config.Parse([]byte(content))
	c.mutex.Lock()
	interceptRequest := c.interceptRequest
	c.mutex.Unlock()
	if err == nil && interceptRequest != nil {
		err = interceptRequest(region, next)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	running := &c.configurations[region]
	if region >= len((*running).Regions) {
		*running = (*running).Merge(next)
		return nil
	}
	needsCommit, err := (*running).CheckRequest(next, region)
	if errors.Is(err, config.ErrConcurrentChange) {
		rejection, _ := status.New(codes.FailedPrecondition, err.Error()).WithDetails(&pb.ErrorDetails{Cause: pb.ErrorCause_concurrent_change})
		return rejection.Err()
	}
	if err == nil && needsCommit {
		var committed *config.Cluster
		if committed, err = (*running).ReplaceRegion(region, next.Regions[region].Encode(), next.Version); err == nil {
			if *running = (*running).Merge(committed); c.interceptCommit != nil {
				err = c.interceptCommit()
			}
		}
	}
	if err == nil {
		*running = (*running).Merge(next)
	}
	return err
}

func (c *partitionedCluster) connectOperator() *Operator {
	operator, err := Connect(c.t.Context(), c.endpoints, log.New(io.Discard, "", 0))
	require.NoError(c.t, err)
	return operator
}

func (c *partitionedCluster) setInterceptor(interceptRequest func(region int, next *config.Cluster) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptRequest = interceptRequest
}

// suspendRequest delays the first requests that isSelected accepts until runMeanwhile has returned.
func (c *partitionedCluster) suspendRequest(isSelected func(next *config.Cluster) bool, runMeanwhile func()) {
	var once sync.Once
	c.setInterceptor(func(_ int, next *config.Cluster) error {
		if isSelected(next) {
			once.Do(runMeanwhile)
		}
		return nil
	})
}

// mergeConfigurations returns the configuration after the heal.
func (c *partitionedCluster) mergeConfigurations() *config.Cluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.configurations[0].Merge(c.configurations[1]).Merge(c.configurations[2])
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// abortableChange describes a change that is ready for its commit.
type abortableChange struct {
	prepare                func(next *config.Cluster)
	commit                 func(next *config.Cluster)
	runCommand, runAbort   func(ctx context.Context, o *Operator) error
	isCommitted, isAborted func(cluster *config.Cluster) bool
}

func listAbortableChanges(t *testing.T) map[string]abortableChange {
	hasState := func(region int, state config.RegionState) func(*config.Cluster) bool {
		return func(cluster *config.Cluster) bool { return cluster.Regions[region].Lifecycle.State == state }
	}
	describeRetirement := func(region int) abortableChange {
		return abortableChange{
			prepare:    func(next *config.Cluster) { require.NoError(t, next.StartRetirement(region, 1-region)) },
			commit:     func(next *config.Cluster) { next.SetRegionState(region, config.RegionStopping) },
			runCommand: func(ctx context.Context, o *Operator) error { return o.RetireRegion(ctx, region, 1-region, false) },
			runAbort: func(ctx context.Context, o *Operator) error {
				_, err := o.AbortRetirement(ctx, region)
				return err
			},
			isCommitted: hasState(region, config.RegionStopping), isAborted: hasState(region, config.RegionOpen),
		}
	}
	return map[string]abortableChange{
		"retirement": describeRetirement(1), "retirement of the deciding region": describeRetirement(0),
		"addition": {
			prepare: func(next *config.Cluster) {
				_, err := next.AppendRegion(newTestRegions("us", "eu", "me").Regions[2], "")
				require.NoError(t, err)
				next.SetRegionState(2, config.RegionJoining)
			},
			commit:      func(next *config.Cluster) { next.SetRegionState(2, config.RegionMember) },
			runCommand:  func(ctx context.Context, o *Operator) error { return o.FinishAddition(ctx, "me", false) },
			runAbort:    func(ctx context.Context, o *Operator) error { return o.AbortAddition(ctx, "me") },
			isCommitted: hasState(2, config.RegionMember), isAborted: hasState(2, config.RegionAborted),
		},
		"split": {
			prepare: func(next *config.Cluster) {
				for region := range next.Regions {
					*next = *next.NewRegionSuccessor(region)
					require.NoError(t, next.PlaceChildGroups(region))
				}
			},
			commit:     func(next *config.Cluster) { next.CommitSplit(2) },
			runCommand: func(ctx context.Context, o *Operator) error { return o.SplitShards(ctx, 2, false) },
			runAbort: func(ctx context.Context, o *Operator) error {
				_, err := o.AbortSplit(ctx)
				return err
			},
			isCommitted: func(cluster *config.Cluster) bool { return cluster.ShardCount == 2 },
			isAborted:   func(cluster *config.Cluster) bool { return cluster.GetSplitState(0) == "" },
		},
	}
}

func TestCommitThatArrivesAfterItsAbortFails(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c, ctx := startPartitionedCluster(t, change.prepare), newTestContext(t)
			abortErr := errors.New("the abort has not run")
			c.suspendRequest(change.isCommitted, func() { abortErr = change.runAbort(ctx, c.connectOperator()) })
			require.ErrorContains(t, change.runCommand(ctx, c.connectOperator()), "aborted")
			require.NoError(t, abortErr)
			require.True(t, change.isAborted(c.mergeConfigurations()))
		})
	}
}

// The command of the commit is killed as soon as the coordinator has it, so only the deciding region knows of it.
func TestAbortThatArrivesAfterTheCommitFailsAndChangesNothing(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c, ctx := startPartitionedCluster(t, change.prepare), newTestContext(t)
			aborting, committing := c.connectOperator(), c.connectOperator()
			commitContext, cancel := context.WithCancel(ctx)
			c.interceptCommit = func() error {
				cancel()
				return context.Canceled
			}
			next := committing.Cluster.NewSuccessor()
			change.commit(next)
			require.ErrorContains(t, committing.ApplyDecision(commitContext, next), "may or may not take effect")

			require.ErrorContains(t, change.runAbort(ctx, aborting), "can no longer be aborted")
			require.True(t, change.isCommitted(c.mergeConfigurations()))
			for _, cluster := range c.configurations[1:] {
				require.False(t, change.isAborted(cluster))
			}
		})
	}
}

func TestAbortChangesNothingWithoutTheDecidingRegion(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c := startPartitionedCluster(t, change.prepare)
			ctx, cancel := context.WithCancel(newTestContext(t))
			expected := c.mergeConfigurations()
			c.setInterceptor(func(region int, _ *config.Cluster) error {
				if region != 0 {
					return nil
				}
				cancel()
				return status.Error(codes.Unavailable, "the coordinator has no leader")
			})
			require.ErrorContains(t, change.runAbort(ctx, c.connectOperator()), "region us orders this change")
			require.Equal(t, expected.ComputeDigest(), c.mergeConfigurations().ComputeDigest())
		})
	}
}

func TestCommitFailsAfterARestoreThatItHasNotSeen(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c := startPartitionedCluster(t, change.prepare)
			operator := c.connectOperator()
			fence, next := operator.Cluster.NewSuccessor(), operator.Cluster.NewSuccessor()
			fence.MarkRestored(1)
			require.NoError(t, c.connectOperator().Apply(newTestContext(t), fence))
			change.commit(next)
			require.ErrorIs(t, operator.ApplyDecision(newTestContext(t), next), errDecisionSuperseded)
			require.False(t, change.isCommitted(c.mergeConfigurations()))
		})
	}
}

func TestRestoreFailsAfterACommitThatPrecedesItsFence(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c, ctx := startPartitionedCluster(t, change.prepare), newTestContext(t)
			restoring, committing := c.connectOperator(), c.connectOperator()
			fence, next := restoring.Cluster.NewSuccessor(), committing.Cluster.NewSuccessor()
			fence.AbortAddition()
			fence.MarkRestored(1)
			require.NoError(t, restoring.checkNoCommitSince(ctx, fence))
			change.commit(next)
			require.NoError(t, committing.ApplyDecision(ctx, next))
			require.NoError(t, restoring.Apply(ctx, fence))
			require.ErrorContains(t, restoring.checkNoCommitSince(ctx, fence), "repeat the restore")
		})
	}
}

func TestOnlyOneOfTwoConcurrentStartsSucceeds(t *testing.T) {
	starts := map[string]func(ctx context.Context, o *Operator) error{
		"retire us": func(ctx context.Context, o *Operator) error { return o.startRetirement(ctx, 0, 1) },
		"retire eu": func(ctx context.Context, o *Operator) error { return o.startRetirement(ctx, 1, 0) },
		"split":     func(ctx context.Context, o *Operator) error { return o.placeChildGroups(ctx, 2) },
	}
	for firstName, startFirst := range starts {
		for secondName, startSecond := range starts {
			t.Run(firstName+" and "+secondName, func(t *testing.T) {
				c, ctx := startPartitionedCluster(t, func(*config.Cluster) {}), newTestContext(t)
				first, second := c.connectOperator(), c.connectOperator()
				require.NoError(t, startFirst(ctx, first))
				expected := c.mergeConfigurations()
				require.ErrorIs(t, startSecond(ctx, second), errDecisionSuperseded)
				require.Equal(t, expected.ComputeDigest(), c.mergeConfigurations().ComputeDigest())
			})
		}
	}
}

func TestSplitIsNotCommittedAfterAnotherCommandHasRemovedItsLocks(t *testing.T) {
	change := listAbortableChanges(t)["split"]
	c, ctx := startPartitionedCluster(t, change.prepare), newTestContext(t)
	var condition string
	c.suspendRequest(change.isCommitted, func() {
		c.mutex.Lock()
		c.missingHistoryRegion = 1
		c.mutex.Unlock()
		condition, _ = c.connectOperator().prepareCommit(ctx, 2, false)
	})
	require.ErrorContains(t, change.runCommand(ctx, c.connectOperator()), "taken it over")
	require.Equal(t, "shard-0 of region eu is still fetching history after a partition", condition)
	merged := c.mergeConfigurations()
	require.Equal(t, []config.SplitState{config.SplitPreparing, config.SplitPreparing}, []config.SplitState{merged.GetSplitState(0), merged.GetSplitState(1)})
}

func TestSplitDoesNotRemoveTheLocksOfALaterCommand(t *testing.T) {
	c, ctx := startPartitionedCluster(t, listAbortableChanges(t)["split"].prepare), newTestContext(t)
	earlier := c.connectOperator()
	for _, operator := range []*Operator{earlier, c.connectOperator()} {
		condition, err := operator.prepareCommit(ctx, 2, false)
		require.NoError(t, err)
		require.Empty(t, condition)
	}
	require.Error(t, earlier.setSplitLock(ctx, 1, false))
	require.Equal(t, config.SplitLocked, c.mergeConfigurations().GetSplitState(1))
}

func TestSuccessorTakesOverOnlyAfterAnotherRegionHasStoredThat(t *testing.T) {
	c := startPartitionedCluster(t, func(next *config.Cluster) {
		require.NoError(t, next.StartRetirement(1, 0))
		next.SetRegionState(1, config.RegionSealed)
	})
	ctx, cancel := context.WithCancel(newTestContext(t))
	c.setInterceptor(func(region int, next *config.Cluster) error {
		if region == 0 || !next.IsRetired(1) {
			return nil
		}
		cancel()
		return status.Error(codes.Unavailable, "the region is cut off")
	})
	require.ErrorContains(t, c.connectOperator().RetireRegion(ctx, 1, 0, false), "no majority of the coordinator of region eu")
	require.False(t, c.mergeConfigurations().IsRetired(1))

	c.setInterceptor(nil)
	require.NoError(t, c.connectOperator().RetireRegion(newTestContext(t), 1, 0, false))
	require.True(t, c.configurations[0].IsRetired(1) && c.configurations[1].IsRetired(1))
}

// startSealedCluster starts us, me and the sealed region eu, whose successor is us.
func startSealedCluster(t *testing.T) *partitionedCluster {
	return startPartitionedCluster(t, func(next *config.Cluster) {
		*next = *newTestRegions("us", "eu", "me").NewSuccessor()
		require.NoError(t, next.StartRetirement(1, 0))
		next.SetRegionState(1, config.RegionSealed)
	})
}

func TestRetirementEndsAfterAnotherCommandHasFinishedIt(t *testing.T) {
	for name, stoppedRegions := range map[string][]int{"the successor runs": {1}, "the successor is retired too": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := startSealedCluster(t)
			c.suspendRequest(func(next *config.Cluster) bool { return next.IsRetired(1) }, func() {
				finished := c.mergeConfigurations().NewSuccessor()
				if finished.FinishRetirement(1, 1); len(stoppedRegions) > 1 {
					require.NoError(t, finished.StartRetirement(0, 2))
					finished.FinishRetirement(0, 2)
				}
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.configurations, c.stoppedRegions = slices.Repeat([]*config.Cluster{finished.Clone()}, 3), stoppedRegions
			})
			require.NoError(t, c.connectOperator().RetireRegion(newTestContext(t), 1, 0, false))
		})
	}
}

// The state spreads from me to the successor, and both are lost. Their restore has only the configuration of eu.
func TestSuccessorTakesOverOnlyAfterEveryOtherRegionHasStoredThat(t *testing.T) {
	c := startSealedCluster(t)
	ctx, cancel := context.WithCancel(newTestContext(t))
	c.setInterceptor(func(region int, _ *config.Cluster) error {
		if region != 1 {
			return nil
		}
		cancel()
		return status.Error(codes.Unavailable, "the region is cut off")
	})
	require.ErrorIs(t, c.connectOperator().RetireRegion(ctx, 1, 0, false), context.Canceled)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	knownbugs.ExpectFailure(t, "restore-of-two-regions-forgets-retirement", func(t require.TestingT) {
		require.False(t, c.configurations[0].Merge(c.configurations[2]).IsRetired(1), "us decides the IDs of eu, which is still sealed")
	})
}

// A node has accepted the commit before the fence, and its proposal reaches the coordinator after the restore's last check.
func TestProposedCommitFailsAfterARestore(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c, ctx := startPartitionedCluster(t, change.prepare), newTestContext(t)
			restoring := c.connectOperator()
			fence, next := restoring.Cluster.NewSuccessor(), restoring.Cluster.NewSuccessor()
			change.commit(next)
			proposal := restoring.Cluster.NewDecisionSuccessor(next, 1)
			fence.AbortAddition()
			fence.MarkRestored(1)
			require.NoError(t, restoring.applyFence(ctx, fence, []int{0}))
			require.NoError(t, restoring.checkNoCommitSince(ctx, fence))
			require.GreaterOrEqual(t, c.mergeConfigurations().Regions[0].Version, proposal.Regions[0].Version, "the coordinator would commit the proposal")
		})
	}
}

func TestAbortSucceedsIfAnotherChangeOvertakesItsDistribution(t *testing.T) {
	for name, change := range listAbortableChanges(t) {
		t.Run(name, func(t *testing.T) {
			c := startPartitionedCluster(t, change.prepare)
			operator := c.connectOperator()
			// Each of these requests arrives after a later version: all but the commit, until every node of us and eu has had one.
			var requestCount int
			c.setInterceptor(func(region int, next *config.Cluster) error {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if requestCount++; requestCount > 1 && requestCount <= 1+len(next.Regions[0].Nodes)+len(next.Regions[1].Nodes) {
					later := c.configurations[region].NewSuccessor()
					later.Version = max(later.Version, next.Version+1)
					c.configurations[region] = later
				}
				return nil
			})
			require.NoError(t, change.runAbort(newTestContext(t), operator))
			require.True(t, change.isAborted(c.mergeConfigurations()))
		})
	}
}

func TestRelayOmitsTheNodesThatHaveJustNotAnswered(t *testing.T) {
	cluster := startPartitionedCluster(t, func(*config.Cluster) {})
	cluster.stoppedRegions = []int{1}
	operator := cluster.connectOperator()
	getUnansweredCount := func() int {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		return cluster.unansweredCount
	}
	expectedCount := getUnansweredCount()
	require.Positive(t, expectedCount)
	operator.RelayMemberships(t.Context())
	require.Equal(t, expectedCount, getUnansweredCount())
}
