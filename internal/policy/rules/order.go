package rules

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// Gates that have the same rules seldom have the same set. Each has its own order of rules, and files a rule under
// whichever of its guards was least crowded when it came. So a Sweep takes more steps at one gate than at another.
// This file counts steps in a way that depends only on the rules and the call, so that all gates give up on the same calls.

// maxInOrder is the most rules that JudgeInOrder sorts before it has tried for a whole budget to do without. That takes about 3 ms.
const maxInOrder = 1 << 14

// JudgeInOrder is a search for a call's last try. It tries the forbids and then the permits, each by id, and leaves out
// those that any index could have ruled out. Only their steps count, so its judgement is the same however the set was built.
// The rest of its work is bounded by the set's weight.
func (s *Set) JudgeInOrder(f *Facts, budget int) Judgement {
	var w Sweep
	defer w.Reset()
	w.Add(s, f, budget)
	w.Narrow()
	most := 0
	for _, h := range w.hits {
		most += int(h.end-h.at) / cellSize
	}
	if most <= maxInOrder {
		w.searches[0].budget -= budget - budget/4 // so that a call which must be stopped takes little longer for this try
	}
	// If the sweep ends, it has paid for every rule that the loop below would try.
	w.FetchRules()
	if quick := w.Finish()[0]; !quick.GaveUp() {
		return quick.Judgement
	}
	programs := s.applicable(f)
	slices.SortFunc(programs, func(a, b program) int {
		if c := cmp.Compare(b.effect(), a.effect()); c != 0 {
			return c
		}
		return strings.Compare(a.id(), b.id())
	})
	for _, p := range programs {
		budget -= 1 + ruleSteps
		if budget < 0 {
			break
		} else if p.matches(f, &budget) {
			return Judgement{Effect: p.effect(), Rule: p.id()}
		}
	}
	if budget < 0 {
		return Judgement{Effect: Unjudged}
	}
	return Judgement{}
}

// applicable returns the rules that the call would find under whichever guards they were filed.
func (s *Set) applicable(f *Facts) (programs []program) {
	held := guardsOf(f)
	for _, segment := range append([]Segment{{block: s.Newest}}, s.Older...) {
		for r := range segment.all {
			if r.appliesTo(held) {
				programs = append(programs, r.program())
			}
		}
	}
	return programs
}

// everyShape is an empty block that asks for all guards but windows.
var everyShape = Block(append((&shapeSet{
	sizes: [sizedKinds]uint64{math.MaxUint64, math.MaxUint64, math.MaxUint64, 1<<(firstIPv6+128/rangeStep+1) - 1},
	kinds: 1<<byWindow - 1<<byNothing,
}).append(nil), make([]byte, blockHeader-shapesSize+indexSize(0))...))

// A guardSet is the guards that are true of a call. Its windows may be half a million, so they are found only if one is asked for.
type guardSet struct {
	facts           *Facts
	others, windows guardTable
}

func guardsOf(f *Facts) *guardSet {
	var w Sweep
	w.Add(&Set{Newest: everyShape}, f, math.MaxInt)
	return &guardSet{facts: f, others: tableOf(w.probes)}
}

func (s *guardSet) has(g guard) bool {
	switch {
	case g.kind() != byWindow:
		return s.others.has(g)
	case g.isTagWindow() && s.facts.hasEveryTagWindow():
		return true
	case s.windows == nil:
		bytes := len(s.facts.guardedPath()) + len(s.facts.Host) + len(s.facts.Plan)
		for _, tag := range s.facts.Tags {
			bytes += len(tag.Value)
		}
		w := Sweep{blocks: []sweptBlock{{block: everyShape}}, probes: make([]probe, 0, bytes*len(windowSizes))}
		w.deriveWindows(everyWindow, s.facts, math.MaxInt)
		s.windows = tableOf(w.probes)
	}
	return s.windows.has(g)
}

// A guardTable is a hash table in which zero, which is no guard, marks a free slot. A map takes five times as long to fill.
type guardTable []guard

func tableOf(probes []probe) guardTable {
	t := make(guardTable, 2*len(probes)+1)
	for _, p := range probes {
		*t.slot(p.guard) = p.guard
	}
	return t
}

func (t guardTable) has(g guard) bool { return *t.slot(g) == g }

func (t guardTable) slot(g guard) *guard {
	i := g.bucket(uint32(len(t)))
	for t[i] != g && t[i] != 0 {
		if i++; i == len(t) {
			i = 0
		}
	}
	return &t[i]
}

// appliesTo reports whether a call with some guards would find the rule, however it was filed.
func (r record) appliesTo(held *guardSet) bool {
	for g := range r.guards {
		if held.has(g) {
			met, _ := r.needs().metBy(held)
			return met
		}
	}
	return false
}

// needs says which guards a call must have for a rule to match. It is in postfix, and is read from its end.
type needs string

const (
	needsTheImpossible = iota
	needsGuard         // which is the 8 bytes before
	needsBoth
	needsEither
)

// metBy evaluates the last formula in n, and returns what comes before that.
func (n needs) metBy(held *guardSet) (met bool, rest needs) {
	if n == "" {
		return true, ""
	}
	rest, last := n[:len(n)-1], n[len(n)-1]
	switch last {
	case needsGuard:
		at := len(rest) - 8
		return held.has(guard(read64(string(rest[at:])))), rest[:at]
	case needsBoth, needsEither:
		b, rest := rest.metBy(held)
		a, rest := rest.metBy(held)
		return a && b || last == needsEither && (a || b), rest
	}
	return false, rest
}

// needsBeyondCover returns what a rule needs, if cover has a choice. Otherwise the guards under which it is filed say it all.
func (e *expr) needsBeyondCover(effect Effect) needs {
	var w needsWriter
	if !w.write(e, effect) || !w.hasChoice {
		return ""
	}
	return needs(w.bytes)
}

type needsWriter struct {
	bytes     []byte
	hasChoice bool
}

// write adds a formula that is met just if every cover of e has a guard that holds. So it must follow the cases of cover.
// If e has no cover it adds nothing, and returns false.
func (w *needsWriter) write(e *expr, effect Effect) bool {
	switch start := len(w.bytes); {
	case e == no:
		w.bytes = append(w.bytes, needsTheImpossible)
		return true
	case e.otherwise == no:
		a := w.write(e.cond, effect)
		b := !(effect == Forbid && e.cond.mayFail) && w.write(e.then, effect)
		if a && b {
			w.bytes, w.hasChoice = append(w.bytes, needsBoth), true
		}
		return a || b
	case e.then == yes:
		if !w.write(e.cond, effect) || !w.write(e.otherwise, effect) {
			w.bytes = w.bytes[:start]
			return false
		}
		w.bytes = append(w.bytes, needsEither)
		return true
	}
	for i, g := range e.guards {
		w.bytes = append(binary.LittleEndian.AppendUint64(w.bytes, uint64(g)), needsGuard)
		if i > 0 {
			w.bytes, w.hasChoice = append(w.bytes, needsBoth), true
		}
	}
	return len(e.guards) > 0
}
