package rules

import (
	"cmp"
	"slices"

	"github.com/tollgate/tollgate/internal/prefetch"
)

// A Set is the rules of one tenant, or those for all. The zero Set is empty.
// A copy of a Set can be edited while the original is being read.
type Set struct {
	index *index // all but the few, if there are more
	// The few run for every call, which is cheaper than probing. They lie here,
	// with holes, since most tenants have no more and are not in the cache.
	few [maxFew]program
}

const maxFew = 4

// To join a crowd, or to leave it, takes time by its size. So a rule joins at most one that is larger
// than maxCrowd, and then only a part of it; and the more crowds it joins, the smaller they must be.
const (
	maxCrowd   = 4096
	maxCompany = 8 * maxCrowd
	crowdParts = 32
)

type index struct {
	shapes  []shapeCount
	byGuard pages[program]
	byID    pages[filing] // only for editing
}

type shapeCount struct {
	shape shape
	count int32
}

// A filing says where a rule is in byGuard.
type filing struct {
	id     string
	guards []guard
}

// A Judgement is what a set says of a call, and one rule that says so.
type Judgement struct {
	Effect Effect
	Rule   string
	budget int
}

// Prefetch starts to fetch what Judge reads first.
func (s *Set) Prefetch() {
	for i := range s.few {
		prefetch.String(string(s.few[i]))
	}
	prefetch.Value(s.index)
}

// PrefetchIndex starts to fetch what Judge reads next, once Prefetch has had its time.
func (s *Set) PrefetchIndex() {
	if s.index != nil {
		prefetch.Slice(s.index.shapes)
		prefetch.Slice(s.index.byGuard.list)
	}
}

// Judge forbids if any rule does, and otherwise permits if any rule does. It gives up after a
// budget of steps, each at most some 10 ns: valid rules can add up to seconds for one call.
func (s *Set) Judge(f *Facts, budget int) Judgement {
	j := Judgement{budget: budget}
	for _, r := range s.few {
		if r != "" {
			j.hear(r, f)
		}
	}
	if s.index == nil {
		return j
	}
	var part uint8
	probe := func(g guard) {
		for _, e := range s.index.byGuard.find(g.inPart(part).hash) {
			if j.hear(e.value, f); j.Effect >= Forbid {
				return
			}
		}
	}
	for _, used := range s.index.shapes {
		if part = used.shape.part; j.Effect < Forbid {
			j.probe(used.shape, f, probe)
		}
	}
	return j
}

// probe pays for deriving a call's guards of one shape, and derives them.
func (j *Judgement) probe(s shape, f *Facts, probe func(guard)) {
	j.budget -= s.cost(f)
	if j.budget < 0 {
		j.Effect, j.Rule = Unjudged, ""
		return
	}
	s.derive(f, probe)
}

// ruleSteps is the cost of fetching a rule, which is seldom in the cache if there are many.
const ruleSteps = 4

// hear runs a rule, unless it could not change the judgement.
func (j *Judgement) hear(r program, f *Facts) {
	j.budget -= ruleSteps
	effect := r.effect()
	switch matches := effect > j.Effect && r.matches(f, &j.budget); {
	case j.budget < 0 && j.Effect != Forbid:
		j.Effect, j.Rule = Unjudged, ""
	case matches:
		j.Effect, j.Rule = effect, r.id()
	}
}

// An Editor changes one Set, and no other that it was copied from.
// Once the set has been copied or given to readers, the editor must not be used.
type Editor struct {
	set     *Set
	byGuard pagesEditor[program]
	byID    pagesEditor[filing]
}

// Edit begins a run of changes to s.
func (s *Set) Edit() *Editor {
	e := &Editor{set: s}
	if s.index != nil {
		e.adopt(*s.index)
	}
	return e
}

func (e *Editor) adopt(x index) {
	x.shapes = slices.Clone(x.shapes)
	e.set.index, e.byGuard.pages, e.byID.pages = &x, &x.byGuard, &x.byID
}

// Put adds a rule, in place of any with its id.
func (e *Editor) Put(r *Rule) {
	id := r.program.id()
	e.Delete(id)
	if hole := slices.Index(e.set.few[:], ""); hole >= 0 {
		e.set.few[hole] = r.program
		return
	}
	if e.set.index == nil {
		e.adopt(index{})
	}
	guards := e.guardsFor(r)
	for _, g := range guards {
		e.byGuard.add(keyOf(g.hash, hashOf(0, id)), r.program)
		e.count(g.shape, +1)
	}
	e.byID.add(hashOf(0, id), filing{id, guards})
}

// guardsFor chooses where to file a rule.
func (e *Editor) guardsFor(r *Rule) []guard {
	crowdOf := func(g guard) int { return len(e.byGuard.find(g.hash)) }
	guards, crowd := r.condition.cover(r.program.effect(), crowdOf)
	slices.SortFunc(guards, func(a, b guard) int { return cmp.Compare(a.hash, b.hash) })
	guards = slices.Compact(guards)
	company := 0
	for _, g := range guards {
		company += crowdOf(g)
	}
	if crowd == noCover || len(guards) > 1 && (crowd > maxCrowd || company > maxCompany) {
		guards = []guard{unguarded}
	}
	if len(guards) == 1 && crowdOf(guards[0]) > maxCrowd {
		return []guard{guards[0].inPart(uint8(1 + hashOf(1, r.program.id())%crowdParts))}
	}
	return slices.Clone(guards) // without the room that repeats took
}

// Delete removes the rule with an id, if there is one.
func (e *Editor) Delete(id string) {
	isIt := func(r program) bool { return r != "" && r.id() == id }
	if i := slices.IndexFunc(e.set.few[:], isIt); i >= 0 {
		e.set.few[i] = ""
	}
	if e.set.index == nil {
		return
	}
	filed := e.byID.take(hashOf(0, id), func(f filing) bool { return f.id == id })
	for _, g := range filed.guards {
		e.byGuard.take(keyOf(g.hash, hashOf(0, id)), isIt)
		e.count(g.shape, -1)
	}
}

func (e *Editor) count(s shape, change int32) {
	shapes := e.set.index.shapes
	i := slices.IndexFunc(shapes, func(used shapeCount) bool { return used.shape == s })
	if i < 0 {
		i, shapes = len(shapes), append(shapes, shapeCount{shape: s})
	}
	if shapes[i].count += change; shapes[i].count == 0 {
		shapes = slices.Delete(shapes, i, i+1)
	}
	e.set.index.shapes = shapes
}
