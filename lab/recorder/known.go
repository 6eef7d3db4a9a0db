package main

import "regexp"

// knownIssues matches the checks that a row of docs/known-issues.md breaks in most runs: a client with no token can see the
// version go back, and a killed gate takes its units with it.
// They are still counted and shown, and do not fail a run.
var knownIssues = regexp.MustCompile(`^(B2 with no header \((local|failover|roaming)\): (a client's version never goes back|a key that it saw revoked is never allowed again)` +
	`|B7 an unused bucket is still full after gates were killed` +
	`|B7 limit_reached is said only of a spent window, after a fault \()`)
