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

	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/handshake"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Server is the keeper's end of every lane.
type Server struct {
	creds    *pki.Credentials
	routes   map[string]route // by ALPN protocol
	refusals rate.Sometimes
	sharers  sharers

	mu     sync.Mutex             // guards the rest
	open   map[laneOf]int         // how many connections there are
	shared map[laneOf]*sharedLane // by the name in a shared certificate
}

// maxGateConns bounds one gate's connections to one lane, since each costs memory and has allowances
// of its own. A gate uses one, but those that it has given up may linger for a moment.
const maxGateConns = 8

type laneOf struct{ node, protocol string }

type route struct {
	role    pki.Role
	handler func(context.Context, *Conn)
}

// NewServer returns a server with no lanes.
func NewServer(creds *pki.Credentials) *Server {
	return &Server{
		creds: creds, routes: map[string]route{}, refusals: rate.Sometimes{Interval: 10 * time.Second},
		open: map[laneOf]int{}, shared: map[laneOf]*sharedLane{},
	}
}

// Handle opens a lane to nodes of one role. Call it before Serve. The handler's
// context ends when its Conn does, and the Conn is closed when it returns.
func (s *Server) Handle(lane Lane, role pki.Role, handler func(context.Context, *Conn)) {
	s.routes[lane.protocol()] = route{role, handler}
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
	var strangers handshake.Limiter
	turns := handshake.NewTurns()
	for {
		turns.Await()
		raw, err := l.Accept()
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
			under := &yielding{Conn: watched{socket.Quiet(socket.TolerateLoss(raw))}}
			c, err := completeHandshake(ctx, turns.Server(under, config))
			leave()
			if err == nil {
				s.serve(ctx, c, under)
			} else if !hungUp(err) {
				s.refused(raw.RemoteAddr(), err)
			}
		})
	}
}

func (s *Server) serve(ctx context.Context, c *Conn, under *yielding) {
	lane := laneOf{c.peer.Name, c.tls.ConnectionState().NegotiatedProtocol}
	if certificate := c.Certificate(); certificate.Shared() {
		if !s.sharers.enter(certificate.Name, c.peer.Name, time.Now()) {
			s.refused(c.tls.RemoteAddr(), fmt.Errorf("%s is one too many: %d gates have used the certificate %s in the last %v", c.peer, maxSharers, certificate.Name, sharerMemory))
			c.Close()
			return
		}
		defer func() { s.sharers.leave(certificate.Name, c.peer.Name, time.Now()) }()
		c.shared = s.sharedLane(laneOf{certificate.Name, lane.protocol})
		under.turns = c.shared.turns
		defer c.shared.conns.Add(-1)
		if c.shared.conns.Add(1) > maxSharedConns {
			s.refused(c.tls.RemoteAddr(), fmt.Errorf("the certificate %s has %d connections to the lane %q already", certificate.Name, maxSharedConns, lane.protocol))
			c.Close()
			return
		}
		c.usePlaces(c.shared.places)
		defer c.usePlaces(nil)
	} else if c.peer.Role == pki.Gate {
		under.turns = make(chan struct{}, 1) // it need share them with nobody, since a gate has so few connections
	}
	open := s.count(lane, 1)
	defer s.count(lane, -1)
	if c.peer.Role == pki.Gate && open > maxGateConns {
		s.refused(c.tls.RemoteAddr(), fmt.Errorf("%s has %d connections to the lane %q already: give each gate a name of its own", c.peer, maxGateConns, lane.protocol))
		c.Close()
		return
	}
	c.run(ctx, s.routes[lane.protocol].handler)
}

func (s *Server) count(lane laneOf, more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[lane] += more
	if s.open[lane] == 0 {
		delete(s.open, lane)
	}
	return s.open[lane]
}

// admit runs inside the handshake, so a wrong role never reaches a handler.
func (s *Server) admit(state tls.ConnectionState) error {
	peer, err := peerOf(state)
	if err != nil {
		return err
	}
	if route, ok := s.routes[state.NegotiatedProtocol]; !ok || route.role != peer.Role {
		return fmt.Errorf("%s may not use the lane %q", peer, state.NegotiatedProtocol)
	}
	return nil
}

func (s *Server) refused(addr net.Addr, err error) {
	s.refusals.Do(func() { slog.Warn("refused a link", "address", addr, "error", err) })
}

func completeHandshake(ctx context.Context, server *handshake.Server) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeEnd)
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
