package quotasim

import (
	"container/heap"
	"time"
)

// An Agenda holds what is yet to happen in virtual time. Events of the same time happen in the order in which they were added.
type Agenda struct {
	events events
	added  uint64
}

// Add puts an event on the agenda.
func (a *Agenda) Add(at time.Duration, do func()) {
	a.added++
	heap.Push(&a.events, event{at, a.added, do})
}

// Due reports whether any event is to happen by the given time.
func (a *Agenda) Due(by time.Duration) bool { return len(a.events) > 0 && a.events[0].at <= by }

// Next takes the earliest event off the agenda. The caller sets its clock, and then calls do.
func (a *Agenda) Next() (at time.Duration, do func()) {
	e := heap.Pop(&a.events).(event)
	return e.at, e.do
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// events is a heap.
type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
