package verify

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate/tollgate/lab/record"
)

// This file says which limits a call meets, what it costs each, and whose count it goes to.

func (l *limit) matches(m *model, c *record.Call) bool {
	method := m.setup.Routes[c.Route].Method
	return (l.Method == "" || l.Method == method) &&
		(len(l.Methods) == 0 || slices.Contains(l.Methods, method)) &&
		strings.HasPrefix(m.path(c), l.PathPrefix) &&
		(l.Path == "" || fits(m.path(c), l.Path)) &&
		(l.Key == "" || l.Key == record.KeyID(m.setup.Seed, c.Key))
}

// fits reports whether a path fits a pattern, in which * is one segment, and a last ** any number.
func fits(path, pattern string) bool {
	segments := func(s string) []string { return strings.FieldsFunc(s, func(r rune) bool { return r == '/' }) }
	has, wants := segments(path), segments(pattern)
	if last := len(wants) - 1; last >= 0 && wants[last] == "**" {
		has, wants = has[:min(last, len(has))], wants[:last]
	}
	return slices.EqualFunc(has, wants, func(has, wants string) bool { return wants == "*" || wants == has })
}

func (l *limit) costOf(c *record.Call) int64 {
	said := c.Cost
	if l.Meter != "" {
		said = record.MetersOf(c.Cost)[slices.Index(record.MeterNames[:], l.Meter)]
	}
	if l.takesCallsCost() && said > 0 {
		return int64(said)
	}
	return l.usualCost
}

func (l *limit) takesCallsCost() bool { return l.CostFromCall || l.Meter != "" && !l.CostFromAnswer }

// subjectOf returns a digest of the key, the address or the attribute by which a limit counts a call.
func (l *limit) subjectOf(m *model, c *record.Call) uint64 {
	switch l.Per {
	case "key":
		if who := m.setup.Caller(c.Key); who != nil {
			return xxhash.Sum64String(who.Issuer + "/" + who.Subject)
		}
		return uint64(c.Key)
	case "ip":
		address := m.address(c).Addr()
		raw := address.As16()
		if address.Is6() {
			clear(raw[8:])
		}
		return xxhash.Sum64(raw[:])
	}
	return xxhash.Sum64String(m.attrs(c)[strings.TrimPrefix(l.Per, "attr:")])
}
