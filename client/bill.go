package client

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/api/reply"
)

// SetCost tells Middleware what a call really cost, for limits with no meter. Give it the request's context, at any time
// until the handler returns. A handler may set the answer's header or trailer Tollgate-Cost instead. The last word counts.
func SetCost(ctx context.Context, units int64) {
	billOf(ctx).change(func(c *cost.Cost) error { return c.Update(&cost.Cost{Units: units, HasUnits: true}) })
}

// SetMeter is SetCost for the limits that name a meter.
func SetMeter(ctx context.Context, meter string, units int64) {
	later := cost.Cost{Meters: []cost.Meter{{Name: []byte(meter), Units: units}}}
	billOf(ctx).change(func(c *cost.Cost) error { return c.Update(&later) })
}

// A bill gathers what a handler says that a call cost. All middlewares on a call's way share one.
// It is nil for a call that has no ticket.
type bill struct {
	client *Client
	mu     sync.Mutex // guards the cost
	cost   cost.Cost
}

type billKey struct{}

func billOf(ctx context.Context) *bill {
	b, _ := ctx.Value(billKey{}).(*bill)
	return b
}

func (b *bill) change(update func(*cost.Cost) error) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := update(&b.cost); err != nil {
		b.client.complain("a handler gave a cost that was left out", err)
	}
}

// take removes Tollgate-Cost from an answer's headers and trailers, and notes what it says.
func (b *bill) take(h http.Header) {
	reply.TakeCost(h, func(text []byte) { b.change(func(c *cost.Cost) error { return c.UpdateFrom(text) }) })
}

// An ending follows the answer to an allowed call, and settles the call's ticket, if it has one, when the call is over.
type ending struct {
	client *Client
	ticket string
	bill   *bill
	caller context.Context

	begun  bool
	status int // zero if the caller had left by the time that the answer began

	hijacked *watchedConn
}

// newEnding returns a context with which a handler can set the cost.
func (c *Client) newEnding(ctx context.Context, ticket string) (*ending, context.Context) {
	e := &ending{client: c, ticket: ticket, bill: billOf(ctx), caller: ctx}
	if e.bill == nil && ticket != "" {
		e.bill = &bill{client: c}
		ctx = context.WithValue(ctx, billKey{}, e.bill)
	}
	return e, ctx
}

// begin notes the answer's status. It leaves out that of a caller who has gone, who could otherwise make any call fail, and so be free.
func (e *ending) begin(status int) {
	if !e.begun && e.caller.Err() != context.Canceled && status < 600 {
		e.status = status
	}
	e.begun = true
}

// hijack keeps the call open until its connection is closed, though the handler may return before that.
func (e *ending) hijack(conn net.Conn) net.Conn {
	if e.begin(http.StatusSwitchingProtocols); e.ticket == "" {
		return conn
	}
	e.hijacked = &watchedConn{Conn: conn}
	e.hijacked.open, e.hijacked.closed = context.WithCancel(context.Background())
	return e.hijacked
}

// end is called when the handler has returned, or has panicked.
func (e *ending) end(h http.Header, panicked bool) {
	e.bill.take(h)
	switch {
	case e.ticket == "":
		return
	case panicked:
		e.begin(http.StatusInternalServerError)
	default:
		e.begin(http.StatusOK)
	}
	if e.hijacked != nil && e.hijacked.open.Err() == nil {
		context.AfterFunc(e.hijacked.open, e.settle)
	} else {
		e.settle()
	}
}

func (e *ending) settle() {
	e.bill.mu.Lock()
	spent := e.bill.cost
	e.bill.mu.Unlock()
	e.client.settleLater(settlement(e.ticket, e.status, spent))
}

type watchedConn struct {
	net.Conn
	open   context.Context
	closed func()
}

func (c *watchedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

// NetConn returns the connection that this one wraps, as tls.Conn does.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }
