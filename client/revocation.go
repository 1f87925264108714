package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"woodhaven.example/escrowdb/internal/base/credentials"
)

// revocationSet holds, as keys, the serial numbers of the revoked certificates that a client knows. It only grows.
type revocationSet struct {
	sync.Map
	// clients has, as keys, the Client of the home region and those of its failover regions, which share the set.
	clients sync.Map
}

func newRevocationSet(serialNumbers []string) *revocationSet {
	revoked := new(revocationSet)
	for _, serialNumber := range serialNumbers {
		revoked.Store(serialNumber, nil)
	}
	return revoked
}

// NewTLSConfig returns the configuration for calling the nodes with another library, such as net/http. It trusts
// CACertificate, and refuses RevokedCertificates.
func (e *Endpoints) NewTLSConfig() (*tls.Config, error) {
	return e.newTLSConfig(newRevocationSet(e.RevokedCertificates), new(atomic.Pointer[string]))
}

// newTLSConfig stores the serial number of each certificate that it checks in lastSerialNumber.
func (e *Endpoints) newTLSConfig(revoked *revocationSet, lastSerialNumber *atomic.Pointer[string]) (*tls.Config, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13, VerifyConnection: func(state tls.ConnectionState) error {
		serialNumber := credentials.FormatSerialNumber(state.PeerCertificates[0])
		// In this order, a concurrent revocation either is seen here, or closes the socket.
		lastSerialNumber.Store(&serialNumber)
		if _, isRevoked := revoked.Load(serialNumber); isRevoked {
			return fmt.Errorf("certificate %s of node %q is revoked", serialNumber, state.PeerCertificates[0].Subject.CommonName)
		}
		return nil
	}}
	if e.CACertificate != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(e.CACertificate)) {
			return nil, errors.New("ca_certificate contains no PEM certificate")
		}
	}
	return tlsConfig, nil
}

// addRevocations takes those that a node reports, and closes the sockets that have one of the new ones.
func (c *Client) addRevocations(serialNumbers []string) {
	added := slices.DeleteFunc(slices.Clone(serialNumbers), func(serialNumber string) bool {
		_, isKnown := c.revoked.LoadOrStore(serialNumber, nil)
		return isKnown
	})
	if len(added) == 0 {
		return
	}
	for regionClient := range c.revoked.clients.Range {
		for _, target := range regionClient.(*Client).getNodes() {
			if serialNumber := target.connection.serialNumber.Load(); serialNumber != nil && slices.Contains(added, *serialNumber) {
				target.connection.resetSockets()
			}
		}
	}
}
