package sim

import "time"

// An agenda holds what is yet to happen in virtual time. Events of the same time happen in the order in which they were added.
type agenda struct {
	events []event // a binary heap; container/heap would allocate twice for each event
	added  uint64
}

// add puts an event on the agenda.
func (a *agenda) add(at time.Duration, do func()) {
	a.added++
	a.events = append(a.events, event{})
	a.fill(len(a.events)-1, event{at, a.added, do})
}

// next takes the earliest event off the agenda. The caller sets its clock, and then calls do.
func (a *agenda) next() (at time.Duration, do func()) {
	first, last, hole := a.events[0], len(a.events)-1, 0
	for child := 1; child < last; child = 2*hole + 1 {
		if child+1 < last && a.events[child+1].before(a.events[child]) {
			child++
		}
		a.events[hole], hole = a.events[child], child
	}
	a.fill(hole, a.events[last])
	a.events = a.events[:last]
	return first.at, first.do
}

// fill puts an event in a hole at the bottom of the heap, or as far above that as it belongs.
func (a *agenda) fill(hole int, e event) {
	for hole > 0 && e.before(a.events[(hole-1)/2]) {
		a.events[hole], hole = a.events[(hole-1)/2], (hole-1)/2
	}
	a.events[hole] = e
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}
