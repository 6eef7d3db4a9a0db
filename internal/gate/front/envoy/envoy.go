// Package envoy answers Envoy's ext_authz filter over gRPC.
//
// It never returns a gRPC error for a call that it refuses: Envoy would put its own status in
// place of ours, or, if told to fail open, let the call through.
package envoy

import (
	"bytes"
	"sync"
	"unicode/utf8"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/gather"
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
	port := gather.NewPort(g, places, func() gather.Codec { return newCodec(&trust) })
	var mu sync.Mutex // guards the next two
	var refusal gate.Answer
	refuser := newCodec(&trust)
	return rpc.Gathered(func(l rpc.Line) rpc.Gatherer { return gather.NewReader(port, l) }, func() []byte {
		mu.Lock()
		defer mu.Unlock()
		g.Refuse(policy.Overloaded, nil, &refusal)
		return bytes.Clone(refuser.Encode(&refusal, nil))
	})
}

// A codec is package gather's. A call's notes are the fields that remove some of its headers.
type codec struct {
	trust  *request.Trust
	finder request.KeyFinder
	response
}

func newCodec(trust *request.Trust) *codec {
	c := &codec{trust: trust}
	c.writer.ForPages = trust.Preflights
	return c
}

func (c *codec) Credential(msg []byte) []byte {
	c.finder.Reset(c.trust)
	new(query).read(msg, c.finder.Add)
	return c.finder.Key
}

func (c *codec) Read(msg []byte, r *request.Request, removals []byte) []byte {
	var q query
	r.Reset(c.trust)
	q.read(msg, func(name, value []byte) {
		if len(name) > 0 && name[0] == ':' { // the query has these in fields of their own
			return
		}
		r.Add(name, value)
		if mustBeRemoved(name, c.trust.KeyHeader) {
			q.malformed = q.malformed || !utf8.Valid(name) // it could not be sent back
			removals = appendField(removals, okRemove, name)
		}
	})
	if r.Direct(q.method, q.host, q.uri, q.peer); q.malformed {
		r.Fault = errMalformed
	}
	return removals
}
