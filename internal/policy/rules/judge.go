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

// MaxSearches is the most that a Sweep holds.
const MaxSearches = 64

// A Sweep is many searches, each of which judges one call by one set. Reuse one, and it allocates nothing.
//
// In a large set the way to a rule is three cache misses: a bucket, an entry and the rule. So the guards of all
// searches go in one list, and each pass over it drops those that lead nowhere, and fetches what the next will read.
type Sweep struct {
	searches   [MaxSearches]Search
	begun      int
	blocks     []sweptBlock
	probes     []probe
	passed     []uint32 // the probes that filters have let through
	hits       []hit
	candidates []candidate
	whole      []uint32           // the blocks that are in for hearTagWindows
	wanted     []prefetch.Address // what the next pass will read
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
	block   Block
	deleted *deletions
	search  *Search
}

// A probe is a guard of a call, to be looked for in a block.
type probe struct {
	guard  guard
	bucket *bucket
	block  uint32 // in Sweep.blocks
}

// A hit is a probe that its bucket's filter has let through.
type hit struct {
	block   uint32
	check   check
	at, end uint32 // of the bucket's entries
}

// A candidate is a rule that is filed under a guard of a call.
type candidate struct{ block, offset uint32 }

// Reset forgets all searches, and their sets, whose memory need not outlast them.
func (w *Sweep) Reset() {
	clear(w.searches[:w.begun])
	clear(w.blocks)
	clear(w.probes)
	w.begun, w.blocks, w.probes, w.whole = 0, w.blocks[:0], w.probes[:0], w.whole[:0]
}

// Add begins a search, which gives up after a budget of steps, each at most some 10 ns: valid rules can add up to seconds for one call.
func (w *Sweep) Add(set *Set, f *Facts, budget int) {
	s := &w.searches[w.begun] // Reset has left it zero
	s.facts, s.budget = f, budget
	if w.begun++; set.Newest != "" {
		w.probe(set.Newest, &noDeletions, s)
	}
	for i := 0; i < len(set.Older) && s.budget >= 0; i++ {
		w.probe(set.Older[i].block, &set.Older[i].deleted, s)
	}
}

// Run ends the searches, and returns them in the order in which they were added. They are good until Reset.
// Each forbids if any rule does, and otherwise permits if any rule does.
func (w *Sweep) Run() []Search {
	w.Narrow()
	w.FetchRules()
	return w.Finish()
}

// Finish is the last of Run's three steps. Each of the others ends by starting to fetch what the next reads,
// so a caller that has other work can take the steps itself, and do that between them.
func (w *Sweep) Finish() []Search {
	for _, c := range w.candidates {
		b := &w.blocks[c.block]
		if s := b.search; s.budget >= 0 && !b.deleted.has(c.offset) {
			s.hear(program(b.block[c.offset+recordHeader:]))
		}
	}
	for _, h := range w.hits {
		b := &w.blocks[h.block]
		b.search.hearRest(h, b)
	}
	for _, n := range w.whole {
		w.blocks[n].search.hearTagWindows(&w.blocks[n])
	}
	searches := w.searches[:w.begun]
	for i := range searches {
		if s := &searches[i]; s.GaveUp() && s.Effect != Forbid {
			s.Judgement = Judgement{Effect: Unjudged}
		}
	}
	return searches
}

// hearRest runs the rules that FetchRules has left of a hit. Among a crowd it gives up as soon as the first few
// show that the budget will not last, since a call that must step aside would take all those steps again.
func (s *Search) hearRest(h hit, b *sweptBlock) {
	const sample = 32
	had := s.budget
	for at := h.at; at < h.end && s.budget >= 0; at += cellSize {
		if at == h.at+sample*cellSize && (had-s.budget)*int((h.end-at)/cellSize)/sample > s.budget {
			s.budget = -1
		} else if offset := b.block.word(at + 4); check(b.block.word(at)) == h.check && !b.deleted.has(offset) {
			s.hear(program(b.block[offset+recordHeader:]))
		} else {
			s.budget--
		}
	}
}

// Narrow drops the guards that the filters rule out, and takes the rest from their buckets to their entries.
func (w *Sweep) Narrow() {
	probes := w.probes
	wanted, passed := slices.Grow(w.wanted[:0], len(probes))[:len(probes)], slices.Grow(w.passed[:0], len(probes))[:len(probes)]
	for i := range probes {
		wanted[i] = prefetch.At(probes[i].bucket)
	}
	prefetch.Each(wanted, 1)
	passed = passed[:sift(probes, passed)]
	hits := slices.Grow(w.hits[:0], len(passed))[:len(passed)]
	for i, n := range passed {
		p, h := &probes[n], &hits[i]
		h.block, h.check = p.block, p.guard.check()
		h.at, h.end = p.bucket.entries()
		wanted[i] = prefetch.In(string(w.blocks[p.block].block), h.at)
	}
	w.hits, w.passed, w.wanted = hits, passed, wanted
	prefetch.Each(wanted[:len(hits)], 1)
}

// sift lists the probes that pass their filters. Every one is written, and then kept or not, so that there is no branch to guess.
//
//go:noinline
func sift(probes []probe, passed []uint32) (kept int) {
	for i := range probes {
		passed[kept] = uint32(i)
		kept += oneIf(probes[i].guard.check().passes(probes[i].bucket.filter()))
	}
	return kept
}

func oneIf(b bool) (n int) {
	if b {
		n = 1
	}
	return n
}

// FetchRules takes the first few entries from each hit, which for most is all, and keeps those that are its guard's.
// To read a few too many is quicker than to guess where a bucket ends, and a block always has room after its entries.
func (w *Sweep) FetchRules() {
	const few, linesOfRule = 4, 2
	hits, candidates, wanted, left := w.hits, w.candidates[:0], w.wanted[:0], 0
	for _, h := range hits {
		b := &w.blocks[h.block]
		at := int(h.at)
		alike := h.isAt(b.block, at) | h.isAt(b.block, at+cellSize)<<1 | h.isAt(b.block, at+2*cellSize)<<2 | h.isAt(b.block, at+3*cellSize)<<3
		for alike &= 1<<min((h.end-h.at)/cellSize, few) - 1; alike != 0; alike &= alike - 1 {
			offset := b.block.word(h.at + uint32(lowest(alike))*cellSize + 4)
			candidates, wanted = append(candidates, candidate{h.block, offset}), append(wanted, prefetch.In(string(b.block), offset))
			b.deleted.prefetch(offset)
		}
		if h.at += few * cellSize; h.at < h.end {
			hits[left] = h
			left++
		}
	}
	prefetch.Each(wanted, linesOfRule)
	w.hits, w.candidates, w.wanted = hits[:left], candidates, wanted
}

// isAt returns 1 if the entry at an offset is the hit's, and otherwise 0.
func (h hit) isAt(b Block, at int) uint64 { return uint64(oneIf(check(b.long(at)) == h.check)) }

// hear runs a rule, unless it could not change the judgement.
func (s *Search) hear(p program) {
	s.budget -= 1 + ruleSteps
	effect := p.effect()
	if effect < s.Effect || effect == s.Effect && p.id() >= s.Rule {
		return
	}
	if p.matches(s.facts, &s.budget) {
		s.Effect, s.Rule = effect, p.id()
	}
}
