// Package credentials issues a cluster's certificates and builds the TLS configurations of its nodes.
package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	validityPeriod = 10 * 365 * 24 * time.Hour
	// backdatePeriod keeps new certificates valid on hosts whose clocks are behind.
	backdatePeriod = 7 * 24 * time.Hour

	caCertificateFile = "ca.pem"
	caKeyFile         = "ca-key.pem"
	nodesDirectory    = "nodes"
)

// GetDirectory returns the directory that holds the credentials of the configuration file at configPath.
func GetDirectory(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), "credentials")
}

// getNodePath returns the file that holds a node's certificate and private key.
func getNodePath(directory, nodeName string) string {
	return filepath.Join(directory, nodesDirectory, nodeName+".pem")
}

// getPeerServerName returns the DNS name in a node's certificate that peers verify, whatever address they dial.
func getPeerServerName(nodeName string) string { return nodeName + ".escrowdb.invalid" }

// ReadCACertificate returns the certificate of the cluster's certificate authority in PEM format.
func ReadCACertificate(directory string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(directory, caCertificateFile))
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	return content, nil
}

// Generate writes a new certificate authority, and a certificate for every node of cluster, into directory.
func Generate(directory string, cluster *config.Cluster) error {
	if err := os.MkdirAll(filepath.Join(directory, nodesDirectory), 0o700); err != nil {
		return err
	}
	authority, err := issueCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "EscrowDB CA", Organization: []string{cluster.ID}},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return fmt.Errorf("issue the CA certificate: %w", err)
	}
	if err := config.WriteFile(filepath.Join(directory, caKeyFile), authority.keyPEM); err != nil {
		return err
	}
	for _, node := range cluster.IterateNodes() {
		if err := writeNodeCertificate(directory, node, authority); err != nil {
			return err
		}
	}
	return config.WriteFile(filepath.Join(directory, caCertificateFile), authority.certificatePEM)
}

func newNodeTemplate(node *config.Node, loadBalancers []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name},
		DNSNames:    []string{getPeerServerName(node.Name)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// The loopback hosts let tools on the node's own host verify it.
	hosts := []string{"localhost", "127.0.0.1", "::1"}
	for _, address := range []string{node.HTTPAddress, node.GRPCAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	if !node.Witness {
		hosts = append(hosts, loadBalancers...)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

type keyPair struct {
	certificate            *x509.Certificate
	key                    *ecdsa.PrivateKey
	certificatePEM, keyPEM []byte
}

// issueCertificate generates a key and its certificate, which is self-signed if issuer is nil.
func issueCertificate(template *x509.Certificate, issuer *keyPair) (*keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &keyPair{certificate: template, key: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdatePeriod), now.Add(validityPeriod)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, &key.PublicKey, issuer.key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(certificateDER)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return &keyPair{
		certificate:    certificate,
		key:            key,
		certificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		keyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
