// Package ratelimit answers Envoy's rate limit filter, as envoyproxy/ratelimit does.
//
// A gate that cannot decide returns a gRPC error, since the protocol's only answers are OK and OVER_LIMIT.
package ratelimit

import (
	"sync"
	"time"
	"unsafe"

	rlsv3 "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/rpc"
	"github.com/tollgate/tollgate/internal/policy"
)

// Name is the method's full name.
const Name = rlsv3.RateLimitService_ShouldRateLimit_FullMethodName

var errDisabled = status.Error(codes.Unimplemented, "the rate limit service is off at this gate, whose config has ratelimit.disabled")

// Method returns the method that Envoy calls.
func Method(g *gate.Gate, cfg config.RateLimit) rpc.Method {
	if cfg.Disabled {
		return rpc.Method{Open: func(*rpc.Call) (rpc.Handler, error) { return nil, errDisabled }}
	}
	s := &service{gate: g, cfg: cfg}
	s.exchanges.New = func() any { return new(exchange) }
	return rpc.Gathered(func(l rpc.Line) rpc.Gatherer { return &reader{service: s, line: l} }, nil)
}

type service struct {
	gate      *gate.Gate
	cfg       config.RateLimit
	exchanges sync.Pool
}

// An exchange is one call, with room to read and to answer it.
type exchange struct {
	request
	response response
	ticket   rpc.Ticket // once it is held
}

// A reader belongs to the goroutine that reads a connection.
type reader struct {
	*service
	line rpc.Line

	// From Begin to End.
	waited time.Duration
	next   *exchange   // nil until it is needed
	held   []*exchange // the calls that wait, which share a goroutine and a message to the bank
}

func (r *reader) Begin(waited time.Duration) { r.waited = waited }

func (r *reader) Add(t rpc.Ticket, msg []byte) {
	if r.next == nil {
		r.next = r.exchanges.Get().(*exchange)
	}
	x := r.next
	if err := x.read(msg); err != nil {
		r.gate.Refuse(policy.BadRequest, err, &x.Answer)
		r.line.Fail(t, err)
		return
	}
	if !r.gate.BeginRate(&x.RateCall, r.waited) {
		var ok bool
		if x.ticket, ok = r.line.Hold(t, len(x.Descriptors)*int(unsafe.Sizeof(gate.Descriptor{}))); ok {
			r.held, r.next = append(r.held, x), nil
			return
		}
		r.gate.ForgoRate(&x.RateCall)
	}
	r.answer(t, x, r.line.Answer)
}

func (r *reader) End() {
	if r.next != nil {
		r.exchanges.Put(r.next)
	}
	if len(r.held) > 0 {
		go r.wait(r.held)
	}
	r.next, r.held = nil, nil
}

// wait uses only the reader's service and line, which never change.
func (r *reader) wait(held []*exchange) {
	calls := make([]*gate.RateCall, len(held))
	for i, x := range held {
		calls[i] = &x.RateCall
	}
	r.gate.WaitRates(calls, func(done []int) {
		for _, i := range done {
			x := held[i]
			r.answer(x.ticket, x, r.line.AnswerHeld)
			x.ticket = rpc.Ticket{}
			r.exchanges.Put(x)
		}
		r.line.Flush()
	})
}

func (r *reader) answer(t rpc.Ticket, x *exchange, send func(rpc.Ticket, []byte)) {
	switch a := &x.Answer; {
	case a.Reason == policy.BadRequest:
		r.line.Fail(t, status.Error(codes.Unimplemented, a.Fault.Error()))
	case a.Reason.Decision() == "retry":
		r.line.Fail(t, status.Error(codes.Unavailable, a.Reason.String()+": "+a.Reason.Title()))
	default:
		send(t, x.response.encode(&x.RateCall, &r.cfg))
	}
}
