package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
)

const endpointsVariable = "ESCROWDB_ENDPOINTS"

// apiFlags are the flags of every command that calls the API.
type apiFlags struct {
	endpointsPath    string
	dataDirectory    string
	region           string
	consistencyToken string
	timeout          time.Duration
	asJSON           bool
}

// registerConnectionFlags adds the flags that select a cluster and an output format.
func (f *apiFlags) registerConnectionFlags(command *cobra.Command, defaultTimeout time.Duration, regionUsage string) {
	f.registerClusterFlags(command, defaultTimeout)
	command.Flags().StringVar(&f.region, "region", "", regionUsage)
}

// registerClusterFlags is registerConnectionFlags for a command that always calls every region.
func (f *apiFlags) registerClusterFlags(command *cobra.Command, defaultTimeout time.Duration) {
	flags := command.Flags()
	flags.StringVar(&f.endpointsPath, "endpoints", "", "endpoints `file` of the cluster (default $"+endpointsVariable+")")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "data `directory` of a running development cluster, instead of --endpoints")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "time limit of a call, retries included")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON instead of a table")
	command.MarkFlagsMutuallyExclusive("endpoints", "data-dir")
	command.PreRunE = func(*cobra.Command, []string) error {
		if f.timeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", f.timeout)
		}
		return nil
	}
}

func (f *apiFlags) registerTokenFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.consistencyToken, "consistency-token", "", "`token` of earlier writes that reads must see")
}

// registerFlags adds the flags of a command that calls one region.
func (f *apiFlags) registerFlags(command *cobra.Command) {
	f.registerConnectionFlags(command, client.DefaultTimeout,
		"`region` to call (default: the prefix of the payment's ID, or else of the account's)")
	f.registerTokenFlag(command)
}

func (f *apiFlags) getEndpointsPath() string {
	return cmp.Or(f.endpointsPath, os.Getenv(endpointsVariable))
}

func (f *apiFlags) loadEndpoints() (*client.Endpoints, error) {
	if f.dataDirectory != "" {
		endpoints, err := client.LoadEndpoints(filepath.Join(f.dataDirectory, "endpoints.json"))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no cluster is running in %[1]s; start one with: escrowdb dev --data-dir %[1]s", f.dataDirectory)
		}
		return endpoints, err
	}
	path := f.getEndpointsPath()
	if path == "" {
		return nil, errors.New("no cluster selected: pass --endpoints FILE or --data-dir DIRECTORY, or set " + endpointsVariable)
	}
	return client.LoadEndpoints(path)
}

func (f *apiFlags) openClient(endpoints *client.Endpoints, region string) (*client.Client, error) {
	return f.openClientWith(endpoints, client.Options{Region: region, DisableLeaderRouting: true})
}

// openClientWith adds --timeout and --consistency-token to options.
func (f *apiFlags) openClientWith(endpoints *client.Endpoints, options client.Options) (*client.Client, error) {
	options.Timeout = f.timeout
	ledger, err := client.New(endpoints, options)
	if err != nil {
		return nil, err
	}
	if err := ledger.MergeConsistencyToken(f.consistencyToken); err != nil {
		return nil, errors.Join(err, ledger.Close())
	}
	return ledger, nil
}

// runWithClient calls run with a client of --region or, by default, of the region that owns id.
func (f *apiFlags) runWithClient(id string, run func(*client.Client) error) error {
	endpoints, err := f.loadEndpoints()
	if err != nil {
		return err
	}
	owner, name := ids.Split(id)
	if err := ids.ValidateName(name); err != nil && !ids.IsForwardingName(name) {
		return fmt.Errorf("ID %q: %w", id, err)
	}
	owner = cmp.Or(endpoints.Successors[owner], owner)
	if _, found := endpoints.Regions[owner]; !found && f.region == "" {
		return fmt.Errorf("ID %q has the prefix %q, expected one of the regions %v", id, owner, endpoints.ListRegions())
	}
	ledger, err := f.openClient(endpoints, cmp.Or(f.region, owner))
	if err != nil {
		return err
	}
	defer ledger.Close()
	return run(ledger)
}

// queryRegions calls query concurrently for --region or, by default, for every region, in lexical order.
func queryRegions[Result any](
	ctx context.Context, f *apiFlags, query func(context.Context, *client.Client) Result,
) ([]Result, error) {
	endpoints, err := f.loadEndpoints()
	if err != nil {
		return nil, err
	}
	regions := endpoints.ListRegions()
	if f.region != "" {
		regions = []string{f.region}
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	results := make([]Result, len(regions))
	var group sync.WaitGroup
	for index, region := range regions {
		ledger, err := f.openClient(endpoints, region)
		if err != nil {
			return nil, err
		}
		group.Go(func() {
			defer ledger.Close()
			results[index] = query(ctx, ledger)
		})
	}
	group.Wait()
	return results, nil
}

// requireArguments accepts the argument counts that isValid accepts, and shows the usage line otherwise.
func requireArguments(isValid func(count int) bool) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if !isValid(len(arguments)) {
			return fmt.Errorf("got %d arguments, expected: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

func requireArgumentCount(expected int) cobra.PositionalArgs {
	return requireArguments(func(count int) bool { return count == expected })
}
