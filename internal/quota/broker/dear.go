package broker

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A dear call costs more than its account's usual one, and a part of its units is of no use to it. So regions must not each keep
// a part: they all put their needs in one order (tuning.Need). Nothing in this file bears on the bound.

// dearKeptFor is how long a region keeps the units that it has gathered for a dear call, unless another asks for them. Its client may be backing off.
const dearKeptFor = 5 * time.Minute

// A refusal is the cheapest call that a region has lately refused.
type refusal struct {
	cost int64 // zero if there is none
	at   time.Duration
}

// noteRefused is called when the region lacks the units for a call.
func (d *demand) noteRefused(cost int64, now time.Duration) {
	const retriedWithin = 1500 * time.Millisecond
	if r := d.cheapest; r.cost == 0 || cost <= r.cost || now-r.at > retriedWithin {
		d.cheapest = refusal{cost, now}
	}
}

// noteAnswered is called when a call has been granted its units, or can never have them. usual is the account's cost.
func (d *demand) noteAnswered(cost, usual int64) {
	if d.lastCost = cost; cost != d.cheapest.cost {
		return
	}
	if d.cheapest = (refusal{}); cost > usual {
		d.unmet, d.refused = 0, 0 // its retries were all one call
	}
}

// keptForRetry returns how much of what the region holds is for a dear call that it has refused.
func (d *demand) keptForRetry(v view, now time.Duration) int64 {
	if r := d.cheapest; r.cost > v.Cost && r.cost <= v.Held && now-r.at < dearKeptFor {
		return r.cost
	}
	return 0
}

// mostLeft returns the most that any call can yet get of a window. All that it counts as spent has been.
func (b *Broker) mostLeft(a *long.Account, w account.Window, v view) int64 {
	return v.Left + v.promised - b.long.Abandoned(a, w) + b.long.Regainable(a, w)
}

// stateAgainst returns how the region stands, as that counts against another's request.
func (b *Broker) stateAgainst(asker int, a *long.Account, w account.Window, ws *windowState, v view) tuning.ShareState {
	request, state := a.Share(w, asker), v.ShareState
	state.Held += v.spare - v.free // it may give more than it may use
	state.Others = max(v.Others-max(b.long.Divide(a, w).Shares[asker]-request.Spent, 0), 0)
	own := tuning.Need{Least: a.Cost, Region: b.region}
	if v.Backlog > 0 && !b.long.Deal.BeforeFormat10() { // until then the log names no region's need
		own.Least = max(ws.cheapest.cost, a.Cost)
	}
	theirs := tuning.Need{Least: a.Least(w, asker), Region: asker}
	if request.Urgent && own.YieldsTo(theirs, v.Held) {
		state.Backlog, state.Recent = 0, 0
	} else if ws.lastCost > max(v.Held/2, a.Cost) { // what it would keep for further calls could pay for none
		state.Recent = 0
	} else if hasCheapCalls := own.Least < theirs.Least && v.Recent < theirs.Least/8; hasCheapCalls {
		state.Backlog += v.Recent
	}
	if request.ForHeld || theirs.Least > a.Cost {
		state.Others = 0 // there is no time to learn that the others have spent theirs; what is not needed stays in the reserve
	}
	return state
}
