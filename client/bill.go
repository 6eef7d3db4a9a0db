package client

import (
	"context"
	"maps"
	"net"
	"net/http"
	"sync"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/api/reply"
)

// SetCost tells Middleware what a call really cost, for limits with no meter. Give it the request's context, at any time
// until the handler returns. A handler may set the answer's header or trailer Tollgate-Cost instead. The last word counts.
func SetCost(ctx context.Context, units int64) { SetMeter(ctx, "", units) }

// SetMeter is SetCost for the limits that name a meter.
func SetMeter(ctx context.Context, meter string, units int64) {
	if b := billOf(ctx); b != nil {
		b.set(meter, units)
	}
}

// A bill gathers what a handler says that a call cost. All middlewares on a call's way share one.
// It is nil for a call that has no ticket.
type bill struct {
	mu    sync.Mutex       // guards the rest
	units map[string]int64 // by meter; the bare number's name is empty
	fault error            // something that the handler said was left out
}

type billKey struct{}

func billOf(ctx context.Context) *bill {
	b, _ := ctx.Value(billKey{}).(*bill)
	return b
}

func (b *bill) set(meter string, units int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, isKnown := b.units[meter]
	_, hasBare := b.units[""]
	isFull := len(b.units) > cost.MaxMeters || len(b.units) == cost.MaxMeters && !hasBare
	if units < 0 || units > cost.MaxUnits || meter != "" && (!cost.IsName(meter) || isFull && !isKnown) {
		b.fault = cost.ErrMalformed
	} else {
		b.units[meter] = units
	}
}

// take removes Tollgate-Cost from an answer's headers and trailers, and notes what it says.
func (b *bill) take(h http.Header) {
	text, found := reply.TakeCost(h)
	if b == nil || !found {
		return
	}
	var c cost.Cost
	if err := c.Parse([]byte(text)); err != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.fault = err
		return
	}
	if c.HasUnits {
		b.set("", c.Units)
	}
	for _, m := range c.Meters {
		b.set(string(m.Name), m.Units)
	}
}

func (b *bill) outcome(status int) (_ Outcome, fault error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	o := Outcome{Status: status, Meters: maps.Clone(b.units)}
	if units, ok := o.Meters[""]; ok {
		o.Cost = &units
		delete(o.Meters, "")
	}
	return o, b.fault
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
		e.bill = &bill{units: map[string]int64{}}
		ctx = context.WithValue(ctx, billKey{}, e.bill)
	}
	return e, ctx
}

// begin notes the answer's status. It leaves out that of a caller who has gone, who could otherwise make any call fail, and so be free.
func (e *ending) begin(status int) {
	if !e.begun && e.caller.Err() != context.Canceled {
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
	o, fault := e.bill.outcome(e.status)
	if fault != nil {
		e.client.seldom.Do(func() { e.client.logger().Warn("tollgate: a handler gave a cost that was left out", "error", fault) })
	}
	e.client.SettleLater(e.ticket, o)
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
