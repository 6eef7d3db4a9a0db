package main

import (
	"regexp"
	"strings"
)

// knownIssues matches the checks that a row of docs/known-issues.md breaks in most runs: a client with no token can see the
// version go back, a killed gate takes its units with it, and a new gate is ready before it has a share.
// They are still counted and shown, and do not fail a run.
var knownIssues = regexp.MustCompile(`^(B2 with no header \((local|failover|roaming)\)` +
	`|N\d .*` + undealt +
	`|B7 an unused bucket is still full after gates were killed` +
	`|B7 limit_reached is said only of a spent window, after a fault \()`)

const undealt = ", at a gate that has just started and has no share yet"

// ifUndealt sets apart the refusals of journal/bugs/ready-before-dealt.md.
func (c *checker) ifUndealt(e *Event) string {
	if e.Reason == "quota_unavailable" && strings.Contains(e.Node, "/gate") && c.struck(e.Node, e.Sent-4*second, e.Sent, "start") {
		return undealt
	}
	return ""
}
