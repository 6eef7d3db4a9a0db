package rules

import (
	"encoding/hex"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// This file turns each of Cedar's comparisons into tests, given operands of the right types.

// repeated counts code that one term puts in the program many times. Past the bound
// on that it returns failure, which ends the loop or the recursion that called it.
func (c *compiler) repeated(n *node, e *expr) *expr {
	if c.repeatedBytes <= maxRepeated*len(c.text) {
		c.repeatedBytes += stepSize + e.size
	}
	if c.repeatedBytes > maxRepeated*len(c.text) {
		c.tooComplex(n)
		return failure
	}
	return e
}

// each applies a test to whichever alternative a value takes.
func (c *compiler) each(n *node, v *value, test func(*value) *expr) *expr {
	if v.source != choice {
		return test(v)
	}
	if c.repeated(n, v.code) == failure {
		return failure
	}
	branch := func(v *value) *expr {
		if v.source == choice {
			return c.each(n, v, test)
		}
		return c.repeated(n, test(v))
	}
	return choose(v.code, branch(v.then), branch(v.otherwise))
}

// pairs applies a test to whichever alternatives two values take.
func (c *compiler) pairs(n *node, a, b *value, test func(n *node, a, b *value) *expr) *expr {
	return c.each(n, a, func(a *value) *expr {
		return c.each(n, b, func(b *value) *expr { return test(n, a, b) })
	})
}

func (c *compiler) equality(n *node) *expr {
	a, b := c.operand(n.args[0]), c.operand(n.args[1])
	if bothEntities := a.typ.isEntity() && b.typ.isEntity(); !bothEntities && (a.source != literal || b.source != literal) {
		b = c.as(a.typ, n.args[1], b)
	}
	return c.pairs(n, a, b, c.equal)
}

func (c *compiler) equal(n *node, a, b *value) *expr {
	if a.source == literal {
		a, b = b, a
	}
	switch { // if either is a literal, b is
	case a.typ != b.typ:
		if a.source == fact {
			c.neverTrue(n, "this is never true, since a %s is not a %s; a key's tenant is tested with principal in Tenant::\"…\"", a.typ, b.typ)
		}
		return no
	case a.typ == typeLong:
		return compare("==", a, b)
	case a.typ == typeBool && b.source == literal:
		return choose(a.code, b.code, not(b.code))
	case a.typ == typeBool:
		return inOrder(zeroOrOne(a.code), zeroOrOne(b.code), step(opSameNumber, "", ""))
	case a.typ.isSet():
		return and(c.containsAll(n, a, b), c.containsAll(n, b, a))
	case a.source == literal:
		return constant(a.text == b.text && a.network == b.network)
	case b.source == literal:
		c.doubtEqual(n, a, b)
		return factIs(a, b)
	case a.typ == typeString:
		return step(opSameText, a.text, b.text)
	}
	return yes // there is only one fact of each other type
}

// factIs compares a string, an address or an entity with a literal.
func factIs(f, v *value) *expr {
	switch f.typ {
	case typeString:
		return like(f.text, v.text)
	case typeAddress:
		if v.network.IsSingleIP() {
			return inRange(v.network)
		}
	case typeAction:
		if m, ok := ParseMethod(v.text); ok {
			return methodIs(m)
		}
	case typeKey:
		if key, _ := hex.DecodeString(v.text[:min(len(v.text), 32)]); hex.EncodeToString(key) == v.text {
			return keyIs(string(key))
		}
		if jwt.IsPrincipal(v.text) {
			return subjectIs(jwt.PrincipalID(v.text))
		}
	case typeResource:
		if v.text == "call" {
			return not(never)
		}
	}
	return never
}

func compare(operator string, a, b *value) *expr {
	switch operator {
	case ">=":
		return compare("<=", b, a)
	case ">":
		return compare("<", b, a)
	case "<":
		// A test of the depth is not negated, since a forbid would take that for an exception, which holds of only one spelling.
		if a == theDepth && b.source == literal && b.number > math.MinInt64 {
			return between(a, math.MinInt64, b.number-1)
		} else if b == theDepth && a.source == literal && a.number < math.MaxInt64 {
			return between(b, a.number+1, math.MaxInt64)
		}
		return not(compare("<=", b, a))
	}
	switch equal := operator == "=="; {
	case equal && a.source == literal && b.source == literal:
		return constant(a.number == b.number)
	case equal && a.source == fact && b.source == literal:
		return between(a, b.number, b.number)
	case equal:
		return inOrder(a.code, b.code, step(opSameNumber, "", ""))
	case a.source == fact && b.source == literal:
		return between(a, math.MinInt64, b.number)
	case a.source == literal && b.source == fact:
		return between(b, a.number, math.MaxInt64)
	}
	return inOrder(a.code, b.code, step(opAtMost, "", ""))
}

func arithmetic(o op, a, b *value) *value {
	if a.source == literal && b.source == literal {
		if n, ok := o.calculate(a.number, b.number); ok {
			return longValue(n)
		}
	}
	return &value{typ: typeLong, source: computed, code: inOrder(a.code, b.code, choose(step(o, "", ""), yes, failure))}
}

func matches(s *value, pattern string) *expr {
	switch {
	case s.source == fact:
		return like(s.text, pattern)
	case strings.Contains(pattern, wildcard):
		return constant(matchPattern(s.text, pattern))
	}
	return constant(s.text == pattern)
}

func (c *compiler) is(n *node) *expr {
	if !valueType(n.text).isEntity() {
		c.fault(n, "unrecognized entity type `%.40s`; use Key, Tenant, Action or Resource", n.text)
	}
	v := c.entity(n.args[0])
	if v.source == fact && v.typ != valueType(n.text) {
		c.neverTrue(n, "this is never true, since a %s is not a %.40s", v.typ, n.text)
	}
	if len(n.args) == 2 {
		if v.typ == valueType(n.text) {
			return c.in(n, v, n.args[1])
		}
		c.skip(n.args[1])
	}
	return c.each(n, v, func(v *value) *expr { return constant(v.typ == valueType(n.text)) })
}

func (c *compiler) in(n *node, member *value, groups *node) *expr {
	group := c.operand(groups)
	if !group.typ.isEntity() && !(group.typ.isSet() && group.typ.member().isEntity()) {
		c.fault(groups, "unexpected type: `in` takes an entity or a set of them, and found %s; write [a, b].contains(x)", group.typ)
		return failure
	}
	return c.pairs(n, member, group, c.within)
}

func (c *compiler) within(n *node, member, group *value) *expr {
	switch {
	case group.typ.isSet():
		return anyOf(group.members, func(g *value) *expr { return c.repeated(n, c.within(n, member, g)) })
	case member.typ == typeKey && group.typ == typeTenant: // only the caller's key is known to be in a tenant
		if group.text == "*" {
			c.neverTrue(n, "no tenant is called *, so this is never true; leave the test out to match every tenant")
		}
		return and(c.equal(n, member, thePrincipal), tenantIs(group.text))
	}
	return c.equal(n, member, group)
}

var namedRanges = map[string][]netip.Prefix{
	"isIpv4":      {netip.MustParsePrefix("0.0.0.0/0")},
	"isIpv6":      {netip.MustParsePrefix("::/0")},
	"isLoopback":  {netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")},
	"isMulticast": {netip.MustParsePrefix("224.0.0.0/4"), netip.MustParsePrefix("ff00::/8")},
}

// arities says how many arguments each method takes, besides its receiver.
var arities = map[string]int{
	"contains": 1, "containsAll": 1, "containsAny": 1, "isEmpty": 0, "hasTag": 1, "getTag": 1,
	"isInRange": 1, "isIpv4": 0, "isIpv6": 0, "isLoopback": 0, "isMulticast": 0,
}

func isMethod(n *node) bool {
	arity, known := arities[n.text]
	return known && arity == len(n.args)-1
}

func (c *compiler) unknownMethod(n *node) {
	c.fault(n, "there is no such method `%.40s`; use like, contains(x), containsAll(set), containsAny(set), isEmpty(), hasTag(name), getTag(name), "+
		"isInRange(range), isIpv4(), isIpv6(), isLoopback() or isMulticast()", n.text)
}

// method lowers a call of any method that gives a Bool.
func (c *compiler) method(n *node) *expr {
	if !isMethod(n) {
		c.operand(n.args[0]) // a fault in there comes first
		c.unknownMethod(n)
		return failure
	}
	switch n.text {
	case "hasTag":
		return c.hasTag(n)
	case "isEmpty":
		return c.each(n, c.set(n.args[0]), isEmpty)
	case "contains":
		set := c.set(n.args[0])
		return c.pairs(n, set, c.typed(set.typ.member(), n.args[1]), c.contains)
	case "containsAll":
		set := c.set(n.args[0])
		return c.pairs(n, set, c.typed(set.typ, n.args[1]), c.containsAll)
	case "containsAny":
		set := c.set(n.args[0])
		return c.pairs(n, set, c.typed(set.typ, n.args[1]), c.containsAny)
	case "isInRange":
		return c.pairs(n, c.typed(typeAddress, n.args[0]), c.typed(typeAddress, n.args[1]), c.isInRange)
	}
	return c.each(n, c.typed(typeAddress, n.args[0]), func(a *value) *expr {
		return anyOf(namedRanges[n.text], func(p netip.Prefix) *expr { return c.isInRange(n, a, &value{typ: typeAddress, network: p}) })
	})
}

func (c *compiler) isInRange(n *node, a, b *value) *expr {
	switch {
	case b.source == fact: // the caller's address is a range of one
		return c.equal(n, a, b)
	case a.source == fact:
		c.doubtRange(n, b.network)
		return inRange(b.network)
	}
	return constant(b.network.Contains(a.network.Addr()) && b.network.Bits() <= a.network.Bits())
}

func isEmpty(set *value) *expr {
	if set == theScopes {
		return step(opNoScopes, "", "")
	}
	return no
}

func (c *compiler) contains(n *node, set, member *value) *expr {
	switch {
	case set != theScopes:
		return anyOf(set.members, func(m *value) *expr { return c.repeated(n, c.equal(n, member, m)) })
	case member.source == fact:
		return step(opTextIsScope, member.text, "")
	}
	return hasScope(member.text)
}

func (c *compiler) containsAny(n *node, a, b *value) *expr {
	if b == theScopes {
		a, b = b, a
	}
	if b == theScopes {
		return not(isEmpty(b))
	}
	return anyOf(b.members, func(m *value) *expr { return c.contains(n, a, m) })
}

func (c *compiler) containsAll(n *node, a, b *value) *expr {
	switch {
	case b != theScopes:
		return allOf(b.members, func(m *value) *expr { return c.contains(n, a, m) })
	case a == theScopes:
		return yes
	}
	// The key has no other scopes if it has as many of these as it has in all.
	var scopes []string
	for _, m := range a.members {
		if m.source != literal {
			c.fault(n, "only a set of literals can be tested for holding all of principal.scopes")
		}
		if c.repeated(n, yes) == failure {
			return failure
		}
		scopes = append(scopes, m.text)
	}
	slices.Sort(scopes)
	count := push(0)
	for _, scope := range slices.Compact(scopes) {
		count = inOrder(count, zeroOrOne(hasScope(scope)), step(opAdd, "", ""))
	}
	return inOrder(count, step(opPushScopes, "", ""), step(opSameNumber, "", ""))
}
