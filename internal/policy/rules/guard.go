package rules

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"strings"
)

// A guard is a fact that a call may have, such as "its path begins with /v1/".
// It is kept only as a hash: a collision costs a wasted run of a rule, no more.
type guard struct {
	shape shape
	hash  uint64
}

// A shape is a way to derive guards from a call. A set lists the shapes that it
// uses, so judging costs a few probes for each shape, however many rules there are.
type shape struct {
	kind kind
	size uint8 // bytes of a prefix or suffix, or bits of a range
	part uint8 // of a crowd too large to keep in one piece, or zero
}

// inPart returns the guard of one part of g's crowd. Part zero is g's own.
func (g guard) inPart(part uint8) guard {
	g.shape.part, g.hash = part, g.hash+uint64(part)*0x9e3779b97f4a7c15
	return g
}

type kind uint8

const (
	byNothing kind = iota // true of every call
	byKey
	byTenant
	byScope
	byTag
	byPath
	byFolder // a prefix that ends in a slash: one shape serves every length
	byPrefix
	bySuffix
	bySegment // with a slash on each side
	byIPv4
	byIPv6
)

// Guards are cut short and rounded off, which bounds the number of shapes and of probes.
const (
	maxAffix   = 64
	maxFolder  = 256
	rangeStep  = 4
	maxChoices = 16 // of a segment to file one pattern under
)

// Rules may be written to collide, so hashes are seeded. A call takes a score of
// them, of a few bytes each, and hash/maphash was a tenth of a decision.
var seed = [2]uint64{rand.Uint64(), rand.Uint64()}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^seed[0], b^seed[1])
	return high ^ low
}

func hashOf(h uint64, s string) uint64 {
	h += uint64(len(s)) << 16
	var last uint64
	if len(s) < 8 {
		for i := range len(s) {
			last = last<<8 | uint64(s[i])
		}
	} else {
		for last = uint64(read64(s[len(s)-8:])); len(s) > 8; s = s[8:] {
			h = mix(h, uint64(read64(s)))
		}
	}
	return mix(h, last)
}

func newGuard(k kind, size int, s string) guard {
	return guard{shape{kind: k, size: uint8(size)}, hashOf(uint64(k)<<8|uint64(size), s)}
}

var unguarded = newGuard(byNothing, 0, "")

func tagGuard(t Tag) guard {
	g := newGuard(byTag, 0, t.Name)
	g.hash = hashOf(g.hash, t.Value)
	return g
}

func rangeGuard(p netip.Prefix) guard {
	k, size := byIPv6, p.Bits()-p.Bits()%rangeStep
	if p.Addr().Is4() {
		k = byIPv4
	}
	network := netip.PrefixFrom(p.Addr(), size).Masked().Addr().As16()
	return newGuard(k, size, string(network[:]))
}

// pathGuards returns guards that are each true of every path that matches a pattern.
func pathGuards(literals []string) (guards []guard) {
	head, tail := literals[0], literals[len(literals)-1]
	switch n := min(len(head), maxAffix); {
	case len(literals) == 1:
		return []guard{newGuard(byPath, 0, head)}
	case strings.HasSuffix(head, "/") && len(head) <= maxFolder:
		guards = append(guards, newGuard(byFolder, 0, head))
	case n > 0:
		guards = append(guards, newGuard(byPrefix, n, head[:n]))
	}
	for _, literal := range literals[1:] {
		if len(guards) >= maxChoices {
			break
		}
		if parts := strings.SplitN(literal, "/", maxChoices); len(parts) > 2 {
			for _, segment := range parts[1 : len(parts)-1] {
				guards = append(guards, newGuard(bySegment, 0, segment))
			}
		}
	}
	if n := min(len(tail), maxAffix); n > 0 {
		guards = append(guards, newGuard(bySuffix, n, tail[len(tail)-n:]))
	}
	return guards
}

// probeSteps is the cost of one look into the index.
const probeSteps = 4

// cost is the most that derive can take on this call, in steps, without the rules that it finds.
func (s shape) cost(f *Facts) int {
	probes, hashed := 1, maxAffix
	switch s.kind {
	case byScope:
		probes = len(f.Scopes)
		for _, scope := range f.Scopes {
			hashed += len(scope)
		}
	case byTag:
		probes = len(f.Tags)
		for _, t := range f.Tags {
			hashed += len(t.Name) + len(t.Value)
		}
	case byTenant:
		hashed = len(f.Tenant)
	case byPath:
		hashed = len(f.Path)
	case byFolder:
		probes = 1 + int(f.Depth)
		hashed = (2 + probes) * min(len(f.Path), maxFolder)
	case bySegment:
		probes, hashed = int(f.Depth), 4*len(f.Path)
	}
	return probes*probeSteps + hashed/bytesPerStep
}

// derive calls probe with each guard of this shape that is true of a call.
func (s shape) derive(f *Facts, probe func(guard)) {
	switch n, path := int(s.size), f.Path; s.kind {
	case byNothing:
		probe(unguarded)
	case byKey:
		probe(newGuard(byKey, 0, string(f.Key[:])))
		for rest := f.FormerKeys; len(rest) >= len(f.Key); rest = rest[len(f.Key):] {
			probe(newGuard(byKey, 0, rest[:len(f.Key)]))
		}
	case byTenant:
		probe(newGuard(byTenant, 0, f.Tenant))
	case byScope:
		for _, scope := range f.Scopes {
			probe(newGuard(byScope, 0, scope))
		}
	case byTag:
		for _, t := range f.Tags {
			probe(tagGuard(t))
		}
	case byIPv4, byIPv6:
		if f.IP.Is4() == (s.kind == byIPv4) {
			probe(rangeGuard(netip.PrefixFrom(f.IP, n)))
		}
	default:
		if n <= len(path) {
			s.deriveFromPath(path, probe)
		}
	}
}

func (s shape) deriveFromPath(path string, probe func(guard)) {
	switch n := int(s.size); s.kind {
	case byPath:
		probe(newGuard(byPath, 0, path))
	case byPrefix:
		probe(newGuard(byPrefix, n, path[:n]))
	case bySuffix:
		probe(newGuard(bySuffix, n, path[len(path)-n:]))
	case byFolder:
		for i := range min(len(path), maxFolder) {
			if path[i] == '/' {
				probe(newGuard(byFolder, 0, path[:i+1]))
			}
		}
	case bySegment:
		for start, i := 1, 1; i < len(path); i++ {
			if path[i] == '/' {
				probe(newGuard(bySegment, 0, path[start:i]))
				start = i + 1
			}
		}
	}
}

// noCover is the crowd of a condition that no guards cover.
const noCover = math.MaxInt

// cover returns guards of which one is true whenever e makes its rule match, and the crowd: the
// most rules that are filed under any of them. Given a choice, it takes the
// smaller crowd, so rules that share a path spread out by address, and the reverse.
func (e *expr) cover(effect Effect, crowdOf func(guard) int) (guards []guard, crowd int) {
	switch {
	case e == no:
		return nil, 0
	case e.otherwise == no: // and: either side's guards will do
		a, aCrowd := e.cond.cover(effect, crowdOf)
		if effect == Forbid && e.cond.mayFail { // then the rule matches, whatever follows
			return a, aCrowd
		}
		if b, bCrowd := e.then.cover(effect, crowdOf); bCrowd < aCrowd {
			return b, bCrowd
		}
		return a, aCrowd
	case e.then == yes: // or: it takes both
		a, aCrowd := e.cond.cover(effect, crowdOf)
		b, bCrowd := e.otherwise.cover(effect, crowdOf)
		return append(a, b...), max(aCrowd, bCrowd)
	}
	crowd = noCover
	for _, g := range e.guards {
		if n := crowdOf(g); n < crowd {
			guards, crowd = []guard{g}, n
		}
	}
	return guards, crowd
}
