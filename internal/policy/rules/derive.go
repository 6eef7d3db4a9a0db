package rules

import (
	"strings"
	"unsafe"
)

// This file goes from a call to the guards that are true of it. guard.go goes from a rule to those that it can be filed under.

// look notes a guard of the call, for the block that Add has come to.
func (w *Sweep) look(g guard) {
	w.probes = append(w.probes, probe{guard: g, block: uint32(len(w.blocks))})
}

// deriveGuards looks for a call's guards of some shapes, apart from its windows. It returns the steps that hashing took.
func (w *Sweep) deriveGuards(used *shapes, f *Facts) (steps int) {
	for sizes := used.sizes(byFolder) & f.folders; sizes != 0; sizes &= sizes - 1 {
		w.look(headGuard(byFolder, f.guardedPath(), lowest(sizes)))
	}
	for sizes := used.sizes(byRange) & f.ranges; sizes != 0; sizes &= sizes - 1 {
		w.look(f.address.guard(lowest(sizes)))
	}
	if used.sizes(byPrefix)|used.sizes(bySuffix)|f.translated.high != 0 {
		w.deriveRarerSizes(used, f)
	}
	for kinds := uint64(used.kinds() &^ (1 << byWindow)); kinds != 0; kinds &= kinds - 1 {
		steps += w.deriveKind(kind(lowest(kinds)), f)
	}
	return steps
}

// deriveRarerSizes is for the shapes that most blocks lack, or most calls.
func (w *Sweep) deriveRarerSizes(used *shapes, f *Facts) {
	fits := func(path string) uint64 { return 2<<min(uint(len(path)), maxAffix) - 1 }
	for sizes := used.sizes(byPrefix) & fits(f.guardedPath()); sizes != 0; sizes &= sizes - 1 {
		w.look(headGuard(byPrefix, f.guardedPath(), lowest(sizes)))
	}
	if used.sizes(bySuffix) != 0 {
		for path, ends, i := f.guardedPath(), f.pathEnds(), 0; i < ends.count; i++ {
			path := path[:ends.at[i]]
			for sizes := used.sizes(bySuffix) & fits(path); sizes != 0; sizes &= sizes - 1 {
				n := lowest(sizes)
				w.look(pathGuard(bySuffix, n, path[len(path)-n:]))
			}
		}
	}
	if f.translated != (address{}) {
		for sizes := used.sizes(byRange) &^ ipv4Sizes; sizes != 0; sizes &= sizes - 1 {
			w.look(f.translated.guard(lowest(sizes)))
		}
	}
}

// deriveKind is for a kind that has no size. It returns the steps that hashing took.
func (w *Sweep) deriveKind(k kind, f *Facts) (steps int) {
	add := func(text string) {
		steps += len(text) / bytesPerStep
		w.look(newGuard(k, 0, text))
	}
	switch k {
	case byNothing:
		w.look(unguarded)
	case byKey:
		add(unsafe.String(&f.Key[0], len(f.Key)))
		for rest := f.FormerKeys; len(rest) >= len(f.Key); rest = rest[len(f.Key):] {
			add(rest[:len(f.Key)])
		}
		for rest := f.Spellings.Subjects; len(rest) >= len(f.Key); rest = rest[len(f.Key):] {
			add(rest[:len(f.Key)])
		}
	case byTenant:
		add(f.Tenant)
	case byPlan:
		add(f.Plan)
	case byScope:
		for _, scope := range f.Scopes {
			add(scope)
		}
	case byTag:
		steps += len(f.Host) / bytesPerStep
		w.look(tagGuard(Tag{hostTag, f.Host}))
		for _, t := range f.Tags {
			steps += (len(t.Name) + len(t.Value)) / bytesPerStep
			w.look(tagGuard(t))
		}
	case byPath:
		ends := f.pathEnds()
		for _, end := range ends.at[:ends.count] {
			steps += end / bytesPerStep
			w.look(pathGuard(byPath, 0, f.guardedPath()[:end]))
		}
	case bySegment:
		segment, rest, more := strings.Cut(f.guardedPath()[1:], "/")
		for ; more; segment, rest, more = strings.Cut(rest, "/") {
			steps += len(segment) / bytesPerStep
			w.look(pathGuard(bySegment, 0, segment))
		}
	}
	return steps
}
