package main

import (
	"cmp"
	"fmt"
	"slices"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file adds limits that settle to the random histories. Only the gate's proxy settles their calls, and it gives no cost.
// So every call costs its estimate, and the other checks hold as they are.

// reconcileHolds keeps holds short enough for a history to see them end.
func reconcileHolds(l *v1.Limit) {
	if l.Open {
		l.WindowSeconds, l.CalendarMonth, l.Forever, l.Burst, l.Cost, l.WaitMs, l.Scope = 0, false, false, 0, 0, 0, "region"
		l.CostFromCall, l.CostFromAnswer, l.Meter, l.FreeOn, l.Notify = false, false, "", nil, nil
	}
	if l.HoldSeconds = cmp.Or(l.HoldSeconds, 2); !l.Open && !l.CostFromAnswer && l.FreeOn == nil {
		l.HoldSeconds = 0
	}
}

// mayBeHeld reports whether some of a book's units may still have been held as a call was decided.
func (b *book) mayBeHeld(e entry) bool {
	var hold int64
	for _, t := range b.termsBetween(0, e.Got) {
		hold = max(hold, t.HoldSeconds*second)
	}
	return hold > 0 && slices.ContainsFunc(b.calls, func(other entry) bool {
		return other.Status != 429 && other.Sent <= e.Got && other.Got+hold+second >= e.Sent
	})
}

// judgeOpenCalls holds one subject's calls in one region to their limit, both ways.
func (c *checker) judgeOpenCalls(b *book) {
	for _, e := range b.calls {
		var surely, perhaps int64
		limit := e.terms.Limit
		for _, other := range b.allowed {
			isOpen := other.Who != byProxy && other.Got <= e.Sent && e.Got < other.Sent+other.terms.HoldSeconds*second-2*edge
			if isOpen && !other.terms.Shadow && other.terms.namedIn(other.Event) {
				surely++
			}
		}
		for _, other := range slices.Concat(b.allowed, b.unsure) {
			if other.Sent <= e.Got && e.Sent < other.Got+longestHold+second {
				perhaps++
			}
		}
		switch isEnforced := !e.terms.Shadow && e.terms.namedIn(e.Event); {
		case isEnforced && e.Status == 200:
			c.test("a region never has more calls open than their limit", surely < limit, float64(surely+1-limit), b.story(e), e.Event)
		case isEnforced && e.Reason == "too_many_open" && len(c.lossesOf(b, e, 0, e.Got)) == 0:
			c.test("too_many_open comes only when every place may be taken", perhaps >= limit, float64(limit-perhaps), fmt.Sprint("at most ", perhaps, b.story(e)), e.Event)
		}
	}
}

// longestHold is the longest that is drawn.
const longestHold = 4 * second
