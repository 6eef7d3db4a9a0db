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
		if f.text == "" && strings.Contains(v.text, "*") {
			c.noteRoute(n)
		}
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
	if name == "" && hasRouteSyntax(pattern) {
		c.noteRoute(n)
	}
	switch {
	case c.doubt != nil:
	case name == hostTag && !mayMatchHost(pattern):
		c.neverTrue(n, "this test of resource.host is never true; a host is in lower case, with no scheme, no port and no dot at its end")
	case name == "" && !mayMatchPath(pattern):
		c.neverTrue(n, "this test of resource.path is never true; a path begins with /, is decoded, and has no query, no empty segment and no dot segment")
	}
}

// routeMarks enclose the parts of a path that vary, as routers write them: /a/{id}, /a/:id, /a/<id>, /a/[id] and /a/(.+).
// Real paths have some of these within a segment, as in /v1/jobs/7:cancel and /Products(7).
var routeMarks = [][2]string{{"{", "}"}, {"/:", ""}, {"/<", ">"}, {"/[", "]"}, {"/(", ")"}}

// withoutSearches takes out the marks that a rule is looking for: those of injections, and any that a wildcard follows, as in "*{*".
var withoutSearches = strings.NewReplacer("${", "", "#{", "", "%{", "", "{{", "", wildcard+"/<", "",
	"{"+wildcard, "", "/:"+wildcard, "", "/<"+wildcard, "", "/["+wildcard, "", "/("+wildcard, "")

func hasRouteSyntax(pattern string) bool {
	if !strings.ContainsAny(pattern, "{:<[(") {
		return false
	}
	pattern = withoutSearches.Replace(pattern)
	return slices.ContainsFunc(routeMarks, func(marks [2]string) bool {
		_, rest, found := strings.Cut(pattern, marks[0])
		return found && strings.Contains(rest, marks[1])
	})
}

func (c *compiler) noteRoute(n *node) {
	if c.route == nil {
		c.route = errorAt(c.text, n.at, `this path is written as a route, and a rule takes it letter by letter; use like, with * for each part that varies, `+
			`as in resource.path like "/v1/charges/*/refund". To mean the very character, write \* or {* in a pattern`)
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
	return e.otherwise.appendTrusted(e.then.appendTrusted(e.cond.appendTrusted(scopes, e.swayOfCond(s)), s), s)
}

// swayOfCond returns what a choice's condition can do, given what the choice as a whole can.
func (e *expr) swayOfCond(s sway) sway {
	switch {
	case e.then == yes, e.otherwise == no:
		return s
	case e.then == no, e.otherwise == yes:
		return sway{helps: s.harms, harms: s.helps}
	}
	return sway{true, true}
}
