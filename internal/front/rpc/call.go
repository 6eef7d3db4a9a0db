package rpc

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"time"

	"google.golang.org/grpc/status"
)

// A Call is one request and its response. Its exported methods may be called from any goroutine,
// and do no harm once the peer has gone.
type Call struct {
	conn   *conn
	id     uint32
	stream bool
	began  time.Time

	// The reader's.
	handler Handler // nil once it has been told to finish
	partial []byte  // the beginning of a message

	// Guarded by the sender's lock.
	placed    bool
	allowed   int // bytes that the peer may send
	throttled bool
	complete  bool // the peer has sent all
	window    int64
	unsent    bytes.Buffer // messages that wait for the peer's window
	headed    bool
	ended     bool
	status    *status.Status
	gone      bool // nothing more is written
}

const prefixSize = 5 // whether a message is compressed, and its length

// receive gives the handler each message that some bytes complete.
func (c *Call) receive(b []byte) {
	if len(c.partial) > 0 {
		c.partial = append(c.partial, b...)
		b = c.partial
	}
	had := len(b)
	for c.handler != nil && len(b) >= prefixSize {
		size := binary.BigEndian.Uint32(b[1:])
		if b[0] != 0 {
			c.finish(errCompressed)
		} else if size > MaxMessage {
			c.finish(errTooLarge)
		} else if end := prefixSize + int(size); end <= len(b) {
			c.handler.Message(b[prefixSize:end], c.conn.busy())
			b = b[end:]
		} else {
			break
		}
	}
	if c.handler == nil || len(b) == 0 && cap(c.partial) > 4*maxFrame {
		c.partial = nil
	} else if len(b) < had || len(c.partial) == 0 {
		c.partial = append(c.partial[:0], b...)
	}
}

func (c *Call) finish(err error) {
	if err == nil && len(c.partial) > 0 {
		err = errCutShort
	}
	if h := c.handler; h != nil {
		c.handler, c.partial = nil, nil
		h.Finish(err)
	}
}

// abandon gives up a call, if there is one.
func (c *Call) abandon() {
	if c != nil {
		c.conn.mu.Lock()
		c.conn.remove(c)
		c.conn.mu.Unlock()
		c.finish(errGone)
	}
}

// charge takes a frame from the peer's window, if it fits.
func (c *Call) charge(size int, last bool) bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.complete || size > c.allowed {
		return false
	}
	c.allowed, c.complete = c.allowed-size, last
	c.refund()
	return true
}

func (c *Call) refund() {
	if owed := window - c.allowed; owed >= window/4 && !c.throttled && !c.complete && !c.gone {
		c.allowed = window
		c.conn.frames.WriteWindowUpdate(c.id, uint32(owed))
	}
}

// Throttle holds the peer to the window that it has, or lets it go on.
func (c *Call) Throttle(on bool) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.throttled = on
	c.refund()
}

// Send queues a copy of a message, and never waits. It leaves at the next Flush, or when the reader
// next reads.
func (c *Call) Send(msg []byte) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.gone && !c.ended {
		var prefix [prefixSize]byte
		binary.BigEndian.PutUint32(prefix[1:], uint32(len(msg)))
		c.unsent.Write(prefix[:])
		c.unsent.Write(msg)
		c.conn.pump(c)
	}
}

// End queues the call's status behind its messages. The error is nil, or one of package status.
func (c *Call) End(err error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if !c.ended {
		c.ended, c.status = true, status.Convert(err)
		c.conn.pump(c)
		c.vacate()
	}
}

// vacate gives up the call's place once both its handler and its connection are done with it, so
// that a peer gains nothing by abandoning calls.
func (c *Call) vacate() {
	if c.placed && c.ended && c.gone {
		c.placed = false
		c.conn.places.Release(1)
	}
}

// Flush writes what has been queued on the connection, unless another goroutine is doing so.
func (c *Call) Flush() { c.conn.flush() }

// FlushSoon first lets other goroutines add to what is queued.
func (c *Call) FlushSoon() {
	runtime.Gosched()
	c.conn.flush()
}

// HasRoom reports whether the peer has taken nearly all that it was sent.
func (c *Call) HasRoom() bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return !c.gone && !c.full()
}

// AwaitRoom waits until it has, and fails if the peer has gone. The reader must not call it.
func (c *Call) AwaitRoom() error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	for !c.gone && c.full() {
		c.conn.moved.Wait()
	}
	if c.gone {
		return errGone
	}
	return nil
}

func (c *Call) full() bool { return c.unsent.Len() > maxUnsent || c.conn.full() }
