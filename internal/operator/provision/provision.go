// Package provision writes the configuration and credentials of a new cluster.
package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/base/version"
)

// ErrClusterExists reports that a directory already holds a cluster's configuration or credentials.
var ErrClusterExists = errors.New("refusing to overwrite an existing cluster")

// GetConfigPath returns the path of the configuration file that Write creates in directory.
func GetConfigPath(directory string) string { return filepath.Join(directory, "cluster.json") }

// Write assigns cluster a unique ID and one API token per scope, writes cluster.json and credentials/ into
// directory, and returns the admin token. It adds no nodes: see NewWitness. The certificates also name loadBalancers.
func Write(directory string, cluster *config.Cluster, loadBalancers ...string) (adminToken string, err error) {
	configPath := GetConfigPath(directory)
	credentialsDirectory := credentials.GetDirectory(configPath)
	if err := CheckAbsent(configPath, credentialsDirectory); err != nil {
		return "", err
	}
	cluster.InitialShardCount, cluster.InitialRegionCount = 0, 0
	cluster.ID, cluster.ClusterVersion = config.FormatClusterID(time.Now(), strings.ToLower(rand.Text())), version.Latest
	if err := ValidateNew(cluster); err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	// Mkdir fails for all but one of several concurrent calls.
	if err := os.Mkdir(credentialsDirectory, 0o700); err != nil {
		return "", err
	}
	if err := writeFiles(directory, cluster, loadBalancers); err != nil {
		return "", errors.Join(err, os.RemoveAll(credentialsDirectory))
	}
	return ReadToken(directory, config.ScopeAdmin)
}

// ValidateNew is Cluster.Validate without the fields that Write assigns.
func ValidateNew(cluster *config.Cluster) error {
	completed := *cluster
	completed.ID, completed.ClusterVersion = "unassigned", version.Latest
	if completed.Archive != nil {
		completed.EditArchive().KeySHA256 = credentials.ArchiveKey{}.ComputeSHA256()
	}
	return completed.Validate()
}

// ReplaceCredentials is Write for a cluster of which every region has just been restored. It adds new tokens to cluster,
// and makes it require the new certificate authority.
func ReplaceCredentials(directory string, cluster *config.Cluster) (adminToken string, err error) {
	if err := writeFiles(directory, cluster, nil); err != nil {
		return "", err
	}
	authorityPEM, err := credentials.ReadCACertificate(credentials.GetDirectory(GetConfigPath(directory)))
	if err != nil {
		return "", err
	}
	for index := range cluster.Regions {
		cluster.Regions[index].Restore.AuthoritySHA256 = credentials.HashAuthority(authorityPEM)
	}
	if err := cluster.Save(GetConfigPath(directory)); err != nil {
		return "", err
	}
	return ReadToken(directory, config.ScopeAdmin)
}

// writeFiles writes cluster.json last, so its presence implies complete credentials.
func writeFiles(directory string, cluster *config.Cluster, loadBalancers []string) error {
	configPath := GetConfigPath(directory)
	if err := credentials.AddLoadBalancers(credentials.GetDirectory(configPath), loadBalancers); err != nil {
		return err
	}
	if err := credentials.Generate(credentials.GetDirectory(configPath), cluster); err != nil {
		return err
	}
	key, err := credentials.EnsureArchiveKey(credentials.GetDirectory(configPath))
	if err != nil {
		return err
	}
	if cluster.Archive != nil {
		cluster.EditArchive().KeySHA256 = key.ComputeSHA256()
	}
	for _, scope := range []config.Scope{config.ScopeRead, config.ScopeWrite, config.ScopeAdmin} {
		secret := cluster.AddToken(scope.String(), scope)
		if err := config.WriteFile(getTokenPath(directory, scope), []byte(secret+"\n")); err != nil {
			return err
		}
	}
	return cluster.Save(configPath)
}

// CheckAbsent returns ErrClusterExists if any of the paths exists.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists: %w", path, ErrClusterExists)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ReadToken returns the secret of the token that Write created for scope.
func ReadToken(directory string, scope config.Scope) (string, error) {
	content, err := os.ReadFile(getTokenPath(directory, scope))
	if err != nil {
		return "", fmt.Errorf("read the %s token: %w", scope, err)
	}
	return strings.TrimSpace(string(content)), nil
}

func getTokenPath(directory string, scope config.Scope) string {
	return filepath.Join(credentials.GetDirectory(GetConfigPath(directory)), scope.String()+".token")
}

// NeedsWitness reports whether a region has exactly three nodes besides its gateways. Such a region needs a witness-only node
// to restart one node while another is down and the other regions are unreachable.
func NeedsWitness(region *config.Region) bool {
	return len(region.Nodes)-len(region.ListGateways()) == config.ReplicaCount
}

// NewWitness returns the witness-only node of a region for which NeedsWitness holds.
func NewWitness(region *config.Region, peerAddress string) config.Node {
	witness := config.Node{Name: getWitnessName(region.Name), Witness: true, PeerAddress: peerAddress}
	for _, node := range region.Nodes {
		if !node.Gateway {
			witness.Zone = node.Zone
		}
	}
	return witness
}

// GetGatewayName returns the default name of a region's gateway. number starts at 1.
func GetGatewayName(regionName string, number int) string {
	return fmt.Sprintf("%s-gateway-%d", regionName, number)
}

func getWitnessName(regionName string) string { return regionName + "-witness" }
