package replog

import (
	"context"
	"net"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// A port is held for a whole test, so that nobody else takes it. While its keeper is halted, connections wait unanswered.
type port struct {
	net.Listener
	accepted chan net.Conn
}

func (c *cluster) newPort() *port {
	p := &port{must(socket.Listen("127.0.0.1:0")), make(chan net.Conn)}
	c.Cleanup(func() { p.Close() })
	go func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			select {
			case p.accepted <- conn:
			case <-c.ctx.Done():
				conn.Close()
			}
		}
	}()
	return p
}

// lend returns a listener for one life of a keeper. To close it leaves the port open.
func (p *port) lend() net.Listener {
	open, end := context.WithCancel(context.Background())
	return lent{p, open, end}
}

type lent struct {
	*port
	open context.Context
	end  func()
}

func (l lent) Close() error { l.end(); return nil }

func (l lent) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}
