package credentials

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
)

// Issue writes a new key and certificate for node into directory, which must hold the authority's key. It returns the
// path of the file, and replaces an existing one.
func Issue(directory string, node *config.Node) (path string, err error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, caCertificateFile), filepath.Join(directory, caKeyFile))
	if err != nil {
		return "", fmt.Errorf("load the certificate authority from %s and %s in %s: %w", caCertificateFile, caKeyFile, directory, err)
	}
	key, isECDSA := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return "", fmt.Errorf("%s holds a %T, expected an ECDSA key", caKeyFile, pair.PrivateKey)
	}
	return getNodePath(directory, node.Name), writeNodeCertificate(directory, node, &keyPair{certificate: pair.Leaf, key: key})
}

func writeNodeCertificate(directory string, node *config.Node, authority *keyPair) error {
	loadBalancers, err := ReadLoadBalancers(directory)
	if err != nil {
		return err
	}
	issued, err := issueCertificate(newNodeTemplate(node, loadBalancers), authority)
	if err != nil {
		return fmt.Errorf("issue the certificate of node %q: %w", node.Name, err)
	}
	return config.WriteFile(getNodePath(directory, node.Name), slices.Concat(issued.certificatePEM, issued.keyPEM))
}

// ReadCertificate returns the certificate of a node from directory, without verifying it.
func ReadCertificate(directory, nodeName string) (*x509.Certificate, error) {
	certificate, err := loadNodeCertificate(directory, nodeName)
	return certificate.Leaf, err
}

func loadNodeCertificate(directory, nodeName string) (tls.Certificate, error) {
	path := getNodePath(directory, nodeName)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return certificate, fmt.Errorf("load the certificate of node %q from %s: %w", nodeName, path, err)
	}
	return certificate, nil
}

// FormatSerialNumber returns the serial number of certificate as config.Cluster.RevokedCertificates lists it.
func FormatSerialNumber(certificate *x509.Certificate) string {
	return fmt.Sprintf("%040x", certificate.SerialNumber)
}

// checkRevocation returns an error if cluster has revoked certificate.
func checkRevocation(cluster *config.Cluster, certificate *x509.Certificate) error {
	if serialNumber := FormatSerialNumber(certificate); slices.Contains(cluster.RevokedCertificates, serialNumber) {
		return fmt.Errorf("certificate %s of node %q is revoked", serialNumber, certificate.Subject.CommonName)
	}
	return nil
}

// verifyPeer rejects a connection whose other end is not a member of the cluster with a certificate in good standing.
func (i *Identity) verifyPeer(state tls.ConnectionState) error {
	_, err := i.IdentifyPeer(state)
	return err
}

// NewAPIClientConfig returns the configuration for calling the API of another node.
func (i *Identity) NewAPIClientConfig() *tls.Config {
	return &tls.Config{RootCAs: i.roots, MinVersion: tls.VersionTLS13, VerifyConnection: i.verifyPeer}
}
