package settle

import (
	"bytes"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/gate"
)

const (
	// retryFor is how long a settlement is retried. It outlasts the replacement of a bank.
	retryFor = time.Minute
	// The pause before each retry doubles, from the first of these to the second.
	firstPause, longestPause = 20 * time.Millisecond, time.Second
	// maxOwed bounds the settlements that are kept for a retry.
	maxOwed = 1 << 18
	// flushFor is how long a gate that is stopping waits for them.
	flushFor = 2 * time.Second
)

// A Settler is a gate.
type Settler interface {
	Settle(all []gate.Settlement, then func())
}

// A Courier settles in the background, and retries. It is safe for concurrent use.
type Courier struct {
	gate   Settler
	log    *slog.Logger
	seldom rate.Sometimes
	owed   atomic.Int64 // settlements that are expected, or have no final result yet
}

// NewCourier returns a courier that logs its failures.
func NewCourier(g Settler, log *slog.Logger) *Courier {
	return &Courier{gate: g, log: log, seldom: rate.Sometimes{Interval: 10 * time.Second}}
}

// A Bill gathers how one call ends. Its zero value is that of a call with no ticket, and settles nothing.
type Bill struct {
	// Status is that of the API's answer. It stays zero if the caller leaves before there is one.
	// The caller could otherwise make any call fail, and so be free.
	Status int

	courier *Courier // nil once it has been sent
	ticket  []byte
	cost    cost.Cost
}

// Open returns the bill of a call that has been allowed, which must then be sent. The ticket may be empty.
func (c *Courier) Open(ticket []byte) Bill {
	if len(ticket) == 0 {
		return Bill{}
	}
	c.owed.Add(1)
	return Bill{courier: c, ticket: bytes.Clone(ticket)}
}

// AddCost notes a Tollgate-Cost that the API gave. One that is malformed is logged, and left out.
func (b *Bill) AddCost(text []byte) {
	if b.courier == nil {
		return
	}
	if err := b.cost.UpdateFrom(text); err != nil {
		b.courier.complain("the API gave a cost that was left out", err.Error())
	}
}

// Send settles the bill, unless that has been done. It never waits.
func (b *Bill) Send() { SendAll(b) }

// SendAll is Send for bills of one courier, which go to the bank together.
func SendAll(bills ...*Bill) {
	var e *errand
	for _, b := range bills {
		if b.courier == nil {
			continue
		}
		if e == nil {
			e = &errand{Courier: b.courier, began: time.Now(), pause: firstPause}
		}
		if b.Status < 100 || b.Status > 599 { // which a gate would refuse, and the cost with it
			b.Status = 0
		}
		e.due = append(e.due, gate.Settlement{Ticket: b.ticket, Status: b.Status, Cost: b.cost})
		*b = Bill{}
	}
	if e != nil {
		e.try()
	}
}

// An errand is some settlements on their way.
type errand struct {
	*Courier
	due   []gate.Settlement
	began time.Time
	pause time.Duration
}

func (e *errand) try() { e.gate.Settle(e.due, e.review) }

func (e *errand) review() {
	again := e.due[:0]
	for _, s := range e.due {
		switch status := s.Result.Status(); {
		case status == http.StatusServiceUnavailable && time.Since(e.began) < retryFor && e.owed.Load() <= maxOwed:
			again = append(again, s)
			continue
		case status != http.StatusNoContent:
			e.complain("a call was not settled, so its estimate stands", s.Result.Title())
		}
		e.owed.Add(-1)
	}
	if pause := e.pause; len(again) > 0 {
		e.due, e.pause = again, min(2*pause, longestPause)
		time.AfterFunc(pause, e.try)
	}
}

// IsIdle reports whether every bill has been sent, and has its final result.
func (c *Courier) IsIdle() bool { return c.owed.Load() == 0 }

// Flush waits a short while for the courier to be idle.
func (c *Courier) Flush() {
	for deadline := time.Now().Add(flushFor); !c.IsIdle() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func (c *Courier) complain(what, why string) { c.seldom.Do(func() { c.log.Warn(what, "error", why) }) }
