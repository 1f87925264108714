package devcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// Clients holds one SDK client for each region, by the region's name.
type Clients map[string]*client.Client

// NewClients connects to every region of endpoints. It overrides options.Region.
func NewClients(endpoints *client.Endpoints, options client.Options) (Clients, error) {
	clients := Clients{}
	for region := range endpoints.Regions {
		options.Region = region
		regionClient, err := client.New(endpoints, options)
		if err != nil {
			return nil, errors.Join(err, clients.Close())
		}
		clients[region] = regionClient
	}
	return clients, nil
}

// Close closes every client.
func (c Clients) Close() (err error) {
	for _, regionClient := range c {
		err = errors.Join(err, regionClient.Close())
	}
	return err
}

// WaitForConvergence audits all regions until their digests are equal, and returns the common audit. It fails as
// soon as any audit violates conservation. No write may be in progress.
func (c Clients) WaitForConvergence(ctx context.Context) (*pb.Audit, error) {
	regions := slices.Sorted(maps.Keys(c))
	for {
		audits := make([]*pb.Audit, len(regions))
		var group errgroup.Group
		for index, region := range regions {
			group.Go(func() (err error) {
				if audits[index], err = c[region].GetAudit(ctx); err == nil {
					err = checkConservation(audits[index])
				}
				if err != nil {
					return fmt.Errorf("audit %s: %w", region, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(audits, func(audit *pb.Audit) bool { return audit.GetDigest() != audits[0].GetDigest() })
		if index < 0 {
			return audits[0], nil
		}
		if !waitForNextPoll(ctx) {
			return nil, fmt.Errorf("no convergence: %s has {%v} and %s has {%v}: %w",
				regions[0], audits[0], regions[index], audits[index], ctx.Err())
		}
	}
}

func checkConservation(audit *pb.Audit) error {
	for _, total := range audit.GetTotals() {
		if total.GetBalanceSum() != total.GetNetInflow() {
			return fmt.Errorf("%s has balance_sum %s, expected net_inflow %s",
				total.GetCurrency(), total.GetBalanceSum(), total.GetNetInflow())
		}
	}
	return nil
}

// CheckBalances returns an error unless a snapshot of every region shows the expected balance for each account ID.
func (c Clients) CheckBalances(ctx context.Context, expectedBalances map[string]int64) error {
	accountIDs := slices.Sorted(maps.Keys(expectedBalances))
	for region, regionClient := range c {
		accounts, err := regionClient.BatchGetAccounts(ctx, accountIDs)
		if err != nil {
			return fmt.Errorf("read balances in %s: %w", region, err)
		}
		if len(accounts) != len(accountIDs) {
			return fmt.Errorf("%s returned %d accounts, expected %d", region, len(accounts), len(accountIDs))
		}
		for index, id := range accountIDs {
			if actual := accounts[index].GetBalance(); actual != strconv.FormatInt(expectedBalances[id], 10) {
				return fmt.Errorf("the balance of %s in %s is %s, expected %d", id, region, actual, expectedBalances[id])
			}
		}
	}
	return nil
}
