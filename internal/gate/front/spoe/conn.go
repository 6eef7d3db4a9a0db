package spoe

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/gather"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/gate/front/spoe/spop"
)

// How long a peer has.
const (
	peerTimeout = 10 * time.Second // to greet, or to take its answers
	idleness    = 2 * time.Minute  // with no whole frame
	linger      = time.Second      // to read its last answers, which closing first could destroy

	tendEvery = 250 * time.Millisecond
)

const (
	maxHello = 1 << 10
	maxFrame = 64<<10 - spop.LengthSize
)

// Why a connection ends, in the protocol's numbers.
const (
	normal       = 0
	tooLarge     = 3
	invalidFrame = 4
	badFrameSize = 9
)

// A conn is one of HAProxy's connections.
type conn struct {
	*Server
	peer, socket net.Conn
	largest      int // frame, as agreed

	// The reader's.
	calls    *gather.Reader[spop.ID]
	arrivals overload.Arrivals
	out      []byte        // the answers to the last read
	used     time.Duration // when a whole frame last came

	held    atomic.Int32 // calls that wait, until their answers are written
	writing sync.Mutex

	queueing    sync.Mutex // guards the next two
	late        []byte     // answers to calls that were held, which have yet to be written
	lateAnswers int32
}

func (c *conn) serve() {
	if !c.greet() {
		return
	}
	c.calls, c.used = gather.NewReader(c.port, c), c.gate.Now().Mono
	c.arrivals = overload.ArrivalsAt(c.socket, c.probe)
	switch err := c.read(); err {
	case nil:
		c.disconnect(normal, "use another connection")
	case spop.ErrTooLarge:
		c.disconnect(tooLarge, err.Error())
	case spop.ErrMalformed:
		c.disconnect(invalidFrame, err.Error())
	default:
		return
	}
	c.peer.SetReadDeadline(time.Now().Add(linger))
	io.Copy(io.Discard, c.peer)
}

// greet answers HAProxy's first frame, and reports whether calls will follow. A health check fails unless the gate is ready.
func (c *conn) greet() bool {
	defer c.strangers.Enter(c.peer)()
	defer context.AfterFunc(c.Stopping, func() { c.socket.Close() })()
	c.peer.SetDeadline(time.Now().Add(peerTimeout))
	size, isHealthCheck, ok := readHello(c.peer)
	c.largest = int(min(size, maxFrame))
	switch {
	case !ok:
		c.disconnect(invalidFrame, "this is a gate's spoe port, which only HAProxy's SPOE can use")
	case isHealthCheck && !c.ready():
		c.disconnect(normal, "the gate is not ready")
	case !isHealthCheck && c.largest < spop.LeastFrame:
		c.disconnect(badFrameSize, "max-frame-size is too small")
	default:
		hello := spop.AppendString(nil, "version", "2.0")
		hello = spop.AppendNumber(hello, "max-frame-size", spop.Uint32, uint64(c.largest))
		hello = spop.AppendString(hello, "capabilities", "pipelining")
		c.write(spop.AppendFrame(nil, spop.AgentHello, spop.ID{}, hello))
		return !isHealthCheck
	}
	return false
}

// readHello may read past its frame, since HAProxy sends nothing more until it has the answer.
func readHello(peer io.Reader) (frameSize uint64, isHealthCheck, ok bool) {
	var f spop.Frame
	for in := bufio.NewReaderSize(peer, spop.LengthSize+maxHello); f.Size == 0; {
		b, err := more(in)
		if err == nil {
			f, err = spop.Next(b, maxHello)
		}
		if err != nil {
			return 0, false, false
		}
	}
	r := spop.Reader{Rest: f.Payload}
	for len(r.Rest) > 0 {
		switch name, value := r.Bytes(), r.Value(); string(name) {
		case "max-frame-size":
			frameSize = value.Number
		case "healthcheck":
			isHealthCheck = value.Number != 0
		}
	}
	return frameSize, isHealthCheck, f.Type == spop.Hello && !r.Failed
}

// more reads once, and returns all that is buffered.
func more(in *bufio.Reader) ([]byte, error) {
	if _, err := in.Peek(in.Buffered() + 1); err != nil {
		return nil, err
	}
	return in.Peek(in.Buffered())
}

func (c *conn) ready() bool { return c.Stopping.Err() == nil && c.readiness.Obstacle() == "" }

// read answers calls until the connection fails, or is to end in good order.
//
// HAProxy goes on using a connection to a gate that has failed its health check. So a gate that is not ready declines
// every call, and ends the connection as soon as it owes no answer. HAProxy then repeats only calls that were never decided.
func (c *conn) read() error {
	in := bufio.NewReaderSize(c.peer, spop.LengthSize+c.largest)
	c.setDeadlines()
	for parting := false; !parting || c.held.Load() > 0; {
		had := in.Buffered()
		b, err := more(in)
		now := c.gate.Now().Mono
		parting = parting || !c.ready() || now-c.used > idleness
		if errors.Is(err, os.ErrDeadlineExceeded) {
			c.setDeadlines()
			continue
		} else if err != nil {
			return err
		}
		c.calls.Begin(now - c.arrivals.Read(len(b)-had, now))
		f, err := spop.Next(b, c.largest)
		for ; f.Size > 0; f, err = spop.Next(b, c.largest) {
			switch {
			case f.Type == spop.Disconnect:
				parting = true
			case f.Type == spop.Notify && parting:
				c.Answer(f.ID, nil)
			case f.Type == spop.Notify:
				c.calls.Add(f.ID, f.Payload)
			}
			b, c.used = b[f.Size:], now
		}
		c.calls.End()
		in.Discard(in.Buffered() - len(b))
		c.write(c.out)
		if c.out = c.out[:0]; err != nil {
			return err
		}
	}
	return nil
}

// setDeadlines has the reader interrupted soon, so that it notices on a quiet connection when it is time to part.
func (c *conn) setDeadlines() {
	now := time.Now()
	c.peer.SetReadDeadline(now.Add(tendEvery))
	c.peer.SetWriteDeadline(now.Add(peerTimeout))
}

// Answer queues an answer until the end of the read.
func (c *conn) Answer(id spop.ID, actions []byte) { c.out = c.appendAck(c.out, id, actions) }

// Hold always has room, since the port's places bound the calls that wait.
func (c *conn) Hold(id spop.ID, _ int) (spop.ID, bool) {
	c.held.Add(1)
	return id, true
}

// AnswerHeld queues an answer until Flush.
func (c *conn) AnswerHeld(id spop.ID, actions []byte) {
	c.queueing.Lock()
	defer c.queueing.Unlock()
	c.late, c.lateAnswers = c.appendAck(c.late, id, actions), c.lateAnswers+1
}

// Flush writes the answers to calls that were held.
func (c *conn) Flush() {
	c.queueing.Lock()
	defer c.queueing.Unlock()
	if c.lateAnswers > 0 {
		c.write(c.late)
		c.held.Add(-c.lateAnswers)
		c.late, c.lateAnswers = c.late[:0], 0
	}
}

// oversized takes the place of an answer that HAProxy has no room for. To decline that call would have it charged again.
var oversized = AppendRefusal(nil, http.StatusBadGateway, []byte("Content-Type: text/plain\r\n"), []byte("The gate's answer is larger than HAProxy's tune.bufsize.\n"))

func (c *conn) appendAck(b []byte, id spop.ID, actions []byte) []byte {
	if with := spop.AppendFrame(b, spop.Ack, id, actions); len(with)-len(b) <= spop.LengthSize+c.largest {
		return with
	}
	return spop.AppendFrame(b, spop.Ack, id, oversized)
}

func (c *conn) disconnect(status uint64, why string) {
	payload := spop.AppendString(spop.AppendNumber(nil, "status-code", spop.Uint32, status), "message", why)
	c.write(spop.AppendFrame(nil, spop.AgentDisconnect, spop.ID{}, payload))
}

// write sends whole frames, from any goroutine.
func (c *conn) write(frames []byte) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if _, err := c.peer.Write(frames); err != nil {
		c.socket.Close() // which the reader will notice
	}
}
