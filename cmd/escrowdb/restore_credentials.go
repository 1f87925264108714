package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

func (r *restoreCommand) loadConfiguration() (*config.Cluster, error) {
	if r.dataDirectory != "" {
		return devcluster.LoadConfiguration(r.dataDirectory)
	}
	return config.LoadAccepted(r.configPath, time.Now())
}

// replacesCredentials reports whether nothing is left that knows the latest revocations. A dev cluster has every
// node's configuration file.
func (r *restoreCommand) replacesCredentials() bool {
	return r.Peers == nil && r.dataDirectory == "" && !r.keepCredentials
}

// storeArchiveConfiguration saves cluster in archive, together with the revocations that archive already has.
func storeArchiveConfiguration(archive *backup.Archive, cluster *config.Cluster) error {
	stored, err := config.Load(archive.GetConfigPath())
	if err == nil {
		cluster = cluster.MergeStoredCredentials(stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cluster.Save(archive.GetConfigPath())
}

// mergeRevocations returns cluster with the revocations of archives.
func mergeRevocations(cluster *config.Cluster, archives []*backup.Archive) (*config.Cluster, error) {
	for _, archive := range archives {
		stored, err := config.Load(archive.GetConfigPath())
		if errors.Is(err, fs.ErrNotExist) {
			continue // Earlier releases stored no configuration in a salvaged archive.
		} else if err == nil {
			err = cluster.CheckSameCluster(stored)
		}
		if err != nil {
			return nil, fmt.Errorf("archive %s: %w", archive.Directory, err)
		}
		cluster = cluster.MergeStoredCredentials(stored)
	}
	return cluster, nil
}

// applyRevocations adds the revocations of --config and the archives to r.Cluster, since a region may have made them
// while it was cut off, and likewise the end of a retirement in --config. If the credentials are replaced, it revokes every token.
func (r *restoreCommand) applyRevocations() (err error) {
	if r.configPath != "" {
		stored, err := r.loadConfiguration()
		if err == nil {
			err = r.Cluster.CheckSameCluster(stored)
		}
		if err != nil {
			return fmt.Errorf("--config: %w", err)
		}
		r.Cluster = r.Cluster.MergeStoredCredentials(stored).IncludeFinishedRetirements(stored)
	}
	if r.Cluster, err = mergeRevocations(r.Cluster, r.Sources); err != nil {
		return err
	}
	if r.replacesCredentials() {
		r.Cluster = r.Cluster.Clone()
		r.Cluster.Tokens = nil
	}
	return nil
}

// copyArchiveKey keeps the key among the new credentials, since it encrypts the object store and the backups. Without it, the restore
// has used neither, and the cluster gets a new one.
func (r *restoreCommand) copyArchiveKey() error {
	key, err := r.keys.readKey(r.Cluster)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	directory := credentials.GetDirectory(provision.GetConfigPath(r.OutputDirectory))
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	return key.Save(directory)
}

// copyLoadBalancers adds the hosts that sourceDirectory lists to those of targetDirectory.
func copyLoadBalancers(sourceDirectory, targetDirectory string) error {
	hosts, err := credentials.ReadLoadBalancers(sourceDirectory)
	if err != nil {
		return err
	}
	return credentials.AddLoadBalancers(targetDirectory, hosts)
}

// writeNewCredentials completes the output directory, if the credentials are replaced. Otherwise it lists the tokens.
func (r *restoreCommand) writeNewCredentials() error {
	if !r.replacesCredentials() {
		var names []string
		for _, token := range r.Cluster.Tokens {
			names = append(names, token.Name)
		}
		r.Logger.Printf("The valid tokens are %q. Repeat any revocation that no other region, backup or --config had.", names)
		return nil
	}
	if err := r.copyArchiveKey(); err != nil {
		return err
	}
	directory := credentials.GetDirectory(provision.GetConfigPath(r.OutputDirectory))
	for _, source := range append([]string{r.keys.credentialsDirectory}, r.sourcePaths...) {
		if err := copyLoadBalancers(source, directory); err != nil {
			return err
		}
	}
	loadBalancers, err := credentials.ReadLoadBalancers(directory)
	if err != nil {
		return err
	}
	adminToken, err := provision.ReplaceCredentials(r.OutputDirectory, r.Cluster)
	if err != nil {
		return err
	}
	r.Logger.Printf("The new certificates name the load balancers %q. `escrowdb certificate reissue --load-balancer` adds one.", loadBalancers)
	r.Logger.Printf("Every old token and certificate is invalid, since it may have been revoked after the backup. "+
		"%s has new credentials/ for the nodes, endpoints.json for operators, and application-endpoints.json for applications.",
		r.OutputDirectory)
	return writeEndpointsFiles(r.OutputDirectory, r.Cluster, adminToken)
}
