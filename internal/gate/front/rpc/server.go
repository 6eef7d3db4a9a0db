// Package rpc serves gRPC, on the goroutine that reads the connection.
//
// grpc-go passes each message from a reader to a handler and on to a writer, and each hand-off wakes
// a thread, which costs more than deciding a dozen calls and may wait milliseconds for a core. Here
// a handler is given a message in the reader's buffer, and may answer it on the spot.
//
// x/net reads the headers, and the frames but for those of whole calls (whole.go).
// What is ours is their order (conn.go), flow control
// (call.go) and bounds. There is no compression, and of a call's metadata only its deadline is read.
package rpc

import (
	"net"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/internal/gate/front/accept"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/wire/handshake"
)

const (
	// MaxMessage is the most bytes that a peer may send in one.
	MaxMessage = 1 << 20

	maxCalls     = 2048 // in progress, over all connections
	maxConnCalls = 1024

	// While a connection has only a few calls, one that is answered on the spot needs no place
	// among maxCalls. So what other connections do cannot turn it away.
	fewCalls    = 64
	smallAnswer = 1 << 10 // bytes; the most that a call with no place may keep for a slow peer

	// Bytes that have been read and are still held, as part of a message or by a handler.
	maxHeld     = 256 << 20 // over all calls
	freeToHold  = 32 << 10  // for each call, even when others have taken all
	heldTooMuch = 16 << 20  // by one call, whose peer must then wait
)

var (
	errFull       = status.Error(codes.ResourceExhausted, "the gate has no room for more of this call: use another")
	errCrowded    = status.Error(codes.ResourceExhausted, "the gate has too many requests in progress: use another")
	errStopping   = status.Error(codes.Unavailable, "the gate is stopping: send what is unanswered to another")
	errTooLarge   = status.Error(codes.ResourceExhausted, "a message is over 1 MiB")
	errCompressed = status.Error(codes.Unimplemented, "the gate takes no compressed messages")
	errMethod     = status.Error(codes.Unimplemented, "a gate serves tollgate.v1.CheckService, Envoy's ext_authz and rate limits, and grpc.health.v1, over gRPC")
	errNotGRPC    = status.Error(codes.InvalidArgument, "this is a gate's grpc port, and /v1/check is on its http port")
	errCutShort   = status.Error(codes.Internal, "the request ends inside a message")
	errDeadline   = status.Error(codes.DeadlineExceeded, "the call's deadline has passed")
	errGone       = status.Error(codes.Canceled, "the call was abandoned")
)

// A Method gives each call a handler, or refuses it.
type Method struct {
	Open func(*Call) (Handler, error)
	// A Stream may last for ever, and is told when the server stops. Any other call has 10 s.
	Stream bool
	// Shed, if there is one, answers a call that the server has no room for, in place of an error.
	Shed func() []byte

	gather func(Line) Gatherer // see Gathered
}

// A Handler takes what the peer sends on one call, from the connection's reader, which it must not
// keep waiting. Once it is told to finish, it must End the call sooner or later.
type Handler interface {
	// Message lends a message. If the reader is busy, work had better go to another goroutine.
	Message(msg []byte, busy bool)
	// Finish says that no more will come. Unless the peer has simply sent all, it says why.
	Finish(error)
}

// A Stopper is a stream's handler that may owe answers when the server stops. It is then told to Stop and not to
// Finish, and is given the peer's messages until it ends the call, so that it can turn them away.
type Stopper interface {
	// Stop may be called several times.
	Stop(why error)
}

// A Server serves one listener.
type Server struct {
	*accept.Loop
	methods   map[string]*Method
	places    *semaphore.Weighted
	room      *semaphore.Weighted
	strangers handshake.Limiter
	probe     *overload.Probe // set by Serve
	// turns holds a value for each reader that is opening calls. Others wait here and not in the runtime's
	// queues, so that the rest of the process is not queued behind thousands of connections.
	turns chan struct{}
}

// New returns a server of some methods, by their full names.
func New(methods map[string]Method) *Server {
	s := &Server{methods: map[string]*Method{}, places: semaphore.NewWeighted(maxCalls), room: semaphore.NewWeighted(maxHeld)}
	for name, m := range methods {
		s.methods[name] = &m
	}
	s.turns = make(chan struct{}, procs.Most())
	s.Loop = accept.New(s.serve)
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
