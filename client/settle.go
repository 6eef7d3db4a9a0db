package client

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/cost"
)

const (
	// settleFor is how long a settlement is retried. It outlasts the replacement of a bank, and a gate's restart.
	settleFor = time.Minute
	// The pause between two rounds of the gates doubles, from the first of these to the second.
	firstSettlePause, longestSettlePause = 20 * time.Millisecond, time.Second
	// maxSettling bounds the settlements in the background, each of which has a goroutine.
	maxSettling = 1 << 15
	// flushFor is how long Close waits for them.
	flushFor = 5 * time.Second
)

var errTooManySettling = errors.New("tollgate: too many settlements are waiting for a gate")

// An Outcome says how an allowed call ended. Where it gives no cost, the estimate stands.
type Outcome struct {
	Status int              // the HTTP status of its answer, or zero if it had none
	Cost   *int64           // what it really cost, for limits with no meter: from 0 to 2³¹−1
	Meters map[string]int64 // the same for limits that name a meter
}

// Settle says how a call ended, given the Ticket of its Answer. With no ticket it does nothing. Middleware settles by itself.
//
// It tries until a gate has taken the settlement or refused it for good, for a minute at most. It is safe to repeat,
// since only the first counts. The error of a bad ticket or cost is a *Refusal.
func (c *Client) Settle(ctx context.Context, ticket string, o Outcome) error {
	if ticket == "" {
		return nil
	}
	return c.settle(ctx, o.wire(ticket))
}

// SettleLater is Settle in the background. It never waits, and logs a failure. Close waits for it.
func (c *Client) SettleLater(ticket string, o Outcome) {
	if ticket != "" {
		c.settleLater(o.wire(ticket))
	}
}

func (c *Client) settleLater(call *batch.Call) {
	const failure = "a call was not settled, so its estimate stands"
	if c.settling.Add(1) > maxSettling {
		c.settling.Add(-1)
		c.complain(failure, errTooManySettling)
		return
	}
	isSettled := c.sendAhead(call)
	go func() {
		defer c.settling.Add(-1)
		if !isSettled() {
			c.complain(failure, c.settle(c.alive, call))
		}
	}()
}

// sendAhead queues a settlement at once, if it can. That puts it ahead of the same caller's next check, which may need its place.
// The function that it returns waits for the gate's answer.
func (c *Client) sendAhead(call *batch.Call) (isSettled func() bool) {
	for g := range c.inOrder() {
		conn := g.conn.Load()
		if conn == nil || conn.ctx.Err() != nil || !fits(call) || !conn.room.TryAcquire(sizeOf(call)) {
			continue
		}
		if answer, err := conn.queue(call); err == nil {
			return func() bool {
				a, _ := conn.await(c.alive, answer) // an error comes with no answer, which is not an allow
				return a.Allowed()
			}
		}
	}
	return func() bool { return false }
}

func (o Outcome) wire(ticket string) *batch.Call {
	spent := cost.Cost{Meters: metersOf(o.Meters)}
	if o.Cost != nil {
		spent.Units, spent.HasUnits = *o.Cost, true
	}
	return settlement(ticket, o.Status, spent)
}

func settlement(ticket string, status int, spent cost.Cost) *batch.Call {
	return &batch.Call{
		Action: batch.Settle, Ticket: []byte(ticket), Status: uint32(min(uint(status), math.MaxUint16)),
		Cost: spent.Units, HasCost: spent.HasUnits, Meters: spent.Meters,
	}
}

func metersOf(units map[string]int64) (meters []cost.Meter) {
	for name, n := range units {
		meters = append(meters, cost.Meter{Name: []byte(name), Units: n})
	}
	return meters
}

func (c *Client) settle(ctx context.Context, call *batch.Call) error {
	if !fits(call) {
		return &Refusal{Reason: batch.BadRequest, Detail: "the ticket or a meter's name is too long"}
	}
	deadline := time.Now().Add(settleFor)
	for pause := firstSettlePause; ; pause = min(2*pause, longestSettlePause) {
		isFinal, err := c.settleOnce(ctx, call)
		if isFinal || c.alive.Err() != nil || time.Now().After(deadline) || !sleep(ctx, pause/2+rand.N(pause)) {
			return err
		}
	}
}

// settleOnce tries each gate once at most. One of another region than the ticket's says to retry.
func (c *Client) settleOnce(ctx context.Context, call *batch.Call) (isFinal bool, _ error) {
	faults := ErrUnreachable
	for g := range c.inOrder() {
		a, err := g.check(ctx, call, 0, 0)
		switch {
		case err != nil && ctx.Err() != nil:
			return true, ctx.Err()
		case err != nil:
			faults = errors.Join(faults, err)
		case a.Allowed():
			return true, nil
		case a.Reason.Decision() == "retry":
			faults = errors.Join(faults, errors.New(g.GRPC+": "+a.Detail))
		default:
			return true, &Refusal{Reason: a.Reason, Detail: a.Detail}
		}
	}
	return false, faults
}

// flush waits for the settlements in the background.
func (c *Client) flush() {
	for deadline := time.Now().Add(flushFor); c.settling.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// complain logs an error, if there is one, though not too often.
func (c *Client) complain(what string, err error) {
	if err != nil {
		c.seldom.Do(func() { cmp.Or(c.cfg.Log, slog.Default()).Warn("tollgate: "+what, "error", err) })
	}
}
