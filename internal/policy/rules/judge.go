package rules

import (
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A Judgement is what a set says of a call, and the rule that says so. If several do, it is the
// one with the least id, so that every gate names the same rule however its set was built.
type Judgement struct {
	Effect Effect
	Rule   string
}

// What it costs, in steps, to look for a guard, and to fetch a rule, which is seldom in the cache if there are many.
const probeSteps, ruleSteps = 2, 4

// A Search judges one call by one set. Reuse one, and it allocates nothing.
//
// In a large set the way to a rule is three cache misses: a bucket, an entry and the rule. So a
// search goes in stages, each of which starts to fetch what the next will read. A caller with many
// calls takes all of them through Begin, then through Narrow and Fetch, and only then through Judge.
// The two stages in the middle change no answer, and may be left out.
type Search struct {
	set    Set
	facts  *Facts
	budget int
	probes []probe

	allowed int            // the budget at Begin
	held    map[guard]bool // if set, probe only collects guards in it

	// These describe the block that Begin has come to.
	block   int
	byGuard index
}

// A probe is a guard of the call that a block may hold.
type probe struct {
	guard guard
	block int // a place in the set's Older, or newest
}

const newest = -1

// Begin finds where the set's rules for a call would be. The search gives up after a budget of
// steps, each at most some 10 ns: valid rules can add up to seconds for one call.
func (s *Search) Begin(set *Set, f *Facts, budget int) {
	s.set = *set
	s.facts = f
	s.budget, s.allowed = budget, budget
	s.probes = s.probes[:0]
	for s.block = newest; s.block < len(set.Older) && s.budget >= 0; s.block++ {
		if b := s.blockAt(s.block); b != "" {
			s.byGuard = b.byGuard()
			s.probeAll(shapesOf(b))
		}
	}
}

// End forgets the set, whose memory need not outlast the search.
func (s *Search) End() { s.set, s.byGuard = Set{}, index{} }

func (s *Search) blockAt(i int) Block {
	if i == newest {
		return s.set.Newest
	}
	return s.set.Older[i].block
}

// nearBuckets is how many buckets come into the cache with a block's header.
const nearBuckets = 12

// probe notes one of the call's guards.
func (s *Search) probe(g guard) {
	if s.held != nil {
		s.held[g] = true
		return
	}
	s.budget -= probeSteps
	if s.byGuard.buckets > nearBuckets {
		prefetch.Byte(s.byGuard.bytes, g.bucket(s.byGuard.buckets)*cellSize)
	} else if !s.byGuard.mayHold(g) {
		return
	}
	s.probes = append(s.probes, probe{g, s.block})
}

// Narrow drops the guards that the filters rule out.
func (s *Search) Narrow() {
	kept := s.probes[:0]
	for _, p := range s.probes {
		if byGuard := s.blockAt(p.block).byGuard(); byGuard.mayHold(p.guard) {
			prefetch.Byte(byGuard.bucket(p.guard), 0)
			kept = append(kept, p)
		}
	}
	s.probes = s.probes[:len(kept)]
}

// Fetch starts to fetch the first few rules under each guard.
func (s *Search) Fetch() {
	const few = 4
	for _, p := range s.probes {
		b := s.blockAt(p.block)
		byGuard := b.byGuard()
		entries := byGuard.bucket(p.guard)
		for entries = entries[:min(len(entries), few*cellSize)]; entries != ""; entries = entries[cellSize:] {
			if read32(entries) != p.guard.check() {
				continue
			}
			offset := read32(entries[4:])
			prefetch.String(string(b[offset:]))
			if p.block != newest {
				s.set.Older[p.block].prefetchDeleted(offset)
			}
		}
	}
}

// Judge forbids if any rule does, and otherwise permits if any rule does.
func (s *Search) Judge() (j Judgement) {
	for _, p := range s.probes {
		b := s.blockAt(p.block)
		byGuard := b.byGuard()
		if !byGuard.mayHold(p.guard) {
			continue
		}
		for entries := byGuard.bucket(p.guard); entries != "" && s.budget >= 0; entries = entries[cellSize:] {
			s.budget--
			offset := read32(entries[4:])
			if read32(entries) == p.guard.check() && (p.block == newest || !s.set.Older[p.block].isDeleted(offset)) {
				s.hear(record(b[offset:]).program(), &j)
			}
		}
	}
	if s.budget < 0 && j.Effect != Forbid {
		return Judgement{Effect: Unjudged}
	}
	return j
}

// GaveUp reports whether the budget ran out in Judge. A forbid that it had found by then holds, but one with a lesser id may too.
func (s *Search) GaveUp() bool { return s.budget < 0 }

// hear runs a rule, unless it could not change the judgement.
func (s *Search) hear(p program, j *Judgement) {
	s.budget -= ruleSteps
	effect := p.effect()
	if effect < j.Effect || effect == j.Effect && p.id() >= j.Rule {
		return
	}
	if p.matches(s.facts, &s.budget) {
		j.Effect, j.Rule = effect, p.id()
	}
}
