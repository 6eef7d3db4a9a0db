package ledger

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A Deal is the part of the ledger that all accounts share: the epoch, and the rosters of gates.
// With an Account, it says how each of that account's windows opens. A Deal never changes; an
// update makes a new one, so any goroutine may read it.
//
// Every gate derives its own opening, and no message says what it is. That is safe because of three rules.
//
//  1. A window is dealt by the roster and the weights in force at one time, Account.DealtAt.
//  2. A gate derives a window only if that time is within its horizon. Any change that the gate has
//     not heard of comes into force after that horizon (see Change).
//  3. A higher limit never gives anybody less. So if gates know different limits, their openings
//     add up to no more than the highest of those.
type Deal struct {
	// Epoch changes when the cluster is restored or its time is put back. Units do not outlive it.
	Epoch uint64

	format    uint32    // the cluster's (format.go)
	closed    []int64   // the first and last time of each span that an earlier epoch may have used
	rosters   []*Roster // by number, which is also the order of their times
	hasOwners bool      // some region of some roster is owned

	arrears, unpaid []*nodev1.ArrearsRow // by incarnation: all of them, and those that are not paid (arrears.go)

	// These are for LostGateSince and GateStoppedSince, and are worked out when first needed.
	lostUntil, stoppedUntil func() account.Time

	// reopenedAfter is zero until an operator reopens every limit. Closed windows that start after it are then granted a second time.
	reopenedAfter account.Time
}

// closedMargin is how far past the log's time an earlier epoch may have opened windows.
const closedMargin = account.Lead + 3*time.Second

// Update returns the deal that follows an update.
func (d *Deal) Update(u *nodev1.LedgerUpdate) *Deal {
	if u.Epoch == nil && len(u.Rosters)+len(u.DroppedRosters)+len(u.Long.GetArrears()) == 0 && u.Long.GetFormat() == 0 && u.ReopenedAfter == 0 {
		return d
	}
	next := &Deal{Epoch: d.Epoch, closed: d.closed, reopenedAfter: d.reopenedAfter, rosters: slices.Clone(d.rosters), arrears: d.arrears}
	if u.Epoch != nil {
		next = &Deal{Epoch: u.Epoch.Epoch, closed: u.Epoch.Closed, reopenedAfter: account.Time(u.Epoch.ReopenedAfter)}
	}
	next.format = cmp.Or(u.Long.GetFormat(), d.format)
	next.reopenedAfter = max(next.reopenedAfter, account.Time(u.ReopenedAfter))
	next.rosters = slices.DeleteFunc(next.rosters, func(r *Roster) bool { return slices.Contains(u.DroppedRosters, r.Number) })
	for _, row := range u.Rosters {
		if i, found := next.find(row.Number); found {
			next.rosters[i] = rosterOf(row)
		} else {
			next.rosters = slices.Insert(next.rosters, i, rosterOf(row))
		}
	}
	next.arrears = withArrears(next.arrears, u.Long.GetArrears())
	next.unpaid = slices.DeleteFunc(slices.Clone(next.arrears), (*nodev1.ArrearsRow).GetPaid)
	next.hasOwners = slices.ContainsFunc(next.rosters, func(r *Roster) bool { return slices.Contains(r.owned[:], true) })
	next.lostUntil = next.lastListing(func(g *Gate) bool { return next.Latest().Find(g.Incarnation) == nil })
	next.stoppedUntil = next.lastListing(func(g *Gate) bool { return next.Latest().HasStopped(g.Incarnation) })
	return next
}

// LostGateSince reports whether a gate that may have been dealt units since some time is not in the latest roster.
func (d *Deal) LostGateSince(t account.Time) bool { return len(d.rosters) > 0 && d.lostUntil() > t }

// GateStoppedSince is LostGateSince, for a gate that has handed over.
func (d *Deal) GateStoppedSince(t account.Time) bool {
	return len(d.rosters) > 0 && d.stoppedUntil() > t
}

// lastListing returns a function that finds until when any roster lists a gate of some kind, or zero.
func (d *Deal) lastListing(match func(*Gate) bool) func() account.Time {
	return sync.OnceValue(func() account.Time {
		for _, r := range slices.Backward(d.rosters) {
			if slices.ContainsFunc(r.Gates, match) {
				return cmp.Or(r.Until, math.MaxInt64)
			}
		}
		return 0
	})
}

// HasOwners reports whether any roster has an owned region.
func (d *Deal) HasOwners() bool { return d.hasOwners }

// Latest returns the newest roster, which may not be in force yet. It says who is up now.
func (d *Deal) Latest() *Roster {
	if len(d.rosters) == 0 {
		return new(Roster)
	}
	return d.rosters[len(d.rosters)-1]
}

// Rosters returns all that have not been dropped, oldest first. The caller must not change the list.
func (d *Deal) Rosters() []*Roster { return d.rosters }

// Gate finds a gate by its number, in the latest rosters. One that has just left may still have units on their way to it.
func (d *Deal) Gate(number uint32) *Gate {
	const recent = 8
	for _, r := range slices.Backward(d.rosters[max(0, len(d.rosters)-recent):]) {
		if g := r.byNumber[number]; g != nil {
			return g
		}
	}
	return nil
}

// Known finds a gate by its incarnation, in the latest roster that lists it.
func (d *Deal) Known(incarnation uint64) *Gate {
	for _, r := range slices.Backward(d.rosters) {
		if g := r.Find(incarnation); g != nil {
			return g
		}
	}
	return nil
}

// IsDisplaced reports whether the index of a gate's region has gone to another region. No roster will list that incarnation again (heardGates).
func (d *Deal) IsDisplaced(incarnation uint64) bool {
	own := d.Known(incarnation)
	if own == nil {
		return false
	}
	for _, r := range slices.Backward(d.rosters) {
		if gates := r.Regions[own.Region]; len(gates) > 0 {
			return long.RegionName(gates[0].Name) != long.RegionName(own.Name)
		}
	}
	return false
}

// Closed reports whether an earlier epoch may have used a window. Nobody knows what it spent, so nothing is dealt.
func (d *Deal) Closed(w account.Window) bool { return d.UsedEarlier(w) && !d.isReopened(w) }

// GrantedAgain reports whether a window would be closed, had an operator not granted it its whole limit a second time.
func (d *Deal) GrantedAgain(w account.Window) bool { return d.isReopened(w) && d.UsedEarlier(w) }

// Reopened reports whether an operator has reopened every limit in this epoch.
func (d *Deal) Reopened() bool { return d.reopenedAfter != 0 }

// ReopenedAt returns the log's time at that reopening, or zero.
func (d *Deal) ReopenedAt() account.Time { return max(d.reopenedAfter.Add(-closedMargin), 0) }

func (d *Deal) isReopened(w account.Window) bool { return d.Reopened() && w.Start > d.reopenedAfter }

// NextClosed returns the first span of time that ends after now and whose windows are closed. It fails if there is none.
func (d *Deal) NextClosed(now account.Time) (from, until account.Time, ok bool) {
	for span := range slices.Chunk(d.closed, 2) {
		if !d.Reopened() && span[0] != 0 && account.Time(span[len(span)-1]) > now {
			return account.Time(span[0]), account.Time(span[len(span)-1]), true
		}
	}
	return 0, 0, false
}

// FollowsAnEpoch reports whether an earlier epoch may have used any window.
func (d *Deal) FollowsAnEpoch() bool { return len(d.closed) > 0 }

// UsedEarlier reports whether an earlier epoch may have used a window, whether or not it has been reopened.
func (d *Deal) UsedEarlier(w account.Window) bool {
	for span := range slices.Chunk(d.closed, 2) {
		if len(span) == 2 && account.Time(span[0]) < w.End.Add(closedMargin) && w.Start.Add(-closedMargin) <= account.Time(span[1]) {
			return true
		}
	}
	return false
}

// ClosedUntil returns the end of the closed time that includes t, or else of the last before it, or zero.
func (d *Deal) ClosedUntil(t account.Time) (until account.Time) {
	for span := range slices.Chunk(d.closed, 2) {
		if len(span) == 2 && account.Time(span[0]) <= t.Add(closedMargin) {
			until = max(until, account.Time(span[1]).Add(closedMargin))
		}
	}
	if d.Reopened() {
		return min(until, d.reopenedAfter)
	}
	return until
}

// StableFrom returns a time from which every window is dealt by the latest roster.
func (d *Deal) StableFrom() account.Time {
	if latest := d.Latest(); latest.Sealed() {
		return latest.From
	}
	return math.MaxInt64
}

// UnlistedFrom returns a time from which no roster that has been announced lists a gate. It is the end of time if it knows of none.
func (d *Deal) UnlistedFrom(incarnation uint64) account.Time {
	from, next := account.Time(math.MaxInt64), d.Latest().Number
	for _, r := range slices.Backward(d.rosters) {
		if r.Find(incarnation) != nil || r.Number != next { // one that has been dropped may have listed it
			break
		}
		if next--; r.Sealed() {
			from = r.From
		}
	}
	return from
}

// RostersAt returns the roster in force at t. While a change is not sealed, it returns all that may turn out to be.
func (d *Deal) RostersAt(t account.Time) []*Roster {
	end := len(d.rosters)
	for end > 0 && d.rosters[end-1].From > t {
		end--
	}
	for first := end - 1; first >= 0; first-- {
		r := d.rosters[first]
		if !r.Sealed() || r.From > t { // a seal can move a roster past the unsealed one that follows it
			continue
		}
		if r.Until != 0 && r.Until <= t {
			break // the roster of that time has been dropped
		}
		return d.rosters[first:end]
	}
	return nil
}

// candidates returns the rosters and the standings that may deal a window, or none if it is not dealt at all.
func (d *Deal) candidates(a *account.Account, w account.Window) ([]*Roster, []account.Standing) {
	rosters, standings := d.RostersAt(a.DealtAt(w)), a.StandingsAt(a.DealtAt(w))
	if d.Closed(w) || a.Predates(w) || w.End < a.PinnedEnd() || len(rosters) == 0 || len(standings) == 0 {
		return nil, nil
	}
	return rosters, standings
}

// Opening returns the units with which a gate opens a window. While a change is not sealed, the
// opening is not final, and is the least that the gate may turn out to have.
func (d *Deal) Opening(a *account.Account, w account.Window, incarnation uint64) (units int64, final bool) {
	rosters, standings := d.candidates(a, w)
	if len(rosters) == 0 {
		return 0, true
	}
	a = a.Dealing(w)
	if len(rosters) == 1 && rosters[0].Find(incarnation) == nil {
		if g := d.Known(incarnation); g != nil {
			reserveKnown := len(standings) == 1 || !a.MayBeWhole()
			return d.newcomersPart(a, w, rosters[0], g), g.Number > rosters[0].LastGate && rosters[0].Until != 0 && reserveKnown
		}
	}
	units, final = math.MaxInt64, len(rosters) == 1 && len(standings) == 1
	for _, r := range rosters {
		g := r.Find(incarnation)
		if g == nil {
			return 0, false // the first gate to join a cluster is dealt in at once
		}
		for _, s := range standings {
			units = min(units, r.Part(a, s, g, r.Shares(a, s)[g.Region]))
		}
	}
	return units, final
}

// Expected returns the roster by which a window will most likely be dealt, and each region's share.
// It is for guessing what other gates have. The roster is never nil.
func (d *Deal) Expected(a *account.Account, w account.Window) (*Roster, [account.MaxRegions]int64) {
	rosters, standings := d.candidates(a, w)
	if len(rosters) == 0 {
		return new(Roster), [account.MaxRegions]int64{}
	}
	r := rosters[len(rosters)-1]
	return r, r.Shares(a.Dealing(w), standings[len(standings)-1])
}

func (d *Deal) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(d.rosters, number, func(r *Roster, number uint64) int { return int(int64(r.Number - number)) })
}
