package quotasim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// Retriers are clients whose calls cost anything from one unit to more than is left of a window. Each retries every second.
// With no fault, three rules hold: the limit is not passed, limit_reached is said only to a call that does not fit,
// and while some call fits, one is paid every five seconds.
type Retriers struct {
	Limit int64
	Gates int
	// Call makes a call at a gate, and later gives its outcome. Rest lets time pass.
	Call func(gate int, cost int64, done func(grant.Outcome))
	Rest func(time.Duration)
}

type retrier struct {
	gate       int
	cost       int64
	since, due time.Duration
}

// Play plays half a minute, and returns the first rule that was broken.
func (r Retriers) Play(seed uint64) (broken error) {
	const step, paidWithin, givesUpAfter = 50 * time.Millisecond, 5 * time.Second, 9 * time.Second
	random, left := rand.New(rand.NewPCG(seed, 0)), r.Limit
	var now, paidAt time.Duration
	next := func() retrier {
		due := now + step*time.Duration(1+random.IntN(40))
		return retrier{gate: random.IntN(r.Gates), cost: 1 + random.Int64N(left+left/5+1), since: due, due: due}
	}
	clients := make([]retrier, 2+random.IntN(5))
	for i := range clients {
		clients[i] = next()
	}
	for ; now < 30*time.Second && broken == nil; now += step {
		for i := range clients {
			c := &clients[i]
			if c.cost <= left && now-max(c.since, paidAt) > paidWithin+step {
				return fmt.Errorf("at %v, no call has been paid for %v, with %d units left: %+v", now, paidWithin, left, clients)
			}
			if now < c.due {
				continue
			}
			c.due += time.Second
			r.Call(c.gate, c.cost, func(o grant.Outcome) {
				switch fits := c.cost <= left; {
				case o == grant.Paid && !fits, o == grant.Reached && fits:
					broken = fmt.Errorf("at %v, a call of %d came to %v, with %d units left", now, c.cost, o, left)
				case o == grant.Paid:
					left, paidAt = left-c.cost, now
					*c = next()
				case now-c.since >= givesUpAfter:
					*c = next()
				}
			})
		}
		r.Rest(step)
	}
	return broken
}
