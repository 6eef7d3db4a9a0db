package rules

import (
	"encoding/binary"
	"net/netip"
	"strings"
)

// An expr is a condition: one of three ends, a test, or "if cond then yes else no".
// That one connective stands for and, or, not and if.
//
// Arithmetic is made of tests too. They work on a stack of numbers, and are true unless they overflow.
type expr struct {
	cond, then, otherwise *expr

	op     op
	tag    string  // for a test of a string: which tag, or empty for the path
	arg    string  // as op.holds reads it
	guards []guard // each is true whenever the test is

	size       int  // about how many bytes of program it takes
	guardCount int  // of all of its tests
	mayFail    bool // it can end in failure
}

var (
	yes, no = new(expr), new(expr)
	// failure is Cedar's error. It ends the whole rule: a forbid then matches, and a permit does not.
	failure = &expr{mayFail: true}
	// never is false for a reason that Cedar's types do not show, so what follows it is still checked.
	never = methodIs(Method(len(Methods)))
)

func constant(b bool) *expr {
	if b {
		return yes
	}
	return no
}

func step(o op, tag, arg string, guards ...guard) *expr {
	return &expr{op: o, tag: tag, arg: arg, guards: guards, guardCount: len(guards), size: stepSize + len(tag) + len(arg)}
}

func choose(cond, then, otherwise *expr) *expr {
	switch {
	case cond == yes, then == otherwise && !cond.mayFail:
		return then
	case cond == no:
		return otherwise
	case cond == failure, then == yes && otherwise == no:
		return cond
	case then == yes && cond.methods() != 0 && otherwise.methods() != 0:
		return methodIn(cond.methods() | otherwise.methods())
	}
	return &expr{
		cond: cond, then: then, otherwise: otherwise,
		size:       1 + cond.size + then.size + otherwise.size,
		guardCount: cond.guardCount + then.guardCount + otherwise.guardCount,
		mayFail:    cond.mayFail || then.mayFail || otherwise.mayFail,
	}
}

func and(a, b *expr) *expr { return choose(a, b, no) }
func or(a, b *expr) *expr  { return choose(a, yes, b) }
func not(a *expr) *expr    { return choose(a, no, yes) }

func anyOf[T any](items []T, test func(T) *expr) *expr { return join(no, or, items, test) }
func allOf[T any](items []T, test func(T) *expr) *expr { return join(yes, and, items, test) }

// join connects a test of each item. Nothing can follow a failure, so it stops at one.
func join[T any](e *expr, connect func(a, b *expr) *expr, items []T, test func(T) *expr) *expr {
	for _, item := range items {
		next := test(item)
		if next == failure {
			return failure
		}
		e = connect(e, next)
	}
	return e
}

func push(n int64) *expr {
	return step(opPush, "", string(binary.LittleEndian.AppendUint64(nil, uint64(n))))
}

var pushZero, pushOne = push(0), push(1)

func zeroOrOne(cond *expr) *expr { return choose(cond, pushOne, pushZero) }

// inOrder pushes two numbers, and then takes a step that pops them.
func inOrder(a, b, last *expr) *expr { return and(a, and(b, last)) }

func keyIs(id string) *expr       { return step(opKey, "", id, newGuard(byKey, 0, id)) }
func tenantIs(id string) *expr    { return step(opTenant, "", id, newGuard(byTenant, 0, id)) }
func hasScope(scope string) *expr { return step(opScope, "", scope, newGuard(byScope, 0, scope)) }
func methodIs(m Method) *expr     { return methodIn(1 << m) }

// subjectIs differs from keyIs in that no key can inherit it. A tenant could put a key with a subject's id, and then replace that.
func subjectIs(id [16]byte) *expr {
	return step(opSubject, "", string(id[:]), newGuard(byKey, 0, string(id[:])))
}

func methodIn(set int) *expr { return step(opMethod, "", string([]byte{byte(set), byte(set >> 8)})) }

// methods returns the set of methods that a test is true of, or zero if it tests something else.
func (e *expr) methods() int {
	if e.op != opMethod || e.arg == "" {
		return 0
	}
	return read16(e.arg)
}

// between tests that the depth or the amount is from low to high.
func between(number *value, low, high int64) *expr {
	bounds := binary.LittleEndian.AppendUint64(make([]byte, 0, 16), uint64(low))
	bounds = binary.LittleEndian.AppendUint64(bounds, uint64(high))
	if number == theAmount {
		return step(opAmount, "", string(bounds))
	}
	return step(opDepth, "", string(bounds))
}

func inRange(p netip.Prefix) *expr {
	network := addressOf(p.Addr()).first(uint(p.Bits()))
	arg := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 17), byte(p.Bits())), network.high)
	if p.Addr().Is4() {
		return step(opRange4, "", string(arg), rangeGuard(p))
	}
	return step(opRange6, "", string(binary.LittleEndian.AppendUint64(arg, network.low)), rangeGuard(p))
}

// wildcard separates the literals of a pattern. It occurs in no UTF-8 text.
const wildcard = "\xff"

// like tests that a tag, or the path, matches a pattern.
func like(tag, pattern string) *expr {
	literals := strings.Split(pattern, wildcard)
	var e *expr
	switch {
	case len(literals) == 1:
		e = step(opEqual, tag, pattern)
	case len(literals) == 2 && literals[1] == "":
		e = step(opPrefix, tag, literals[0])
	default:
		e = step(opLike, tag, pattern)
	}
	if tag == "" {
		e.guards = pathGuards(strings.Split(foldPattern(pattern), wildcard))
	} else if e.op == opEqual {
		e.guards = []guard{tagGuard(Tag{tag, pattern})}
	} else {
		e.guards = appendWindows(nil, tag, literals)
	}
	e.guardCount = len(e.guards)
	return e
}
