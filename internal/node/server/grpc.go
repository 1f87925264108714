package server

import (
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// MaxMessageSize is the limit on one gRPC request message, in bytes.
const MaxMessageSize = 4 << 20

// streamWorkerCount goroutines serve calls on stacks that have already grown. A call that finds none idle gets a new one.
const streamWorkerCount = 64

func newGRPCServer(service *service, tlsConfig *tls.Config) *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(Codec{}),
		// Unlike an interceptor, a tap handle rejects a call before its message is received and decoded.
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			if isHealthMethod(info.FullMethodName) {
				return ctx, nil
			}
			return service.parseHeaders(ctx, info.Header.Get)
		}),
		grpc.StreamInterceptor(service.interceptStream),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		// Static windows disable bandwidth estimation, which sends a ping per round trip.
		grpc.StaticStreamWindowSize(MaxMessageSize),
		grpc.StaticConnWindowSize(4 * MaxMessageSize),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if tlsConfig != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	server := grpc.NewServer(options...)
	pb.RegisterLedgerServer(server, service)
	healthpb.RegisterHealthServer(server, &healthService{service: service})
	reflection.Register(server)
	return server
}

// Codec is the standard protobuf codec, except that it uses a message's vtprotobuf methods if it has them.
type Codec struct{}

// messagePool has more size classes than gRPC's default pool, which clears 1 MiB for each message above 32 KiB. The constructor
// fails only for an exponent above the word size.
var messagePool, _ = mem.NewBinaryTieredBufferPool(8, 12, 14, 15, 16, 17, 18, 19, 20)

// Name implements encoding.CodecV2.
func (Codec) Name() string { return protocodec.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, ok := value.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	})
	if !ok {
		return encoding.GetCodecV2(protocodec.Name).Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	data := messagePool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		messagePool.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, messagePool)}, nil
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return encoding.GetCodecV2(protocodec.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(messagePool)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
