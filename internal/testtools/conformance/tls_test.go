//go:build conformance

package conformance

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

// testTLS reaches a node through a TLS proxy, since a dev cluster's API is plaintext.
func (a *apiTest) testTLS(t *testing.T) {
	read := &pb.GetAccountRequest{Id: a.openAccount(t, "tls", 1)}
	authority, path := issueCertificate(t)
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	otherAuthority, _ := issueCertificate(t)
	for name, test := range map[string]struct {
		authority, host string
		revoked         []string
		expectedKind    string
	}{
		"trusted":         {authority, "127.0.0.1", nil, ""},
		"other authority": {otherAuthority, "127.0.0.1", nil, "unavailable"},
		"other host":      {authority, "127.0.0.2", nil, "unavailable"},
		"revoked":         {authority, "127.0.0.1", []string{credentials.FormatSerialNumber(certificate.Leaf)}, "unavailable"},
	} {
		address := startTLSProxy(t, test.host, certificate, a.endpoints.Regions["us"].Nodes[0].GRPC)
		remote := a.us.driver.openClient(t, Command{Endpoints: a.saveEndpoints(t, func(endpoints *client.Endpoints) {
			endpoints.CACertificate, endpoints.RevokedCertificates = test.authority, test.revoked
			endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: []client.NodeEndpoint{{Name: "proxy", GRPC: address, HTTP: "https://" + address}}}}
		})})
		if test.expectedKind != "" {
			remote = remote.withTimeout(time.Second)
		}
		reply := remote.sendRequest("call", "GetAccount", read)
		require.Equal(t, test.expectedKind, reply.Error.GetKind(), "%s: %+v", name, reply.Error)
		remote.closeClient(t)
	}
}

// issueCertificate returns a new authority in PEM, and the path of a certificate for 127.0.0.1 with its key.
func issueCertificate(t *testing.T) (authority, path string) {
	directory, address := t.TempDir(), "127.0.0.1:1"
	require.NoError(t, credentials.Generate(directory, &config.Cluster{ID: "proxy"}))
	path, err := credentials.Issue(directory, &config.Node{Name: "proxy", PeerAddress: address, HTTPAddress: address, GRPCAddress: address})
	require.NoError(t, err)
	authorityPEM, err := credentials.ReadCACertificate(directory)
	require.NoError(t, err)
	return string(authorityPEM), path
}

func startTLSProxy(t *testing.T, host string, certificate tls.Certificate, target string) (address string) {
	listener, err := tls.Listen("tcp", host+":0", &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // The client sees any failure as the end of its connection.
		_, _ = destination.Close(), source.Close()
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			if outgoing, err := net.Dial("tcp", target); err == nil {
				go copyAndClose(outgoing, incoming)
				go copyAndClose(incoming, outgoing)
			}
		}
	}()
	return listener.Addr().String()
}
