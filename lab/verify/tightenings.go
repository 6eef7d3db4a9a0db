package verify

import (
	"fmt"
	"slices"
	"time"
)

// This file judges each allow by the limit that held for it, where checkWindow goes by the highest that its window ever had.
// The two differ once a limit is lowered, or a shadow is enforced.

// loweringGrace is how long after its acknowledgement a lowered limit must hold in a window that was open.
const loweringGrace = int64(5 * time.Second)

// earlier is what a window knows of the allows that were sent before the one being judged.
type earlier struct {
	inShadow     int64  // the units that a shadow allowed within the window
	newestShadow uint64 // the highest version of those allows
	inFlight     []allow
}

// checkAllow is given a counter's demands in order of sending, each before it is spent.
func (v *verifier) checkAllow(d *demand) {
	if d.status != 200 {
		return
	}
	for _, c := range d.shadows { // it names no window, so only the clocks can tell which it was
		if first, last := c.starts(d, v.slack); first == last && d.answered < v.skewed {
			w := c.windowAt(first)
			w.inShadow, w.newestShadow = w.inShadow+c.cost, max(w.newestShadow, d.version)
			w.fly(v, d, c)
		}
	}
	for _, c := range d.charges {
		if c.mayTighten() {
			w := c.windowAt(c.named)
			v.checkFit(d, c, w)
			w.fly(v, d, c)
		}
	}
}

// mayTighten reports whether a ledger is one of a tenant's windows, with more than one definition, or a balance.
func (l *ledger) mayTighten() bool {
	return (l.redefined || l.seconds == forever) && l.refillSeconds == 0 && l.per == ""
}

func (w *window) fly(v *verifier, d *demand, c charge) {
	for len(w.inFlight) > 0 && w.inFlight[0].answered+v.skew < d.sent {
		w.inFlight = w.inFlight[1:]
	}
	w.inFlight = append(w.inFlight, allow{d.sent, d.answered, c.cost})
}

// checkFit checks that an allow fits its limit together with those that were answered before it was sent.
func (v *verifier) checkFit(d *demand, c charge, w *window) {
	spent := w.named + c.cost
	if w.newestShadow <= d.version { // or else the limit has become a shadow since, which the gate need not know yet
		spent += w.inShadow
	}
	if spent <= c.units {
		return
	}
	units := c.units
	for _, def := range v.definitions(c.of.owner, c.of, c.ledger, d.sent-loweringGrace+grace, d.answered) {
		if !def.value.Shadow {
			units = max(units, def.value.units)
		}
	}
	if spent <= units {
		return
	}
	w.inFlight = slices.DeleteFunc(w.inFlight, func(a allow) bool { return a.answered+v.skew < d.sent })
	for _, a := range w.inFlight {
		spent -= a.cost
	}
	if inShadow := w.inShadow; spent > units {
		v.broke(Bounded, "A call was allowed above the limit that then held.", func() []string {
			return []string{
				fmt.Sprintf("tenant %s, limit %q, the %d s from %s", c.of.owner.id, c.Name, c.seconds, clock(w.start*1e9)),
				fmt.Sprintf("a call sent at %s was allowed at version %d, when the limit was at most %d", clock(d.sent), d.version, units),
				fmt.Sprintf("with it at least %d units were spent, and a shadow had allowed %d", spent, inShadow),
			}
		})
	}
}
