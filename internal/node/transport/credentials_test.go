package transport

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

func loadCertificate(t *testing.T, directory, nodeName string) []tls.Certificate {
	path := filepath.Join(directory, "nodes", nodeName+".pem")
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	return []tls.Certificate{certificate}
}

func (f *fixture) newRevokingCluster(nodeName string) *config.Cluster {
	certificate, err := credentials.ReadCertificate(f.directory, nodeName)
	require.NoError(f.t, err)
	next := f.cluster.Clone()
	next.RevokedCertificates = []string{credentials.FormatSerialNumber(certificate)}
	return next
}

// listInvalidCertificates returns what no peer may present in place of us-1's certificate, once that is revoked.
func (f *fixture) listInvalidCertificates(t *testing.T) map[string][]tls.Certificate {
	otherDirectory := t.TempDir()
	require.NoError(t, credentials.Generate(otherDirectory, f.cluster))
	_, err := credentials.Issue(f.directory, &config.Node{Name: "not-a-member"})
	require.NoError(t, err)
	return map[string][]tls.Certificate{
		"missing":           nil,
		"another authority": loadCertificate(t, otherDirectory, "us-1"),
		"not a member":      loadCertificate(t, f.directory, "not-a-member"),
		"revoked":           loadCertificate(t, f.directory, "us-1"),
	}
}

func TestEveryClassRejectsInvalidDialers(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	eu, inbox := fixture.startNode(euNode)
	identity := fixture.newOptions(usNode, nil).Identity
	eu.SetCluster(fixture.newRevokingCluster("us-1"))
	sendFrame := func(class *class, certificates []tls.Certificate) *tls.Conn {
		tlsConfig := identity.NewPeerClientConfig(euNode)
		tlsConfig.Certificates, tlsConfig.NextProtos = certificates, eu.listOfferedProtocols(class, false)
		// In TLS 1.3 the dialer finishes its handshake before the other side has checked its certificate.
		secure, err := tls.Dial("tcp", fixture.cluster.GetNode(euNode).PeerAddress, tlsConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = secure.Close() })
		require.NoError(t, secure.SetDeadline(time.Now().Add(testTimeout)))
		_ = writeFrames(bufio.NewWriter(secure), [][]byte{[]byte(class.name)})
		return secure
	}
	invalidCertificates := fixture.listInvalidCertificates(t)
	_, err := credentials.Issue(fixture.directory, fixture.cluster.GetNode(usNode))
	require.NoError(t, err)
	for index := range eu.classes {
		class := &eu.classes[index]
		for name, certificates := range invalidCertificates {
			received, err := io.ReadAll(sendFrame(class, certificates))
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s: %s", class.name, name)
			require.Empty(t, received, "%s: %s", class.name, name)
			require.Empty(t, inbox, "%s: %s", class.name, name)
		}
		sendFrame(class, loadCertificate(t, fixture.directory, "us-1"))
		require.Equal(t, message{usNode, []byte(class.name)}, receiveMessage(t, inbox), "the reissued certificate")
	}
}

// acceptSocket accepts the streams of one socket. It returns nil after an error.
func acceptSocket(t *testing.T, listener net.Listener) *socket {
	streams := make([]*tcpStream, stripeCount)
	for range streams {
		plain, err := listener.Accept()
		if !assert.NoError(t, err) {
			return nil
		}
		stream, _ := newTCPStream(plain)
		preamble, _ := stream.reader.Peek(preambleSize)
		if preamble[0] != stripeMarker {
			return newSocket([]*tcpStream{stream})
		}
		streams[preamble[1]] = stream
		_, _ = stream.reader.Discard(preambleSize)
	}
	return newSocket(streams)
}

func TestEveryClassRejectsInvalidListeners(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	eu, _ := fixture.startNode(euNode)
	eu.SetCluster(fixture.newRevokingCluster("us-1"))
	invalidCertificates := fixture.listInvalidCertificates(t)
	invalidCertificates["another member"] = loadCertificate(t, fixture.directory, "us-2")
	for index := range eu.classes {
		for name, certificates := range invalidCertificates {
			finished := make(chan struct{})
			go func() {
				defer close(finished)
				if plain := acceptSocket(t, fixture.listeners[usNode]); plain != nil {
					defer plain.Close()
					_ = tls.Server(plain, &tls.Config{
						Certificates: certificates, NextProtos: eu.listOfferedProtocols(&eu.classes[index], false),
					}).Handshake()
				}
			}()
			require.ErrorContains(t, eu.getLink(usNode, index).dialPeer(t.Context(), false), "handshake", "%s: %s", eu.classes[index].name, name)
			<-finished
		}
	}
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	eu, inbox := fixture.startNode(euNode)
	us, _ := fixture.startNode(usNode)
	for _, bulk := range []bool{false, true} {
		us.Send(euNode, bulk, []byte("payload"))
		us.Flush()
		receiveMessage(t, inbox)
	}
	eu.SetCluster(fixture.newRevokingCluster("us-2"))
	require.NotEmpty(t, eu.listConnections())
	eu.SetCluster(fixture.newRevokingCluster("us-1"))
	require.Empty(t, eu.listConnections())
}
