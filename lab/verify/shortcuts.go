package verify

import (
	"net/netip"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"

	"github.com/tollgate/tollgate/lab/record"
)

// Two shortcuts spare cedar-go most of its work. Neither evaluates a rule, and
// both fall back on asking when they meet something that they do not know.

// reads is the set of a call's facts that a rule can depend on. Calls that
// agree on them are the same case.
type reads uint16

const (
	readsKey reads = 1 << iota
	readsTenant
	readsScopes
	readsPlan
	readsRoute
	readsAttrs
	readsAddress
	readsAmount
	readsSession
	readsAll = ^reads(0)
)

var attributeReads = map[string]reads{
	"principal.scopes": readsScopes,
	"principal.plan":   readsPlan,
	"resource.path":    readsRoute,
	"resource.depth":   readsRoute,
	"context.ip":       readsAddress,
	"context.amount":   readsAmount,
	"context.session":  readsSession,
}

func readsOf(p *ast.Policy) (all reads) {
	if _, ok := p.Principal.(ast.ScopeTypeAll); !ok {
		all |= readsKey | readsTenant
	}
	_, anyAction := p.Action.(ast.ScopeTypeAll)
	if _, anyResource := p.Resource.(ast.ScopeTypeAll); !anyAction || !anyResource {
		all |= readsRoute
	}
	var visit func(ast.IsNode) bool
	visit = func(n ast.IsNode) bool {
		if r, ok := attributeReads[attribute(n)]; ok {
			all |= r
			return false
		}
		if tag, ok := tagOfResource(n); ok {
			all |= readsAttrs
			ast.Inspect(ast.NewNode(tag), visit)
			return false
		}
		switch n := n.(type) {
		case ast.NodeTypeVariable:
			if all |= readsRoute; n.Name != "action" {
				all = readsAll
			}
		case ast.NodeValue:
			// An entity that is named outright may be the principal or the resource.
			if uid, ok := n.Value.(types.EntityUID); ok && uid.Type != "Action" {
				all = readsAll
			}
		}
		return true
	}
	for _, c := range p.Conditions {
		ast.Inspect(ast.NewNode(c.Body), visit)
	}
	return all
}

func (r reads) question(c *record.Call, p profile) question {
	return question{
		profile:   profile{only(r&readsTenant, p.tenant), only(r&readsScopes, p.scopes), only(r&readsKey, p.name), only(r&readsPlan, p.plan)},
		key:       only(r&readsKey, c.Key),
		route:     only(r&readsRoute, c.Route),
		attrs:     only(r&readsAttrs, c.Attrs),
		address:   only(r&readsAddress, c.Address),
		amount:    only(r&readsAmount, c.Amount),
		hasAmount: only(r&readsAmount, c.HasAmount),
		session:   only(r&readsSession, c.Session != 0),
	}
}

func only[T any](read reads, fact T) (unread T) {
	if read == 0 {
		return unread
	}
	return fact
}

// attribute returns "v.a" for `v.a` and `v has a`, where v is a variable.
func attribute(n ast.IsNode) string {
	var op ast.StrOpNode
	switch n := n.(type) {
	case ast.NodeTypeAccess:
		op = n.StrOpNode
	case ast.NodeTypeHas:
		op = n.StrOpNode
	}
	if v, ok := op.Arg.(ast.NodeTypeVariable); ok {
		return string(v.Name + "." + op.Value)
	}
	return ""
}

func tagOfResource(n ast.IsNode) (tag ast.IsNode, ok bool) {
	var op ast.BinaryNode
	switch n := n.(type) {
	case ast.NodeTypeGetTag:
		op = n.BinaryNode
	case ast.NodeTypeHasTag:
		op = n.BinaryNode
	}
	v, _ := op.Left.(ast.NodeTypeVariable)
	return op.Right, v.Name == "resource"
}

// guard is something that every call that a rule applies to must have: a path
// that begins so, or else an address in this network.
type guard struct {
	path    string
	network netip.Prefix
}

// guardsOf finds guards among the terms that a rule joins with &&. It stops at
// the first term that might fail, since a forbid that fails applies to any call.
func guardsOf(p *ast.Policy) (guards []guard) {
	var walk func(ast.IsNode) bool
	walk = func(n ast.IsNode) bool {
		if and, ok := n.(ast.NodeTypeAnd); ok {
			return walk(and.Left) && walk(and.Right)
		}
		if g := guardOf(n); g != (guard{}) {
			guards = append(guards, g)
		}
		return !mayFail(n)
	}
	for _, c := range p.Conditions {
		if c.Condition == ast.ConditionUnless && mayFail(c.Body) || c.Condition == ast.ConditionWhen && !walk(c.Body) {
			break
		}
	}
	return guards
}

func guardOf(n ast.IsNode) guard {
	switch n := n.(type) {
	case ast.NodeTypeEquals:
		if attribute(n.Left) == "resource.path" {
			return guard{path: literal(n.Right)}
		}
	case ast.NodeTypeLike:
		if pattern := string(n.Value.MarshalCedar())[1:]; attribute(n.Arg) == "resource.path" {
			return guard{path: pattern[:strings.IndexAny(pattern, `*\"`)]}
		}
	case ast.NodeTypeExtensionCall:
		if n.Name == "isInRange" && len(n.Args) == 2 && attribute(n.Args[0]) == "context.ip" {
			return guard{network: network(n.Args[1])}
		}
	}
	return guard{}
}

func literal(n ast.IsNode) string {
	v, _ := n.(ast.NodeValue)
	s, _ := v.Value.(types.String)
	return string(s)
}

// network returns the value of `ip("…")`, or the zero Prefix.
func network(n ast.IsNode) (none netip.Prefix) {
	call, _ := n.(ast.NodeTypeExtensionCall)
	if call.Name != "ip" || len(call.Args) != 1 {
		return none
	}
	ip, _ := types.ParseIPAddr(literal(call.Args[0]))
	return ip.Prefix().Masked()
}

// mayFail reports whether a term of a valid rule can end in an error. Only
// arithmetic and extension functions can.
func mayFail(term ast.IsNode) (may bool) {
	ast.Inspect(ast.NewNode(term), func(n ast.IsNode) bool {
		switch n := n.(type) {
		case ast.NodeTypeAdd, ast.NodeTypeSub, ast.NodeTypeMult, ast.NodeTypeNegate:
			may = true
		case ast.NodeTypeExtensionCall:
			may = may || n.Name != "isInRange" && !network(n).IsValid()
		}
		return !may
	})
	return may
}
