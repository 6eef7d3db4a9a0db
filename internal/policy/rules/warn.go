package rules

import "strings"

// Warning says how a valid rule is likely to miss what its author means, or returns nothing.
func Warning(text string) string {
	if !strings.Contains(text, "GET") && !strings.Contains(text, "HEAD") {
		return ""
	}
	effect, condition, err := compile(text)
	if err != nil || effect != Forbid || !condition.outcomes()[isTrue][isFalse] {
		return ""
	}
	return `this rule forbids GET where it does not forbid HEAD, and most servers run the same handler for both: write action in [Action::"GET", Action::"HEAD"]`
}

const isFalse, isTrue = 0, 1

// getAndHead says which results a condition may have for two calls that differ only in their
// method. The first index is the result for GET, and the second that for HEAD.
type getAndHead [2][2]bool

func (e *expr) outcomes() (can getAndHead) {
	switch {
	case e == no:
		can[isFalse][isFalse] = true
	case e == yes, e == failure:
		can[isTrue][isTrue] = true
	case e.cond != nil:
		return e.cond.outcomes().choose([2]getAndHead{isTrue: e.then.outcomes(), isFalse: e.otherwise.outcomes()})
	case e.op != opMethod:
		can[isFalse][isFalse], can[isTrue][isTrue] = true, true
	default:
		can[e.methods()>>methodGet&1][e.methods()>>methodHead&1] = true
	}
	return can
}

// choose returns the outcomes of a choice between two branches, given those of its condition.
func (cond getAndHead) choose(branch [2]getAndHead) (can getAndHead) {
	for get := range 2 {
		for head := range 2 {
			for taken := range 2 { // by GET; HEAD takes the same branch, or the other
				mine, other := branch[taken], branch[1-taken]
				together := cond[taken][taken] && mine[get][head]
				apart := cond[taken][1-taken] && (mine[get][0] || mine[get][1]) && (other[0][head] || other[1][head])
				can[get][head] = can[get][head] || together || apart
			}
		}
	}
	return can
}
