package rules

import "time"

// A Weight is how much work a rule makes, counted while the rule is compiled. Nothing is inferred from
// how its text looks. A gate takes time and memory in proportion to a rule's weight, whatever other
// rules it holds, so keepers charge tenants and cap them by weight. FuzzWeight searches for rules that weigh too little.
//
// Every node gets the same weight for the same rule. An ordinary rule weighs 600 to 1,100.
type Weight uint32

// A byte of text weighs 1, and so does a byte of program. These weigh more.
const (
	ruleWeight  = 128 // its id, its record and its place in the index by id
	tokenWeight = 4
	termWeight  = 16 // a node of syntax, a value, and the tests made of it, which may be folded away
	// A guard is looked up in a few indexes, and may become an entry of one. An entry takes 20
	// bytes, and is written again at each merge.
	guardWeight = 128
)

// timePerWeight is about the most that a gate's core takes over a unit of weight. journal/decisions/weight.md has the measurements.
const timePerWeight = 32 * time.Nanosecond

// Time returns how long a gate may take to compile and file rules of this weight.
func (w Weight) Time() time.Duration { return time.Duration(w) * timePerWeight }

// These are about the most that a gate's core takes over each byte and each record, when it merges segments.
const mergeTimePerByte, mergeTimePerRule = 2 * time.Nanosecond, 200 * time.Nanosecond

// MergeTime returns how long a gate may take over the merge that any edit can set off, in a set of this
// weight and so many rules. A set has fewer bytes than units of weight.
func (w Weight) MergeTime(rules int) time.Duration {
	return time.Duration(min(w, maxMerged))*mergeTimePerByte + time.Duration(rules)*mergeTimePerRule
}

// weight counts what has been made of a rule, even one that turned out to be invalid.
func (c *compiled) weight() Weight {
	return Weight(ruleWeight + c.textBytes + tokenWeight*c.tokens + termWeight*c.terms + c.repeatedBytes + c.condition.size + guardWeight*c.condition.guardCount)
}
