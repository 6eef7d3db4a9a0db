package rules

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"strings"
	"unsafe"
)

// A guard is a fact that a call may have, such as "its path begins with /v1/". It is kept only as
// a hash, whose low 16 bits are its shape: its kind and its size. A collision costs a wasted run of a rule, no more.
type guard uint64

func (g guard) kind() kind { return kind(g >> 8) }

type kind uint8

const (
	// These have a size, in bytes of the path or steps of a range.
	byFolder kind = iota // a prefix that ends in a slash, so few lengths need be tried
	byPrefix
	bySuffix
	byRange

	byNothing // true of every call
	byKey
	byTenant
	byScope
	byTag
	byPlan
	byPath
	bySegment // with a slash on each side
	byWindow  // window.go
	byID      // of a rule; only for editing

	sizedKinds = byNothing
)

// Guards are cut short and rounded off, which bounds the number of probes.
const (
	maxAffix   = 63
	rangeStep  = 4                // bits
	firstIPv6  = 32/rangeStep + 1 // the sizes before it are IPv4's
	ipv4Sizes  = 1<<firstIPv6 - 1 // as a set
	maxChoices = 16               // of a segment or a window to file one pattern under
)

// A shapeSet is the ways to derive guards from a call that a block needs. So judging costs a probe
// or a few for each shape, however many rules there are.
type shapeSet struct {
	sizes [sizedKinds]uint64 // for each kind, a set of sizes
	kinds uint32             // a set of the others
}

const shapesSize = 8*int(sizedKinds) + 4

func (s *shapeSet) add(g guard) {
	if k := g.kind(); k < sizedKinds {
		s.sizes[k] |= 1 << uint8(g)
	} else {
		s.kinds |= 1 << k
	}
}

func (s *shapeSet) append(b []byte) []byte {
	for _, sizes := range s.sizes {
		b = binary.LittleEndian.AppendUint64(b, sizes)
	}
	return binary.LittleEndian.AppendUint32(b, s.kinds)
}

// shapes are a shapeSet as append writes it.
type shapes [shapesSize]byte

func (s *shapes) sizes(k kind) uint64 { return binary.LittleEndian.Uint64(s[8*k:]) }
func (s *shapes) kinds() uint32       { return binary.LittleEndian.Uint32(s[8*sizedKinds:]) }

// shapes is for a block that is not empty.
func (b Block) shapes() *shapes {
	return (*shapes)(unsafe.Pointer(unsafe.StringData(string(b))))
}

// Rules may be written to collide, so hashes are seeded. A call takes a dozen of
// them, of a few bytes each, and hash/maphash was a tenth of a decision.
var seed = [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64() | 1}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^seed[0], b^seed[1])
	return high ^ low
}

// ASCII's two cases differ in one bit. A hash that sets it in every byte is the same for both, and so needs no folded copy of a text.
const caseBit, anyCase = 0x20, 0x2020202020202020

func hashOf(s string) uint64 { return hashWith(s, 0) }

// hashWith hashes a text with some bits set in each word.
func hashWith(s string, set uint64) uint64 {
	n := len(s)
	switch {
	case n > 16:
		h := uint64(n)
		for rest := s; len(rest) > 16; rest = rest[16:] {
			h = mix((read64(rest)|set)^mix(h, 0), read64(rest[8:])|set)
		}
		return mix((read64(s[n-16:])|set)^h, read64(s[n-8:])|set)
	case n >= 8:
		return mix(read64(s)|set, read64(s[n-8:])|set) + uint64(n)
	case n >= 4:
		return mix(uint64(read32(s))<<32|uint64(read32(s[n-4:]))|set, uint64(n))
	case n > 0:
		return mix(uint64(s[0])<<16|uint64(s[n/2])<<8|uint64(s[n-1])|set, uint64(n))
	}
	return 0
}

// A short head is covered by three words: its first, its last and one halfway between.
const (
	wordSize  = 8
	shortHead = 3 * wordSize
)

// heads has, for each length of a head, where its last word is, and how many bits of a word lie beyond it.
// With these a hash takes no branch on a length, which no core could guess.
var heads = func() (all [maxAffix + 1]struct{ last, beyond uint8 }) {
	for n := range all {
		all[n].last, all[n].beyond = uint8(max(n-wordSize, 0)), uint8(8*max(wordSize-n, 0))
	}
	return all
}()

// headWords sums up the first n bytes of a path in two words, in any case. The path must have those, and a whole word.
func headWords(path Block, n int) (a, b uint64) {
	h := heads[n&maxAffix]
	return (path.long(0) | anyCase + (path.long(int(h.last/2))|anyCase)*seed[2]) << (h.beyond & 63), (path.long(int(h.last)) | anyCase) << (h.beyond & 63)
}

// headGuard is for the first n bytes of a path, which must have them, in any case.
func headGuard(k kind, path string, n int) guard {
	if len(path) < wordSize {
		var padded [wordSize]byte
		copy(padded[:], path)
		path = unsafe.String(&padded[0], wordSize)
	}
	a, b := headWords(Block(path), n)
	for at := wordSize; n > shortHead && at < n-wordSize; at += wordSize {
		a = mix(a, Block(path).long(at)|anyCase)
	}
	return shaped(k, n, a, b)
}

// shaped returns the guard that two words sum up.
func shaped(k kind, size int, a, b uint64) guard {
	shape := uint64(k)<<8 | uint64(size)
	return guard(mix(a, b+shape)&^math.MaxUint16 | shape)
}

func guardOf(k kind, size int, hash uint64) guard { return shaped(k, size, hash, 0) }

func newGuard(k kind, size int, s string) guard { return guardOf(k, size, hashOf(s)) }

// pathGuard is newGuard for a part of a path, in any case.
func pathGuard(k kind, size int, s string) guard { return guardOf(k, size, hashWith(s, anyCase)) }

var unguarded = newGuard(byNothing, 0, "")

func idGuard(id string) guard { return newGuard(byID, 0, id) }

func tagGuard(t Tag) guard {
	if t.Name == planTag { // a kind of its own, so that only a set which tests the plan looks for it
		return newGuard(byPlan, 0, t.Value)
	}
	return guardOf(byTag, 0, mix(hashOf(t.Name), hashOf(t.Value)))
}

// An address is its bits from the top down, so an IPv4 address fills half of high.
type address struct{ high, low uint64 }

func addressOf(ip netip.Addr) address {
	if ip.Is4() {
		return addressOf4(ip)
	}
	b := ip.As16()
	return address{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func addressOf4(ip netip.Addr) address {
	b := ip.As4()
	return address{high: uint64(binary.BigEndian.Uint32(b[:])) << 32}
}

// first returns an address with all but its first n bits cleared.
func (a address) first(n uint) address {
	const ones = uint64(math.MaxUint64)
	return address{a.high &^ (ones >> n), a.low & (ones << (128 - n))}
}

// rangeMasks has the bits of an address that each size of range keeps.
var rangeMasks = func() (masks [64]address) {
	for size := range masks {
		steps := size
		if size >= firstIPv6 {
			steps -= firstIPv6
		}
		masks[size] = address{math.MaxUint64, math.MaxUint64}.first(uint(min(steps*rangeStep, 128)))
	}
	return masks
}()

func (a address) guard(size int) guard {
	mask := &rangeMasks[size&63]
	return shaped(byRange, size, a.high&mask.high, a.low&mask.low)
}

func rangeGuard(p netip.Prefix) guard {
	if p.Addr().Is4() {
		return addressOf(p.Addr()).guard(p.Bits() / rangeStep)
	}
	return addressOf(p.Addr()).guard(firstIPv6 + p.Bits()/rangeStep)
}

// pathGuards returns guards that are each true of every path that matches a pattern.
func pathGuards(literals []string) (guards []guard) {
	head, tail := literals[0], literals[len(literals)-1]
	switch n := min(len(head), maxAffix); {
	case len(literals) == 1:
		return []guard{pathGuard(byPath, 0, head)}
	case strings.HasSuffix(head[:n], "/"):
		guards = append(guards, headGuard(byFolder, head, n))
	case n > 0:
		guards = append(guards, headGuard(byPrefix, head, n))
	}
	if len(head) > maxAffix { // long heads may differ only in a later segment
		guards = appendSegments(guards, head[max(0, strings.LastIndexByte(head[:maxAffix], '/')):])
	}
	for _, literal := range literals[1:] {
		guards = appendSegments(guards, literal)
	}
	if n := min(len(tail), maxAffix); n > 0 {
		guards = append(guards, pathGuard(bySuffix, n, tail[len(tail)-n:]))
	}
	return appendWindows(guards, "", innerLiterals(literals))
}

func appendSegments(guards []guard, literal string) []guard {
	_, rest, more := strings.Cut(literal, "/")
	for more && len(guards) < maxChoices {
		var segment string
		segment, rest, more = strings.Cut(rest, "/")
		if more {
			guards = append(guards, pathGuard(bySegment, 0, segment))
		}
	}
	return guards
}

// noCover is the crowd of a condition that no guards cover.
const noCover = math.MaxInt

// A guardTree is a list of guards that can be joined to another in one step, so that choosing a rule's
// guards is linear however its conditions nest. It is a leaf or a pair, and nil is empty.
type guardTree struct {
	leaf guard
	pair *[2]*guardTree
}

func (t *guardTree) appendTo(guards []guard) []guard {
	switch {
	case t == nil:
		return guards
	case t.pair == nil:
		return append(guards, t.leaf)
	}
	return t.pair[1].appendTo(t.pair[0].appendTo(guards))
}

// cover returns guards of which one is true whenever e makes its rule match, and the crowd: the
// most rules that are filed under any of them. Given a choice, it takes the
// smaller crowd, so rules that share a path spread out by address, and the reverse.
func (e *expr) cover(effect Effect, crowdOf func(guard) int) (guards *guardTree, crowd int) {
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
		return &guardTree{pair: &[2]*guardTree{a, b}}, max(aCrowd, bCrowd)
	}
	crowd = noCover
	for _, g := range e.guards {
		if n := crowdOf(g) + windowCrowd*oneIf(g.kind() == byWindow); n < crowd {
			guards, crowd = &guardTree{leaf: g}, n
		}
	}
	return guards, crowd
}
