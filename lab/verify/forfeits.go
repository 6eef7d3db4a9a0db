package verify

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// This file bounds what crashes can have taken from a window, so that a kill excuses a limit_reached only if the loss fits it.
// The bounds are those of "When something fails" in docs/limits.md, as far as a record of calls can show them.

const (
	// seatsPercent is the most that killed gates hold of a long limit, apart from what a tenant's recent calls have earned them.
	// A balance is allowed no such loss.
	seatsPercent = 3
	// earnedFor is well over the time for which a call makes its gate keep units in hand.
	earnedFor = int64(30 * time.Second)
)

// exposure is where a ledger's calls have gone.
type exposure struct {
	firstCalls []firstCall
	// nearKills is the cost of the calls that went to a gate in or just before a spell in which it was killed, by that spell's place.
	nearKills map[int]int64
}

type firstCall struct {
	region string
	sent   int64
}

func (e *exposure) calledIn(region string, by int64) bool {
	return slices.ContainsFunc(e.firstCalls, func(c firstCall) bool { return c.region == region && c.sent <= by })
}

// expose counts a call, whatever its answer.
func (c charge) expose(v *verifier, d *demand) {
	if len(v.spells) == 0 || c.refillSeconds > 0 {
		return
	}
	g := v.gates[d.gate]
	if !c.calledIn(g.region, never) {
		c.firstCalls = append(c.firstCalls, firstCall{g.region, d.sent})
	}
	for i, s := range v.spells {
		if c.seconds >= longFrom && v.touches(s, d.sent, d.sent+earnedFor) && g.faultsIn(s, never).kills > 0 {
			if c.nearKills == nil {
				c.nearKills = map[int]int64{}
			}
			c.nearKills[i] += c.cost
		}
	}
}

// gateFaults is what befell one gate and its region's keepers in a spell.
type gateFaults struct {
	kills         int64 // of the gate
	harmed        bool  // the gate suffered any fault
	keeperCrashed bool
	keeperHarmed  bool // a keeper suffered any fault, so that the bank may have had no backup left
}

func (g *gate) faultsIn(s spell, until int64) (f gateFaults) {
	for _, o := range g.outages {
		if isFront(g.name) || isFront(o.target) || o.from < s.from || o.from > min(s.to, until) {
			continue
		}
		crash, onKeeper := o.verb == "kill" || o.verb == "wipe" || o.verb == "restore", !isGate(o.target)
		if givenUp := slices.ContainsFunc(g.outages, func(other outage) bool { return other.forfeitsAt(o) }); givenUp || o.mine && o.verb == "kill" {
			f.kills++
		}
		f.harmed = f.harmed || o.mine
		f.keeperCrashed = f.keeperCrashed || crash && onKeeper
		f.keeperHarmed = f.keeperHarmed || onKeeper
	}
	return f
}

// isGate reports whether a fault's target is one gate, and not a keeper or a whole region. The lab names gates so.
func isGate(target string) bool { return strings.Contains(target, "/gate") }

// isFront reports whether a node holds no quota, so that its death can lose none.
func isFront(name string) bool { return strings.Contains(name, "/front") }

func byUnits(a, b write[*limit]) int { return cmp.Compare(a.value.units, b.value.units) }

// mostForfeited returns the most that crashes can have taken from a window by some time. terms are those that it may have had.
func (v *verifier) mostForfeited(w suspectWindow, terms []write[*limit], until int64) (units int64) {
	highest, isLong := slices.MaxFunc(terms, byUnits).value.units, w.seconds >= longFrom
	var sharesLost, seats int64
	regions, harmed := map[string]bool{}, map[string]bool{}
	for i, s := range v.spells {
		if !v.touches(s, w.start*1e9, until) {
			continue
		}
		if s.closed <= until+v.skew {
			return highest
		}
		lostIn := map[string]int64{} // how often each region may have lost its share
		for _, g := range v.gates {
			f := g.faultsIn(s, until+v.skew)
			regions[g.region], harmed[g.region] = true, harmed[g.region] || f.harmed
			switch withKeeper := f.kills > 0 && f.keeperHarmed || f.harmed && f.keeperCrashed; {
			case isLong && withKeeper || !isLong && f.kills > 0:
				lostIn[g.region] += max(f.kills, 1) // the region may have been sent more after each
			case f.kills > 0 && !w.Forever:
				seats = highest * seatsPercent / 100
			}
		}
		for region, times := range lostIn {
			if v.setup.Used || w.calledIn(region, until+v.skew) { // a burst can have drawn all of the window there
				return highest
			}
			sharesLost += times
		}
		units += w.nearKills[i]
	}
	// A region with no calls has at most an even share, among itself and the regions that were surely there when the window was dealt.
	sharers := int64(1)
	for region := range regions {
		if !harmed[region] {
			sharers++
		}
	}
	return min(units+seats+sharesLost*(highest/min(sharers, max(int64(len(regions)), 1))+w.cost), highest)
}
