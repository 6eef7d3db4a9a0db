package policy

import (
	"errors"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// Claims are facts that came with a call, at a listener that does not believe them. They never get a call allowed, and are
// never charged or counted. But nor are they dropped in silence: if the call's answer or its charge turns on them, it is refused.
type Claims struct {
	Amount          []byte
	Attrs           []Attr
	ParsedAmount    int64
	HasParsedAmount bool
	Cost            Cost
	Meters          []cost.Meter
	BadAmount       bool // it is empty, or was given twice
}

// ErrUnbelieved is the fault of a call that is refused for its Claims. Its reason is BadRequest.
var ErrUnbelieved = errors.New("a rule or a limit needs this call's amount, cost or attributes, and this listener does not believe them: " +
	"that takes trust_facts in the gate's config, and a listener other than the gate's own proxy")

// Any reports whether there are any.
func (c *Claims) Any() bool {
	hasAmount := len(c.Amount) > 0 || c.HasParsedAmount || c.BadAmount
	return hasAmount || len(c.Attrs) > 0 || c.Cost != 0 || len(c.Meters) > 0
}

// SetCost is as for a Call.
func (c *Claims) SetCost(given *cost.Cost) { c.Cost, c.Meters = splitCost(given, c.Meters) }

// Reset empties the claims, and keeps their room.
func (c *Claims) Reset() {
	if c.Any() { // during a collection each write of a pointer is dear
		*c = Claims{Attrs: c.Attrs[:0], Meters: c.Meters[:0]}
	}
}

// Disbelieve turns the call's facts into Claims.
func (c *Call) Disbelieve() {
	c.Claims = Claims{
		Amount: c.Amount, ParsedAmount: c.ParsedAmount, HasParsedAmount: c.HasParsedAmount, Cost: c.Cost,
		Attrs: append(c.Claims.Attrs[:0], c.Attrs...), Meters: append(c.Claims.Meters[:0], c.Meters...),
	}
	c.Meters = c.Meters[:0]
	c.Amount, c.Attrs, c.ParsedAmount, c.HasParsedAmount, c.Cost = nil, c.Attrs[:0], 0, false, 0
}

// weighClaims judges a call once more as if its claims were true, and refuses it if that would make a difference.
func (view *view) weighClaims(c *Claims, budget int, v *Verdict, w *Workspace) {
	if cameToRules := v.Reason == Allowed || v.Reason == Rule || v.Reason == NoRule; !cameToRules {
		return
	}
	rule, forAll, limits := len(v.Rule), v.RuleForAll, len(v.Limits)
	v.readClaims(c)
	ifTrue := view.judgeAlone(budget, v, w)
	matters := (ifTrue == Allowed) != (v.Reason == Allowed)
	if ifTrue == Allowed && v.Reason == Allowed {
		view.findLimits(v)
		matters = !slices.EqualFunc(v.Limits[:limits], v.Limits[limits:], chargesAlike)
		if u := v.facts.Unreadable; u != nil { // so there is no telling what they would have changed
			matters = matters || u.Needed || u.AllTags || u.Cost && slices.ContainsFunc(v.Limits, enforcesOwnCost)
		}
	}
	v.Rule, v.RuleForAll, v.Limits = v.Rule[:rule], forAll, v.Limits[:limits]
	v.facts.HasAmount, v.facts.Amount, v.facts.Tags, v.Cost = false, 0, v.facts.Tags[:0], 0
	v.facts.Unreadable, v.Meters = nil, v.Meters[:0]
	if ifTrue == Overloaded {
		v.Reason = Overloaded
	} else if matters {
		v.Reason, v.Fault = BadRequest, ErrUnbelieved
	}
}

// readClaims takes claims for the call's facts. Each is read by itself, so one that is malformed bears on no other.
func (v *Verdict) readClaims(c *Claims) {
	err := v.readAmount(&Call{Amount: c.Amount, ParsedAmount: c.ParsedAmount, HasParsedAmount: c.HasParsedAmount})
	u := rules.Unreadable{Amount: err != nil || c.BadAmount, Cost: c.Cost < 0, AllTags: len(c.Attrs) > MaxAttrs}
	v.Cost, v.Meters = uint32(max(c.Cost, 0)), append(v.Meters[:0], c.Meters...)
	for _, attr := range c.Attrs[:min(len(c.Attrs), MaxAttrs)] {
		if v.readTag(attr) != nil {
			// It is a tag all the same, since rules are found by the values that they test.
			tag := rules.Tag{Name: strings.ToLower(borrow(attr.Name)), Value: borrow(attr.Value[:min(len(attr.Value), MaxAttrValue)])}
			u.Tags, v.facts.Tags = append(u.Tags, tag.Name), append(v.facts.Tags, tag)
		}
	}
	if anyTag := u.AllTags || len(u.Tags) > 0; u.Amount || u.Cost || anyTag {
		kept := u // so that only such a call allocates
		v.facts.Unreadable = &kept
	}
}

// judgeAlone runs the rules for one call, after those of its batch have been run.
func (view *view) judgeAlone(budget int, v *Verdict, w *Workspace) Reason {
	var own rules.Set
	v.caller.tenant.readRules(&own)
	if budget == slowBudget {
		return view.weigh(new(own.JudgeInOrder(&v.facts, budget)), new(view.forAll.JudgeInOrder(&v.facts, budget)), v)
	}
	w.sweep.Reset()
	w.sweep.Add(&own, &v.facts, budget)
	w.sweep.Add(&view.forAll, &v.facts, quickBudgetForAll)
	searches := w.sweep.Run()
	return view.weigh(&searches[0].Judgement, &searches[1].Judgement, v)
}

func chargesAlike(a, b Limit) bool {
	return a.Shadow || max(a.Cost, 1) == max(b.Cost, 1) && a.Subject == b.Subject
}

func enforcesOwnCost(l Limit) bool { return !l.Shadow && l.OwnCost }
