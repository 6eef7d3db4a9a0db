package rules

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unsafe"
)

// A window is a guard for patterns such as "*Crawler*" and "*@example.com": some bytes that must occur anywhere in one
// of a call's texts, which are its path, its host, its plan and its tags. One pass over a text finds all of a block's windows in it.
//
// A window has one of a few sizes, and its first bytes are its gram. A block has a table that gives, by the hash of a gram,
// the sizes of the windows that begin with it. Most places in a text find none there, and cost under a nanosecond.
// The rest become probes like any other. Aho-Corasick would need a hundred times the memory, at each merge of segments.

// windowSizes let most literals be windows by themselves. A part of one would also be found in texts that lack the whole.
var windowSizes = [16]int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 22, 32}

// A sizeSet has a bit for each of windowSizes.
type sizeSet = uint16

const (
	longestGram = 4 // which is also the number of sizes that are their own grams

	// windowCrowd is added to a window's crowd, since any other guard is cheaper to look for.
	windowCrowd = 2
	// fewWindows are not worth a pass over a text, so a block with no more runs their rules for every call.
	fewWindows = 4

	textNumbers       = 16
	firstTag          = 3  // the numbers before it are the path's, the host's and the plan's
	slotsPerWindow    = 16 // so that at most one place in so many is probed for nothing, until the table has mostSlots
	mostSlots         = 1 << 16
	windowSteps       = 2 // to hash one
	placesPerStep     = 16
	recentWindowCount = 16
)

// A textKey stands for one of a call's texts. Tags may share a number.
type textKey struct {
	number uint8
	salt   uint64 // odd
}

func keyOfText(name string) textKey {
	key := textKey{salt: mix(hashOf(name), 1) | 1}
	switch name {
	case "":
	case hostTag:
		key.number = 1
	case planTag:
		key.number = 2
	default:
		key.number = firstTag + uint8(key.salt>>32*(textNumbers-firstTag)>>32)
	}
	return key
}

// A gramHasher hashes the first one to four bytes of a word, in any case. The top bits of a hash are the best.
type gramHasher uint32

func (k textKey) hasherOf(length int) gramHasher {
	return gramHasher(k.salt << (8 * (longestGram - length)))
}

func (h gramHasher) hash(word uint32) uint32 { return (word | anyCase>>32) * uint32(h) }

// firstWord returns a text's first four bytes, or as many as it has.
func firstWord(s string) (word uint32) {
	if len(s) >= 4 {
		return read32(s)
	}
	for i := range len(s) {
		word |= uint32(s[i]) << (8 * i)
	}
	return word
}

// window returns the guard for the start of s. In place of a size it has the text's number and the size's, and above its shape the gram's hash.
func (k textKey) window(s string, sizeNumber int) guard {
	s = s[:windowSizes[sizeNumber]]
	gram := k.hasherOf(min(len(s), longestGram)).hash(firstWord(s))
	g := guardOf(byWindow, int(k.number)<<4|sizeNumber, hashWith(s, anyCase)^k.salt)
	return g&^0xffff_0000 | guard(gram&0xffff_0000)
}

func (g guard) isTagWindow() bool { return g.kind() == byWindow && uint8(g)>>4 >= firstTag }

// hasEveryTagWindow is true of a call with a malformed tag, so that patterns' rules still run, and note that they need that tag.
func (f *Facts) hasEveryTagWindow() bool { return f.Unreadable != nil && len(f.Unreadable.Tags) > 0 }

// hearTagWindows runs all of a block's rules that are filed under a window of a tag.
func (s *Search) hearTagWindows(b *sweptBlock) {
	for r := range (&Segment{block: b.block, deleted: *b.deleted}).all {
		if s.budget--; s.budget < 0 {
			return
		}
		for g := range r.guards {
			if g.isTagWindow() {
				s.hear(r.program())
				break
			}
		}
	}
}

// appendWindows adds windows that hold all of some literals between them, up to maxChoices.
func appendWindows(guards []guard, text string, literals []string) []guard {
	key := keyOfText(text)
	for _, literal := range literals {
		n := len(windowSizes) - 1
		for n > 0 && windowSizes[n] > len(literal) {
			n--
		}
		for at := 0; at < len(literal) && len(guards) < maxChoices; at += windowSizes[n] {
			guards = append(guards, key.window(literal[min(at, len(literal)-windowSizes[n]):], n))
		}
	}
	return guards
}

// innerLiterals returns those of a path's literals that are not at an end, and are more than whole segments.
func innerLiterals(literals []string) (inner []string) {
	for _, literal := range literals[1 : len(literals)-1] {
		if !strings.HasPrefix(literal, "/") || !strings.HasSuffix(literal, "/") {
			inner = append(inner, literal)
		}
	}
	return inner
}

// A windowTable has a sizeSet for each text's number, and then for each slot of grams.
type windowTable string

func (t windowTable) sizes(n int) sizeSet { return sizeSet(read16(string(t[2*n:]))) }

func windowTableSize(windows int) int {
	return 2 * (textNumbers + min(1<<bits.Len(uint(windows*slotsPerWindow-1)), mostSlots))
}

// slotShift takes a gram's hash to one of so many slots, which is a power of two above 1.
func slotShift(slots int) int { return bits.LeadingZeros32(uint32(slots-1)) & 31 }

// writeWindowTable fills windowTableSize bytes, which must be zero.
func writeWindowTable(to []byte, entries []entry) {
	shift := slotShift(len(to)/2 - textNumbers)
	for _, e := range entries {
		if g := e.guard; g.kind() == byWindow {
			for _, n := range [...]uint32{uint32(uint8(g) >> 4), textNumbers + uint32(g)>>shift} {
				binary.LittleEndian.PutUint16(to[2*n:], binary.LittleEndian.Uint16(to[2*n:])|1<<(g&15))
			}
		}
	}
}

// everyWindow is the table of a block that has them all.
var everyWindow = windowTable(strings.Repeat("\xff", 2*(textNumbers+2)))

// deriveWindows adds the call's windows that a table may hold. It returns the steps that it took, and stops once those pass a budget.
func (w *Sweep) deriveWindows(t windowTable, f *Facts, budget int) (steps int) {
	if t.sizes(0)|t.sizes(1)|t.sizes(2) != 0 {
		steps += w.scan(t, "", f.guardedPath(), budget)
		steps += w.scan(t, hostTag, f.Host, budget-steps)
		steps += w.scan(t, planTag, f.Plan, budget-steps)
	}
	for _, tag := range f.Tags {
		steps += w.scan(t, tag.Name, tag.Value, budget-steps)
	}
	return steps
}

// scan makes one pass over a text for each length of gram that the table has for it, which is seldom more than one.
func (w *Sweep) scan(t windowTable, name, text string, budget int) (steps int) {
	key := keyOfText(name)
	used := t.sizes(int(key.number))
	if used == 0 {
		return 1
	}
	var recent [recentWindowCount]guard // so that a text which repeats itself does not have a rule run for each repeat
	for length := 1; length <= min(longestGram, len(text)); length++ {
		sizes := used & (1 << (length - 1))
		if length == longestGram {
			sizes = used &^ (1<<(longestGram-1) - 1)
		}
		if sizes == 0 {
			continue
		}
		steps += 1 + len(text)/placesPerStep
		for at := 0; steps <= budget; at++ {
			var found sizeSet
			if at, found = t.nextGram(text, at, key.hasherOf(length), sizes); found == 0 {
				break
			}
			for ; found != 0 && at+windowSizes[lowest(uint64(found))] <= len(text); found &= found - 1 {
				steps += windowSteps
				if g := key.window(text[at:], lowest(uint64(found))); recent[g>>32%recentWindowCount] != g {
					recent[g>>32%recentWindowCount] = g
					w.look(g)
				}
			}
		}
	}
	return steps
}

// nextGram finds the first place from some one on at which windows of some sizes may begin, and returns which.
func (t windowTable) nextGram(text string, at int, h gramHasher, sizes sizeSet) (_ int, found sizeSet) {
	const together = 4 // places, which share a branch
	slots, shift := unsafe.Pointer(unsafe.StringData(string(t[2*textNumbers:]))), slotShift(len(t)/2-textNumbers)
	slotOf := func(word uint32) sizeSet {
		return binary.LittleEndian.Uint16((*[2]byte)(unsafe.Add(slots, 2*uintptr(h.hash(word)>>shift)))[:])
	}
	for b := Block(text); at+together+longestGram <= len(b); at += together {
		words := b.long(at)
		if (slotOf(uint32(words))|slotOf(uint32(words>>8))|slotOf(uint32(words>>16))|slotOf(uint32(words>>24)))&sizes != 0 {
			break
		}
	}
	for ; at < len(text); at++ {
		if found = slotOf(firstWord(text[at:])) & sizes; found != 0 {
			return at, found
		}
	}
	return 0, 0
}
