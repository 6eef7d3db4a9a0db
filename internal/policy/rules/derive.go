package rules

import (
	"strings"
	"unsafe"
)

// This file goes from a call to the guards that are true of it. guard.go goes from a rule to those that it can be filed under.

// look notes a guard of the call, for the block that Add has come to.
func (w *Sweep) look(g guard) {
	n := len(w.blocks) - 1
	b := w.blocks[n].block
	w.probes = append(w.probes, probe{g, b.bucket(g, b.buckets()), uint32(n)})
}

// probe notes the call's guards that a block may hold, for a search. Most blocks have only short folders and ranges.
func (w *Sweep) probe(b Block, deleted *deletions, s *Search) {
	const shortFolders = 2<<shortHead - 1
	f, used, buckets, had, n := s.facts, b.shapes(), b.buckets(), len(w.probes), uint32(len(w.blocks))
	w.blocks = append(w.blocks, sweptBlock{b, deleted, s})
	path, folders, probes := Block(f.guardedPath()), used.sizes(byFolder)&f.folders, w.probes
	if len(path) >= wordSize {
		for sizes := folders & shortFolders; sizes != 0; sizes &= sizes - 1 {
			x, y := headWords(path, lowest(sizes))
			g := shaped(byFolder, lowest(sizes), x, y)
			probes = append(probes, probe{g, b.bucket(g, buckets), n})
		}
		folders &^= shortFolders
	}
	for sizes := used.sizes(byRange) & f.ranges; sizes != 0; sizes &= sizes - 1 {
		g := f.address.guard(lowest(sizes))
		probes = append(probes, probe{g, b.bucket(g, buckets), n})
	}
	if w.probes = probes; folders|used.sizes(byPrefix)|used.sizes(bySuffix)|f.translated.high != 0 {
		w.deriveRarerSizes(used, folders, f)
	}
	if used.kinds() != 0 {
		w.deriveKinds(b, s)
	}
	s.budget -= probeSteps * (len(w.probes) - had)
}

// deriveKinds is for the shapes that have no size.
func (w *Sweep) deriveKinds(b Block, s *Search) {
	used, f := b.shapes().kinds(), s.facts
	for kinds := uint64(used &^ (1 << byWindow)); kinds != 0; kinds &= kinds - 1 {
		s.budget -= w.deriveKind(kind(lowest(kinds)), f)
	}
	if used&(1<<byWindow) != 0 {
		if s.budget -= w.deriveWindows(b.windows(), f, s.budget); f.hasEveryTagWindow() {
			w.whole = append(w.whole, uint32(len(w.blocks)-1))
		}
	}
}

// deriveRarerSizes is for the shapes that most blocks lack, or most calls.
func (w *Sweep) deriveRarerSizes(used *shapes, folders uint64, f *Facts) {
	for ; folders != 0; folders &= folders - 1 {
		w.look(headGuard(byFolder, f.guardedPath(), lowest(folders)))
	}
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
