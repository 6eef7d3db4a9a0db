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
	searches   []Search
	blocks     []sweptBlock
	probes     []probe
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
	deleted deletions
	buckets uint32
	search  uint32
}

// A probe is a guard of a call, to be looked for in a block.
type probe struct {
	guard guard
	block uint32 // in Sweep.blocks
	at    uint32 // where its bucket is, once Run has begun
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
	clear(w.searches)
	clear(w.blocks)
	w.searches, w.blocks, w.probes, w.whole = w.searches[:0], w.blocks[:0], w.probes[:0], w.whole[:0]
}

// Add begins a search, which gives up after a budget of steps, each at most some 10 ns: valid rules can add up to seconds for one call.
func (w *Sweep) Add(set *Set, f *Facts, budget int) {
	if set.Newest != "" {
		budget -= w.probe(set.Newest, "", f, budget)
	}
	for i := 0; i < len(set.Older) && budget >= 0; i++ {
		budget -= w.probe(set.Older[i].block, set.Older[i].deleted, f, budget)
	}
	n := len(w.searches)
	w.searches = slices.Grow(w.searches, 1)[:n+1] // Reset has left it zero
	w.searches[n].facts, w.searches[n].budget = f, budget
}

// probe notes the call's guards that a block may hold, for the search that is being added.
func (w *Sweep) probe(b Block, deleted deletions, f *Facts, budget int) (steps int) {
	had, n := len(w.probes), len(w.blocks)
	if steps = w.deriveGuards(b.shapes(), f); b.shapes().kinds()&(1<<byWindow) != 0 {
		steps += w.deriveWindows(b.windows(), f, budget)
		if f.hasEveryTagWindow() {
			w.whole = append(w.whole, uint32(n))
		}
	}
	w.blocks = slices.Grow(w.blocks, 1)[:n+1]
	swept := &w.blocks[n]
	swept.block, swept.deleted = b, deleted
	swept.buckets, swept.search = bucketsFor(int(b.word(uint32(entriesAt)))), uint32(len(w.searches))
	return steps + probeSteps*(len(w.probes)-had)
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
		if s := &w.searches[b.search]; s.budget >= 0 && !b.deleted.has(c.offset) {
			s.hear(program(b.block[c.offset+recordHeader:]))
		}
	}
	for _, h := range w.hits {
		b := &w.blocks[h.block]
		w.searches[b.search].hearRest(h, b)
	}
	for _, n := range w.whole {
		w.searches[w.blocks[n].search].hearTagWindows(&w.blocks[n])
	}
	for i := range w.searches {
		if s := &w.searches[i]; s.GaveUp() && s.Effect != Forbid {
			s.Judgement = Judgement{Effect: Unjudged}
		}
	}
	return w.searches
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
	probes, blocks := w.probes, w.blocks
	wanted, hits := slices.Grow(w.wanted[:0], len(probes))[:len(probes)], slices.Grow(w.hits[:0], len(probes))[:len(probes)]
	for i := range probes {
		p := &probes[i]
		b := &blocks[p.block]
		p.at = uint32(blockHeader + p.guard.bucket(b.buckets)*cellSize)
		wanted[i] = prefetch.In(string(b.block), p.at)
	}
	prefetch.Each(wanted, 1)
	kept := 0
	for _, p := range probes { // every probe is written, and then kept or not, so that there is no branch to guess
		hits[kept] = hit{block: p.block, check: p.guard.check(), at: p.at}
		kept += oneIf(p.guard.check().passes(blocks[p.block].block.word(p.at)))
	}
	for i := range hits[:kept] {
		h := &hits[i]
		b := blocks[h.block].block
		h.at, h.end = b.entriesOf(h.at)
		wanted[i] = prefetch.In(string(b), h.at)
	}
	w.hits, w.wanted = hits[:kept], wanted
	prefetch.Each(wanted[:kept], 1)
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
	hits, found, left := w.hits, 0, 0
	candidates := slices.Grow(w.candidates[:0], few*len(hits))[:few*len(hits)]
	for _, h := range hits {
		b := w.blocks[h.block].block
		for range few {
			entry := b.long(int(h.at))
			candidates[found] = candidate{h.block, uint32(entry >> 32)}
			found += oneIf(check(entry) == h.check) & oneIf(h.at < h.end)
			h.at += cellSize
		}
		hits[left] = h
		left += oneIf(h.at < h.end)
	}
	wanted := slices.Grow(w.wanted[:0], found)[:found]
	for i, c := range candidates[:found] {
		b := &w.blocks[c.block]
		wanted[i] = prefetch.In(string(b.block), c.offset)
		b.deleted.prefetch(c.offset)
	}
	prefetch.Each(wanted, linesOfRule)
	w.hits, w.candidates, w.wanted = hits[:left], candidates[:found], wanted
}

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
