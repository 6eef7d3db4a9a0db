// Package envoy answers Envoy's ext_authz filter over gRPC.
//
// It never returns a gRPC error for a call that it refuses: Envoy would put its own status in
// place of ours, or, if told to fail open, let the call through.
package envoy

import (
	"bytes"
	"cmp"
	"sync"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/front/rpc"
	"github.com/tollgate/tollgate/internal/policy"
)

// Name is the method's full name.
const Name = authv3.Authorization_Check_FullMethodName

// places is how many of Envoy's calls may wait. Anyone behind Envoy can make a call wait for 2 s, so
// this is less than one connection can carry, and half of what the port can.
const places = 1000

// Method returns the method that Envoy calls.
func Method(g *gate.Gate, trust request.Trust) rpc.Method {
	s := &service{gate: g, trust: trust, places: gate.NewPlaces(places)}
	return rpc.Unary(s.check, s.shed)
}

type service struct {
	gate   *gate.Gate
	trust  request.Trust
	places *gate.Places
}

// An exchange is the working space for one request.
type exchange struct {
	query    query
	request  request.Request
	answer   gate.Answer
	response response
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// check answers on the connection's reader. Only a call that must wait gets a goroutine.
func (s *service) check(call *rpc.Call, msg []byte) {
	x := exchanges.Get().(*exchange)
	if !s.decide(x, msg) {
		if call.Hold(len(msg)) == nil {
			s.read(x, bytes.Clone(msg)) // once more, from memory that outlasts the message
			go s.wait(call, x)
			return
		}
		s.gate.Forgo(&x.answer)
	}
	call.Answer(x.response.encode(&x.answer))
	exchanges.Put(x)
}

func (s *service) wait(call *rpc.Call, x *exchange) {
	s.gate.Wait(&x.request.Call, &x.answer)
	call.Answer(x.response.encode(&x.answer))
	exchanges.Put(x)
	call.FlushSoon()
}

// decide reports whether the answer is ready, as Gate.Check does.
func (s *service) decide(x *exchange, msg []byte) (done bool) {
	if s.read(x, msg); x.request.Fault != nil {
		s.gate.Refuse(policy.BadRequest, x.request.Fault, &x.answer)
		return true
	}
	return s.gate.Check(&x.request.Call, s.gate.Now(), &x.answer)
}

func (s *service) read(x *exchange, msg []byte) {
	x.query.open(msg)
	x.request.Reset(&s.trust)
	x.response.reset(&s.trust)
	for name, value := range x.query.headers() {
		x.request.Add(name, value)
		x.response.removeIfReserved(name, s.trust.KeyHeader)
	}
	x.request.Direct(x.query.method(), x.query.host(), x.query.uri(), x.query.peer)
	x.request.Fault = cmp.Or(x.query.fault, x.request.Fault)
	x.request.Places = s.places
}

func (s *service) shed() []byte {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	x.response.reset(&s.trust)
	s.gate.Refuse(policy.Overloaded, nil, &x.answer)
	return bytes.Clone(x.response.encode(&x.answer))
}
