package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
)

const (
	redialPause = 200 * time.Millisecond
	restFor     = 250 * time.Millisecond // after a gate has said that it is unfit
	longestWait = 2 * time.Second        // no gate waits longer
	// longestHold outlasts the highest waitMs that a limit can have.
	longestHold = 1250 * time.Millisecond
	// longestAside is how much longer a call may take while later ones are answered. Its rules
	// may be costly, and one tenant's must not end the stream for the rest.
	longestAside = 5 * time.Second
	// longestSave is how much longer a change to a session may take. It outlasts a gate's own wait for a keeper.
	longestSave = 6 * time.Second
)

var (
	errBacklog = errors.New("too many calls are waiting to be sent")
	errSilent  = errors.New("no answer in time")
)

// Calls wait for room once this many bytes are unsent, so that a message never outgrows what a gate takes.
const maxUnsent = batch.MaxMessage - 2*batch.MaxCall

// A gate is the client's side of one gate.
type gate struct {
	Gate
	tried    chan struct{} // closed once the first attempt to connect is over
	conn     atomic.Pointer[conn]
	abandon  func(ticket string) // as in a conn
	restedAt atomic.Pointer[time.Time]
}

func (g *gate) rest() { g.restedAt.Store(new(time.Now())) }

func (g *gate) resting() bool {
	at := g.restedAt.Load()
	return at != nil && time.Since(*at) < restFor
}

// connect keeps a stream open until ctx ends. A gate that is paused never completes a handshake,
// so while it stays paused, calls fail over at once and none has to find out for itself.
func (g *gate) connect(ctx context.Context, cfg *Config) {
	tried := sync.OnceFunc(func() { close(g.tried) })
	for {
		c := dial(ctx, g.GRPC, cfg)
		c.abandon = g.abandon
		g.conn.Store(c)
		tried()
		c.run()
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialPause/2 + rand.N(redialPause)):
		}
	}
}

// check decides a call that has two version tokens: its caller's, which may be zero, and the client's.
func (g *gate) check(ctx context.Context, call *batch.Call, callers, clients uint64) (Answer, error) {
	select {
	case <-g.tried:
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
	a, err := g.conn.Load().checkWith(ctx, call, callers, clients)
	if err != nil {
		err = fmt.Errorf("%s: %w", g.GRPC, err)
	}
	return a, err
}

// A conn is one stream, and the calls in flight on it. Its context ends, with the cause, when it fails.
type conn struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	stream  *batch.Stream // nil if it could not be dialled
	timeout time.Duration
	queued  chan struct{}       // unsent holds calls
	room    *semaphore.Weighted // in unsent, by sizeOf; callers get it in the order in which they came
	version atomic.Uint64       // the highest that the gate has decided a call at
	abandon func(ticket string) // settles an allow that came after its caller had given up

	mu       sync.Mutex // guards the rest
	lastID   uint64
	answered uint64 // the highest id that has been answered
	unsent   []byte
	roomUsed int64 // by the calls in unsent
	pending  map[uint64]pending
}

type pending struct {
	due    time.Time
	action batch.Action
	answer chan Answer
}

func dial(ctx context.Context, address string, cfg *Config) *conn {
	c := &conn{
		timeout: min(max(cfg.MaxWait, 0), longestWait) + cfg.Timeout,
		queued:  make(chan struct{}, 1),
		room:    semaphore.NewWeighted(maxUnsent),
		pending: map[uint64]pending{},
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	defer time.AfterFunc(2*cfg.Timeout, func() { c.fail(errSilent) }).Stop() // three round trips, with TLS
	var err error
	if c.stream, err = batch.Dial(c.ctx, address, cfg.TLS); err != nil {
		c.fail(err)
	}
	return c
}

// checkWith holds a call to two tokens, though it can carry only one. The higher one alone will not do:
// if a restore has lost the caller's version, only a gate that is shown that version can say so.
func (c *conn) checkWith(ctx context.Context, call *batch.Call, callers, clients uint64) (Answer, error) {
	call.MinVersion = max(callers, clients)
	if callers != 0 && callers < clients {
		if c.version.Load() >= clients { // one run of a gate only goes forward
			call.MinVersion = callers
			return c.check(ctx, call)
		}
		// A gate judges the version before the key, so a call with a bad credential tests the token and spends nothing.
		probe := &batch.Call{BadCredential: true, Method: call.Method, URI: call.URI, IP: call.IP, MinVersion: callers, MaxWait: call.MaxWait}
		if a, err := c.check(ctx, probe); err != nil || a.Reason != batch.KeyUnknown {
			return a, err
		}
	}
	return c.check(ctx, call)
}

func (c *conn) check(ctx context.Context, call *batch.Call) (Answer, error) {
	if err := c.awaitRoom(ctx, sizeOf(call)); err != nil {
		return Answer{}, err
	}
	answer, err := c.queue(call)
	if err != nil {
		return Answer{}, err
	}
	a, err := c.await(ctx, answer)
	if err != nil && c.ctx.Err() == nil {
		go func() {
			if late, _ := c.await(c.ctx, answer); late.Ticket != "" {
				c.abandon(late.Ticket)
			}
		}()
	}
	return a, err
}

func (c *conn) await(ctx context.Context, answer <-chan Answer) (Answer, error) {
	select {
	case a := <-answer:
		return a, nil
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	case <-c.ctx.Done():
		if len(answer) > 0 { // a gate that drains answers, and then ends the stream
			return <-answer, nil
		}
		return Answer{}, context.Cause(c.ctx)
	}
}

// awaitRoom waits for as long as a gate may take to answer. If a full queue failed calls at once, whoever sent large ones would have everybody's refused.
func (c *conn) awaitRoom(ctx context.Context, size int64) error {
	if c.room.TryAcquire(size) {
		return nil
	}
	waiting, cancel := context.WithTimeoutCause(c.ctx, c.timeout, errBacklog)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if c.room.Acquire(waiting, size) != nil {
		return context.Cause(waiting)
	}
	return nil
}

// queue takes a call that has been given room.
func (c *conn) queue(call *batch.Call) (<-chan Answer, error) {
	if c.ctx.Err() != nil {
		return nil, context.Cause(c.ctx)
	}
	p := pending{due: time.Now().Add(c.timeoutOf(call.Action)), action: call.Action, answer: make(chan Answer, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roomUsed += sizeOf(call)
	c.lastID++
	call.ID, c.pending[c.lastID] = c.lastID, p
	c.unsent = batch.AppendCall(c.unsent, call)
	select {
	case c.queued <- struct{}{}:
	default:
	}
	return p.answer, nil
}

// run serves the stream until it fails.
func (c *conn) run() {
	if c.stream == nil {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer c.stream.Close()
	running.Go(c.send)
	running.Go(func() { c.fail(c.receive()) })
	tick := time.NewTicker(c.timeout / 8)
	defer tick.Stop()
	c.watch(tick.C)
}

// watch fails the stream once the gate is silent. If a tick comes very late, it is this process that stood still.
func (c *conn) watch(ticks <-chan time.Time) {
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-c.ctx.Done():
			return
		case <-ticks:
		}
		now := time.Now()
		if gap := now.Sub(last); gap > c.timeout/2 {
			c.excuse(gap-c.timeout/8, now)
		}
		if c.overdue() {
			c.fail(errSilent)
		}
	}
}

// excuse gives the calls in flight back the time of a stall, though none gets longer than a new one would.
func (c *conn) excuse(stall time.Duration, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, p := range c.pending {
		p.due = now.Add(min(p.due.Sub(now)+stall, c.timeoutOf(p.action)))
		c.pending[id] = p
	}
}

func (c *conn) timeoutOf(action batch.Action) time.Duration {
	if action == batch.StartSession || action == batch.EndSession {
		return c.timeout + longestSave
	}
	return c.timeout
}

// send takes whatever has gathered while it was busy, and that is all the batching there is.
func (c *conn) send() {
	for msg := []byte(nil); ; {
		select {
		case <-c.ctx.Done():
			return
		case <-c.queued:
		}
		msg = c.takeUnsent(msg[:0])
		if len(msg) > 0 && c.stream.Send(msg) != nil {
			return // receive learns why
		}
	}
}

// takeUnsent returns the calls that have gathered, and gathers the next in spare.
func (c *conn) takeUnsent(spare []byte) (msg []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	msg, c.unsent = c.unsent, spare
	c.room.Release(c.roomUsed)
	c.roomUsed = 0
	return msg
}

func (c *conn) receive() error {
	for {
		msg, err := c.stream.Recv()
		if err == nil {
			err = c.deliver(msg)
		}
		if err != nil {
			return err
		}
	}
}

func (c *conn) deliver(msg []byte) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(msg) > 0 {
		var a batch.Answer
		if msg, err = batch.NextAnswer(msg, &a); err != nil {
			return err
		}
		for i := range a.Windows {
			a.Windows[i].Name = bytes.Clone(a.Windows[i].Name)
		}
		if p, ok := c.pending[a.ID]; ok {
			delete(c.pending, a.ID)
			c.answered = max(c.answered, a.ID)
			answer := Answer{
				Reason: a.Reason, Version: a.Version, Tenant: string(a.Tenant), SessionID: string(a.SessionID), Ticket: string(a.Ticket),
				RetryAfter: time.Duration(a.RetryAfter) * time.Second, UnitsAfter: time.Duration(a.RetryAfterMs) * time.Millisecond, Windows: a.Windows,
				DecisionID: string(a.DecisionID), Detail: string(a.Detail), KeyID: string(a.KeyID), Scopes: reply.ParseScopes(string(a.Scopes)),
			}
			if p.action == batch.Decide {
				c.version.Store(max(c.version.Load(), a.Version))
			} else if p.action != batch.Settle { // its version is the keeper's, which the gate may not have reached
				answer.change = newSessionAnswer(&a)
			}
			p.answer <- answer
		}
	}
	return nil
}

func (c *conn) overdue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for id, p := range c.pending {
		if late := now.Sub(p.due); late > longestAside || late > 0 && id > c.answered {
			return true
		}
	}
	return false
}
