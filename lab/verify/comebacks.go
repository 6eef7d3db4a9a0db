package verify

import "slices"

// A comeback is the return of a region that was retired while it was out. Its units were forfeited, which may have made a window
// spent, and now its gates hand them over. That opens the window again, as a raise would.
type comeback struct {
	givenUp int64 // when it was retired
	began   int64 // when its repair did
	known   int64 // when every gate must have heard of the hand-over
}

func findComebacks(gates []*gate) (all []comeback) {
	for _, g := range gates {
		for _, retirement := range g.outages {
			for _, o := range g.outages {
				if !o.forfeitsAt(retirement) || o.repair.Began == never {
					continue
				}
				if c := (comeback{retirement.from, o.repair.Began, o.repair.Done + afterRepair}); !slices.Contains(all, c) {
					all = append(all, c)
				}
			}
		}
	}
	return all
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

// comebackExplains reports whether a refusal came while a region's units were forfeited, and nothing was allowed from then until it returned.
func (v *verifier) comebackExplains(w *window, refused int64) bool {
	for i, lastSent := range w.lastSentBefore {
		if c := v.comebacks[i]; c.givenUp <= refused+v.skew && refused <= c.known && lastSent <= refused+v.skew {
			return true
		}
	}
	return false
}
