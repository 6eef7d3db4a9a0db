package rules

import (
	"slices"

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

// A Sweep is many searches, each of which judges one call by one set. Reuse one, and it allocates nothing.
//
// In a large set the way to a rule is three cache misses: a bucket, an entry and the rule. So the guards of all
// searches go in one list, and each pass over it drops those that lead nowhere, and fetches what the next will read.
type Sweep struct {
	searches []Search
	blocks   []sweptBlock
	probes   []probe
	guards   []guard            // of the call, for the block that Add has come to
	wanted   []prefetch.Address // what the next pass will read
}

// A Search is one call's way through one set.
type Search struct {
	Judgement // once the sweep has run
	facts     *Facts
	budget    int
}

// GaveUp reports whether the budget ran out. A forbid that had been found by then holds, but one with a lesser id may too.
func (s *Search) GaveUp() bool { return s.budget < 0 }

// A sweptBlock is a block that a search has probes in.
type sweptBlock struct {
	Segment
	search int
}

// A probe is a guard of a call that a block may hold.
type probe struct {
	block   uint32 // in Sweep.blocks
	check   check
	at, end uint32 // in the block: first where the guard's bucket is, and after narrow where its entries are
}

// Reset forgets all searches, and their sets, whose memory need not outlast them.
func (w *Sweep) Reset() {
	clear(w.searches)
	clear(w.blocks)
	w.searches, w.blocks, w.probes, w.wanted = w.searches[:0], w.blocks[:0], w.probes[:0], w.wanted[:0]
}

// Add begins a search, which gives up after a budget of steps, each at most some 10 ns: valid rules can add up to seconds for one call.
func (w *Sweep) Add(set *Set, f *Facts, budget int) {
	if set.Newest != "" {
		budget -= w.probe(set.Newest, "", f)
	}
	for i := 0; i < len(set.Older) && budget >= 0; i++ {
		budget -= w.probe(set.Older[i].block, set.Older[i].deleted, f)
	}
	n := len(w.searches)
	w.searches = slices.Grow(w.searches, 1)[:n+1] // Reset has left it zero
	w.searches[n].facts, w.searches[n].budget = f, budget
}

// nearBuckets is how many buckets come into the cache with a block's header.
const nearBuckets = 8

// probe notes the call's guards that a block may hold, for the search that is being added.
func (w *Sweep) probe(b Block, deleted string, f *Facts) (steps int) {
	steps = w.deriveGuards(b.shapes(), f)
	if len(w.guards) == 0 {
		return steps
	}
	had, block, buckets := len(w.probes), len(w.blocks), bucketsFor(int(b.word(uint32(entriesAt))))
	w.probes = slices.Grow(w.probes, len(w.guards))
	fresh, n := w.probes[had:had+len(w.guards)], 0
	for _, g := range w.guards {
		at := uint32(blockHeader + g.bucket(buckets)*cellSize)
		fresh[n] = probe{block: uint32(block), check: g.check(), at: at}
		if buckets > nearBuckets {
			n++
		} else {
			n += oneIf(g.check().passes(b.word(at)))
		}
	}
	if n > 0 {
		w.probes, w.blocks = w.probes[:had+n], slices.Grow(w.blocks, 1)[:block+1]
		swept := &w.blocks[block]
		swept.block, swept.deleted, swept.search = b, deleted, len(w.searches)
	}
	return steps
}

// Run ends the searches, and returns them in the order in which they were added. They are good until Reset.
// Each forbids if any rule does, and otherwise permits if any rule does.
func (w *Sweep) Run() []Search {
	w.narrow()
	w.fetchRules()
	for _, p := range w.probes {
		b := &w.blocks[p.block]
		s := &w.searches[b.search]
		for at := p.at; at < p.end && s.budget >= 0; at += cellSize {
			s.budget--
			if offset := b.block.word(at + 4); check(b.block.word(at)) == p.check && !b.isDeleted(offset) {
				s.hear(record(b.block[offset:]).program())
			}
		}
	}
	for i := range w.searches {
		if s := &w.searches[i]; s.GaveUp() && s.Effect != Forbid {
			s.Judgement = Judgement{Effect: Unjudged}
		}
	}
	return w.searches
}

// narrow drops the guards that the filters rule out, and takes the rest from their buckets to their entries.
func (w *Sweep) narrow() {
	probes, blocks, wanted, kept := w.probes, w.blocks, slices.Grow(w.wanted[:0], len(w.probes))[:len(w.probes)], 0
	for i := range probes {
		wanted[i] = prefetch.In(string(blocks[probes[i].block].block), probes[i].at)
	}
	prefetch.Each(wanted, 1)
	for _, p := range probes { // every probe is written, and then kept or not, so that there is no branch to guess
		probes[kept] = p
		kept += oneIf(p.check.passes(blocks[p.block].block.word(p.at)))
	}
	for i := range probes[:kept] {
		p := &probes[i]
		b := blocks[p.block].block
		p.at, p.end = b.entriesOf(p.at)
		wanted[i] = prefetch.In(string(b), p.at)
	}
	w.probes, w.wanted = probes[:kept], wanted[:kept]
}

func oneIf(b bool) (n int) {
	if b {
		n = 1
	}
	return n
}

// fetchRules fetches the first few rules under each guard.
func (w *Sweep) fetchRules() {
	const few, linesOfRule = 4, 2
	prefetch.Each(w.wanted, 1)
	w.wanted = w.wanted[:0]
	for _, p := range w.probes {
		b := &w.blocks[p.block]
		for at := p.at; at < min(p.end, p.at+few*cellSize); at += cellSize {
			if check(b.block.word(at)) == p.check {
				offset := b.block.word(at + 4)
				w.wanted = append(w.wanted, prefetch.In(string(b.block), offset))
				b.prefetchDeleted(offset)
			}
		}
	}
	prefetch.Each(w.wanted, linesOfRule)
}

// hear runs a rule, unless it could not change the judgement.
func (s *Search) hear(p program) {
	s.budget -= ruleSteps
	effect := p.effect()
	if effect < s.Effect || effect == s.Effect && p.id() >= s.Rule {
		return
	}
	if p.matches(s.facts, &s.budget) {
		s.Effect, s.Rule = effect, p.id()
	}
}
