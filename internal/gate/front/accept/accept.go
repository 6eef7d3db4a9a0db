// Package accept gives each connection of a listener a goroutine, and stops them gently.
package accept

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// A Loop serves one listener.
type Loop struct {
	// Stopping ends when connections are to finish their calls and leave.
	Stopping context.Context

	handle     func(peer, socket net.Conn)
	stopped    context.Context
	stop, kill context.CancelFunc
	served     chan struct{}
}

// New returns a loop that calls handle for each connection. The socket is the same as the peer, but for TLS.
// It is closed when handle returns, or when a shutdown has run out of time.
func New(handle func(peer, socket net.Conn)) *Loop {
	l := &Loop{handle: handle, served: make(chan struct{})}
	l.stopped, l.kill = context.WithCancel(context.Background())
	l.Stopping, l.stop = context.WithCancel(l.stopped)
	return l
}

// Serve returns once the listener has failed or been shut down, and its connections have ended.
func (l *Loop) Serve(listener net.Listener) error {
	defer close(l.served)
	var conns sync.WaitGroup
	defer conns.Wait()
	context.AfterFunc(l.Stopping, func() { listener.Close() })
	for {
		peer, err := listener.Accept()
		if errno := syscall.Errno(0); errors.As(err, &errno) { // out of files or of memory
			time.Sleep(5 * time.Millisecond)
		} else if err != nil {
			l.stop()
			return err
		} else {
			conns.Go(func() { l.serve(peer) })
		}
	}
}

func (l *Loop) serve(peer net.Conn) {
	socket := peer
	if t, ok := peer.(*tls.Conn); ok {
		socket = t.NetConn() // closing TLS would write, and might wait
	}
	defer socket.Close()
	defer context.AfterFunc(l.stopped, func() { socket.Close() })()
	l.handle(peer, socket)
}

// Shutdown stops listening, and lets calls finish until ctx ends.
func (l *Loop) Shutdown(ctx context.Context) {
	defer l.kill()
	l.stop()
	select {
	case <-l.served:
	case <-ctx.Done():
	}
}
