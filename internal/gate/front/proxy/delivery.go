package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// A delivery sees to it that an upstream which accepts a call before it has read the body still gets all of that body.
// net/http would close the connection 50 ms after the answer. So the delivery closes it instead, and until then net/http goes on writing.
type delivery struct {
	caller context.Context
	open   context.Context // the connection is closed when this ends
	close  func()

	sending  context.Context // ends once the whole call has been written, or never will be
	sent     func()
	lastNext atomic.Bool  // the next write ends a chunked body
	edges    atomic.Int64 // the starts and ends of writes, so it is odd during one
	accepted atomic.Bool  // the answer is a 2xx
	early    atomic.Bool  // and it came before the call had been written
}

type deliveryKey struct{}

func accepts(status int) bool { return status/100 == 2 }

// deliver is RoundTrip. If the upstream accepts the call, closing the answer's body waits until the call's own has been sent.
func deliver(t *http.Transport, r *http.Request) (*http.Response, error) {
	d := &delivery{caller: r.Context()}
	d.open, d.close = context.WithCancel(context.Background())
	d.sending, d.sent = context.WithCancel(context.Background())
	body, _ := r.Body.(*upload)
	ctx := httptrace.WithClientTrace(context.WithValue(d.caller, deliveryKey{}, d), &httptrace.ClientTrace{
		WroteRequest: func(wrote httptrace.WroteRequestInfo) {
			endsInChunk := r.ContentLength < 0 && body != nil && body.over.Load()
			if endsInChunk && wrote.Err == nil {
				d.lastNext.Store(true)
			} else {
				d.sent()
			}
		},
	})
	answer, err := t.RoundTrip(r.WithContext(ctx))
	if err != nil {
		d.close()
		return nil, err
	}
	if accepts(answer.StatusCode) {
		d.accepted.Store(true)
		d.early.Store(d.sending.Err() == nil)
	} else {
		context.AfterFunc(d.caller, d.close) // httputil does not close the body of a 101 that it did not ask for
	}
	answer.Body = closing{answer.Body, d.finish}
	return answer, nil
}

// finish gives up if nothing moves for peerTimeout, unless a caller that is still there waits for the upstream to read.
func (d *delivery) finish() {
	defer d.close()
	for d.accepted.Load() {
		edges := d.edges.Load()
		select {
		case <-d.sending.Done():
			return
		case <-time.After(peerTimeout):
		}
		if awaitsUpstream := edges%2 == 1 && d.caller.Err() == nil; d.edges.Load() == edges && !awaitsUpstream {
			return
		}
	}
}

func (d *delivery) adopt(conn, bare net.Conn) net.Conn {
	context.AfterFunc(d.caller, func() { bare.SetReadDeadline(longAgo) })
	context.AfterFunc(d.open, func() {
		if mayBeUnread := d.early.Load() || socket.Unacknowledged(bare) > 0; d.accepted.Load() && mayBeUnread {
			resetOnClose(bare, false)
		}
		bare.Close()
	})
	return delivering{conn, d}
}

// delivering is a delivery's connection, as net/http has it.
type delivering struct {
	net.Conn
	*delivery
}

func (delivering) Close() error { return nil }

// Write leaves it to Read to say that the connection has failed. An upstream may answer and close
// with the body unread, and net/http would drop that answer if it heard of the failed write first.
func (c delivering) Write(p []byte) (int, error) {
	c.edges.Add(1)
	defer c.edges.Add(1)
	if _, err := c.Conn.Write(p); err != nil || c.lastNext.Load() {
		c.sent()
	}
	return len(p), c.open.Err()
}

// closing is a body that runs something when it is closed.
type closing struct {
	io.ReadCloser
	first func()
}

func (c closing) Close() error {
	c.first()
	return c.ReadCloser.Close()
}
