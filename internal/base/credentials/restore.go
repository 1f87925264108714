package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"

	"woodhaven.example/escrowdb/internal/base/config"
)

// NewRestoreServerConfig returns the configuration of the peer port during a restore. Its clients authenticate with a token.
func (i *Identity) NewRestoreServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{i.certificate},
		// Only a running node offers protocols. If their negotiation failed, it would report an incompatible peer.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if len(hello.SupportedProtos) > 0 {
				return nil, errors.New("the node is being restored")
			}
			return nil, nil
		},
	}
}

// NewAnonymousIdentity returns an Identity without a certificate, of which only NewPeerClientConfig may be used.
func NewAnonymousIdentity(authorityPEM []byte, cluster *config.Cluster) (*Identity, error) {
	identity := &Identity{roots: x509.NewCertPool()}
	if identity.SetCluster(cluster); !identity.roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the certificate of the authority is not in PEM format")
	}
	return identity, nil
}
