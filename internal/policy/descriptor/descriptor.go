// Package descriptor finds the limit for a descriptor of Envoy's rate limit protocol. It does no I/O.
//
// A descriptor is a list of keys with values. A domain's limits make a tree, and each entry of a descriptor chooses one
// child: that with its very value, or else the first pattern that fits, or else that for any value. There is no going back,
// and only the node that the last entry leads to counts. So a node with no limit still hides its less exact neighbours.
package descriptor

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// The kinds of limit, as EnvoyDescriptor.kind has them.
const (
	Counted   = ""
	Unlimited = "unlimited"
	Exempt    = "exempt"
	Override  = "override"
)

// Per is the per of a limit that counts each descriptor apart.
const Per = "descriptor"

// An Entry is a part of a call's descriptor.
type Entry struct{ Key, Value []byte }

// A Limit never changes.
type Limit struct {
	*tollgatev1.Limit
	Account uint32
	Unit    Unit
	varies  uint32 // a bit for each entry whose values are counted apart
}

// NewLimit takes a limit that is valid, and has Envoy set.
func NewLimit(spec *tollgatev1.Limit, account uint32) *Limit {
	return &Limit{Limit: spec, Account: account, Unit: UnitOf(spec), varies: varying(spec.Envoy.Entries)}
}

// IsPattern reports whether an entry's value has a wildcard.
func IsPattern(value string) bool { return strings.Contains(value, "*") }

func varying(entries []*tollgatev1.EnvoyEntry) (bits uint32) {
	for i, e := range entries {
		if e.GetValue() == "" || IsPattern(e.Value) && !e.Shared {
			bits |= 1 << i
		}
	}
	return bits
}

// CountsApart reports whether a limit has a count for each descriptor, and not just one.
func CountsApart(d *tollgatev1.EnvoyDescriptor) bool {
	return d.Kind == Override || d.Kind == Counted && varying(d.Entries) != 0
}

// Subject returns the number that stands for a descriptor, in a limit that counts each apart. If only one value varies,
// it is what policy.ParseSubject makes of that value.
func (l *Limit) Subject(entries []Entry) uint64 {
	var room [256]byte
	text, varies := room[:0], l.varies
	for i, e := range entries {
		switch {
		case l.Envoy.Kind == Override:
			text = appendSized(appendSized(text, e.Key), e.Value)
		case varies>>i == 1: // the last that varies
			text = append(text, e.Value...)
		case varies>>i&1 != 0:
			text = appendSized(text, e.Value)
		}
	}
	sum := sha256.Sum256(text)
	return binary.LittleEndian.Uint64(sum[:])
}

func appendSized(b, text []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// A Tree is the limits of one domain. It never changes.
type Tree struct {
	limits    map[string]*Limit
	root      node
	overrides [Units]*Limit
}

type node struct {
	limit    *Limit
	children map[string]*children // by key
}

// children are those of one node that have the same key.
type children struct {
	byValue  map[string]*node // the empty value's is for any
	patterns []pattern        // in order
}

type pattern struct {
	parts [][]byte // what lies between its stars
	order uint32
	*node
}

// NewTree takes over some limits, by name. Of two for the same descriptors, the one whose name comes first is used.
func NewTree(limits map[string]*Limit) *Tree {
	t := &Tree{limits: limits}
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		l, n := limits[name], &t.root
		if l.Envoy.Kind == Override {
			t.overrides[l.Unit] = cmp.Or(t.overrides[l.Unit], l)
			continue
		}
		for _, e := range l.Envoy.Entries {
			n = n.child(e)
		}
		n.limit = cmp.Or(n.limit, l)
	}
	return t
}

// child finds or makes the node for an entry.
func (n *node) child(e *tollgatev1.EnvoyEntry) *node {
	if n.children == nil {
		n.children = map[string]*children{}
	}
	c := n.children[e.GetKey()]
	if c == nil {
		c = &children{byValue: map[string]*node{}}
		n.children[e.GetKey()] = c
	}
	child := c.byValue[e.GetValue()]
	if child == nil {
		child = new(node)
		if c.byValue[e.GetValue()] = child; IsPattern(e.GetValue()) {
			at, _ := slices.BinarySearchFunc(c.patterns, e.Order, func(p pattern, order uint32) int { return cmp.Or(cmp.Compare(p.order, order), -1) })
			c.patterns = slices.Insert(c.patterns, at, pattern{bytes.Split([]byte(e.Value), []byte("*")), e.Order, child})
		}
	}
	return child
}

// Has reports whether the tree has a limit of some name.
func (t *Tree) Has(name string) bool { return t.limits[name] != nil }

// Limits returns a copy of what the tree was made from.
func (t *Tree) Limits() map[string]*Limit { return maps.Clone(t.limits) }

// Override returns the limit that counts the descriptors which bring their own in some unit, or nil.
func (t *Tree) Override(u Unit) *Limit { return t.overrides[u] }

// Find returns a descriptor's limit, or nil.
func (t *Tree) Find(entries []Entry) *Limit {
	n := &t.root
	for _, e := range entries {
		if n = n.children[string(e.Key)].choose(e.Value); n == nil {
			return nil
		}
	}
	return n.limit
}

func (c *children) choose(value []byte) *node {
	if c == nil {
		return nil
	}
	if n := c.byValue[string(value)]; n != nil && len(value) > 0 {
		return n
	}
	for _, p := range c.patterns {
		if p.fits(value) {
			return p.node
		}
	}
	return c.byValue[""]
}

func (p pattern) fits(value []byte) bool {
	last := len(p.parts) - 1
	rest, ok := bytes.CutPrefix(value, p.parts[0])
	for i := 1; ok && i < last; i++ {
		_, rest, ok = bytes.Cut(rest, p.parts[i])
	}
	return ok && bytes.HasSuffix(rest, p.parts[last])
}
