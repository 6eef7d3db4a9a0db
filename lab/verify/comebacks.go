package verify

import "slices"

// A comeback is the return of a region that was retired while it was out. Its units were forfeited, which may have made a window
// spent, and now its gates hand them over. That opens the window again, as a raise by those units would.
type comeback struct {
	region    string
	givenUp   int64 // when its retirement began
	lastDealt int64 // the latest start of a window of which it can have units
	began     int64 // when its repair began
	known     int64 // when every gate must have heard of the hand-over
}

func findComebacks(gates []*gate) (all []comeback) {
	for _, g := range gates {
		for _, retirement := range g.outages {
			for _, o := range g.outages {
				if !o.forfeitsAt(retirement) || o.repair.Began == never || !g.keepsUnitsThrough(o) {
					continue
				}
				c := comeback{g.region, retirement.from, retirement.struck + afterRepair, o.repair.Began, o.repair.Done + afterRepair}
				if !slices.Contains(all, c) {
					all = append(all, c)
				}
			}
		}
	}
	return all
}

// keepsUnitsThrough reports whether the gate can have anything to hand over when an outage ends.
func (g *gate) keepsUnitsThrough(o outage) bool {
	return !isFront(g.name) && !slices.ContainsFunc(g.outages, func(other outage) bool {
		return other.mine && other.verb == "kill" && other.from <= o.repair.Began && o.from <= other.repair.Began
	})
}

// forfeitsAt reports whether the other outage is a retirement, at which this one kept the gate from handing over.
func (o outage) forfeitsAt(other outage) bool {
	return other.verb == "retire" && o.verb != "retire" && o.verb != "stop" && o.downs(other.from)
}

// noteBeforeComebacks is given a window's allows in order of sending.
func (v *verifier) noteBeforeComebacks(w *window, d *demand) {
	if w.lastSentBefore == nil {
		w.lastSentBefore = make([]int64, len(v.comebacks))
	}
	for i, c := range v.comebacks {
		if d.answered+v.skew < c.began {
			w.lastSentBefore[i] = d.sent
		}
	}
}

// comebackExplains reports whether regions can have brought back all that a window allowed after a refusal.
// A region counts if its units of that window were forfeited at the time, and nothing was allowed from then until it returned.
func (v *verifier) comebackExplains(w suspectWindow, later *window, refused int64) bool {
	var returned int64
	for i, lastSent := range later.lastSentBefore {
		c := v.comebacks[i]
		forfeited := w.start*1e9 <= c.lastDealt && c.givenUp <= refused+v.skew && refused <= c.known
		if forfeited && lastSent <= refused+v.skew {
			returned += v.mostHeld(w, c)
		}
	}
	return returned > 0 && later.named-w.spent <= returned
}

// mostHeld returns the most of a window that a region can bring back. It has an even share, unless calls drew more there.
func (v *verifier) mostHeld(w suspectWindow, c comeback) int64 {
	if v.setup.Used || w.calledIn(c.region, c.known) {
		return w.units
	}
	sharers := map[string]bool{c.region: true}
	for _, g := range v.gates {
		if !slices.ContainsFunc(g.outages, func(o outage) bool { return o.mine && o.from <= c.lastDealt }) {
			sharers[g.region] = true
		}
	}
	return w.units/int64(len(sharers)) + w.cost
}
