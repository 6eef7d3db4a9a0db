package main

import "time"

// An agenda is virtual time. Events that are due together happen in the order in which they were added.
type agenda struct {
	now    time.Duration // since the world began
	events []event       // a heap
	added  uint64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

func (a *agenda) at(t time.Duration, do func()) {
	a.added++
	a.events = append(a.events, event{max(t, a.now), a.added, do})
	h := a.events
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) after(d time.Duration, do func()) { a.at(a.now+d, do) }

func (a *agenda) every(d time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		a.after(d, again)
	}
	a.after(d, again)
}

func (a *agenda) runUntil(t time.Duration) {
	for len(a.events) > 0 && a.events[0].at <= t {
		e := a.pop()
		a.now = e.at
		e.do()
	}
	a.now = max(a.now, t)
}

func (a *agenda) runFor(d time.Duration) { a.runUntil(a.now + d) }

func (a *agenda) pop() event {
	h, last := a.events, len(a.events)-1
	first := h[0]
	h[0], h[last] = h[last], event{}
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	a.events = h[:last]
	return first
}
