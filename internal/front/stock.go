package front

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tollgate/tollgate/client/batch"
	"github.com/tollgate/tollgate/internal/front/envoy"
	"github.com/tollgate/tollgate/internal/front/request"
	"github.com/tollgate/tollgate/internal/front/stream"
)

// stock is the gRPC port on grpc-go. TOLLGATE_STOCK_GRPC=1 selects it, to measure our own server against.
func (f *front) stock(trust request.Trust) server {
	s := grpc.NewServer(grpc.ForceServerCodecV2(batch.Codec{}), grpc.NumStreamWorkers(16),
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(4<<20))
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "tollgate.v1.CheckService", Streams: []grpc.StreamDesc{
		{StreamName: "Check", Handler: stream.Stock(f.gate, trust.Facts), ClientStreams: true, ServerStreams: true},
	}}, nil)
	s.RegisterService(&grpc.ServiceDesc{ServiceName: "envoy.service.auth.v3.Authorization", Methods: []grpc.MethodDesc{
		{MethodName: "Check", Handler: envoy.Stock(f.gate, trust)},
	}}, nil)
	return server{s.Serve, func(context.Context) { s.Stop() }}
}
