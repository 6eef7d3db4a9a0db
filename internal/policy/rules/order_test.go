package rules

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// Rules that have since been deleted made one gate file a costly rule by its address, and the other by its path.
func TestACostlyRuleGivesOneAnswerHoweverItWasFiled(t *testing.T) {
	const byPath, byAddress = `resource.path like "/v1/*"`, `context.ip.isInRange(ip("10.0.0.0/8"))`
	after := func(deleted string) *Set {
		return edited(Set{}, func(e *Editor) {
			e.Put(Compile("deleted", when(deleted)))
			e.Put(Compile("costly", when(`!(resource.path like "*aab*") && resource.depth == 0 && `+byPath+" && "+byAddress)))
			e.Delete("deleted")
		})
	}
	for ip, want := range map[string]Effect{"192.0.2.1": Silent, "10.0.0.1": Unjudged} {
		f := call("/v1/"+strings.Repeat("a", 8000), ip)
		for _, deleted := range []string{byPath, byAddress} {
			if j := after(deleted).JudgeInOrder(f, 1000); j.Effect != want {
				t.Errorf("a call from %s, after a rule on %s: %v; want %v", ip, deleted, j.Effect, want)
			}
		}
	}
}

func TestSetsOfTheSameRulesGiveUpOnTheSameCalls(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		var all []*Rule
		for i := range 8 {
			all = append(all, Compile(fmt.Sprint(i), g.rule()))
		}
		one := edited(Set{}, func(e *Editor) {
			for _, r := range all {
				e.Put(r)
			}
		})
		var other Set // which gets each rule twice, in any order, and has a segment for each
		for _, r := range rapid.Permutation(append(all, all...)).Draw(t, "order") {
			other = *edited(other, func(e *Editor) { e.Put(r) })
			if start, end := other.Newest.span(); end > start {
				other = Set{Older: append(other.Older, Segment{block: other.Newest, living: int(end - start)})}
			}
		}
		f := g.facts()
		for budget := 0; budget < 1<<12; budget += 1 + budget/32 {
			j := one.JudgeInOrder(f, budget)
			if k := other.JudgeInOrder(f, budget); j != k {
				t.Fatalf("%+v: with a budget of %d, one set says %v and the other %v", f, budget, j, k)
			}
			quick := other.search(f, budget)
			if k := quick.Judgement; !quick.GaveUp() && j != k {
				t.Fatalf("%+v: with a budget of %d, Judge says %v and JudgeInOrder %v", f, budget, k, j)
			}
		}
	})
}
