package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/handshake"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Server is the keeper's end of every lane.
type Server struct {
	creds      *pki.Credentials
	routes     map[string]route // by ALPN protocol
	refusals   rate.Sometimes
	allowances allowances
}

type route struct {
	role      pki.Role
	forFronts bool
	handler   func(context.Context, *Conn)
}

// NewServer returns a server with no lanes.
func NewServer(creds *pki.Credentials) *Server {
	return &Server{creds: creds, routes: map[string]route{}, refusals: rate.Sometimes{Interval: 10 * time.Second}}
}

// Handle opens a lane to nodes of one role. Call it before Serve. The handler's
// context ends when its Conn does, and the Conn is closed when it returns.
func (s *Server) Handle(lane Lane, role pki.Role, handler func(context.Context, *Conn)) {
	s.routes[lane.protocol()] = route{role, slices.Contains(frontLanes, lane), handler}
}

// Serve accepts links until ctx ends. Then it closes the listener and every
// Conn, waits for the handlers and returns nil.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })

	protocols := slices.Sorted(maps.Keys(s.routes))
	socket.AwaitFirstBytes(l)
	var strangers, knocked handshake.Limiter
	turns := handshake.NewTurns()
	for {
		turns.Await()
		raw, err := acceptAwaited(l)
		if err != nil {
			if ctx.Err() != nil {
				return nil
			} else if errors.Is(err, net.ErrClosed) {
				return err
			}
			s.refused(l.Addr(), err) // out of descriptors, most likely, which passes
			time.Sleep(redialPause)
			continue
		}
		leave := strangers.Enter(raw)
		handlers.Go(func() {
			config := s.creds.TLS() // anew, since the certificates may have been reloaded
			config.NextProtos, config.VerifyConnection = protocols, s.admit
			config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				if s.creds.HearsKnock(hello.SupportedProtos) { // so that even strangers at its own address cannot push it out
					leave()
					leave = knocked.Enter(raw)
				}
				return nil, nil
			}
			spill := newSpilling(raw)
			under := &yielding{Conn: spill}
			c, err := completeHandshake(ctx, turns.Server(under, config))
			leave()
			if err == nil {
				c.raw, c.spill = raw, spill
				strangers.Remember(raw)
				knocked.Remember(raw)
				go c.closeIfRevoked(s.creds)
				err = s.allowances.run(ctx, c, under, s.routes[c.protocol()].handler)
			}
			if err != nil && !hungUp(err) {
				s.refused(raw.RemoteAddr(), err)
			}
		})
	}
}

// acceptAwaited returns the next connection whose dialler still waits. A node that is short of processor time would otherwise
// spend it on hellos that have waited too long in the kernel's queue, and so keep those behind them waiting too long as well.
func acceptAwaited(l net.Listener) (net.Conn, error) {
	for {
		raw, err := l.Accept()
		if err != nil || !socket.HungUp(raw) {
			return raw, err
		}
		raw.Close()
	}
}

// admit runs inside the handshake, so a wrong role never reaches a handler.
func (s *Server) admit(state tls.ConnectionState) error {
	peer, err := peerOf(state)
	if err != nil {
		return err
	}
	if route, ok := s.routes[state.NegotiatedProtocol]; !ok || route.role != peer.Role || peer.Front && !route.forFronts {
		return fmt.Errorf("%s may not use the lane %q", peer, state.NegotiatedProtocol)
	}
	return nil
}

func (s *Server) refused(addr net.Addr, err error) {
	s.refusals.Do(func() { slog.Warn("refused a link", "address", addr, "error", err) })
}

func completeHandshake(ctx context.Context, server *handshake.Conn) (*Conn, error) {
	ctx, cancel := clock.WithTimeoutAwake(ctx, handshakeEnd)
	defer cancel()
	t := server.Conn
	if err := server.Complete(ctx); err != nil {
		t.NetConn().Close()
		return nil, err
	}
	peer, _ := peerOf(t.ConnectionState()) // admit has checked it
	if peer.Shared() {
		var err error
		if peer, err = hearName(ctx, t, peer); err != nil {
			t.NetConn().Close()
			return nil, err
		}
	}
	return newConn(t, peer), nil
}

// hungUp tells a port probe or a lost peer, which is no news, from a refusal.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, context.Canceled) || errors.Is(err, syscall.ECONNRESET) || os.IsTimeout(err)
}
