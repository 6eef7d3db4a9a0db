package rules

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
)

// A program is a rule as one string, which the collector need not look into:
//
//	effect(1) first step(3) id's length(2) id, then steps:
//	op(1) next if true(3) next if false(3) tag's length(2) arg's length(2) tag arg
//
// A step is named by its offset, and leads only to steps before it or to an
// outcome. So a run takes each step at most once.
type program string

const (
	headerSize = 6
	stepSize   = 11
	maxID      = 1<<16 - 1
)

// The outcomes are the offsets at which no step can be.
const (
	unmatched = iota
	matched
)

type op uint8

const (
	opMethod op = iota
	opTenant
	opNoScopes
	opSession
	opHasAmount
	opAmount
	opDepth
	opRange4
	opRange6
	opSubject

	// These are for forbids, as spelling.go says.
	opAnyMethod
	opEveryMethod
	opAnySubject
	opAnyDepth

	// These read a tag or the path.
	opHasTag
	opEqual
	opPrefix

	// The cost of these depends on the call.
	opLike
	opSameText // as the tag that arg names
	opTextIsScope
	opScope
	opKey

	// These work on the stack.
	opPush
	opPushAmount
	opPushDepth
	opPushScopes // how many there are
	opAdd
	opSubtract
	opMultiply
	opAtMost
	opSameNumber

	firstDearOp = opLike
)

func assemble(id string, effect Effect, condition *expr) program {
	id = id[:min(len(id), maxID)]
	code := assembler(append([]byte{byte(effect), 0, 0, 0, byte(len(id)), byte(len(id) >> 8)}, id...))
	first := code.emit(condition, matched, unmatched)
	copy(code[1:], append24(nil, first))
	return program(code)
}

type assembler []byte

// emit adds the steps that lead to one place if e is true and to another if not, and returns the first.
func (a *assembler) emit(e *expr, ifTrue, ifFalse int) int {
	switch {
	case e == yes:
		return ifTrue
	case e == no:
		return ifFalse
	case e == failure:
		return a.afterFailure()
	case e.cond != nil:
		return a.emit(e.cond, a.emit(e.then, ifTrue, ifFalse), a.emit(e.otherwise, ifTrue, ifFalse))
	}
	at := len(*a)
	code := append24(append24(append(*a, byte(e.op)), ifTrue), ifFalse)
	code = binary.LittleEndian.AppendUint16(code, uint16(len(e.tag)))
	code = binary.LittleEndian.AppendUint16(code, uint16(len(e.arg)))
	*a = append(append(code, e.tag...), e.arg...)
	return at
}

func (a *assembler) afterFailure() int {
	if Effect((*a)[0]) == Forbid {
		return matched
	}
	return unmatched
}

func append24(b []byte, n int) []byte { return append(b, byte(n), byte(n>>8), byte(n>>16)) }

func read16(s string) int    { return int(binary.LittleEndian.Uint16([]byte(s[:2]))) }
func read32(s string) uint32 { return binary.LittleEndian.Uint32([]byte(s[:4])) }
func read64(s string) uint64 { return binary.LittleEndian.Uint64([]byte(s[:8])) }

func (p program) effect() Effect { return Effect(p[0]) }
func (p program) id() string     { return string(p[headerSize:][:read16(string(p[4:]))]) }

// matches spends from a budget before each step. It is false if that ends below zero.
func (p program) matches(f *Facts, budget *int) bool {
	const mask = 1<<24 - 1
	f.stack = f.stack[:0]
	code, left := Block(p), *budget
	at := code.word(0) >> 8
	for at >= headerSize {
		links, lengths := code.long(int(at)), code.word(at+7)
		o, tagSize, argSize := op(links), lengths&0xffff, lengths>>16
		tag, arg := code.text(at+stepSize, tagSize), code.text(at+stepSize+tagSize, argSize)
		if at = uint32(links >> 32 & mask); len(tag) == 1 && tag[0] == f.idlePathTag() {
			continue
		}
		left -= 1 + len(arg)/bytesPerStep
		if o >= firstDearOp && o < opPush {
			left -= o.extraCost(f, tag, arg)
		} else if tag != "" && !isSpelledPath(tag) {
			left -= len(f.Tags)
		}
		if left < 0 {
			*budget = left
			return false
		}
		if o.holds(f, tag, arg) {
			at = uint32(links >> 8 & mask)
		}
	}
	*budget = left
	return at == matched
}

// bytesPerStep is how many bytes can be compared or hashed in the time of one simple test.
const bytesPerStep = 32

// extraCost is the most that a dear test can take on this call, beyond one reading of its argument, in steps.
func (o op) extraCost(f *Facts, tag, arg string) int {
	comparisons := bits.Len(uint(len(f.Scopes))) // to find a scope
	switch o {
	case opKey:
		return len(f.FormerKeys) / (2 * bytesPerStep)
	case opScope:
		return comparisons * (1 + len(arg)/bytesPerStep)
	case opLike:
		// A search may compare a literal at every position, and starts anew for each literal. One wildcard needs no search.
		wildcards := strings.Count(arg, wildcard)
		return len(f.Tags) + 2*wildcards + oneIf(wildcards > 1)*f.bytesSearched(tag)*(1+len(arg)/(8*bytesPerStep))/4
	}
	s, _ := f.text(tag)
	return 3*len(f.Tags) + (1+len(s)/bytesPerStep)*(1+comparisons)
}

func (o op) holds(f *Facts, tag, arg string) bool {
	switch o {
	case opMethod:
		return read16(arg)>>f.Method&1 != 0
	case opKey:
		return f.IsKey(arg)
	case opSubject:
		return f.IsSubject && string(f.Key[:]) == arg
	case opAnySubject:
		return f.IsSubject && string(f.Key[:]) == arg || f.IsAlias(arg)
	case opAnyMethod:
		return f.ServedMethods()&MethodSet(read16(arg)) != 0
	case opEveryMethod:
		return f.namedMethods()&^MethodSet(read16(arg)) == 0
	case opTenant:
		return f.Tenant == arg
	case opScope:
		return f.hasScope(arg)
	case opNoScopes:
		return len(f.Scopes) == 0
	case opSession:
		return f.Session
	case opHasAmount:
		f.Unreadable.needAmount()
		return f.HasAmount
	case opPrefix:
		if tag == "" {
			return strings.HasPrefix(f.Path, arg)
		}
	case opHasTag:
		f.Unreadable.NeedTag(tag)
	case opAmount:
		return f.HasAmount && isBetween(f.Amount, arg)
	case opDepth:
		return isBetween(f.Depth, arg)
	case opAnyDepth:
		return f.hasDepthBetween(arg)
	case opRange4:
		return f.IP.Is4() && f.address.first(uint(arg[0])).high == read64(arg[1:])
	case opRange6:
		ip, ok := f.address6(int(arg[0]))
		return ok && ip.first(uint(arg[0])) == address{read64(arg[1:]), read64(arg[9:])}
	}
	if o >= opPush {
		return o.holdsOfStack(f, arg)
	}
	if isSpelledPath(tag) {
		return o.holdsOfSomePath(f, arg)
	}
	s, ok := f.text(tag)
	return ok && o.holdsOfText(f, s, arg)
}

func isBetween(n int64, bounds string) bool {
	return int64(read64(bounds)) <= n && n <= int64(read64(bounds[8:]))
}

func (o op) holdsOfText(f *Facts, s, arg string) bool {
	switch o {
	case opEqual:
		return s == arg
	case opPrefix:
		return strings.HasPrefix(s, arg)
	case opLike:
		return matchPattern(s, arg)
	case opSameText:
		other, _ := f.text(arg)
		return s == other
	case opTextIsScope:
		return f.hasScope(s)
	}
	return true
}

func (o op) holdsOfStack(f *Facts, arg string) bool {
	var result int64
	ok := true
	switch o {
	case opPush:
		result = int64(read64(arg))
	case opPushAmount:
		result = f.Amount
	case opPushDepth:
		result = f.Depth
	case opPushScopes:
		result = int64(len(f.Scopes))
	default:
		top := len(f.stack) - 2
		a, b := f.stack[top], f.stack[top+1]
		f.stack = f.stack[:top]
		if o >= opAtMost {
			return a == b || a < b && o == opAtMost
		}
		result, ok = o.calculate(a, b)
	}
	f.stack = append(f.stack, result)
	return ok
}

// calculate adds, subtracts or multiplies, and reports whether the result fits.
func (o op) calculate(a, b int64) (result int64, ok bool) {
	switch o {
	case opAdd:
		return a + b, (a+b > a) == (b > 0)
	case opSubtract:
		return a - b, (a-b < a) == (b > 0)
	}
	return a * b, a == 0 || a*b/a == b && (a != -1 || b != math.MinInt64)
}

// matchPattern matches a pattern that has a wildcard. Taking each literal at its
// first occurrence is always right, so there is no backtracking.
func matchPattern(s, pattern string) bool {
	rest, end, found := matchAllButEnd(s, pattern)
	return found && strings.HasSuffix(rest, end)
}

// matchAllButEnd matches up to a pattern's last wildcard, and returns what is left of the text and of the pattern.
func matchAllButEnd(s, pattern string) (rest, end string, found bool) {
	literal, pattern, _ := strings.Cut(pattern, wildcard)
	s, ok := strings.CutPrefix(s, literal)
	for more := true; ok; {
		literal, pattern, more = strings.Cut(pattern, wildcard)
		if !more {
			return s, literal, true
		}
		_, s, ok = strings.Cut(s, literal)
	}
	return "", "", false
}
