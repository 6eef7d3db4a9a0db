package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// The decision and the reasons that go with each status.
var answerForms = map[int]struct {
	decision string
	reasons  []string
}{
	200: {"allow", []string{""}},
	400: {"deny", []string{"bad_request"}},
	401: {"deny", []string{"key_unknown", "key_revoked", "key_expired", "session_invalid", "version_lost"}},
	403: {"deny", []string{"rule", "no_rule", "tenant_suspended"}},
	429: {"limit", []string{"limit_reached", "share_empty", "too_many_open"}},
	503: {"retry", []string{"stale", "version_ahead", "session_ahead", "quota_unavailable", "overloaded"}},
}

// flawIn says what is wrong with the headers of an answer, whatever the policy is.
func flawIn(e *Event, h http.Header, hadSession bool) string {
	form, has := answerForms[e.Status], func(name string) bool { return h.Get(name) != "" }
	seconds, _ := strconv.Atoi(h.Get("Retry-After"))
	millis, _ := strconv.Atoi(h.Get("Tollgate-Retry-After-Ms"))
	switch {
	case h.Get("Tollgate-Decision") != form.decision || !slices.Contains(form.reasons, e.Reason):
		return "its status, decision and reason differ"
	case has("Tollgate-Version") != (e.Status != 400 && e.Status != 503):
		return "a version comes with all but 400 and 503"
	case (seconds > 0) != (e.Status == 429 || e.Status == 503):
		return "Retry-After comes with 429 and 503"
	case (0 < millis && millis <= 1000*seconds) != (e.Reason == "share_empty"):
		return "Tollgate-Retry-After-Ms comes with share_empty"
	case e.Status == 200 && (has("Tollgate-Session-Id") != hadSession || has("Tollgate-Decision-Id")):
		return "an allow names a session only if it had one, and has no decision id"
	case e.Status == 200 && strings.Count(h.Get("Tollgate-Window"), "=") != strings.Count(h.Get("RateLimit-Policy"), ";q="):
		return "an allow describes each limit that it was charged to"
	case e.Status == 429 && !has("RateLimit-Policy"):
		return "a 429 names a limit"
	case e.Status != 200 && h.Get("Content-Type") != "application/problem+json":
		return "a refusal has an RFC 9457 body"
	case e.Status != 200 && slices.ContainsFunc([]string{"Tollgate-Tenant", "Tollgate-Session-Id", "Tollgate-Window"}, has):
		return "a refusal names no tenant, session or window"
	}
	return ""
}

func (c *checker) judgeForms() {
	others := slices.Concat(c.by["jwt"], c.by["stranger"], c.by["subject"], c.by["metered"], c.by["merchant"])
	for _, e := range where(others, func(e *Event) bool { return e.Version > 0 }) {
		c.judgeAge(e)
	}
	for _, e := range where(append(others, c.by["check"]...), func(e *Event) bool { return e.Node != "" && e.Status != 0 }) {
		c.test("D47 an answer has the headers that go with its status", e.Flaw == "", 0, "", e)
	}
	for _, e := range where(c.by["apply"], func(e *Event) bool { return e.Status == 503 }) {
		c.test("D5 an unknown outcome is unavailable", e.Reason == "unavailable", 0, "", e)
	}
	for _, e := range where(c.by["start"], func(e *Event) bool { return e.Status == 201 && e.Node != "" }) {
		c.test("D33 a session's token holds its id and its version", len(e.Text) == 60 && sessionID(e.Text) == e.Session && e.Text[36:52] == fmt.Sprintf("%016x", e.Version), 0, "", e)
		if began := e.Expires - e.Limit*second; *profile != "clocks" {
			c.test("D34 a session lasts as long as was asked", e.Sent-26e3 <= began && began <= e.Got+25e3, 0, "", e)
		}
	}
	for _, e := range c.by["late-start"] {
		if w := c.at("key/"+e.Key, 1<<63); w.value == "revoked" && e.Sent >= w.acked+2*second {
			c.test("B4 a revoked key starts no session", e.Status != 201, 0, "", e)
		}
	}
}

func sessionID(token string) string {
	secret, _ := hex.DecodeString(token[4:36])
	sum := sha256.Sum256(secret)
	return hex.EncodeToString(sum[:16])
}

// judgeOrder checks that gates and keepers have one history, and that a gate which says that it is behind is so.
func (c *checker) judgeOrder() {
	answers := where(c.by["check"], decided)
	shown := newFrontier(answers, versionOf)
	for _, tries := range group(c.by["apply"], func(e *Event) string { return e.ID }) {
		if saved := where(tries, func(e *Event) bool { return e.Status == 200 }); len(saved) > 0 {
			seen := shown.before(tries[0].Sent)
			c.test("D4 an edit's version is above all that gates had shown before it was sent", saved[0].Version > seen.Version, 0, "", seen, saved[0])
		}
	}
	starts := group(c.by["start"], func(e *Event) string { return e.Session })
	for gate, calls := range group(c.by["check"], func(e *Event) string { return e.Node }) {
		shown := newFrontier(calls, versionOf)
		ends := where(c.by["fault"], func(f *Event) bool {
			return (f.Reason == "kill" || f.Reason == "stop") && slices.Contains([]string{"all", gate, regionOf(gate)}, f.Node)
		})
		slices.SortFunc(ends, func(a, b *Event) int { return cmp.Compare(b.Got, a.Got) })
		for _, e := range calls {
			needs := map[string]uint64{"version_ahead": e.Min}[e.Reason]
			if start := starts[e.Session]; e.Reason == "session_ahead" && start != nil {
				needs = start[0].Version
			}
			if seen := shown.before(e.Sent); needs > 0 && !c.struck(gate, seen.Sent, e.Got, "start") {
				c.test("D8 D33 a gate asks to wait only for a version or a session that it has not shown", needs > seen.Version, 0, "", seen, e)
			}
			if i := slices.IndexFunc(ends, func(f *Event) bool { return f.Got < e.Sent }); i >= 0 && e.Version > 0 {
				due := c.acks.before(ends[i].Got)
				c.test("B8 D41 a gate that returns has every change that was acknowledged before it went", e.Version >= due.Version, 0, "", due, e)
			}
		}
	}
}
