package rules

import (
	_ "embed"
	"encoding/hex"
	"net/netip"
	"sync"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"github.com/cedar-policy/cedar-go/x/exp/schema"
	"github.com/cedar-policy/cedar-go/x/exp/schema/validate"
)

//go:embed schema.cedarschema
var schemaText string

var cedarValidator = sync.OnceValue(func() *validate.Validator {
	var s schema.Schema
	if err := s.UnmarshalCedar([]byte(schemaText)); err != nil {
		panic(err)
	}
	resolved, err := s.Resolve()
	if err != nil {
		panic(err)
	}
	return validate.New(resolved, validate.WithStrict())
})

// validateWithCedar joins a rule's clauses, as the language defines, so that a guard in one covers the next.
func validateWithCedar(t interface{ Fatal(...any) }, text string) error {
	joined := ast.Policy(*parseWithCedar(t, text).AST())
	all := ast.True()
	for _, c := range joined.Conditions {
		if c.Condition == ast.ConditionUnless {
			all = all.And(ast.Not(ast.NewNode(c.Body)))
		} else {
			all = all.And(ast.NewNode(c.Body))
		}
	}
	joined.Conditions = nil
	return cedarValidator().Policy("", joined.When(all))
}

func (f *Facts) cedar() (cedar.EntityMap, cedar.Request) {
	scopes := make([]cedar.Value, len(f.Scopes))
	for i, s := range f.Scopes {
		scopes[i] = cedar.String(s)
	}
	tags := make(cedar.RecordMap, len(f.Tags))
	for _, t := range f.Tags {
		tags[cedar.String(t.Name)] = cedar.String(t.Value)
	}
	context := cedar.RecordMap{"ip": cedar.IPAddr(netip.PrefixFrom(f.IP, f.IP.BitLen())), "session": cedar.Boolean(f.Session)}
	if f.HasAmount {
		context["amount"] = cedar.Long(f.Amount)
	}
	key := cedar.Entity{
		UID:        cedar.NewEntityUID("Key", cedar.String(hex.EncodeToString(f.Key[:]))),
		Parents:    cedar.NewEntityUIDSet(cedar.NewEntityUID("Tenant", cedar.String(f.Tenant))),
		Attributes: cedar.NewRecord(cedar.RecordMap{"scopes": cedar.NewSet(scopes...), "plan": cedar.String(f.Plan)}),
	}
	resource := cedar.Entity{
		UID:        cedar.NewEntityUID("Resource", "call"),
		Attributes: cedar.NewRecord(cedar.RecordMap{"path": cedar.String(f.Path), "depth": cedar.Long(f.Depth), "host": cedar.String(f.Host)}),
		Tags:       cedar.NewRecord(tags),
	}
	return cedar.EntityMap{key.UID: key, resource.UID: resource}, cedar.Request{
		Principal: key.UID,
		Action:    cedar.NewEntityUID("Action", cedar.String(f.Method.String())),
		Resource:  resource.UID,
		Context:   cedar.NewRecord(context),
	}
}
