package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const revocationBound = 2 * time.Second

// The claim at the heart of each promise.
const (
	sameVersion     = "saved: an edit that is sent again gets its first version"
	tokenHonoured   = "forward: no call is decided on a policy older than its token"
	revokedInTime   = "revoked: no allow 2 s after the revocation"
	withinLimit     = "bounded: a named window stays within its limit"
	sessionHonoured = "sessions: a call with a session gets what the policy says"
	asPolicySays    = "same answer: a call gets what the policy at its version says"
	neverWaits      = "local: a decision takes no longer than /readyz, give or take less than a round trip"
	alwaysAnswered  = "contract: with no node harmed, every call is answered"
	returnsCurrent  = "caught up: a gate that returns has every change that was acknowledged before it went"
	refusesInDark   = "caught up: a region that cannot be current refuses"
)

// A court holds a record to the promises. But for local, no claim depends on how fast anything ran.
type court struct {
	*record
	*verdict
	acks []write
}

// A write is a change that was acknowledged: an edit, or the start or end of a session.
type write struct {
	Sent instant // the first attempt
	Ack  try
}

func judge(r *record) *verdict {
	j := court{record: r, verdict: &verdict{map[string]int{}, map[string]int{}, map[string][]string{}}}
	for _, e := range savedEdits(r) {
		j.acks = append(j.acks, write{e.sent(), e.ack()})
	}
	for _, s := range r.Sessions {
		for _, t := range append([]try{s.Start}, s.Ends...) {
			if t.Status == 201 || t.Status == 204 {
				j.acks = append(j.acks, write{t.Sent, t})
			}
		}
	}
	for _, check := range []func(){j.undone, j.saved, j.ordered, j.reads, j.forward, j.revoked, j.bounded, j.refusals, j.sessions, j.sameAnswer, j.local, j.caughtUp, j.forms,
		j.plans, j.buckets, j.months, j.shadows, j.explained, j.discreet, j.usage, j.interimBills, j.billsAddUp} {
		check()
	}
	return j.verdict
}

func (j court) acknowledged() timeline {
	var points []fence
	for _, w := range j.acks {
		points = append(points, fence{w.Ack.Version, w.Ack.Got})
	}
	return newTimeline(points)
}

func (j court) saved() {
	for _, e := range j.Edits {
		ack := e.ack()
		if e.Refusal == "" {
			j.hold("saved: every valid edit is saved in the end", ack.Status == 200, e.ID, e.Tries[len(e.Tries)-1])
		}
		for _, t := range e.Tries {
			switch {
			case t.Status == 0:
			case t.Status > 409:
				j.hold("contract: an unknown outcome is unavailable", t.Status == 503 && t.Code == "unavailable", t)
			case e.Refusal == "already_exists":
				j.hold("contract: an id with other changes is already_exists", t.Status == 409 && t.Code == e.Refusal, e)
			case e.Refusal != "":
				j.hold("contract: an invalid change gets 400 and its position", t.Status == 400 && t.Code == e.Refusal && strings.Contains(t.Message, "changes[1]"), e)
			case t != ack:
				j.hold(sameVersion, t.Status == 200 && t.Version == ack.Version, e.ID, ack, t)
			}
		}
	}
}

// ordered checks that there is one history: a change comes after all that anybody had seen before it was sent.
func (j court) ordered() {
	points := []fence(j.acknowledged())
	for _, c := range j.Calls {
		points = append(points, fence{c.Version, c.Got})
	}
	seen, taken := newTimeline(points), map[uint64]bool{}
	for _, w := range j.acks {
		j.hold("saved: every success raises the version", w.Ack.Version > seen.by(w.Sent), w, seen.by(w.Sent))
		if w.Ack.Status == 200 { // sessions may share an entry of the log
			j.hold("saved: no two edits have one version", !taken[w.Ack.Version], w)
			taken[w.Ack.Version] = true
		}
	}
}

// revocations returns the acknowledgement of each key's first.
func (j court) revocations() map[string]try {
	revoked := map[string]try{}
	for _, e := range slices.Backward(savedEdits(j.record)) {
		for _, c := range e.Changes {
			if c.RevokeKey != nil {
				revoked[c.RevokeKey.ID] = e.ack()
			}
		}
	}
	return revoked
}

// reads relies on the traffic, which reads a key only once it has been put or revoked.
func (j court) reads() {
	acked := j.acknowledged()
	revoked := j.revocations()
	for _, r := range j.Reads {
		j.hold("saved: a read covers every acknowledged change", r.Status == 200 && r.Version >= acked.by(r.Sent), r, acked.by(r.Sent))
		revocation, ok := revoked[r.KeyID]
		j.hold("saved: a read shows its version", r.Revoked == (ok && revocation.Version <= r.Version), r, revocation)
	}
}

func (j court) forward() {
	runs := map[string][]*call{}
	for _, c := range j.Calls {
		if c.decided() {
			j.hold(tokenHonoured, c.Version >= c.MinVersion, c)
		}
		for _, run := range []string{c.Run, c.Conn} { // no connection outlives its gate
			if run != "" && c.Status != 0 {
				runs[run] = append(runs[run], c)
			}
		}
	}
	made := newModel(j.record).sessions
	for _, calls := range runs {
		var points []fence
		for _, c := range calls {
			points = append(points, fence{c.Version, c.Got})
		}
		shown := newTimeline(points)
		for _, c := range calls {
			switch had := shown.by(c.Sent); {
			case c.decided():
				j.hold("forward: a running gate's version only rises", c.Version >= had, c, had)
			case c.reason() == "version_ahead":
				j.hold("forward: version_ahead only for a version that has not arrived", c.MinVersion > had, c, had)
			case c.reason() == "session_ahead" && made[c.Session] != nil:
				j.hold("sessions: session_ahead only for a session that has not arrived", made[c.Session].Start.Version > had, c, had)
			}
		}
	}
}

func (j court) revoked() {
	acked, enforced := j.acknowledged(), newTimeline(j.Fences)
	revoked := j.revocations()
	late := func(key string, sent instant) bool {
		ack, ok := revoked[keyID(key)]
		return ok && sent >= ack.Got+revocationBound
	}
	for _, c := range j.Calls {
		if late(c.Key, c.Sent) && c.Status != 0 {
			j.hold(revokedInTime, c.Status != 200, c, revoked[keyID(c.Key)])
		}
		if c.decided() {
			due := acked.by(c.Sent - revocationBound)
			j.hold("revoked: every change takes hold within 2 s", c.Version >= due, c, due)
			j.hold("revoked: nothing older decides once Enforce has returned", c.Version >= enforced.by(c.Sent), c, enforced.by(c.Sent))
		}
	}
	for _, s := range j.Sessions {
		if late(s.Key, s.Start.Sent) {
			j.hold("revoked: a revoked key starts no session", s.Start.Status != 201, s)
		}
	}
}

func (j court) sessions() {
	m := newModel(j.record)
	for _, s := range m.sessions {
		j.hold("sessions: the token holds the id and the version", len(s.Token) == 60 && sessionID(s.Token) == s.ID && s.Token[36:52] == fmt.Sprintf("%016x", s.Start.Version), s)
		began := instant(s.ExpiresAt.UnixNano()) - s.TTL
		j.hold("sessions: it lasts as long as was asked", s.Start.Sent-m.slack <= began && began <= s.Start.Got+m.slack, s)
		for _, end := range s.Ends {
			j.hold("sessions: one that is live can be ended anywhere", end.Code != "session_invalid", s)
		}
	}
	for _, c := range j.Calls {
		if s := m.sessions[c.Session]; s != nil && c.decided() {
			j.hold("sessions: the token acts as a version token", c.Version >= s.Start.Version, c, s)
			if c.Status == 200 {
				j.hold("sessions: it is never taken for a new one", c.Header["Tollgate-Session-Id"] == s.ID, c, s)
			}
		}
	}
}

func sessionID(token string) string {
	secret, _ := hex.DecodeString(token[4:36])
	sum := sha256.Sum256(secret)
	return hex.EncodeToString(sum[:16])
}

func (j court) sameAnswer() {
	replay(j.record, func(m *model, c *call) {
		claim, reason, may := asPolicySays, c.reason(), m.reasons(c)
		if c.Session != "" {
			claim = sessionHonoured
		}
		if c.Status == 429 && len(m.enforced(c)) > 0 {
			reason = ""
		}
		j.hold(claim, slices.Contains(may, reason), c, may)
		if c.Status == 200 {
			j.hold("same answer: an allow names its tenant", c.Header["Tollgate-Tenant"] == m.keys[keyID(c.Key)].Tenant, c)
		}
	})
}

// mayBePaused reports whether a call met a pause of its gate, or the faults were others' and are not known.
func (j court) mayBePaused(c *call) bool {
	paused := !j.Calm && len(j.Faults) == 0
	for _, f := range j.Faults {
		if !slices.Contains([]string{"all", regionOf(c.Node), c.Node}, f.Args[1]) {
			continue
		}
		if f.Args[0] == "pause" && f.Began < c.Got {
			paused = true
		} else if f.Args[0] == "resume" && f.Done < c.Sent {
			paused = false
		}
	}
	return paused
}

// local compares each call with /readyz in the same second, which a busy machine slows alike. The shortest round trip is 60 ms.
// It leaves out the times when a gate was paused, and kept even /readyz waiting.
func (j court) local() {
	kinds, readyz := map[string][]*call{}, map[instant][]time.Duration{}
	frozen := slices.DeleteFunc(slices.Clone(j.Calls), func(c *call) bool {
		return !c.Readyz || c.Got-c.Sent < 400*time.Millisecond || !j.mayBePaused(c)
	})
	for _, c := range j.Calls {
		kind := "plain"
		paused := slices.ContainsFunc(frozen, func(f *call) bool { return f.Node == c.Node && f.Sent < c.Got && c.Sent < f.Got })
		switch {
		case c.Status == 0 || c.MaxWait != "" || paused:
			continue
		case c.Node == j.Flooded && c.reason() == "overloaded": // which means that it has queued for 100 ms
			continue
		case c.Readyz:
			second := c.Sent.Truncate(time.Second)
			readyz[second] = append(readyz[second], c.Got-c.Sent)
			continue
		case c.Status == 503:
			kind = c.reason()
		case c.Envoy:
			kind = "envoy"
		case c.Streamed:
			kind = "streamed"
		case c.Header["RateLimit"] != "":
			kind = "limited"
		case c.Session != "":
			kind = "session"
		case c.MinVersion != 0:
			kind = "token"
		}
		kinds[kind] = append(kinds[kind], c)
	}
	for kind, calls := range kinds {
		var excess []time.Duration
		for _, c := range calls {
			excess = append(excess, c.Got-c.Sent-quantile(readyz[c.Sent.Truncate(time.Second)], 75))
		}
		// A call may wait 100 ms for another gate of its own region before it gets quota_unavailable.
		if len(calls) >= 100 && len(readyz) > 0 && kind != "quota_unavailable" {
			j.hold(neverWaits, quantile(excess, 75) < 50*time.Millisecond, kind, quantile(excess, 75).String())
		}
	}
}

func quantile(times []time.Duration, percent int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)*percent/100]
}

func (j court) caughtUp() {
	j.hold("caught up: every node comes back by itself", len(j.Stuck) == 0, j.Stuck)
	acked, due := j.acknowledged(), map[string][]fence{}
	for _, f := range j.Faults {
		if f.Args[0] == "kill" || f.Args[0] == "stop" {
			due[f.Args[1]] = append(due[f.Args[1]], fence{acked.by(f.Done), f.Done})
		}
	}
	for target, points := range due {
		went := newTimeline(points)
		for _, c := range j.Calls {
			if c.decided() && c.Sent > went[0].At && (target == "all" || target == c.Node || target == regionOf(c.Node)) {
				j.hold(returnsCurrent, c.Version >= went.by(c.Sent), c, went.by(c.Sent))
			}
		}
	}
	for _, d := range j.Darks {
		for _, c := range j.Calls {
			if d.covers(c.Node) && c.Sent >= d.From+revocationBound && c.Got <= d.To && c.Status != 0 && !c.Malformed {
				j.hold(refusesInDark, c.Status == 503 && (c.Readyz || c.reason() == "stale" || c.reason() == "overloaded"), c, d)
			}
		}
		for _, w := range j.acks {
			if d.covers(w.Ack.Node) && w.Sent >= d.From {
				j.hold("saved: nothing is acknowledged without a majority", w.Ack.Got > d.To, w, d)
			}
		}
	}
}

var answers = map[int]struct {
	decision string
	reasons  []string
}{
	200: {"allow", []string{""}},
	400: {"deny", []string{"bad_request"}},
	401: {"deny", []string{"key_unknown", "key_revoked", "key_expired", "session_invalid"}},
	403: {"deny", []string{"rule", "no_rule", "tenant_suspended"}},
	429: {"limit", []string{"limit_reached", "share_empty"}},
	503: {"retry", []string{"stale", "version_ahead", "session_ahead", "quota_unavailable", "overloaded"}},
}

// forms checks what can be said of an answer without knowing the policy.
func (j court) forms() {
	for _, d := range j.Details {
		j.hold("details: "+d.What, d.Got == d.Want, d)
	}
	for _, c := range j.Calls {
		if j.Calm {
			j.hold(alwaysAnswered, c.Status != 0, c)
		}
		if c.Readyz || c.Status == 0 {
			continue
		}
		want, h := answers[c.Status], c.Header
		j.hold("contract: status, decision and reason agree", h["Tollgate-Decision"] == want.decision && slices.Contains(want.reasons, c.reason()), c)
		j.hold("contract: 400 comes first, and only for a malformed call", c.Malformed == (c.Status == 400), c)
		_, err := strconv.ParseUint(h["Tollgate-Version"], 10, 64)
		j.hold("contract: a version comes with all but 400 and 503", (err == nil) == c.decided(), c)
		wait, _ := strconv.Atoi(h["Retry-After"])
		j.hold("contract: Retry-After comes with 429 and 503", (wait > 0) == (c.Status == 429 || c.Status == 503), c)
		if c.Status == 200 {
			j.hold("contract: a session's id comes with a session", (h["Tollgate-Session-Id"] != "") == (c.Session != ""), c)
			continue
		}
		p := c.Problem
		j.hold("contract: a refusal has an RFC 9457 body", c.Streamed || h["Content-Type"] == "application/problem+json" &&
			p.Status == c.Status && p.Title != "" && p.Decision == want.decision && p.Reason == c.reason(), c)
		j.hold("contract: a refusal names no tenant, session or window", h["Tollgate-Tenant"]+h["Tollgate-Session-Id"]+h["Tollgate-Window"] == "", c)
	}
}
