package rules

import (
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

// doubtEqual notes a literal that a fact of its type never equals.
func (c *compiler) doubtEqual(n *node, f, v *value) {
	switch {
	case f.typ == typeString:
		c.doubtText(n, f.text, v.text)
	case f.typ == typeResource && v.text != "call":
		c.neverTrue(n, `this is never true, since the resource is always Resource::"call"; test resource.path or resource.host`)
	case f.typ == typeAddress && !v.network.IsSingleIP():
		c.neverTrue(n, "this is never true, since context.ip is one address and not a range; write context.ip.isInRange(ip(…))")
	case f.typ == typeAddress:
		c.doubtRange(n, v.network)
	}
}

// doubtRange notes a range that no caller's address is in.
func (c *compiler) doubtRange(n *node, network netip.Prefix) {
	if network.Masked().Addr().Is4In6() {
		c.neverTrue(n, "this test of context.ip is never true; an IPv4 address is always seen as IPv4, so write it as in 10.0.0.1")
	}
}

// doubtText notes a pattern, with or without wildcards, that no call's host or path can match. The name is as in Facts.text.
func (c *compiler) doubtText(n *node, name, pattern string) {
	switch {
	case c.doubt != nil:
	case name == hostTag && !mayMatchHost(pattern):
		c.neverTrue(n, "this test of resource.host is never true; a host is in lower case, with no scheme, no port and no dot at its end")
	case name == "" && !mayMatchPath(pattern):
		c.neverTrue(n, "this test of resource.path is never true; a path begins with /, is decoded, and has no query, no empty segment and no dot segment")
	}
}

func mayMatchHost(pattern string) bool {
	allowed := "abcdefghijklmnopqrstuvwxyz0123456789.-_"
	open := func(end string) bool { return strings.HasSuffix(pattern, end) || strings.HasSuffix(pattern, wildcard) }
	if (strings.HasPrefix(pattern, "[") || strings.HasPrefix(pattern, wildcard)) && open("]") { // it may be an IPv6 address
		allowed += "[:]"
	}
	return !strings.HasSuffix(pattern, ".") && strings.Trim(strings.ReplaceAll(pattern, wildcard, ""), allowed) == ""
}

// mayMatchPath tries the path in which each wildcard stands for a letter, which spoils no segment.
func mayMatchPath(pattern string) bool {
	path := strings.ReplaceAll(pattern, wildcard, "x")
	if strings.HasPrefix(pattern, wildcard) {
		path = "/" + path
	}
	if len(path) > urlpath.MaxURI/3 { // too long to try with its spaces encoded
		return path[0] == '/' && !strings.ContainsFunc(path, unicode.IsControl)
	}
	normal, err := urlpath.Normalize([]byte(strings.ReplaceAll(path, " ", "%20")), new([]byte))
	return err == nil && normal.Text == path
}

func (c *compiled) warning() string {
	if c.doubt != nil {
		return c.doubt.Error()
	}
	if c.effect != Forbid || !c.condition.outcomes()[isTrue][isFalse] {
		return ""
	}
	return `this rule forbids GET where it does not forbid HEAD, and most servers run the same handler for both: write action in [Action::"GET", Action::"HEAD"]`
}

const isFalse, isTrue = 0, 1

// getAndHead says which results a condition may have for two calls that differ only in their
// method. The first index is the result for GET, and the second that for HEAD.
type getAndHead [2][2]bool

func (e *expr) outcomes() (can getAndHead) {
	switch {
	case e == no:
		can[isFalse][isFalse] = true
	case e == yes, e == failure:
		can[isTrue][isTrue] = true
	case e.cond != nil:
		return e.cond.outcomes().choose([2]getAndHead{isTrue: e.then.outcomes(), isFalse: e.otherwise.outcomes()})
	case e.op != opMethod:
		can[isFalse][isFalse], can[isTrue][isTrue] = true, true
	default:
		can[e.methods()>>methodGet&1][e.methods()>>methodHead&1] = true
	}
	return can
}

// choose returns the outcomes of a choice between two branches, given those of its condition.
func (cond getAndHead) choose(branch [2]getAndHead) (can getAndHead) {
	for get := range 2 {
		for head := range 2 {
			for taken := range 2 { // by GET; HEAD takes the same branch, or the other
				mine, other := branch[taken], branch[1-taken]
				together := cond[taken][taken] && mine[get][head]
				apart := cond[taken][1-taken] && (mine[get][0] || mine[get][1]) && (other[0][head] || other[1][head])
				can[get][head] = can[get][head] || together || apart
			}
		}
	}
	return can
}

// A sway says what a test's being true can do to a call: help it to be allowed, harm it, or either.
type sway struct{ helps, harms bool }

func (c *compiled) trustedScopes() []string {
	scopes := c.condition.appendTrusted(nil, sway{helps: c.effect == Permit, harms: c.effect == Forbid})
	slices.Sort(scopes)
	return slices.Compact(scopes)
}

// appendTrusted appends the scopes whose tests can help a call, given what e as a whole can do.
func (e *expr) appendTrusted(scopes []string, s sway) []string {
	if e.cond == nil {
		if e.op == opScope && s.helps {
			return append(scopes, e.arg)
		}
		return scopes
	}
	ofCond := sway{true, true}
	switch {
	case e.then == yes, e.otherwise == no:
		ofCond = s
	case e.then == no, e.otherwise == yes:
		ofCond = sway{helps: s.harms, harms: s.helps}
	}
	return e.otherwise.appendTrusted(e.then.appendTrusted(e.cond.appendTrusted(scopes, ofCond), s), s)
}
