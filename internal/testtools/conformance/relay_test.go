//go:build conformance

package conformance

import (
	"errors"
	"io"
	"net"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// relay is a gRPC server that forwards every call to one node.
type relay struct {
	*grpc.Server
	// endpoint is that of the node, with the relay's address.
	endpoint client.NodeEndpoint
	upstream *grpc.ClientConn
	// inspectMessage gets each request and response before it is forwarded, and may change it.
	inspectMessage func(proto.Message)
}

func startRelay(t *testing.T, node client.NodeEndpoint, inspectMessage func(proto.Message)) *relay {
	upstream, err := grpc.NewClient(node.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &relay{endpoint: node, upstream: upstream, inspectMessage: inspectMessage}
	r.Server, r.endpoint.GRPC = grpc.NewServer(grpc.UnknownServiceHandler(r.forwardCall)), listener.Addr().String()
	go func() { _ = r.Serve(listener) }() // It ends with Stop.
	t.Cleanup(func() {
		r.Stop()
		require.NoError(t, upstream.Close())
	})
	return r
}

func (r *relay) forwardCall(_ any, incoming grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(incoming)
	method := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods().ByName(protoreflect.Name(path.Base(name)))
	headers, _ := metadata.FromIncomingContext(incoming.Context())
	outgoing, err := r.upstream.NewStream(metadata.NewOutgoingContext(incoming.Context(), headers), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	go func() {
		_ = r.copyMessages(method.Input(), incoming.RecvMsg, outgoing.SendMsg) // outgoing.RecvMsg reports a failure too.
		_ = outgoing.CloseSend()
	}()
	if err := r.copyMessages(method.Output(), outgoing.RecvMsg, incoming.SendMsg); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (r *relay) copyMessages(descriptor protoreflect.MessageDescriptor, receive, send func(any) error) error {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	for err == nil {
		message := messageType.New().Interface()
		if err = receive(message); err == nil {
			r.inspectMessage(message)
			err = send(message)
		}
	}
	return err
}

// saveNodes returns the path of endpoints whose only region is us, with the given nodes.
func (c *testCluster) saveNodes(t *testing.T, nodes ...client.NodeEndpoint) string {
	return c.saveEndpoints(t, func(endpoints *client.Endpoints) {
		endpoints.Regions = map[string]client.RegionEndpoints{"us": {Nodes: nodes}}
	})
}
