package main

import (
	"regexp"
	"slices"
	"strings"
)

// knownIssues matches the checks that a row of docs/known-issues.md breaks in most runs: a client with no token can see the
// version go back, and a killed gate takes its units with it.
// They are still counted and shown, and do not fail a run.
var knownIssues = regexp.MustCompile(`^(B2 with no header \((local|failover|roaming)\): (a client's version never goes back|a key that it saw revoked is never allowed again)` +
	`|B7 an unused bucket is still full after gates were killed` +
	`|B7 limit_reached is said only of a spent window, after a fault \()`)

// mostForfeited returns the most that kills can have taken from a window by some time, as mostForfeited of package verify does.
// Calls can draw all of a short window to one gate. A gate has only a seat of a long one, and what its recent calls have
// earned it, unless its region's keeper, the last backup, has failed too.
func (c *checker) mostForfeited(calls []*Event, limit, start, span, by int64) int64 {
	const longFrom, seatsPercent, earnedFor = 3600 * second, 3, 30 * second
	from := start - 10*second
	mayHaveEndedALine := func(f *Event) bool {
		lostAGate := func(kill *Event) bool {
			tookGates := kill.Reason == "kill" && !strings.Contains(kill.Node, "/keeper")
			return tookGates && kill.Got >= from && kill.Sent <= by && strings.Contains(f.Node, regionOf(kill.Node))
		}
		reachesAll := f.Node == "all" || f.Reason == "wipe" || f.Reason == "restore" // lost disks can close every window
		isHarm := f.Sent <= by && f.Reason != "save" && !strings.Contains(f.Node, "/gate")
		return isHarm && (reachesAll || slices.ContainsFunc(c.by["fault"], lostAGate))
	}
	if span < longFrom || slices.ContainsFunc(c.by["fault"], mayHaveEndedALine) || c.struck("any gate", from, by, "spoilt-units") {
		return limit
	}
	earned := where(calls, func(e *Event) bool { return c.struck(e.Node, max(e.Sent, from), min(e.Got+earnedFor, by), "kill") })
	return limit*seatsPercent/100 + int64(len(earned))
}
