package verify

import (
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// rule is one Cedar text, wherever it is used.
type rule struct {
	text   string
	policy *cedar.Policy // nil if it does not parse
	reads  reads
	guards []guard
}

// All makes the rule a policy set of one.
func (r *rule) All() iter.Seq2[cedar.PolicyID, *cedar.Policy] {
	return func(yield func(cedar.PolicyID, *cedar.Policy) bool) { yield("", r.policy) }
}

// ruleSet is the history of one tenant's rules, or of those for all tenants.
type ruleSet struct {
	byID    map[string]*cell[*rule]
	entries []entry // those that no guard keeps from a call

	guarded map[guard][]entry
	lengths []int // of the paths in guarded
	bits    []int // of the networks in guarded
}

// entry is a rule that a cell holds at some version.
type entry struct {
	cell *cell[*rule]
	rule *rule
}

func (m *model) rule(text string) *rule {
	if m.rules[text] == nil {
		m.rules[text] = &rule{text: text}
	}
	return m.rules[text]
}

func (s *ruleSet) put(by *change, id string, r *rule) {
	if s.byID == nil {
		s.byID = map[string]*cell[*rule]{}
	}
	if s.byID[id] == nil {
		s.byID[id] = new(cell[*rule])
	}
	c := s.byID[id]
	holds := func(w write[*rule]) bool { return w.value == r }
	if r != nil && !slices.ContainsFunc(c.saved, holds) && !slices.ContainsFunc(c.doubtful, holds) {
		s.entries = append(s.entries, entry{c, r})
	}
	c.put(by, r)
}

func (m *model) compile(workers int) {
	rules := slices.Collect(maps.Values(m.rules))
	inParallel(workers, len(rules), func(_, i int) {
		if p := new(cedar.Policy); p.UnmarshalCedar([]byte(rules[i].text)) == nil {
			tree := (*ast.Policy)(p.AST())
			rules[i].policy, rules[i].reads, rules[i].guards = p, readsOf(tree), guardsOf(tree)
		}
	})
	m.seesPlans = slices.ContainsFunc(rules, func(r *rule) bool { return r.reads&readsPlan != 0 })
	m.global.index()
	for _, t := range m.tenants {
		t.rules.index()
	}
}

// checkRules checks that no rule was saved that cedar-go cannot parse.
func (v *verifier) checkRules() {
	for _, ch := range v.changes.saved {
		for _, e := range ch.edits {
			if put := e.GetPutRule(); put != nil && v.model.rules[put.Cedar].policy == nil {
				v.broke(SameAnswer, "A rule that is not Cedar was saved.", func() []string { return []string{ch.String()} })
			}
		}
	}
}

// index files each rule of a large set under its rarest guard.
func (s *ruleSet) index() {
	if len(s.entries) <= 8 {
		return
	}
	uses := map[guard]int{}
	for _, e := range s.entries {
		for _, g := range e.rule.guards {
			uses[g]++
		}
	}
	s.guarded = map[guard][]entry{}
	s.entries = slices.DeleteFunc(s.entries, func(e entry) bool {
		if len(e.rule.guards) == 0 {
			return false
		}
		g := slices.MinFunc(e.rule.guards, func(a, b guard) int { return uses[a] - uses[b] })
		s.guarded[g] = append(s.guarded[g], e)
		if g.path != "" && !slices.Contains(s.lengths, len(g.path)) {
			s.lengths = append(s.lengths, len(g.path))
		}
		if g.network.IsValid() && !slices.Contains(s.bits, g.network.Bits()) {
			s.bits = append(s.bits, g.network.Bits())
		}
		return true
	})
}

// candidates visits every entry whose rule might apply to a call.
func (s *ruleSet) candidates(path string, address netip.Addr, visit func([]entry)) {
	visit(s.entries)
	for _, n := range s.lengths {
		if n <= len(path) {
			visit(s.guarded[guard{path: path[:n]}])
		}
	}
	for _, n := range s.bits {
		if network, err := address.Prefix(n); err == nil {
			visit(s.guarded[guard{network: network}])
		}
	}
}
