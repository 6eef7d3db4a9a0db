package load

import (
	"context"
	"errors"
	"net"

	"github.com/tollgate/tollgate/client/batch"
	"github.com/tollgate/tollgate/internal/front/http1"
	"github.com/tollgate/tollgate/internal/front/rpc"
	"github.com/tollgate/tollgate/internal/socket"
	"github.com/tollgate/tollgate/lab/cluster"
)

// ServeIdle serves a gate that decides nothing and allows all, until ctx ends.
// Its latency is the floor that the machine, the libraries and the generator set.
func ServeIdle(ctx context.Context) (cluster.Gate, error) {
	web, err1 := net.Listen("tcp", "127.0.0.1:0")
	calls, err2 := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err1, err2); err != nil {
		return cluster.Gate{}, err
	}
	socket.Reserve(16384)
	plain := http1.New(http1.Each(allowOne), 16384, nil)
	stream := rpc.New(map[string]rpc.Method{batch.Method: {Open: openAllowAll, Stream: true}})
	go plain.Serve(web)
	go stream.Serve(calls)
	context.AfterFunc(ctx, func() {
		stream.Shutdown(ctx)
		plain.Shutdown(context.Background())
	})
	return cluster.Gate{HTTP: "http://" + web.Addr().String(), GRPC: calls.Addr().String()}, nil
}

func allowOne(_ *http1.Request, w *http1.Response) (wait func()) {
	w.Status(200)
	w.Header("Tollgate-Version", []byte("1"))
	w.End("", nil)
	return nil
}

// allowAll is one stream.
type allowAll struct {
	*rpc.Call
	call batch.Call
	out  []byte
}

func openAllowAll(c *rpc.Call) (rpc.Handler, error) { return &allowAll{Call: c}, nil }

func (s *allowAll) Message(calls []byte, _ bool) {
	for s.out = s.out[:0]; len(calls) > 0; {
		calls, _ = batch.NextCall(calls, &s.call) // they are the lab's own
		s.out = batch.AppendAnswer(s.out, &batch.Answer{ID: s.call.ID, Reason: batch.Allowed, Version: 1})
	}
	s.Send(s.out)
}

func (s *allowAll) Finish(err error) { s.End(err) }
