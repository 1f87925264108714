package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"

	"woodhaven.example/escrowdb/internal/base/config"
)

// Identity is one node's certificate and the authority that it trusts.
type Identity struct {
	cluster     atomic.Pointer[config.Cluster]
	node        config.NodeID
	certificate tls.Certificate
	roots       *x509.CertPool
}

// Load reads a node's credentials from directory, and checks that the cluster's authority issued them to that node.
func Load(directory string, cluster *config.Cluster, node config.NodeID) (*Identity, error) {
	authorityPEM, err := ReadCACertificate(directory)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s in %s contains no PEM certificate", caCertificateFile, directory)
	}
	if err := checkAuthority(cluster.Regions[node.Region()].Restore, authorityPEM, directory); err != nil {
		return nil, err
	}
	name := cluster.GetNode(node).Name
	if err := checkUniqueName(cluster, name); err != nil {
		return nil, err
	}
	path := getNodePath(directory, name)
	certificate, err := loadNodeCertificate(directory, name)
	if err != nil {
		return nil, err
	}
	if err := checkRevocation(cluster, certificate.Leaf); err != nil {
		return nil, fmt.Errorf("%s: %w; install the one from `escrowdb certificate reissue %s`", path, err, name)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: getPeerServerName(name)}); err != nil {
		return nil, fmt.Errorf("%s is not a valid certificate for node %q: %w", path, name, err)
	}
	identity := &Identity{node: node, certificate: certificate, roots: roots}
	identity.SetCluster(cluster)
	return identity, nil
}

// SetCluster replaces the membership against which peers are checked.
func (i *Identity) SetCluster(cluster *config.Cluster) { i.cluster.Store(cluster) }

func (i *Identity) newPeerConfig() *tls.Config {
	return &tls.Config{
		Certificates:           []tls.Certificate{i.certificate},
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		VerifyConnection:       i.verifyPeer,
		// Small initial records only add system calls: a frame is unusable until all of it has arrived.
		DynamicRecordSizingDisabled: true,
	}
}

// NewPeerServerConfig returns the configuration of the peer listener. It accepts only nodes of the cluster file.
func (i *Identity) NewPeerServerConfig() *tls.Config {
	result := i.newPeerConfig()
	result.ClientAuth, result.ClientCAs = tls.RequireAndVerifyClientCert, i.roots
	return result
}

// NewPeerClientConfig returns the configuration for dialing peer. It accepts only that node's certificate.
func (i *Identity) NewPeerClientConfig(peer config.NodeID) *tls.Config {
	result := i.newPeerConfig()
	result.RootCAs, result.ServerName = i.roots, getPeerServerName(i.cluster.Load().GetNodeOrTombstone(peer).Name)
	return result
}

// IdentifyPeer returns the node that the verified certificate of a peer connection names.
func (i *Identity) IdentifyPeer(state tls.ConnectionState) (config.NodeID, error) {
	if len(state.VerifiedChains) == 0 {
		return 0, errors.New("the peer has no verified certificate")
	}
	name := state.VerifiedChains[0][0].Subject.CommonName
	peer, found := i.cluster.Load().FindNode(name)
	if !found {
		return 0, fmt.Errorf("the peer's certificate names node %q, which is not in the cluster configuration", name)
	}
	if err := checkUniqueName(i.cluster.Load(), name); err != nil {
		return 0, err
	}
	return peer, checkRevocation(i.cluster.Load(), state.VerifiedChains[0][0])
}

// checkUniqueName returns an error if a certificate for name could belong to either of two nodes.
func checkUniqueName(cluster *config.Cluster, name string) error {
	if cluster.CountNodesNamed(name) > 1 {
		return fmt.Errorf("several regions have added a node named %q; replace each with `escrowdb cluster replace --region`", name)
	}
	return nil
}

// NewAPIConfig returns the configuration of the HTTP and gRPC listeners, or nil (plaintext) if both are on loopback. Once the
// node's own certificate is revoked, every handshake fails, since most HTTP and gRPC clients check no revocation.
func (i *Identity) NewAPIConfig() *tls.Config {
	if !i.cluster.Load().GetNode(i.node).UsesAPITLS() {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{i.certificate},
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, checkRevocation(i.cluster.Load(), i.certificate.Leaf)
		},
	}
}
