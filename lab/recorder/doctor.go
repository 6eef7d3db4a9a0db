package main

import (
	"flag"
	"fmt"
	"maps"
	"slices"
)

// doctored checks the checker, and so is off in a run. Turn it on after a change to a judge: it takes about fifteen times
// as long as a verdict. See journal/audits/audit-11.md.
var doctored = flag.Bool("doctored", false, "falsify the record in many ways, and list the checks that none of them breaks")

// A doctoring makes an answer wrong in one way.
var doctorings = []func(*Event){
	func(e *Event) { e.Status, e.Reason = 200, "" },
	func(e *Event) { e.Status, e.Reason = 429, "limit_reached" },
	func(e *Event) {
		e.Status, e.Reason = 503, oneFor(e, "stale", "version_ahead", "session_ahead", "quota_unavailable")
	},
	func(e *Event) {
		e.Status, e.Reason = oneFor(e, 400, 401, 403, 500), oneFor(e, "session_invalid", "version_lost", "rule")
	},
	func(e *Event) { e.Status = oneFor(e, 0, 201, 204) },
	func(e *Event) { e.Version /= 2 },
	func(e *Event) { e.Version += min(e.Version, 1) },
	func(e *Event) { e.Got += 20 * second },
	func(e *Event) { e.Window, e.Limit, e.Left, e.RetryAfter = e.Window/2, 2*e.Limit+1, 0, 0 },
	func(e *Event) { e.Cost, e.Expires = 100*e.Cost, 2*e.Expires },
	func(e *Event) { e.Failed, e.Flaw, e.Text = true, "false", e.Text+"false" },
	func(e *Event) { e.GotTenant, e.GotSession, e.Echo, e.Reason = "", "false", "false", e.Reason+"false" },
	func(e *Event) { e.Values, e.Bill = nil, nil },
	func(e *Event) {
		e.Bill = maps.Clone(e.Bill)
		for cell := range e.Bill {
			e.Bill[cell] *= 2
		}
	},
}

// oneFor chooses by an event's microsecond, so that a record is falsified in the same way each time.
func oneFor[T any](e *Event, choices ...T) T { return choices[e.Got%int64(len(choices))] }

// These kinds of event say what the run did, and not what it was told.
var setUp = []string{"run", "fault", "round", "proxy", "client", "finished", "lingering", "calm", "far"}

// blindChecks returns the checks that fail no more often in any falsified copy of a record than in the record, and how many it has in all.
func blindChecks(record []*Event) (names []string, all int) {
	blind := examine(record).tallies
	all = len(blind)
	try := func(lies []*Event) {
		defer func() {
			if cause := recover(); cause != nil {
				fmt.Println("a judge could not read one false record:", cause)
			}
		}()
		for name, t := range examine(lies).tallies {
			if honest := blind[name]; honest != nil && len(t.bad) > len(honest.bad) {
				delete(blind, name)
			}
		}
	}
	for _, doctor := range doctorings {
		copies := make([]*Event, len(record))
		for i, e := range record {
			if copies[i] = new(*e); e.Sent%3 == 0 && !slices.Contains(setUp, e.Kind) || e.Kind == "expect" {
				doctor(copies[i])
			}
		}
		try(copies)
	}
	try(slices.Concat(record, where(record, func(e *Event) bool { return !slices.Contains(setUp, e.Kind) }))) // everything happened twice
	return slices.Sorted(maps.Keys(blind)), all
}

func listBlindChecks(record []*Event) {
	blind, all := blindChecks(record)
	fmt.Printf("%d of %d checks were shown to fail. These were not:\n", all-len(blind), all)
	for _, name := range blind {
		fmt.Println("   ", name)
	}
}
