package front

import (
	"net"
	"sync/atomic"
)

// A bounded listener keeps only so many connections open. It closes any more at once, so that a
// proxy turns to another gate and does not wait in the kernel's backlog.
type bounded struct {
	net.Listener
	most int64
	wrap func(net.Conn) net.Conn
	open atomic.Int64

	makeRoom func() // if there is one, it is first asked to close another
}

func (l *bounded) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.open.Load() >= l.most && l.makeRoom != nil {
			l.makeRoom()
		}
		if l.open.Load() < l.most {
			l.open.Add(1)
			return &counted{Conn: l.wrap(c), by: l}, nil
		}
		c.Close()
	}
}

type counted struct {
	net.Conn
	by     *bounded
	closed atomic.Bool
}

// NetConn returns the socket, or what wraps it.
func (c *counted) NetConn() net.Conn { return c.Conn }

func (c *counted) Close() error {
	if !c.closed.Swap(true) {
		c.by.open.Add(-1)
	}
	return c.Conn.Close()
}
