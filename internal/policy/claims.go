package policy

import (
	"errors"
	"slices"
)

// Claims are facts that came with a call, at a listener that does not believe them. They never get a call allowed, and are
// never charged or counted. But nor are they dropped in silence: if the call's answer or its charge turns on them, it is refused.
type Claims struct {
	Amount          []byte
	Attrs           []Attr
	ParsedAmount    int64
	HasParsedAmount bool
	Cost            Cost
	Malformed       bool // a listener that believed them would have refused the call
}

// ErrUnbelieved is the fault of a call that is refused for its Claims. Its reason is BadRequest.
var ErrUnbelieved = errors.New("a rule or a limit needs this call's amount, cost or attributes, and this listener does not believe them: " +
	"that takes trust_facts in the gate's config, and a listener other than the gate's own proxy")

// Any reports whether there are any.
func (c *Claims) Any() bool {
	hasAmount := len(c.Amount) > 0 || c.HasParsedAmount
	return hasAmount || len(c.Attrs) > 0 || c.Cost != 0 || c.Malformed
}

// Reset empties the claims, and keeps their room.
func (c *Claims) Reset() {
	if c.Any() { // during a collection each write of a pointer is dear
		*c = Claims{Attrs: c.Attrs[:0]}
	}
}

// Disbelieve turns the call's facts into Claims.
func (c *Call) Disbelieve() {
	c.Claims = Claims{Amount: c.Amount, Attrs: append(c.Claims.Attrs[:0], c.Attrs...), ParsedAmount: c.ParsedAmount, HasParsedAmount: c.HasParsedAmount, Cost: c.Cost}
	c.Amount, c.Attrs, c.ParsedAmount, c.HasParsedAmount, c.Cost = nil, c.Attrs[:0], 0, false, 0
}

// weighClaims judges a call once more as if its claims were true, and refuses it if that would make a difference.
func (view *view) weighClaims(c *Claims, budget int, v *Verdict, w *Workspace) {
	if cameToRules := v.Reason == Allowed || v.Reason == Rule || v.Reason == NoRule; !cameToRules {
		return
	}
	rule, forAll, limits := len(v.Rule), v.RuleForAll, len(v.Limits)
	err := v.readOptionalFacts(&Call{Amount: c.Amount, Attrs: c.Attrs, ParsedAmount: c.ParsedAmount, HasParsedAmount: c.HasParsedAmount, Cost: c.Cost})
	v.facts.OptionalAsked = false
	ifTrue := view.judgeAlone(budget, v, w)
	matters := (ifTrue == Allowed) != (v.Reason == Allowed)
	if ifTrue == Allowed && v.Reason == Allowed {
		view.findLimits(v)
		matters = !slices.EqualFunc(v.Limits[:limits], v.Limits[limits:], chargesAlike)
		if unreadable := err != nil || c.Malformed; unreadable { // so there is no telling what they would have changed
			matters = matters || v.facts.OptionalAsked || slices.ContainsFunc(v.Limits, enforcesOwnCost)
		}
	}
	v.Rule, v.RuleForAll, v.Limits = v.Rule[:rule], forAll, v.Limits[:limits]
	v.facts.HasAmount, v.facts.Amount, v.facts.Tags, v.Cost = false, 0, v.facts.Tags[:0], 0
	if ifTrue == Overloaded {
		v.Reason = Overloaded
	} else if matters {
		v.Reason, v.Fault = BadRequest, ErrUnbelieved
	}
}

// judgeAlone runs the rules for one call, after those of its batch have been run.
func (view *view) judgeAlone(budget int, v *Verdict, w *Workspace) Reason {
	own := v.caller.tenant.ruleSet()
	if budget == slowBudget {
		return view.weigh(own.JudgeInOrder(&v.facts, budget), view.forAll.JudgeInOrder(&v.facts, budget), v)
	}
	w.sweep.Reset()
	w.sweep.Add(&own, &v.facts, budget)
	w.sweep.Add(&view.forAll, &v.facts, budget)
	searches := w.sweep.Run()
	return view.weigh(searches[0].Judgement, searches[1].Judgement, v)
}

func chargesAlike(a, b Limit) bool {
	return a.Shadow || max(a.Cost, 1) == max(b.Cost, 1) && a.Subject == b.Subject
}

func enforcesOwnCost(l Limit) bool { return !l.Shadow && l.OwnCost }
