package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// Apply makes next, a successor of o.Cluster, take effect on every node that answers, also across a partition between
// regions. A change of a region's membership is committed by that region, which rejects a concurrent one. Other regions,
// and the nodes that do not answer, receive what they lack from their peers.
func (o *Operator) Apply(ctx context.Context, next *config.Cluster) error {
	return o.applyChange(ctx, next, false, func(running *config.Cluster) *config.Cluster { return running.MergeSettings(next) })
}

// ApplyDurably is Apply, except that a node which already has next from a peer must also store it before it counts as confirmed,
// and that its address must lead to a node of its name.
func (o *Operator) ApplyDurably(ctx context.Context, next *config.Cluster) error {
	return o.applyDurably(ctx, next, func(running *config.Cluster) *config.Cluster { return running.MergeSettings(next).Clone() })
}

func (o *Operator) applyDurably(ctx context.Context, next *config.Cluster, buildRequest func(running *config.Cluster) *config.Cluster) error {
	// The names are read first, since a node whose certificate the change revokes then stops answering.
	answers := callNodes(metadata.AppendToOutgoingContext(ctx, version.CheckHeader, "true"), o, o.listNodeNames(),
		func(ctx context.Context, node pb.LedgerClient) (*pb.NodeStatus, error) {
			return node.GetStatus(ctx, new(pb.GetStatusRequest))
		})
	err := o.applyChange(ctx, next, true, buildRequest)
	for name, answer := range answers {
		if answer.result.GetName() != name {
			o.UnconfirmedNodes = append(o.UnconfirmedNodes, name)
		}
	}
	o.UnconfirmedNodes = slices.Compact(slices.Sorted(slices.Values(o.UnconfirmedNodes)))
	return err
}

// orderAdminRevocation sends next to the first node that answers, if it revokes or limits an admin token. That node then rejects the later
// of two concurrent changes that together leave no such token, which the merge of two nodes' configurations could not.
func (o *Operator) orderAdminRevocation(ctx context.Context, next *config.Cluster, buildRequest func(running *config.Cluster) *config.Cluster) error {
	admins := &config.Cluster{RevokedCertificates: next.RevokedCertificates}
	admins.Tokens = slices.DeleteFunc(slices.Clone(o.Cluster.Tokens), func(token config.Token) bool { return token.Scope != config.ScopeAdmin })
	if !admins.IsRestrictedBy(next) {
		return nil
	}
	for _, name := range o.listNodeNames() {
		err := o.updateConfigurations(ctx, []string{name}, buildRequest)[name].err
		if err == nil {
			break
		}
		cause := pb.FindErrorDetails(err).GetCause()
		if status.Code(err) == codes.Unauthenticated || cause == pb.ErrorCause_last_admin_token || cause == pb.ErrorCause_concurrent_change {
			return fmt.Errorf("apply configuration version %d on %s: %w", next.Version, name, err)
		}
	}
	return nil
}

func (o *Operator) applyChange(ctx context.Context, next *config.Cluster, isDurable bool, buildRequest func(running *config.Cluster) *config.Cluster) error {
	if err := next.Validate(); err != nil {
		return err
	}
	if err := o.Cluster.CheckSuccessor(next); err != nil {
		return err
	}
	if err := o.orderAdminRevocation(ctx, next, buildRequest); err != nil {
		return err
	}
	changedRegions := o.Cluster.ListChangedRegions(next)
	for _, region := range changedRegions {
		if err := o.commitMembership(ctx, next, region); err != nil {
			return err
		}
	}
	removesNode := slices.ContainsFunc(changedRegions, func(region int) bool {
		return countRemovedNodes(&next.Regions[region]) > countRemovedNodes(&o.Cluster.Regions[region])
	})
	err := o.waitUntil(ctx, func() (string, error) {
		return o.distributeSettings(ctx, next, changedRegions, isDurable, buildRequest)
	})
	if err == nil && removesNode {
		o.relayMembershipsExcept(ctx, o.UnconfirmedNodes)
	}
	return err
}

func countRemovedNodes(region *config.Region) (count int) {
	for _, node := range region.Nodes {
		if node.State == config.NodeRemoved {
			count++
		}
	}
	return count
}

// RelayMemberships sends each node that answers the memberships of other regions that it lacks. A node accepts no connection from one that it does
// not know, so it could never learn them from a region that has replaced all nodes that it knows.
func (o *Operator) RelayMemberships(ctx context.Context) {
	o.relayMembershipsExcept(ctx, o.silentNodes)
}

// relayMembershipsExcept does not wait again for silentNodes, which have just timed out.
func (o *Operator) relayMembershipsExcept(ctx context.Context, silentNodes []string) {
	ctx = metadata.AppendToOutgoingContext(ctx, config.RelayHeader, "true")
	var group sync.WaitGroup
	for home := range o.Cluster.Regions {
		names := slices.DeleteFunc(o.listNodeNames(), func(name string) bool {
			id, _ := o.Cluster.FindNode(name)
			return id.Region() != home || slices.Contains(silentNodes, name)
		})
		group.Go(func() {
			for name, answer := range o.updateConfigurations(ctx, names, func(running *config.Cluster) *config.Cluster {
				regions := slices.DeleteFunc(running.ListChangedRegions(o.Cluster), func(region int) bool { return region == home })
				if len(regions) == 0 {
					return running
				}
				return running.MergeSettings(o.Cluster).ReplaceOtherMemberships(o.Cluster, regions, home)
			}) {
				if isRejection(answer.err) {
					o.logger.Printf("Warning: %s rejects the memberships of the other regions: %v", name, answer.err)
				}
			}
		})
	}
	group.Wait()
}

// buildMembershipRequest returns a node's configuration with the settings of next, and with its membership of region.
func buildMembershipRequest(running, next *config.Cluster, region int) *config.Cluster {
	request := running.MergeSettings(next).Clone()
	request.Regions[region] = next.Clone().Regions[region]
	return request
}

// commitMembership sends the membership to the region's nodes in turn, until one reports the coordinator's decision.
func (o *Operator) commitMembership(ctx context.Context, next *config.Cluster, region int) error {
	changed := &next.Regions[region]
	var keptNames, removedNames []string
	for index, node := range o.Cluster.Regions[region].Nodes {
		if changed.Nodes[index].IsServing() {
			keptNames = append(keptNames, node.Name)
		} else if node.IsServing() {
			removedNames = append(removedNames, node.Name)
		}
	}
	buildRequest := func(running *config.Cluster) *config.Cluster { return buildMembershipRequest(running, next, region) }
	attemptCount := 0
	err := o.waitUntil(ctx, func() (string, error) {
		name := keptNames[attemptCount%len(keptNames)]
		attemptCount++
		isOutdated := false
		callError := o.updateConfigurations(ctx, []string{name}, func(running *config.Cluster) *config.Cluster {
			isOutdated = region < len(running.Regions) && running.Regions[region].Version+1 < changed.Version
			return buildRequest(running)
		})[name].err
		if callError == nil {
			return "", nil
		}
		err := fmt.Errorf("apply version %d of region %s on %s: %w", changed.Version, changed.Name, name, callError)
		// A node that has yet to receive the previous version rejects this one, as it would a concurrent change.
		if isRejection(callError) && !isOutdated {
			return "", err
		}
		return err.Error(), nil
	})
	if err == nil {
		// A removed node no longer hears from its peers. It exits when it receives next, and may be down already.
		o.updateConfigurations(ctx, removedNames, buildRequest)
	}
	return err
}

func isRejection(err error) bool {
	return slices.Contains([]codes.Code{codes.FailedPrecondition, codes.InvalidArgument, codes.Unauthenticated, codes.PermissionDenied},
		status.Code(err))
}

// distributeSettings sends the settings of next to the nodes that lack them, and returns what to wait for, or "".
func (o *Operator) distributeSettings(ctx context.Context, next *config.Cluster, changedRegions []int, isDurable bool,
	buildRequest func(running *config.Cluster) *config.Cluster,
) (unmetCondition string, _ error) {
	o.adoptCluster(o.Cluster.Merge(next))
	names := o.listNodeNames()
	answers := o.updateConfigurations(ctx, names, buildRequest)
	o.repeatLockedUpdates(ctx, answers, isDurable, buildRequest)
	o.UnconfirmedNodes = nil
	var lastError error
	for _, name := range names {
		id, _ := o.Cluster.FindNode(name)
		if answer := answers[name]; answer.err != nil {
			o.UnconfirmedNodes = append(o.UnconfirmedNodes, name)
			err := fmt.Errorf("apply configuration version %d on %s: %w", next.Version, name, answer.err)
			if status.Code(answer.err) == codes.FailedPrecondition {
				unmetCondition = err.Error()
			}
			if lastError == nil || isRejection(answer.err) {
				lastError = err
			}
		} else if home := id.Region(); slices.Contains(changedRegions, home) && answer.result.Regions[home].Version < next.Regions[home].Version {
			unmetCondition = fmt.Sprintf("%s runs membership version %d, not %d", name, answer.result.Regions[home].Version, next.Regions[home].Version)
		}
	}
	// Each request is built from the node's configuration, so the next attempt includes a change that has overtaken this one.
	if len(o.UnconfirmedNodes) == len(names) && pb.FindErrorDetails(lastError).GetCause() != pb.ErrorCause_concurrent_change {
		return "", lastError
	}
	return unmetCondition, nil
}

// repeatLockedUpdates repeats the updates that another process's lock of a node's file has failed, and replaces their answers. It returns when
// ctx ends or none is left, or, unless isDurable is set, once any node has the change.
func (o *Operator) repeatLockedUpdates(ctx context.Context, answers map[string]*answer[*config.Cluster], isDurable bool,
	buildRequest func(running *config.Cluster) *config.Cluster,
) {
	// At the end of ctx, answers still has the cause.
	_ = o.waitUntil(ctx, func() (string, error) {
		var lockedNames []string
		for name, answer := range answers {
			if answer.err == nil && !isDurable {
				return "", nil
			} else if pb.FindErrorDetails(answer.err).GetCause() == pb.ErrorCause_file_locked {
				lockedNames = append(lockedNames, name)
			}
		}
		if len(lockedNames) == 0 {
			return "", nil
		}
		slices.Sort(lockedNames)
		condition := fmt.Sprintf("%s: %v", lockedNames[0], answers[lockedNames[0]].err)
		for name, repeated := range o.updateConfigurations(ctx, lockedNames, buildRequest) {
			if repeated.err == nil || ctx.Err() == nil {
				answers[name] = repeated
			}
		}
		return condition, nil
	})
}

// updateConfigurations reads the configuration of each named node, and sends it the result of buildRequest unless that
// is its argument. It returns those results.
func (o *Operator) updateConfigurations(ctx context.Context, names []string, buildRequest func(running *config.Cluster) *config.Cluster,
) map[string]*answer[*config.Cluster] {
	return callNodesWithin(ctx, o, names, maxTransferTimeout, func(ctx context.Context, node pb.LedgerClient) (*config.Cluster, error) {
		running, err := fetchConfiguration(ctx, node)
		if err == nil {
			err = o.Cluster.CheckSameCluster(running)
		}
		if err != nil {
			return nil, err
		}
		request := buildRequest(running)
		if request != running {
			content := request.Encode()
			ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(len(names)*len(content)/minUploadRate)*time.Second)
			defer cancel()
			_, err = node.ApplyConfiguration(ctx, &pb.Configuration{Content: string(content)})
		}
		return request, err
	})
}

// fetchConfiguration gives a silent node callTimeout. It asks one whose response has begun by then again, until ctx ends.
func fetchConfiguration(ctx context.Context, node pb.LedgerClient) (*config.Cluster, error) {
	attemptContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var header metadata.MD
	response, err := node.GetConfiguration(attemptContext, &pb.GetConfigurationRequest{}, grpc.Header(&header))
	if err != nil && len(header) > 0 {
		response, err = node.GetConfiguration(ctx, &pb.GetConfigurationRequest{})
	}
	if err != nil {
		return nil, err
	}
	content := []byte(response.GetContent())
	if config.HasOutdatedFormat(content) {
		return nil, fmt.Errorf("the cluster runs below version %d, which is %w; see \"From an earlier release\" in docs/upgrading.md",
			version.Oldest, version.ErrUnsupported)
	}
	return config.Parse(content)
}
