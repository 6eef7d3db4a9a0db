package rpc

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/released"
)

// A Call is one request and its response. Its exported methods may be called from any goroutine,
// and do no harm once the peer has gone.
type Call struct {
	conn   *conn
	id     uint32
	method *Method // nil if there is none by its name
	began  time.Time

	// The reader's.
	deadline time.Time // zero if there is none
	onGone   func()
	handler  Handler   // nil once it has been told to finish
	partial  []byte    // the beginning of a message
	begun    time.Time // when that came
	stuck    time.Time // since when the peer has taken nothing

	// Guarded by the sender's lock.
	placed   bool
	allowed  int // bytes that the peer may send
	held     int
	complete bool // the peer has sent all
	window   int64
	unsent   bytes.Buffer // messages that wait for the peer's window
	moved    bool         // some have left, since overdue last looked
	headed   bool
	ended    bool
	err      error // that it ended with
	gone     bool  // nothing more is written
}

const prefixSize = 5 // whether a message is compressed, and its length

// receive gives the handler each message that some bytes complete.
func (c *Call) receive(b []byte) {
	if len(c.partial) > 0 {
		c.gather(b)
		b = c.partial
	}
	rest := c.deliver(b)
	if c.handler != nil && (len(rest) < len(b) || len(c.partial) == 0) {
		c.partial, c.begun = c.partial[:0], c.conn.heard
		c.gather(rest)
	}
}

func (c *Call) deliver(b []byte) (rest []byte) {
	for c.handler != nil && len(b) >= prefixSize {
		size := sizeOf(b)
		switch end := prefixSize + size; {
		case b[0] != 0:
			c.finish(errCompressed)
		case size > MaxMessage:
			c.finish(errTooLarge)
		case end > len(b):
			return b
		default:
			c.handler.Message(b[prefixSize:end], c.conn.busy())
			released.Buffer(b[prefixSize:end])
			b = b[end:]
		}
	}
	return b
}

// gather adds to the beginning of a message, or finishes the call if there is no room. The buffer
// grows in few steps, or the garbage would be several times what is held.
func (c *Call) gather(b []byte) {
	if size := len(c.partial) + len(b); size > cap(c.partial) {
		if len(c.partial) >= prefixSize {
			size = max(size, min(4*cap(c.partial), prefixSize+sizeOf(c.partial)))
		}
		if err := c.Hold(size - cap(c.partial)); err != nil {
			c.finish(err)
			return
		}
		c.partial = append(make([]byte, 0, size), c.partial...)
	}
	c.partial = append(c.partial, b...)
}

func (c *Call) dropPartial() {
	_ = c.Hold(-cap(c.partial)) // letting go cannot fail
	c.partial = nil
}

// sizeOf reads a prefix, and keeps what is too large from overflowing an int of 32 bits.
func sizeOf(message []byte) int { return int(min(binary.BigEndian.Uint32(message[1:]), MaxMessage+1)) }

func (c *Call) finish(err error) {
	if err == nil && len(c.partial) > 0 {
		err = errCutShort
	}
	if h := c.handler; h != nil {
		c.handler = nil
		c.dropPartial()
		h.Finish(err)
	}
}

func (c *Call) stop() {
	if h, ok := c.handler.(Stopper); ok {
		h.Stop(errStopping)
	} else {
		c.finish(errStopping)
	}
}

// trim gives up buffers that are not in use.
func (c *Call) trim() {
	if len(c.partial) == 0 {
		c.dropPartial()
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	trim(&c.unsent)
}

// overdue reports whether the peer has had its time for a call, for a message, or to take its answers.
func (c *Call) overdue(now time.Time) bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.unsent.Len() == 0 || c.moved {
		c.stuck, c.moved = now, false
	}
	sending := len(c.partial) > 0 && c.held < heldTooMuch
	return !c.isStream() && now.Sub(c.began) > peerTimeout || sending && now.Sub(c.begun) > peerTimeout || now.Sub(c.stuck) > peerTimeout
}

func (c *Call) isStream() bool { return c.method != nil && c.method.Stream }

// abandon gives up a call, if there is one.
func (c *Call) abandon() {
	if c != nil {
		c.conn.mu.Lock()
		c.conn.remove(c)
		c.conn.mu.Unlock()
		c.finishGone(errGone)
	}
}

func (c *Call) finishGone(err error) {
	if c.finish(err); c.onGone != nil {
		c.onGone()
		c.onGone = nil
	}
}

// Waited is the least time since the bytes that the reader has in hand reached the machine. Only a handler's own methods may call it.
func (c *Call) Waited() time.Duration { return c.conn.waited() }

// OnGone has the reader call f if the peer abandons the call, or its deadline passes. It is for a
// handler that goes on sending after Finish, and only the handler's own methods may call it.
func (c *Call) OnGone(f func()) { c.onGone = f }

// watchDeadline tells the peer and the handler if the call's deadline has passed, or else makes sure
// that the connection is tended then.
func (c *Call) watchDeadline(now time.Time) (passed bool) {
	if c.deadline.IsZero() {
		return false
	}
	if now.Before(c.deadline) {
		c.conn.wakeBy(c.deadline)
		return false
	}
	c.conn.mu.Lock()
	if !c.gone {
		c.conn.conclude(c, errDeadline)
	}
	c.conn.mu.Unlock()
	c.finishGone(errDeadline)
	return true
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
	if owed := window - c.allowed; owed >= window/4 && c.held < heldTooMuch && !c.complete && !c.gone {
		c.allowed = window
		c.conn.frames.WriteWindowUpdate(c.id, uint32(owed))
	}
}

// Hold accounts for some bytes that the handler keeps, or with a negative number lets them go, which
// cannot fail. They are all let go once the call has ended.
func (c *Call) Hold(bytes int) error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	switch {
	case !c.placed && bytes <= 0:
		return nil
	case !c.placed && c.ended:
		return errGone
	case !c.takePlace():
		return errCrowded
	}
	return c.hold(bytes)
}

// takePlace reports whether the call now has a place among maxCalls.
func (c *Call) takePlace() bool {
	c.placed = c.placed || c.conn.places.TryAcquire(1)
	return c.placed
}

func (c *Call) hold(bytes int) error {
	if more := int64(max(c.held+bytes, freeToHold) - max(c.held, freeToHold)); more < 0 {
		c.conn.room.Release(-more)
	} else if more > 0 && !c.conn.room.TryAcquire(more) {
		return errFull
	}
	c.held += bytes
	c.refund()
	return nil
}

// Send queues a copy of a message, and never waits. It leaves at the next Flush, or when the reader
// next reads.
func (c *Call) Send(msg []byte) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.send(msg)
}

func (c *Call) send(msg []byte) {
	if c.gone || c.ended {
		return
	}
	var prefix [prefixSize]byte
	binary.BigEndian.PutUint32(prefix[1:], uint32(len(msg)))
	if c.fits(len(msg)) {
		c.conn.writeData(c, prefix[:], msg)
		return
	}
	c.unsent.Write(prefix[:])
	c.unsent.Write(msg)
	c.conn.pump(c)
}

// fits reports whether a message can leave at once, in one frame.
func (c *Call) fits(size int) bool {
	return c.unsent.Len() == 0 && int64(prefixSize+size) <= min(maxFrame, c.window, c.conn.window)
}

// End queues the call's status behind its messages. The error is nil, or one of package status.
func (c *Call) End(err error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.end(err)
}

func (c *Call) end(err error) {
	if !c.ended {
		c.ended, c.err = true, err
		c.conn.pump(c)
		c.vacate()
	}
}

// vacate gives up the call's place once both its handler and its connection are done with it, so
// that a peer gains nothing by abandoning calls.
func (c *Call) vacate() {
	if c.placed && c.ended && c.gone {
		c.hold(-c.held)
		c.placed = false
		c.conn.places.Release(1)
	}
}

// Flush writes what has been queued on the connection, unless another goroutine is doing so, or the
// reader is at work and soon will.
func (c *Call) Flush() { c.conn.flush() }

// AfterRead has the reader call f once it has dealt with the messages that it has read. Only the reader may call it.
func (c *Call) AfterRead(f func()) { c.conn.deferred = append(c.conn.deferred, f) }

// FlushNow is Flush, but never waits for the peer.
func (c *Call) FlushNow() { c.conn.flushNow() }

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

// Err says why a handler that is still sending should end the call: the peer has gone, or the server
// is stopping. Until then it is nil.
func (c *Call) Err() error {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	switch {
	case c.gone:
		return errGone
	case c.conn.Stopping.Err() != nil:
		return errStopping
	}
	return nil
}
