// Package spoe answers HAProxy's Stream Processing Offload Engine, as deploy/haproxy sets it up.
//
// HAProxy sends each call as a message, and the answer sets variables. A call passes only if one of those says allow.
// If none says anything, HAProxy's script asks the gates over HTTP, so that is how a gate declines a call.
package spoe

import (
	"net"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/accept"
	"github.com/tollgate/tollgate/internal/gate/front/gather"
	"github.com/tollgate/tollgate/internal/gate/front/health"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/wire/handshake"
)

// places is how many of HAProxy's calls may wait. Each keeps its frame, so they hold 256 MiB at most.
const places = 4096

// A Server serves one listener.
type Server struct {
	*accept.Loop
	gate      *gate.Gate
	port      *gather.Port
	readiness *health.Readiness
	strangers handshake.Limiter
	probe     *overload.Probe // set by Serve
}

// New returns a gate's server.
func New(g *gate.Gate, trust request.Trust, readiness *health.Readiness) *Server {
	s := &Server{gate: g, readiness: readiness, port: gather.NewPort(g, places, func() gather.Codec { return newCodec(&trust) })}
	s.Loop = accept.New(func(peer, socket net.Conn) { (&conn{Server: s, peer: peer, socket: socket}).serve() })
	return s
}

// Serve returns once the listener has failed or been shut down, and its connections have ended.
func (s *Server) Serve(l net.Listener) (err error) {
	if s.probe, err = overload.NewMarker().NewProbe(func() {}); err != nil {
		return err
	}
	defer s.probe.Close()
	return s.Loop.Serve(l)
}
