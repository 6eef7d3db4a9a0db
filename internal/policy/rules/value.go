package rules

import (
	"net/netip"
	"strings"
)

// A valueType is one of Cedar's types, as Cedar spells it.
type valueType string

const (
	typeBool     valueType = "Bool"
	typeLong     valueType = "Long"
	typeString   valueType = "String"
	typeAddress  valueType = "ipaddr"
	typeKey      valueType = "Key"
	typeTenant   valueType = "Tenant"
	typeAction   valueType = "Action"
	typeResource valueType = "Resource"
	typeScopes   valueType = "Set<String>"
)

func (t valueType) isEntity() bool {
	return t == typeKey || t == typeTenant || t == typeAction || t == typeResource
}

func (t valueType) isSet() bool       { return strings.HasPrefix(string(t), "Set<") }
func (t valueType) set() valueType    { return "Set<" + t + ">" }
func (t valueType) member() valueType { return t[len("Set<") : len(t)-1] }

// A value is what the compiler knows of a term. It exists only while compiling: a program has no
// values but numbers, and compares each other fact where it lies.
type value struct {
	typ    valueType
	source source

	text    string       // a literal string or id; or the name of a tag, which is empty for the path
	number  int64        // a literal
	network netip.Prefix // a literal
	members []*value     // of a literal set; each is a literal or a fact

	// For a Bool, code is the condition. For a Long, it pushes the number.
	// For a choice, it says which of the two values this is.
	code            *expr
	then, otherwise *value
}

type source uint8

const (
	literal  source = iota
	fact            // the type says which one, with the help of text or code
	computed        // a Bool or a Long
	choice          // if-then-else of any other type
)

var (
	thePrincipal = &value{typ: typeKey, source: fact}
	theAction    = &value{typ: typeAction, source: fact}
	theResource  = &value{typ: typeResource, source: fact}
	theScopes    = &value{typ: typeScopes, source: fact}
	thePlan      = &value{typ: typeString, source: fact, text: planTag}
	theAmount    = &value{typ: typeLong, source: fact, code: step(opPushAmount, "", "")}
	theDepth     = &value{typ: typeLong, source: fact, code: step(opPushDepth, "", "")}
)

// attributes are the facts that are not tags, by their variable and their name.
var attributes = map[[2]string]*value{
	{"principal", "scopes"}: theScopes,
	{"principal", "plan"}:   thePlan,
	{"resource", "path"}:    {typ: typeString, source: fact},
	{"resource", "host"}:    {typ: typeString, source: fact, text: hostTag},
	{"resource", "depth"}:   theDepth,
	{"context", "ip"}:       {typ: typeAddress, source: fact},
	{"context", "session"}:  {typ: typeBool, source: fact, code: step(opSession, "", "")},
	{"context", "amount"}:   theAmount,
}

func boolValue(e *expr) *value {
	if e == yes || e == no {
		return &value{typ: typeBool, code: e}
	}
	return &value{typ: typeBool, source: computed, code: e}
}

func longValue(n int64) *value { return &value{typ: typeLong, number: n, code: push(n)} }

// anyValue stands in for a term with a fault, so that the compiler can go on.
func anyValue(t valueType) *value { return &value{typ: t, code: failure} }

// A presence is a set of optional facts, each of which a guard has shown to be there. Bit 0 is
// the amount, and the rest are tags. No rule is long enough to name more.
type presence [MaxText/len(`resource.hasTag("")`)/64 + 1]uint64

func (p presence) has(bit int) bool { return p[bit/64]>>(bit%64)&1 != 0 }

func (p presence) with(bit int) presence {
	p[bit/64] |= 1 << (bit % 64)
	return p
}

func (p presence) intersect(q presence) presence {
	for i := range p {
		p[i] &= q[i]
	}
	return p
}
