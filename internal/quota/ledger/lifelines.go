package ledger

import (
	"slices"
	"time"
)

// A gate that is taken for dead must never bring units back, or a window that was called spent would allow more calls. Silence does not
// show that, and nor does a closed port: a firewall may reject a gate that is alive, and one that has stopped may have left units on its disk.
// So the log hears of a death only from a keeper that has seen the gate's lifeline end (package link), or by a new gate of the same name.

// IncarnationOf returns the incarnation of the start that a gate's lifeline names. It is never zero.
func IncarnationOf(start uint64) uint64 { return start | 1 }

// endsOfName bounds what a stolen key can make a keeper remember.
const endsOfName = 16

// Lifelines is what one keeper remembers of the lifelines that it has seen end. It is no part of the log. The zero value is ready for use.
type Lifelines struct {
	ended map[string][]lifelineEnd // by the gate's name, oldest first
}

type lifelineEnd struct {
	incarnation uint64
	at          time.Duration
}

// Ended records that a gate's process has died. gate is the name in its certificate, and now is monotonic.
func (l *Lifelines) Ended(gate string, incarnation uint64, now time.Duration) {
	if l.ended == nil {
		l.ended = map[string][]lifelineEnd{}
	}
	ends := append(l.ended[gate], lifelineEnd{incarnation, now})
	l.ended[gate] = ends[max(len(ends)-endsOfName, 0):]
}

// Deaths returns the dead gates that the log still waits for. A gate leaves the roster only some time after its lifeline has ended.
func (l *Lifelines) Deaths(d *Deal, now time.Duration) (incarnations []uint64) {
	for gate, ends := range l.ended {
		if now-ends[len(ends)-1].at > longestAbsence {
			delete(l.ended, gate)
		}
	}
	for _, m := range d.Latest().departures {
		if m.fate == Silent && slices.ContainsFunc(l.ended[m.name], func(e lifelineEnd) bool { return e.incarnation == m.incarnation }) {
			incarnations = append(incarnations, m.incarnation)
		}
	}
	return incarnations
}
