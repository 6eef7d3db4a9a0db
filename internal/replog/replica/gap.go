package replica

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// An entry keeps its time however late it is committed, and the first entries after an outage have the time from before it.
// Accounts are born and retired by that time, and so a gate should not be far beyond it.
// After a gap in its proofs, a keeper lets gates go no further than longestLag beyond the log's time, until the log has caught up.
//
// All this only lowers the horizon in a proof. Voters' answers and seals are the same without it.
const (
	longestLag = 4 * time.Minute
	// shortestGap is longer than a lease, so the gates that rely on this keeper have stopped anyway.
	shortestGap = 2 * lease.Lead

	dateEvery = time.Second
	maxDates  = 512
)

// gap is what a keeper remembers of one era, to tell how far its proofs may go.
type gap struct {
	era     uint32
	highest clock.UnixMillis // of the horizons that voters' answers have supported
	open    bool             // highest has leapt, and the log's time has not come near it since
	dates   []date           // of some of the latest entries that are applied, oldest first
}

// A date is the log's time at an entry. No later entry of its era has an earlier one.
type date struct {
	index uint64
	time  clock.UnixMillis
}

// noteDate is called whenever the applied position has changed.
func (r *Replica) noteDate() {
	g, now := &r.gap, date{r.applied.GetIndex(), r.applied.GetTime()}
	if n, era := len(g.dates), r.applied.GetTimekeeping().GetEra(); n == 0 || era != g.era {
		*g = gap{era: era, dates: []date{now}}
	} else if now.time-g.dates[n-1].time >= dateEvery.Milliseconds() {
		g.dates = append(g.dates[max(n+1-maxDates, 0):], now)
	}
}

// timeAt returns a time that no entry of this era after an index is earlier than. It may be zero.
func (g *gap) timeAt(index uint64) clock.UnixMillis {
	for _, d := range slices.Backward(g.dates) {
		if d.index <= index {
			return d.time
		}
	}
	return 0
}

// considerGap looks at the highest horizon that voters' answers support. It is called at each tick, and before each proof.
func (r *Replica) considerGap() {
	g := &r.gap
	horizon := r.rounds.Horizon(r.applied.voters(), r.applied.GetIndex(), g.era)
	leapt := horizon > g.highest+shortestGap.Milliseconds()
	g.highest = max(g.highest, horizon)
	g.open = (g.open || leapt) && g.highest > g.timeAt(r.Confirmed())+longestLead.Milliseconds()
}

// horizonAt returns the horizon for a gate that has the entries up to an index.
func (r *Replica) horizonAt(index uint64) clock.UnixMillis {
	horizon := r.rounds.Horizon(r.applied.voters(), index, r.applied.GetTimekeeping().GetEra())
	if r.considerGap(); r.gap.open {
		return min(horizon, r.gap.timeAt(index)+longestLag.Milliseconds())
	}
	return horizon
}
