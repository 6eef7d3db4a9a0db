package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

const (
	maxWorlds  = 1 << 12 // for one answer
	maxRiddles = 1 << 14 // for one judge
)

// judge checks calls one by one. It belongs to one goroutine.
type judge struct {
	*verifier
	oracle      *oracle
	world       world
	watchers    []watcher // one for each gate
	demands     [shards]demands
	limitBuffer [16]*limit
	kept        []*limit
	riddles     []riddle

	// lacked is firstAbove(lackedBy), which seldom changes from call to call.
	lackedBy uint64
	lacked   *change

	err                               error
	tally                             Report
	withSession, withToken, restarted int64
}

func newJudge(v *verifier) *judge {
	j := &judge{verifier: v, oracle: newOracle(v.model), lacked: v.changes.firstAbove(0)}
	for _, g := range v.gates {
		j.watchers = append(j.watchers, watcher{gate: g})
	}
	return j
}

func (j *judge) call(c *record.Call) {
	s := j.model.sessions[c.Session]
	hasAddress := c.Address >= record.MadeUp || int(c.Address) < len(j.setup.Addresses)
	if int(c.Gate) >= len(j.gates) || int(c.Route) >= len(j.setup.Routes) || !hasAddress || c.Session != 0 && s == nil {
		j.err = fmt.Errorf("a call refers to a gate, route, address or session that the record lacks: %+v", *c)
		return
	}
	if j.tally.Calls++; c.Sent == 0 {
		if !j.model.malformed(c) {
			j.countUndecided(c, s)
		}
		return
	}
	decided := c.Status != 0 && c.Status != 400 && c.Status != 503
	from, hold := c.Sent, j.model.longestHold(c)
	if hold > 0 {
		from = j.decidedFrom(c)
	}
	j.watchers[c.Gate].note(c, decided, from)
	j.watchers[c.Gate].notePace(c, decided, hold, j.stalls)
	j.checkRevocation(c)
	switch malformed := j.model.malformed(c); {
	case c.Status != 0 && (c.Status != c.Reason.Status() || decided && c.Version == 0):
		j.refute(SameAnswer, "An answer's status, reason and version do not go together.", c)
	case malformed && decided:
		j.countWrong(c)
		j.refute(SameAnswer, "A malformed call was decided.", c)
	case malformed:
	case c.Reason == record.BadRequest:
		j.countWrong(c)
		j.refute(SameAnswer, "A well-formed call was refused as a bad request.", c)
	case decided:
		j.tally.Decided++
		j.checkTokens(c, s)
		j.checkCurrent(c)
		j.checkAnswer(c, s)
	default:
		j.checkRetry(c, s)
	}
}

// refute reports a call as a violation. The context comes first in the story.
func (j *judge) refute(p Promise, headline string, c *record.Call, context ...fmt.Stringer) {
	j.broke(p, headline, func() (lines []string) {
		for _, s := range context {
			lines = append(lines, s.String())
		}
		return append(lines, j.tell(c))
	})
}

func (j *judge) countWrong(c *record.Call) {
	if c.Status == 200 {
		j.tally.WrongAllows++
	} else {
		j.tally.WrongRefusals++
	}
}

// checkRevocation goes by the clock alone, whatever version the answer claims.
func (j *judge) checkRevocation(c *record.Call) {
	k := j.model.keys[c.Key]
	if k == nil || k.revocation == nil || c.Sent < k.revocation.acked {
		return
	}
	t, lag := &j.tally.Revocation, c.Sent-k.revocation.acked
	if t.Calls++; c.Status != 200 {
		return
	}
	t.Allows++
	for worst := k.revocation.lag.Load(); worst < lag && !k.revocation.lag.CompareAndSwap(worst, lag); {
		worst = k.revocation.lag.Load()
	}
	if lag >= int64(100*time.Millisecond) {
		t.After100ms++
	}
	if lag >= grace+j.skew {
		t.After2s++
		j.refute(Revoked, "A call was allowed that was sent 2 s or more after its key was revoked.", c, k.revocation)
	}
}

func (j *judge) checkTokens(c *record.Call, s *session) {
	if c.Token != 0 {
		j.withToken++
	}
	if c.Version < c.Token {
		j.refute(Forward, "A call was decided on an older version than its token.", c)
	}
	if s != nil {
		j.withSession++
	}
	if s != nil && !s.Forged && c.Version < s.Version {
		j.refute(Sessions, "A call was decided on a version from before its session began.", c, s.start)
	}
}

// checkCurrent checks that the answer's version lacks no change that it must have.
func (j *judge) checkCurrent(c *record.Call) {
	if c.Version != j.lackedBy {
		j.lackedBy, j.lacked = c.Version, j.changes.firstAbove(c.Version)
	}
	gateBack, nodeBack := j.gates[c.Gate].returns(c.Sent - j.skew)
	if nodeBack != 0 {
		j.restarted++
	}
	acked := int64(never)
	if j.lacked != nil {
		acked = j.lacked.acked + j.skew
	}
	late := c.Sent >= acked+grace
	if late {
		j.refute(Revoked, "An answer lacked a change that was acknowledged 2 s or more before the call was sent.", c, j.lacked)
	}
	switch {
	case c.Version < j.setup.Version:
		j.refute(CaughtUp, "A gate answered before it had the initial data.", c)
	case acked < gateBack:
		j.refute(CaughtUp, "A gate answered without a change from before it was started.", c, j.lacked, startedAt(gateBack))
	case acked < nodeBack && late:
		j.refute(CaughtUp, "A region answered without a change from before one of its nodes was started.", c, j.lacked, startedAt(nodeBack))
	}
}

type startedAt int64

func (at startedAt) String() string { return clock(int64(at)) + " the node was started" }

// checkAnswer looks for the worlds in which the answer is right, and learns
// what they have in common.
func (j *judge) checkAnswer(c *record.Call, s *session) {
	var common ruling
	w, right := &j.world, make([]map[*change]claim, 0, 1)
	w.begin(c.Version, c.Answered+j.skew)
	for n, more := 0, true; more; n, more = n+1, w.next() {
		if n == maxWorlds {
			if j.tally.Unjudged++; c.Status == 200 {
				j.tally.unjudgedAllows++
				if len(right) == 0 {
					j.tally.UnexplainedAllows++
				}
			}
			return
		}
		r := j.decide(c, s, w)
		if w.impossible || j.compare(c, s, &r) != (flaw{}) {
			continue
		}
		if right = append(right, w.claims); len(right) == 1 {
			common, j.kept = r, append(j.kept[:0], r.limits...)
		}
		j.kept = cheapest(c, j.kept, r.limits)
	}
	if len(right) == 0 {
		j.explain(c, s)
		return
	}
	for ch, claim := range agreed(right) {
		ch.doubt.learn(claim, func() string { return j.tell(c) })
	}
	if len(right) > 1 && len(j.riddles) < maxRiddles {
		j.riddles = append(j.riddles, riddle{*c, slices.Clone(right)})
	}
	if common.limits = j.kept; c.Status == 200 || c.Status == 429 {
		j.demand(c, &common)
	}
}

// cheapest returns the charges that two rulings both make.
func cheapest(c *record.Call, kept, other []*limit) []*limit {
	both := kept[:0]
	for _, l := range kept {
		if i := slices.IndexFunc(other, func(o *limit) bool { return o.ledger == l.ledger }); i >= 0 {
			if other[i].Shadow || !l.Shadow && other[i].costOf(c) < l.costOf(c) {
				l = other[i]
			}
			both = append(both, l)
		}
	}
	return both
}

// explain reports an answer that is wrong in every world, in terms of the first.
func (j *judge) explain(c *record.Call, s *session) {
	w := &j.world
	w.begin(c.Version, c.Answered+j.skew)
	r := j.decide(c, s, w)
	if !r.right.has(c.Reason) {
		j.countWrong(c)
	}
	flaw := j.compare(c, s, &r)
	j.broke(flaw.promise, flaw.headline, func() []string {
		lines := []string{j.tell(c), fmt.Sprintf("the policy at that version says %v", r.right)}
		if r.tenant != nil {
			lines[1] += " for tenant " + r.tenant.id
		}
		if r.rule != nil {
			lines = append(lines, "by the rule "+r.rule.text)
		}
		for _, l := range r.limits {
			start, _ := l.namedIn(c)
			lines = append(lines, fmt.Sprintf("limit %q of %d s matches; the answer named window %d", l.Name, l.seconds, start))
		}
		if s != nil && s.Forged {
			lines = append(lines, "the session's token was forged")
		} else if s != nil {
			lines = append(lines, fmt.Sprintf("%v; it is key %d's and expires at %s", s.start, s.Key, clock(s.Expires)))
		}
		return append(lines, "the last word on this call came from "+w.newest.String())
	})
}

// checkRetry deals with a 503, or with no answer at all. Either is always safe.
// But a gate that says that it is behind must be.
func (j *judge) checkRetry(c *record.Call, s *session) {
	switch {
	case c.Reason == record.VersionAhead && c.Token == 0, c.Reason == record.SessionAhead && s == nil:
		j.countWrong(c)
		j.refute(SameAnswer, "A call was told to wait for a token or a session that it did not present.", c)
	case c.Reason == record.VersionAhead:
		j.watchers[c.Gate].saw(c, c.Sent, c.Token-1, true)
	case c.Reason == record.SessionAhead && !s.Forged:
		j.watchers[c.Gate].saw(c, c.Sent, s.Version-1, true)
	}
	j.countUndecided(c, s)
}

// countUndecided counts a call against admission if the policy would have allowed it, even if it could never be sent.
func (j *judge) countUndecided(c *record.Call, s *session) {
	needs := c.Token
	if s != nil {
		needs = max(needs, s.Version)
	}
	version := max(j.setup.Version, j.changes.latest(c.Time()))
	if needs > version && j.changes.firstAbove(needs-1) == nil {
		return // a token from the future, which nobody could have served
	}
	j.world.begin(max(version, needs), 0)
	if r := j.decide(c, s, &j.world); r.right.has(record.None) {
		j.demand(c, &r)
	}
}

func (j *judge) finish(r *Report) {
	for i := range j.watchers {
		j.watchers[i].finish()
	}
	t := &j.tally
	r.Calls += t.Calls
	r.Decided += t.Decided
	r.WrongAllows += t.WrongAllows
	r.WrongRefusals += t.WrongRefusals
	r.Unjudged += t.Unjudged
	r.UnexplainedAllows += t.UnexplainedAllows
	r.unjudgedAllows += t.unjudgedAllows
	r.Revocation.Calls += t.Revocation.Calls
	r.Revocation.Allows += t.Revocation.Allows
	r.Revocation.After100ms += t.Revocation.After100ms
	r.Revocation.After2s += t.Revocation.After2s
	j.checked(SameAnswer, t.Decided-t.Unjudged)
	j.checked(Revoked, t.Decided)
	j.checked(Forward, j.withToken)
	j.checked(Sessions, j.withSession)
	j.checked(CaughtUp, j.restarted)
}
