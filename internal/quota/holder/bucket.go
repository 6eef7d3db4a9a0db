package holder

import (
	"bytes"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// Other gates and regions carry units of a token bucket over, so they have more than their openings. This file guesses how many, so that
// a holder asks those that have units. It has no bearing on the bound.

// A carryGuess estimates a later window of a bucket from the holder's newest view of it.
type carryGuess struct {
	terms   *account.Account
	place   int     // of that view
	seconds float64 // from its window to the later one; zero if there is no such view
}

func (s *shareView) guessCarry(w account.Window) carryGuess {
	g := carryGuess{terms: s.terms}
	if s.terms.Bucket.Burst == 0 {
		return g
	}
	for place, end := range s.ends {
		if seconds := w.End.Sub(end).Seconds(); end != 0 && seconds > 0 && (g.seconds == 0 || seconds < g.seconds) {
			g.place, g.seconds = place, seconds
		}
	}
	return g
}

// has returns what a gate or a region is likely to begin the window with. had is what the newest view gives it.
func (g carryGuess) has(opening, had int64, demand tuning.Demand) int64 {
	if g.terms.Bucket.Burst == 0 {
		return opening
	}
	refill := float64(opening)
	full := float64(fullPart(g.terms, opening))
	if g.seconds == 0 {
		return int64(full)
	}
	gain := refill
	areLarge := demand.Whole > 0 || float64(demand.Size)*float64(g.terms.Cost) > float64(g.terms.Limit)
	if !g.terms.SlowBucket() && !areLarge { // a rate of so few calls is mostly noise
		gain -= float64(demand.Steady) * float64(g.terms.Cost)
	}
	return int64(max(min(float64(had)+gain*g.seconds, max(full, float64(had))), refill))
}

// pool leaves the other gates only what their calls need, since they have no room of their own. A gate reports only the first call
// that waits. So it is also sent as much as it has spent in this second, and a burst takes a few rounds however large it is.
func (s *shareView) pool(hands []tuning.Hand, place int) {
	spare := hands[self].Target - hands[self].Need
	for i := 1; i < len(hands); i++ {
		extra := max(hands[i].Target-hands[i].Need, 0)
		hands[i].Target, spare = hands[i].Target-extra, spare+extra
	}
	for i := 1; i < len(hands); i++ {
		if h := &hands[i]; !h.Absent && !h.Leaving {
			advance := max(min(s.gates[i].windows[place].spent-s.terms.Cost, spare/2), 0)
			if h.Need == 0 {
				advance = min(advance, max(h.Has, 0))
			}
			h.Target, spare = h.Target+advance, spare-advance
		}
	}
	hands[self].Target = hands[self].Need + spare
}

// watchBuckets has some of the buckets looked at as a new roster comes into force. It reports whether more are left.
func (h *Holder) watchBuckets(most int) (more bool) {
	for left := most * sweptForOne; left > 0 && h.watchFrom != 0; left-- {
		h.WatchSurplus(h.watchFrom)
		h.watchFrom = (h.watchFrom + 1) % max(h.table.Len(), 1)
	}
	return h.watchFrom != 0
}

// looksAhead reports whether it is worth moving the units of a window before it begins. What a gate has of a
// bucket's next window leaves out all that it will carry over, and a deep bucket can wait to see.
func looksAhead(terms *account.Account) bool {
	return terms.Bucket.Burst < 3*terms.Limit || terms.Bucket.Burst == 0
}

// Package tuning moves the units that a region will use before its window ends. A slow bucket has a call only every
// few windows, so that would be none until a call had been refused. A region tops up such a bucket after each call.

const (
	// lowCalls is how few calls a region has left of a slow bucket when it asks for more.
	lowCalls = 2
	// quietCalls is how many calls' refill must pass with no call in a region, before it gives away its last one.
	quietCalls = 4
	// askWithin is how long after its last call, in seconds, a region may ask.
	askWithin = 1
)

// topUp is trade for a slow bucket. It asks the regions that seem to have most to spare, until it expects to be full.
func (h *Holder) topUp(s *shareView, w account.Window, place int) {
	cost, demand := s.terms.Cost, h.regionDemand(s)
	has, spent := h.regionHolding(s, w, place)
	has += h.askedFor(s, place)
	_, shares := h.table.Deal().Expected(s.terms, w)
	full := max(fullPart(s.terms, shares[h.Me().Region]), cost)
	refused := int64(demand.Backlog) * cost
	if demand.Idle > askWithin || has >= max(min(full, lowCalls*cost), refused) {
		return
	}
	for range h.Regions() {
		best, most := 0, int64(0)
		for _, region := range h.Regions() {
			r := &s.regions[region]
			v := &r.windows[place]
			theirs := r.demand
			theirs.Idle += h.moment().Since(r.heardAt)
			if spare := spareFor(s.terms, v.has, theirs, has, demand); region != h.Me().Region && !h.awaitingReply(v) && spare > most {
				best, most = region, spare
			}
		}
		want := min(max(full, refused)-has, most)
		if want <= 0 || h.budget.Empty() {
			return
		}
		h.request(s, best, w, place, custody.Note{Has: has, Spent: spent, Want: want, Demand: demand})
		h.schedule(followUpTimer, s.terms.ID)
		has += want
	}
}

// spareFor returns what a region can spare of a slow bucket for another that asks.
func spareFor(terms *account.Account, has int64, demand tuning.Demand, askerHas int64, asker tuning.Demand) int64 {
	quiet := float64(demand.Idle) > quietCalls*float64(terms.Cost)/float64(terms.Limit)
	retrying := demand.Backlog > 0 && demand.Idle <= askWithin
	switch {
	case has < terms.Cost && (askerHas >= has || !retrying): // parts of a call are of use only together
		return has
	case askerHas < int64(asker.Backlog)*terms.Cost && !retrying, askerHas < terms.Cost && quiet:
		return has
	}
	return max(min(has-terms.Cost, has-askerHas), 0)
}

// fullPart returns what a gate or a region holds of a full bucket, given its part of the refill.
func fullPart(terms *account.Account, opening int64) int64 {
	return int64(float64(opening) * (float64(terms.Bucket.Burst)/float64(terms.Limit) - 1))
}

// askForFinerGrain has the log look at a bucket that is in use, if an edit of its plan has left it with too coarse a grain.
func (h *Holder) askForFinerGrain(terms *account.Account) {
	if s := terms.Latest(); terms.HasCoarseGrain() && s.Sealed() && !h.table.Deal().BeforeFormat10() {
		h.RequestStanding(&nodev1.StandingRequest{Account: terms.ID, Weights: bytes.Clone(s.Weights[:]), Bursts: uint32(s.Bursts)})
	}
}
