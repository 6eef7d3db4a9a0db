// Package rules validates Cedar policies, compiles them, and judges calls by sets of them.
//
// Tenants write rules, and every node reads all of them, so the work that a rule causes must be
// bounded. No library touches one. A rule goes, in time that is linear in its length,
//
//	text → syntax (parse.go) → a tree of tests (lower.go, compare.go) → a program (program.go)
//
// and is filed in a Set under guards (guard.go, window.go): facts that a call must have for
// the rule to match. Judging a call runs only the rules filed under its facts, and
// counts its steps as it goes. What compiling makes is counted too, as the rule's weight (weight.go).
//
// The language is Cedar without records, sets of sets, decimals and times, none of which is a fact
// of a call. The tests hold every answer against cedar-go's.
package rules

import "cmp"

// An Effect is what a rule, or a set of them, says of a call.
type Effect uint8

// The effects. Silent means that no rule matches.
const (
	Silent Effect = iota
	Permit
	Forbid
	Unjudged // the budget ran out
)

// A Rule is compiled, and ready to be put in a Set.
type Rule struct {
	program   program
	condition *expr
}

// A Report is what a keeper learns from compiling a rule.
type Report struct {
	Weight Weight
	// Warning says how a valid rule is likely to miss what its author means. It is empty for most.
	Warning string
	// Misses is set for a forbid that is written in a router's syntax. It is valid, but keepers refuse a new one.
	Misses error
	// Trusted are the scopes that can get a call allowed: those that a permit asks for, or that a forbid exempts.
	Trusted []string
	Named   Named
	// ReadsPlan is set if the rule names principal.plan. Any other has the same meaning with CompileWithoutPlan.
	ReadsPlan bool
	// ReadsOptional is set if the rule asks for the amount or a tag, which only some listeners believe.
	ReadsOptional bool
}

// Check reports on text, and fails unless it is one Cedar policy, within the bounds, that fits the
// schema. The report has a weight in either case. The error is an *Error.
func Check(text string) (Report, error) {
	c := compile(text)
	if c.err != nil {
		return Report{Weight: c.weight()}, c.err
	}
	r := Report{Weight: c.weight(), Trusted: c.trustedScopes(), Named: c.named(text), ReadsPlan: c.readsPlan, ReadsOptional: c.readsOptional}
	if doubt := cmp.Or(c.route, c.doubt); doubt != nil {
		r.Warning = doubt.Error()
	}
	if c.route != nil && c.effect == Forbid {
		r.Misses = c.route
	}
	return r, nil
}

// Compile compiles a rule that was saved. An earlier release may have saved one that is not valid
// now. Such a rule fails where evaluation reaches its fault, so a forbid is never lost.
func Compile(id, text string) *Rule {
	return compile(text).rule(id)
}

// Forbids reports whether a saved rule is a forbid, and not a permit.
func Forbids(text string) bool { return compile(text).effect == Forbid }

// CompileWithoutPlan is Compile for a principal that has no attribute plan.
func CompileWithoutPlan(id, text string) *Rule { return compileAs(text, true).rule(id) }

func (c *compiled) rule(id string) *Rule {
	condition := c.condition
	if c.effect == Forbid {
		condition = condition.inEverySpelling()
	}
	return &Rule{assemble(id, c.effect, condition), condition}
}

// compiled is a rule as a tree of tests, with what was noticed and counted on the way.
type compiled struct {
	effect    Effect
	condition *expr
	err       *Error
	doubt     *Error // the first test of a fact that no call has
	route     *Error // the first path that is written as a router would have it

	withoutPlan, readsPlan, readsOptional bool

	textBytes, tokens, terms, repeatedBytes int
}

func compile(text string) *compiled { return compileAs(text, false) }

// compileAs survives a bug of the compiler. Tenants choose its input, and it runs on every keeper and
// gate, so a panic would stop them all. The rule is then invalid.
func compileAs(text string, withoutPlan bool) (c *compiled) {
	c = &compiled{effect: Forbid, condition: failure, textBytes: len(text), withoutPlan: withoutPlan}
	defer func() {
		if bug := recover(); bug != nil {
			c.condition, c.err = failure, errorAt(text, 0, "Tollgate failed to compile this rule, which is a bug to report: %v", bug)
		}
	}()
	s, err := parse(text)
	c.effect, c.err = s.effect, err
	c.tokens, c.terms = s.tokens, s.terms
	if err == nil {
		c.lower(text, s)
	}
	return c
}
