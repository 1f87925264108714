package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// ErrUnreplayed means that a region has summarized payments that no replay has recorded, or other summarized writes that no record has.
var ErrUnreplayed = errors.New("summarized payments remain unreplayed")

// ErrNotReplayed means that a closed region has had no complete replay, which an opening would rule out or leave unfunded.
var ErrNotReplayed = errors.New("the lost writes have not been replayed")

// UnreplayedRisk is the consequence of opening a region despite ErrUnreplayed.
const UnreplayedRisk = "Until they are replayed, their shards accept only payments whose IDs are provably new (see \"Summarized periods\" in docs/restore-reference.md), " +
	"and the holds that they may have captured stay released"

// OpenRegions lets the named regions accept writes after a restore. It opens none after ErrNotReplayed, unless acceptsLoss is set, or after
// ErrUnreplayed, unless acceptsUnreplayed is.
func (o *Operator) OpenRegions(ctx context.Context, names []string, acceptsLoss, acceptsUnreplayed bool) error {
	var regions, closed, restricted []int
	for _, name := range names {
		region, err := o.FindRegion(name)
		if regions = append(regions, region); err != nil {
			return err
		}
		if !o.Cluster.IsClosed(region) {
			continue
		}
		closed = append(closed, region)
		if err := checkReplayStates(o.Cluster); err != nil && !acceptsLoss {
			return err
		}
		if err := o.checkSummarizedWrites(ctx, region); acceptsUnreplayed && errors.Is(err, ErrUnreplayed) {
			o.logger.Printf("Accepted: %v. %s.", err, UnreplayedRisk)
			restricted = append(restricted, region)
		} else if err != nil {
			return err
		}
	}
	if err := o.repayAdvances(ctx, closed); err != nil {
		return err
	}
	next := o.Cluster
	if len(closed) > 0 {
		next = next.NewRestoreSuccessor(config.RestoreOpen, closed...)
	}
	for _, region := range restricted {
		next.Regions[region].Restore.State = config.RestoreRestricted
	}
	// This also completes an interrupted call.
	if err := o.Apply(ctx, next); err != nil {
		return err
	}
	for index, region := range regions {
		if err := o.waitUntil(ctx, func() (string, error) { return o.findClosedNode(ctx, region), nil }); err != nil {
			return err
		}
		o.logger.Printf("Region %s is open.", names[index])
	}
	return nil
}

// checkReplayStates concerns every closed region, since a write in any open one can take the money of its lost writes.
func checkReplayStates(cluster *config.Cluster) (err error) {
	for _, region := range cluster.Regions {
		if region.Restore.IsFenced() {
			err = errors.Join(err, fmt.Errorf("%w in region %s, which is fenced and needs its restore first", ErrNotReplayed, region.Name))
		} else if region.Restore.State == config.RestoreClosed {
			err = errors.Join(err, fmt.Errorf("%w in region %s", ErrNotReplayed, region.Name))
		}
	}
	return err
}

// findClosedNode returns an unmet condition unless some nodes of region answer, and all of those are open.
func (o *Operator) findClosedNode(ctx context.Context, region int) (unmetCondition string) {
	statuses := o.FetchStatuses(ctx, region)
	for name, status := range statuses {
		if status.GetClosed() {
			return name + " is still closed"
		}
	}
	if len(statuses) == 0 {
		return fmt.Sprintf("no node of region %s answers", o.Cluster.Regions[region].Name)
	}
	return ""
}

// checkSummarizedWrites asks each shard's leader. A count only falls, so an outdated one cannot open the region early.
func (o *Operator) checkSummarizedWrites(ctx context.Context, region int) error {
	var unreplayed []string
	err := o.waitUntil(ctx, func() (string, error) {
		leaders, unmetCondition := o.fetchShardLeaders(ctx, region, o.Cluster.Regions[region].Restore.Version)
		unreplayed = describeUnreplayedWrites(leaders)
		return unmetCondition, nil
	})
	if err == nil && len(unreplayed) > 0 {
		err = fmt.Errorf("%w in region %s: %s", ErrUnreplayed, o.Cluster.Regions[region].Name, strings.Join(unreplayed, ", "))
	}
	return err
}

func describeUnreplayedWrites(leaders []*pb.ReplicaStatus) (descriptions []string) {
	for _, leader := range leaders {
		if count := leader.GetUnreplayedPaymentCount(); count > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%d on %s", count, leader.GetGroup()))
		} else if leader.GetHasUnreplayedWrites() {
			descriptions = append(descriptions, "holds, adjustments, voids or refusals on "+leader.GetGroup())
		}
	}
	return descriptions
}

// SelectReplayRegions returns the closed regions that are not fenced, since only one run orders the writes of several. If there is none, it
// returns the restricted ones. name is empty, or the only region to return.
func (o *Operator) SelectReplayRegions(ctx context.Context, name string) ([]int, error) {
	var closed, restricted []int
	for index, region := range o.Cluster.Regions {
		switch {
		case o.Cluster.IsRetired(index):
		case region.Restore.IsFenced():
			o.logger.Printf("Skipping region %s, which is fenced: restore it, and replay again", region.Name)
		case o.Cluster.IsClosed(index) && name != "" && name != region.Name:
			return nil, fmt.Errorf("--region is %q, but region %s is closed, and all closed regions are replayed together; omit --region", name, region.Name)
		case o.Cluster.IsClosed(index):
			closed = append(closed, index)
		case region.Restore.Count > 0 && (name == "" || name == region.Name):
			restricted = append(restricted, index)
		}
	}
	if len(closed) > 0 {
		return closed, nil
	}
	restricted = slices.DeleteFunc(restricted, func(region int) bool {
		// An earlier release has left such a region config.RestoreOpen.
		leaders, _ := o.fetchShardLeaders(ctx, region, 0)
		return o.Cluster.Regions[region].Restore.State != config.RestoreRestricted && len(describeUnreplayedWrites(leaders)) == 0
	})
	if len(restricted) == 0 {
		return nil, errors.New("no selected region is closed or restricted: lost writes can be replayed only between `escrowdb restore` and `escrowdb open`")
	}
	return restricted, o.AdvanceRestores(ctx, config.RestoreRestricted, restricted)
}

// StartReplay withdraws config.RestoreReplayed from regions, since this replay may have further lines, and list them or be interrupted.
func (o *Operator) StartReplay(ctx context.Context, regions []int) error {
	next, isChanged := o.Cluster.NewSuccessor(), false
	for _, region := range regions {
		isChanged = next.Regions[region].Restore.StartReplayRound() || isChanged
	}
	if !isChanged {
		return nil
	}
	return o.Apply(ctx, next)
}

// AdvanceRestores applies config.Cluster.NewRestoreSuccessor, unless that changes no state.
func (o *Operator) AdvanceRestores(ctx context.Context, state config.RestoreState, regions []int) error {
	next := o.Cluster.NewRestoreSuccessor(state, regions...)
	if !slices.ContainsFunc(regions, func(region int) bool {
		return next.Regions[region].Restore.State != o.Cluster.Regions[region].Restore.State
	}) {
		return nil
	}
	return o.Apply(ctx, next)
}
