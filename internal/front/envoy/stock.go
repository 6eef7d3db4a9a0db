package envoy

import (
	"bytes"
	"context"

	"google.golang.org/grpc"

	"github.com/tollgate/tollgate/internal/front/request"
	"github.com/tollgate/tollgate/internal/gate"
)

// Stock serves Check on grpc-go, to measure our own server against. It reads and writes messages as that does.
func Stock(g *gate.Gate, trust request.Trust) grpc.MethodHandler {
	s := &service{gate: g, trust: trust, places: gate.NewPlaces(places)}
	return func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var msg []byte
		if err := decode(&msg); err != nil {
			return nil, err
		}
		x := exchanges.Get().(*exchange)
		defer exchanges.Put(x)
		if !s.decide(x, msg) {
			g.Wait(&x.request.Call, &x.answer)
		}
		return new(bytes.Clone(x.response.encode(&x.answer))), nil
	}
}
