// Package rules validates Cedar policies, compiles them, and judges calls by sets of them.
//
// Tenants write rules, and every node reads all of them, so the work that a rule causes must be
// bounded. No library touches one. A rule goes, in time that is linear in its length,
//
//	text → syntax (parse.go) → a tree of tests (lower.go, compare.go) → a program (program.go)
//
// and is filed in a Set under guards (guard.go): facts that a call must have for
// the rule to match. Judging a call runs only the rules filed under its facts, and
// counts its steps as it goes.
//
// The language is Cedar without records, sets of sets, decimals and times, none of which is a fact
// of a call. The tests hold every answer against cedar-go's.
package rules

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

// Validate checks that text is one Cedar policy, within the bounds, that fits the schema.
// Its error is an *Error.
func Validate(text string) error {
	if _, _, err := compile(text); err != nil {
		return err
	}
	return nil
}

// Compile compiles a rule that was saved. An earlier release may have saved one that is not valid
// now. Such a rule fails where evaluation reaches its fault, so a forbid is never lost.
func Compile(id, text string) *Rule {
	effect, condition, _ := compile(text)
	return &Rule{assemble(id, effect, condition), condition}
}

func compile(text string) (Effect, *expr, *Error) {
	s, err := parse(text)
	if err != nil {
		return s.effect, failure, err
	}
	condition, err := lower(text, s)
	return s.effect, condition, err
}
