package rules

import (
	"cmp"
	"maps"
	"slices"
	"unsafe"
)

// A Set is the rules of one tenant, or those for all. It never changes: an Editor makes a new one.
// The zero Set is empty.
//
// A set is kept like a log-structured merge tree, so that an edit costs little however large the
// set is. Each edit rebuilds the newest block. When that outgrows maxNewest it becomes a segment,
// and takes in those that are not much larger. Most tenants have no segment, and few have three.
type Set struct {
	Newest Block
	Older  []Segment // by size, when the last of them was made
}

const (
	maxNewest  = 4 << 10 // bytes of records: about 50 rules
	mergeRatio = 32
	maxMerged  = 4 << 20 // a merge takes milliseconds, and the next revocation waits for it

	crowdSegments = 3 // see Editor.crowd
)

// An Editor makes a run of changes to a Set, and leaves the original as it is.
type Editor struct {
	newest map[string]record // by id
	crowds map[guard]int     // how many of newest are filed under each guard
	older  []editedSegment
}

type editedSegment struct {
	Segment
	bitmap []byte // behind deleted, once that is a copy that no reader has
}

// Edit begins a run of changes.
func (s Set) Edit() *Editor {
	e := &Editor{newest: map[string]record{}, crowds: map[guard]int{}}
	for r := range (&Segment{block: s.Newest}).all {
		e.add(r)
	}
	for _, segment := range s.Older {
		e.older = append(e.older, editedSegment{Segment: segment})
	}
	return e
}

func (e *Editor) add(r record) {
	e.newest[r.program().id()] = r
	for g := range r.guards {
		e.crowds[g]++
	}
}

// Put adds a rule, in place of any with its id.
func (e *Editor) Put(r *Rule) {
	e.Delete(r.program.id())
	cover, crowd := r.condition.cover(r.program.effect(), e.crowd)
	guards := []guard{unguarded}
	if crowd != noCover {
		guards = cover.appendTo(guards[:0])
	}
	slices.Sort(guards)
	e.add(newRecord(r.program, r.condition.needsBeyondCover(r.program.effect()), slices.Compact(guards)))
}

// crowd returns about how many rules are filed under a guard. It reads only the last few segments, which
// are the largest and the latest, so that putting a rule takes no longer in a large set. A guard
// that is crowded elsewhere may then be chosen once more, after which the newest block shows it.
func (e *Editor) crowd(g guard) int {
	n := e.crowds[g]
	for i := max(len(e.older)-crowdSegments, 0); i < len(e.older); i++ {
		byGuard := e.older[i].block.byGuard()
		n += byGuard.count(g)
	}
	return n
}

// Delete removes the rule with an id, if there is one.
func (e *Editor) Delete(id string) {
	if r, ok := e.newest[id]; ok {
		delete(e.newest, id)
		for g := range r.guards {
			e.crowds[g]--
		}
		return
	}
	for i := range e.older {
		if offset, ok := e.older[i].find(id); ok {
			e.older[i].delete(offset)
			return
		}
	}
}

func (s *editedSegment) delete(offset uint32) {
	if s.bitmap == nil {
		s.bitmap = make([]byte, len(s.block)/leastRecord/8+1)
		copy(s.bitmap, s.deleted)
		s.deleted = deletions(unsafe.String(&s.bitmap[0], len(s.bitmap)))
	}
	bit := offset / leastRecord
	s.bitmap[bit/8] |= 1 << (bit % 8)
	s.living -= len(s.block.recordAt(offset))
}

// Done returns the changed set. The editor must not be used again.
func (e *Editor) Done() Set {
	records, size := slices.Collect(maps.Values(e.newest)), 0
	for _, r := range records {
		size += len(r)
	}
	var older []Segment
	slices.SortFunc(e.older, func(a, b editedSegment) int { return cmp.Compare(a.living, b.living) })
	for _, s := range e.older {
		start, end := s.block.span()
		wasteful := 2*s.living <= int(end-start)
		similar := size > maxNewest && s.living <= mergeRatio*size
		// A wasteful segment that does not fit waits for a later edit, unless this one has little else to write.
		fits := size+s.living <= maxMerged || wasteful && (s.living == 0 || size <= maxNewest)
		if fits && (wasteful || similar) {
			records, size = slices.AppendSeq(records, s.all), size+s.living
		} else {
			older = append(older, s.Segment)
		}
	}
	if size <= maxNewest {
		return Set{newBlock(records), older}
	}
	return Set{"", append(older, Segment{block: newBlock(records), living: size})}
}
