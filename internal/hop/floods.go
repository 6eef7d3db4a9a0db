package hop

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// A flood begins with floodRefusals of like charges within fresh, which is also how long a refusal is repeated for.
	floodRefusals = 32
	fresh         = 10 * time.Millisecond
)

// Floods keeps a flood that is far over one limit from landing on that limit's owner, from every gate at once.
// It repeats the owner's latest refusal, and lets a few charges through to keep that fresh. It never allows a call.
// The zero value is ready to use, from any goroutine.
type Floods struct {
	until atomic.Int64 // when the last refusal of any flood stops being fresh
	slots [64]flood
}

type flood struct {
	mu       sync.Mutex // guards the rest
	charge   Charge     // the latest that was refused
	bill     grant.Bill
	sentAt   time.Duration // of that charge
	passAt   time.Duration // when the next is let through
	since    time.Duration // when refusals began to be counted
	refusals int
}

func (fs *Floods) slot(c *Charge) *flood {
	var hash uint64
	for i := range c.Items {
		hash = (hash + uint64(c.Items[i].Account) ^ c.Items[i].Subject) * 0x9e3779b97f4a7c15
	}
	return &fs.slots[hash>>32%uint64(len(fs.slots))]
}

// Note takes in an errand that has been billed.
func (fs *Floods) Note(e *Errand) {
	if e.Bill.Outcome != grant.Reached {
		return
	}
	f := fs.slot(&e.Charge)
	f.mu.Lock()
	defer f.mu.Unlock()
	isSame, isOn := slices.Equal(f.charge.Items, e.Items), f.isOn(e.sentAt)
	if isOn && (!isSame || e.sentAt < f.sentAt) {
		return
	} else if !isSame || !isOn && e.sentAt-f.since >= fresh {
		f.charge.Items, f.since, f.refusals = append(f.charge.Items[:0], e.Items...), e.sentAt, 0
	}
	f.charge.Epoch, f.charge.Version, f.sentAt = e.Epoch, e.Version, e.sentAt
	copyRefusal(&f.bill, e.Bill)
	if f.refusals++; f.refusals >= floodRefusals {
		fs.until.Store(int64(e.sentAt + fresh))
	}
}

func (f *flood) isOn(now time.Duration) bool {
	return f.refusals >= floodRefusals && now < f.sentAt+fresh
}

// Refuses reports whether an errand need not be sent, and if so fills in its bill. tolerance is how far off a clock may be.
func (fs *Floods) Refuses(e *Errand, now clock.Instant, tolerance time.Duration) bool {
	if int64(now.Mono) >= fs.until.Load() {
		return false
	}
	f := fs.slot(&e.Charge)
	f.mu.Lock()
	defer f.mu.Unlock()
	isSame := f.charge.Epoch == e.Epoch && f.charge.Version == e.Version && slices.Equal(f.charge.Items, e.Items)
	mayHaveRoom := func(l grant.Line) bool {
		if l.RefillSeconds != 0 {
			return f.bill.RetryAfter <= 1
		}
		return account.TimeOf(now.Wall).Add(2*tolerance) >= l.Window.End
	}
	if !f.isOn(now.Mono) || !isSame || slices.ContainsFunc(f.bill.Lines, mayHaveRoom) {
		return false
	} else if now.Mono >= f.passAt {
		f.passAt = now.Mono + fresh/4
		return false
	}
	copyRefusal(e.Bill, &f.bill)
	return true
}

func copyRefusal(to, from *grant.Bill) {
	to.Outcome, to.RetryAfter, to.RetryIn, to.Shadowed, to.HadRoom = from.Outcome, from.RetryAfter, 0, false, false
	to.Lines = append(to.Lines[:0], from.Lines...)
}
