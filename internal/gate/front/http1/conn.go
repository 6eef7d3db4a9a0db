package http1

import (
	"net/http"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/gate/front/released"
)

// How long a peer has, in seconds.
const (
	peerTimeout = 10  // to begin its first request, to finish one, or to take its answers
	idleness    = 120 // between requests: longer than proxies keep a connection
	linger      = 2   // to read the last answer, which closing on unread bytes would destroy
)

// turnSize is the most that is read in one turn, so that a peer who pipelines cannot hold a core.
const turnSize = 4 << 10

// A conn is the state of a connection between its turns. A silent one holds no buffer.
type conn struct {
	id     int32
	hangUp func() // from any goroutine

	deadline atomic.Int64 // on the server's count of seconds
	busy     atomic.Bool  // with a request or its answer
	heard    atomic.Bool  // to make a whole request; unlike the deadline, set before the answer is sent

	in      []byte // read, and not yet answered
	behind  bool   // in has what came behind a request that waited, and has not been looked at
	invited bool   // to send the body of the request that in begins
	ended   bool   // its last request has been answered

	socket // if the loops serve it
}

// A scratch is the working space for a turn. A request that waits keeps its scratch, and so its views.
type scratch struct {
	Exchange
	conn     *conn
	rest     []byte
	answered bool
	short    bool // rest is only the beginning of a request
	more     bool // may be there to read
	fresh    [turnSize]byte
}

func (s *Server) newScratch() any {
	d := new(scratch)
	d.Response = Response{to: &d.Request, server: s}
	d.Backlog = s.backlog
	return d
}

// attach begins c's turn, with what it holds and n fresh bytes.
func (d *scratch) attach(c *conn, n int) {
	d.conn, d.rest, d.answered, d.short = c, d.fresh[:n], false, false
	d.Wait, d.Later = nil, nil
	if len(c.in) > 0 {
		c.in = append(c.in, d.rest...)
		d.rest = c.in
	}
}

// answer answers the whole requests on some scratches, each up to one that must wait: the first of
// every scratch together, then the second. Call a scratch's Wait or Later if it is set, and then detach.
func (s *Server) answer(scratches []*scratch, together []*Exchange) {
	for {
		together = together[:0]
		for _, d := range scratches {
			if d.next() {
				together = append(together, &d.Exchange)
			}
		}
		if len(together) == 0 {
			break
		}
		s.handle(together)
	}
	for _, d := range scratches {
		if c := d.conn; d.waits() {
			c.busy.Store(true)
			c.deadline.Store(s.seconds.Load() + idleness)
		}
		d.conn.behind = d.waits()
	}
}

// next reads the scratch's next request, if it has one that can be answered now.
func (d *scratch) next() bool {
	c, r, w := d.conn, &d.Request, &d.Response
	if d.short {
		return false
	}
	if c.ended = c.ended || d.answered && r.last; c.ended || d.waits() || len(d.rest) == 0 {
		return false
	}
	rest, err := r.parse(d.rest)
	if d.short = err == errShort; d.short {
		if r.expects && !c.invited {
			c.invited, w.out = true, append(append(w.out, statusLines[http.StatusContinue]...), "\r\n"...)
		}
		return false
	}
	r.Fault, r.last = err, r.last || err != nil
	d.rest, d.answered, c.invited = rest, true, false
	d.Pipelined = len(rest) > 0
	if !c.heard.Load() && err == nil {
		c.heard.Store(true)
	}
	return true
}

// detach gives c back what is unanswered.
func (d *scratch) detach(c *conn, unsent bool) {
	if c.ended = c.ended || c.behind && d.Request.last; c.ended || len(d.rest) == 0 {
		c.in, c.behind = nil, false
	} else {
		c.in = append(c.in[:0], d.rest...)
	}
	released.Buffer(d.fresh[:])
	d.setDeadline(c, unsent)
}

// setDeadline sets c's deadline. Only a whole request earns more time, or a peer could trickle for ever.
func (d *scratch) setDeadline(c *conn, unsent bool) {
	busy, seconds := unsent || len(c.in) > 0, int64(idleness)
	switch {
	case !d.answered && busy == c.busy.Load():
		return
	case busy:
		seconds = peerTimeout
	case c.ended:
		seconds = linger
	}
	c.busy.Store(busy)
	c.deadline.Store(d.Response.server.seconds.Load() + seconds)
}
