package rules

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// A compiler checks a rule's types and turns it into tests, in one visit to each term.
//
// It records the first fault and goes on. The comparison that holds a fault becomes one that fails
// when it is reached, which is how a rule that an earlier release saved keeps the rest of its meaning.
type compiler struct {
	*compiled
	text   string
	faults int

	present presence       // what is known to be there if evaluation comes this far
	tags    map[string]int // their bits in a presence
}

// Sets and choices repeat their operands, so they alone can make more tests than the rule has terms.
// These bound that, in bytes of program for each byte of text.
const (
	maxGrowth   = 24 // that the rule ends with
	maxRepeated = 48 // that are made on the way, which is more, since some are folded away
)

func (result *compiled) lower(text string, s syntax) {
	c := &compiler{compiled: result, text: text}
	all := yes
	for _, n := range s.scope {
		e := c.condition(n)
		if e == no {
			c.fault(n, "no call can meet this: the principal is a Key in a Tenant, the action an Action, and the resource a Resource")
		}
		all = and(all, e)
	}
	for _, n := range s.clauses {
		if all == no {
			c.skip(n)
		} else {
			all = and(all, c.condition(n))
		}
	}
	if all.size > maxGrowth*len(text) {
		c.tooComplex(slices.Concat(s.clauses, s.scope)[0])
		all = failure
	}
	result.condition = all
}

func (c *compiler) fault(n *node, format string, args ...any) {
	c.faults++
	if c.err == nil {
		c.err = errorAt(c.text, n.at, format, args...)
	}
}

// neverTrue notes a test that is valid and false of every call, which is most likely a slip.
func (c *compiler) neverTrue(n *node, format string, args ...any) {
	if c.doubt == nil {
		c.doubt = errorAt(c.text, n.at, format, args...)
	}
}

func (c *compiler) tooComplex(n *node) {
	c.fault(n, "this compares too many pairs of values; move each `if` outside the comparison, and compare a large set only with a plain fact")
}

// condition lowers a term that must be a Bool. It leaves in c.present what is there if that is true.
// Like Cedar, it checks no types in a term that the types alone show to be out of reach.
func (c *compiler) condition(n *node) *expr {
	before := c.present
	switch n.form {
	case "&&":
		left := c.condition(n.args[0])
		if left == no {
			c.skip(n.args[1])
			return no
		}
		return and(left, c.condition(n.args[1]))
	case "||":
		return c.either(n)
	case "!":
		e := c.condition(n.args[0])
		c.present = before
		return not(e)
	case "if":
		return c.as(typeBool, n, c.ifThenElse(n)).code
	}
	faults := c.faults
	e := c.test(n)
	if c.faults > faults {
		return failure
	}
	return e
}

// skip checks the names and the literals in a term that is out of reach.
func (c *compiler) skip(n *node) {
	switch n.form {
	case formVariable:
		if n.text != "context" {
			c.variable(n)
		}
	case formNumber, formString, formEntity, formRecord, formFunction:
		c.term(n)
	case "like", "has", formAttribute:
		c.unquote(n, n.token, n.form == "like")
	case formMethod:
		if !isMethod(n) {
			c.unknownMethod(n)
		}
	}
	for _, arg := range n.args {
		c.skip(arg)
	}
}

func (c *compiler) either(n *node) *expr {
	before := c.present
	left := c.condition(n.args[0])
	if left == yes {
		c.skip(n.args[1])
		return yes
	}
	afterLeft := c.present
	c.present = before
	right := c.condition(n.args[1])
	switch {
	case right == no:
		c.present = afterLeft
	case left != no:
		c.present = c.present.intersect(afterLeft)
	}
	return or(left, right)
}

func (c *compiler) ifThenElse(n *node) *value {
	before := c.present
	cond := c.condition(n.args[0])
	if cond == yes {
		c.skip(n.args[2])
		return c.term(n.args[1])
	}
	if cond == no {
		c.skip(n.args[1])
		c.present = before
		return c.term(n.args[2])
	}
	then := c.term(n.args[1])
	afterThen := c.present
	c.present = before
	otherwise := c.as(then.typ, n.args[2], c.term(n.args[2]))
	c.present = c.present.intersect(afterThen)
	if then.typ == typeBool || then.typ == typeLong {
		return &value{typ: then.typ, source: computed, code: choose(cond, then.code, otherwise.code)}
	}
	return &value{typ: then.typ, source: choice, code: cond, then: then, otherwise: otherwise}
}

// test lowers a Bool that is not made of other conditions.
func (c *compiler) test(n *node) *expr {
	switch n.form {
	case "==":
		return c.equality(n)
	case "!=":
		return not(c.equality(n))
	case "<", "<=", ">", ">=":
		return compare(n.form, c.typed(typeLong, n.args[0]), c.typed(typeLong, n.args[1]))
	case "in":
		return c.in(n, c.entity(n.args[0]), n.args[1])
	case "is":
		return c.is(n)
	case "has":
		return c.has(n)
	case "like":
		pattern := c.unquote(n, n.token, true)
		return c.each(n, c.typed(typeString, n.args[0]), func(s *value) *expr {
			if s.source == fact {
				c.doubtText(n, s.text, pattern)
			}
			return matches(s, pattern)
		})
	case formMethod:
		if n.text != "getTag" {
			return c.method(n)
		}
	}
	return c.typed(typeBool, n).code
}

// operand lowers a term whose truth shows nothing about what is present.
func (c *compiler) operand(n *node) *value {
	before := c.present
	v := c.term(n)
	c.present = before
	return v
}

func (c *compiler) typed(t valueType, n *node) *value { return c.as(t, n, c.operand(n)) }

func (c *compiler) as(t valueType, n *node, v *value) *value {
	if v.typ != t {
		c.fault(n, "unexpected type: expected %s, and found %s", t, v.typ)
		return anyValue(t)
	}
	return v
}

func (c *compiler) entity(n *node) *value {
	v := c.operand(n)
	if !v.typ.isEntity() {
		c.fault(n, "unexpected type: expected an entity, and found %s; to look in a set, write [a, b].contains(x)", v.typ)
		return anyValue(typeKey)
	}
	return v
}

func (c *compiler) set(n *node) *value {
	v := c.operand(n)
	if !v.typ.isSet() {
		c.fault(n, "unexpected type: expected a set, and found %s; to look in a string, write like \"*text*\"", v.typ)
		return anyValue(typeScopes)
	}
	return v
}

func (c *compiler) term(n *node) *value {
	switch n.form {
	case formVariable:
		return c.variable(n)
	case formNumber:
		number, err := strconv.ParseInt(n.text, 10, 64)
		if err != nil {
			c.fault(n, "%.40s does not fit in 64 signed bits", n.text)
		}
		return longValue(number)
	case formString:
		return &value{typ: typeString, text: c.unquote(n, n.token, false)}
	case formEntity:
		return c.entityLiteral(n)
	case formSet:
		return c.setLiteral(n)
	case formRecord:
		c.fault(n, "a rule cannot build a record; compare each fact by itself, and join the comparisons with &&")
		return anyValue(typeBool)
	case formFunction:
		return c.function(n)
	case formAttribute:
		return c.attribute(n)
	case formNegative:
		return arithmetic(opSubtract, longValue(0), c.typed(typeLong, n.args[0]))
	case "+", "-", "*":
		return arithmetic(opAdd+op(strings.Index("+-*", n.form)), c.typed(typeLong, n.args[0]), c.typed(typeLong, n.args[1]))
	case "if":
		return c.ifThenElse(n)
	case formMethod:
		if n.text == "getTag" {
			return c.getTag(n)
		}
	}
	return boolValue(c.condition(n))
}

func (c *compiler) unquote(n *node, t token, pattern bool) string {
	if !t.isString() {
		return t.text
	}
	text, fault := unquote(t.text, pattern)
	if fault != "" {
		c.fault(n, "%s", fault)
	}
	return text
}

func (c *compiler) variable(n *node) *value {
	switch n.text {
	case "true", "false":
		return boolValue(constant(n.text == "true"))
	case "principal":
		return thePrincipal
	case "action":
		return theAction
	case "resource":
		return theResource
	case "context":
		c.fault(n, "the context is not a value; use context.ip, context.session or context.amount")
	default:
		c.fault(n, "`%.40s` is not a variable; a rule sees principal, action, resource and context", n.text)
	}
	return anyValue(typeBool)
}

func (c *compiler) entityLiteral(n *node) *value {
	v := &value{typ: valueType(n.text), text: c.unquote(n, n.id, false)}
	if !v.typ.isEntity() {
		c.fault(n, "unrecognized entity type `%.40s`; use Key, Tenant, Action or Resource", n.text)
		return anyValue(typeKey)
	}
	if _, ok := ParseMethod(v.text); v.typ == typeAction && !ok {
		c.fault(n, "unrecognized action `%.40s`; use one of %s", v.text, methodList)
	}
	if v.typ == typeKey && !jwt.IsPrincipal(v.text) && (len(v.text) != 32 || strings.Trim(v.text, "0123456789abcdef") != "") { // it may be the key itself, so it is not repeated
		c.neverTrue(n, "this names no key, so a test for it is never true; write the key's id as 32 lower-case hex digits, as `tollgate key show` gives it. "+
			"If it is the key itself, revoke that key")
	}
	return v
}

func (c *compiler) setLiteral(n *node) *value {
	if len(n.args) == 0 {
		c.fault(n, "an empty set has no type; use isEmpty(), or write false")
		return anyValue(typeScopes)
	}
	members := make([]*value, len(n.args))
	for i, arg := range n.args {
		members[i] = c.operand(arg)
		if members[i].typ.isSet() || members[i].source > fact {
			c.fault(arg, "a set holds only literals and facts, such as 5 or resource.path; write a comparison for each member, and join them with ||")
			return anyValue(typeScopes)
		}
		members[i] = c.as(members[0].typ, arg, members[i])
	}
	return &value{typ: members[0].typ.set(), members: members}
}

func (c *compiler) function(n *node) *value {
	if n.text != "ip" {
		c.fault(n, "`%.40s` is not supported: the only function is ip(). No fact is a decimal or a time; give amounts as whole numbers, and let keys expire", n.text)
		return anyValue(typeAddress)
	}
	if len(n.args) != 1 || n.args[0].form != formString {
		c.fault(n, `ip() takes one literal, as in ip("10.0.0.0/8")`)
		return anyValue(typeAddress)
	}
	text := c.unquote(n, n.args[0].token, false)
	network, ok := parseNetwork(text)
	if !ok {
		c.fault(n, `%.60q is not an address or a range; write it like "10.0.0.1", "10.0.0.0/8" or "2001:db8::/32"`, text)
	}
	return &value{typ: typeAddress, network: network}
}

func parseNetwork(text string) (netip.Prefix, bool) {
	if len(text) > 64 || strings.Contains(text, "%") || strings.Contains(text, ":") && strings.Contains(text, ".") {
		return netip.Prefix{}, false // Cedar has no zones, and no IPv4 within IPv6
	}
	if addr, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(addr, addr.BitLen()), true
	}
	network, err := netip.ParsePrefix(text)
	return network, err == nil
}

// owner returns the variable whose attribute or tag a term names.
func (c *compiler) owner(n *node) string {
	if of := n.args[0]; of.form == formVariable {
		switch of.text {
		case "principal", "action", "resource", "context":
			return of.text
		}
	}
	c.operand(n.args[0]) // a fault in there comes first
	c.fault(n, "only principal, resource and context have attributes and tags; name one of them directly, as in principal.scopes")
	return ""
}

// factNamed returns an attribute, or nil if there is none.
func (c *compiler) factNamed(owner, name string) *value {
	v := attributes[[2]string{owner, name}]
	if v == thePlan && c.withoutPlan {
		return nil
	}
	c.readsPlan = c.readsPlan || v == thePlan
	return v
}

func (c *compiler) attribute(n *node) *value {
	owner, name := c.owner(n), c.unquote(n, n.token, false)
	v := c.factNamed(owner, name)
	switch {
	case v == nil:
		c.fault(n, "attribute `%.40s` of %s not found; a rule sees principal.scopes, principal.plan, resource.path, resource.depth, resource.host, resource.getTag(…), context.ip, context.session and context.amount", name, owner)
		return anyValue(typeBool)
	case v == theAmount && !c.present.has(0):
		c.fault(n, "a call may have no `amount`; test `context has amount` first")
	}
	return v
}

func (c *compiler) has(n *node) *expr {
	owner, name := c.owner(n), c.unquote(n, n.token, false)
	switch v := c.factNamed(owner, name); {
	case v == nil:
		c.neverTrue(n, "`%s has %.40s` is never true; the only fact that a call may lack is context.amount, and a tag is tested with resource.hasTag(…)", owner, name)
		return no
	case n.id.text != "":
		c.fault(n, "nothing that a rule sees is nested; name one attribute after `has`")
	case v == theAmount:
		c.present, c.readsOptional = c.present.with(0), true
		return step(opHasAmount, "", "")
	}
	return yes
}

// tag reads the variable and the name in a call of hasTag or getTag.
func (c *compiler) tag(n *node) (owner, name string) {
	owner = c.owner(n)
	if len(n.args) != 2 || n.args[1].form != formString || owner == "context" {
		c.fault(n, `%s takes a literal name, as in resource.%[1]s("currency")`, n.text)
		return "", ""
	}
	return owner, c.unquote(n, n.args[1].token, false)
}

const tagNameBytes = "abcdefghijklmnopqrstuvwxyz0123456789.-_"

func (c *compiler) hasTag(n *node) *expr {
	owner, name := c.tag(n)
	if owner != "resource" {
		c.neverTrue(n, "`%s.hasTag(…)` is never true; only the resource has tags", owner)
		return no
	}
	if name == "" || len(name) > MaxTagName || strings.Trim(name, tagNameBytes) != "" {
		c.neverTrue(n, "`hasTag(%.64q)` is never true; a tag's name is 1 to %d lower-case letters, digits and . - _", name, MaxTagName)
	}
	if c.tags == nil {
		c.tags = map[string]int{}
	}
	if c.tags[name] == 0 {
		c.tags[name] = len(c.tags) + 1
	}
	c.present, c.readsOptional = c.present.with(c.tags[name]), true
	if name == "" || len(name) > MaxTagName {
		return never
	}
	return step(opHasTag, name, "")
}

func (c *compiler) getTag(n *node) *value {
	owner, name := c.tag(n)
	if bit := c.tags[name]; owner != "resource" || bit == 0 || !c.present.has(bit) {
		c.fault(n, "a call may have no tag `%.64s`; test `resource.hasTag(…)` first", name)
	}
	return &value{typ: typeString, source: fact, text: name[:min(len(name), MaxTagName)]} // a longer one is out of reach
}
