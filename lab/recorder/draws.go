package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/wan"
)

// This file draws the edits of a random history. It walks the API's own description of a Change, and knows of each field only
// how often to set it, and to what. TestEveryFieldOfAChangeIsDrawn fails until a new field has its row in newAuthor.

// An author draws edits of one tenant, and of the plans and the issuer that only it uses.
type author struct {
	*rand.Rand
	tenant string
	key    int // the number of the key that most calls use
	fields map[string]field
	drawn  map[protoreflect.Name]proto.Message // the last of each type
}

// A field is set with some chance. For a kind of change, that is its weight among the kinds.
type field struct {
	chance float64
	value  func() any // nil for a message that is drawn field by field
}

const (
	// Operators mostly put a thing again with a few fields changed, and only such an edit meets what the last one left behind.
	chanceOfRevision = 0.75
	chanceOfRedraw   = 0.3
)

// Redrawing one of these makes another limit, which counts from zero, so a revision seldom does.
var identifying = []string{"Limit.name", "Limit.window_seconds", "Limit.calendar_month", "Limit.burst", "Limit.per", "Limit.scope", "Limit.open", "Limit.forever"}

func among[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// newAuthor takes the address of the recorder's own API, which stands for an issuer's.
func newAuthor(r *rand.Rand, tenant, api string) *author {
	a := &author{Rand: r, tenant: tenant, drawn: map[protoreflect.Name]proto.Message{}}
	of := func(choices ...any) func() any { return func() any { return among(r, choices...) } }
	var (
		own, yes = of(tenant), of(true)
		family   = of(tenant, tenant, tenant, a.parent())
		plan     = of(tenant+"-basic", tenant+"-pro")
		name     = of("api", "api", "api", "api", "extra")
		scope    = of(tenant+":read", tenant+":write")
		region   = func() any { return among(r, wan.Regions[:]...) }
		key      = func() any { return keyID(a.keyNumber(a.key + r.IntN(2))) }
		past     = timestamppb.New(time.Unix(1e9, 0))
		expiry   = of(past, timestamppb.New(time.Unix(4e9, 0)))
	)
	a.fields = map[string]field{
		"Change.put_limit": {chance: 30}, "Change.put_plan": {chance: 14}, "Change.put_tenant": {chance: 14}, "Change.delete_limit": {chance: 6},
		"Change.put_key": {chance: 3}, "Change.revoke_key": {chance: 1}, "Change.expire_key": {chance: 1},
		"Change.put_rule": {chance: 2}, "Change.delete_rule": {chance: 1}, "Change.delete_plan": {chance: 1},
		"Change.suspend_tenant": {chance: 1}, "Change.resume_tenant": {chance: 1}, "Change.reserve_scope": {chance: 1}, "Change.release_scope": {chance: 1},
		"Change.put_issuer": {chance: 2}, "Change.delete_issuer": {chance: 1}, "Change.revoke_jwt": {chance: 1},
		"Change.grant_units": {chance: 1}, "Change.cancel_grant": {chance: 0.3}, // drawGrant adds more

		"Tenant.id": {1, own}, "TenantRef.id": {1, own},
		"Tenant.allow_by_default": {0.95, yes},
		"Tenant.suspended":        {0.03, yes},
		"Tenant.plan":             {0.7, func() any { return among(r, "", plan(), plan(), plan()) }},
		"Tenant.keep_default":     {0.2, yes},
		"Tenant.anonymous":        {0.05, of(true, false)},
		"Tenant.home":             {0.4, func() any { return among(r, "", region()) }},
		"Tenant.parent":           {0.6, of("", a.parent(), a.parent(), a.parent())},

		"Grant.tenant": {1, family}, "GrantRef.tenant": {1, family},
		"Grant.limit": {1, name}, "GrantRef.limit": {1, name},
		"Grant.id": {1, of("a", "b", "c")}, "GrantRef.id": {1, of("a", "b", "c")},
		"Grant.units":    {1, of(uint64(3), uint64(150), uint64(400), uint64(400))},
		"Grant.withheld": {0.05, yes},

		"Limit.tenant": {1, family}, "LimitRef.tenant": {1, family},
		"Limit.name": {1, name}, "LimitRef.name": {1, name},
		"Limit.limit":            {0.98, of(uint64(4), uint64(60), uint64(150), uint64(400), uint64(400), uint64(900), uint64(1500), uint64(2500))},
		"Limit.window_seconds":   {1, of(uint32(1), uint32(5), uint32(30), uint32(120), uint32(1800), uint32(3600), uint32(86400), uint32(86400))},
		"Limit.calendar_month":   {0.15, yes},
		"Limit.burst":            {0.15, of(uint64(20), uint64(100), uint64(400))},
		"Limit.key":              {0.05, key},
		"Limit.method":           {0.08, of("POST")},
		"Limit.methods":          {0.08, of("POST", "PUT")},
		"Limit.path_prefix":      {0.08, of("/a")},
		"Limit.path":             {0.08, of("/a/*", "/a/**")},
		"Limit.cost":             {0.2, of(uint32(1), uint32(2), uint32(7))},
		"Limit.cost_from_call":   {0.12, yes},
		"Limit.meter":            {0.12, of("tokens")},
		"Limit.forever":          {0.2, yes},
		"Limit.cost_from_answer": {0.1, yes},
		"Limit.free_on":          {0.1, of("5xx", "404")},
		"Limit.open":             {0.06, yes},
		"Limit.hold_seconds":     {0.5, of(uint32(1), uint32(longestHold/second))},
		"Limit.shadow":           {0.35, yes},
		"Limit.wait_ms":          {0.35, of(uint32(100), uint32(800), uint32(1000))},
		"Limit.per":              {0.12, of("key", "ip", "attr:t")},
		"Limit.scope":            {0.01, of("region", "global")},
		"Limit.plan":             {0.01, plan},
		"Limit.notify":           {0.05, of(uint32(80))},
		"Limit.envoy": {0.02, of(
			&v1.EnvoyDescriptor{Entries: []*v1.EnvoyEntry{{Key: "path", Value: "/a/*", Shared: true, Order: 1}}, Name: "paths", Replaces: []string{"all"}, QuotaMode: true},
			&v1.EnvoyDescriptor{Entries: []*v1.EnvoyEntry{{Key: "path"}}, Kind: "unlimited"},
		)},

		"Plan.id": {1, plan}, "PlanRef.id": {1, plan},
		"Plan.limits": {chance: 0.95},
		"Plan.home":   {0.35, region},

		"Key.id": {1, key}, "KeyRef.id": {1, key}, "KeyExpiry.id": {1, key},
		"Key.tenant": {1, own},
		"Key.scopes": {0.5, scope}, "ScopeRef.scope": {1, scope},
		"Key.expires_at": {0.2, expiry}, "KeyExpiry.expires_at": {0.7, expiry},
		"KeyExpiry.keep_sooner": {0.3, yes},
		"Key.replaces":          {0.3, key},
		"Key.name":              {0.3, of("billing job")},
		"Key.hint":              {0.3, of("a1b2")},
		"Key.if_same_scopes":    {0.1, yes},
		"Key.if_no_wider":       {0.1, yes},
		"Key.sha256":            {0.2, of("set by reconcile")},

		"Rule.tenant": {1, own}, "RuleRef.tenant": {1, own},
		"Rule.id": {1, of("r")}, "RuleRef.id": {1, of("r")},
		"Rule.cedar": {1, of(`permit (principal, action, resource);`, `forbid (principal, action == Action::"PUT", resource);`,
			`forbid (principal, action, resource) when { principal.plan like "*-basic" };`, `forbid (principal, action, resource) when { resource.path like "/a*" };`)},
		"Rule.shadow":     {0.3, yes},
		"Rule.by_tenant":  {0.05, yes},
		"Rule.weight":     {0.05, of(uint32(1))},
		"Rule.reads_plan": {0.05, yes},

		"Issuer.id": {1, own}, "IssuerRef.id": {1, own}, "JwtRevocation.issuer": {1, own},
		"Issuer.issuer": {1, of(a.iss())}, "JwtRevocation.iss": {0.2, of(a.iss())},
		"Issuer.audience":              {1, of("api", "api", "other")},
		"Issuer.tenant_claim":          {0.5, of("org")},
		"Issuer.tenants":               {1, own},
		"Issuer.jwks":                  {1, of(issuersKeySet())},
		"Issuer.jwks_url":              {0.1, of("https://" + api + "/keys")},
		"JwtRevocation.jti":            {1, of("token", "other")},
		"JwtRevocation.subject":        {0.5, of("user", "other")},
		"JwtRevocation.issued_through": {0.2, of(past)},
	}
	return a
}

func (a *author) keyNumber(n int) string { return fmt.Sprint(a.tenant, ":", n) }

func (a *author) iss() string { return "https://login.example/" + a.tenant }

func (a *author) chance(of float64) bool { return a.Float64() < of }

func fieldName(f protoreflect.FieldDescriptor) string {
	return fmt.Sprint(f.Parent().Name(), ".", f.Name())
}

// change draws a change of some kind, or with "" of any.
func (a *author) change(kind protoreflect.Name) *v1.Change {
	c := new(v1.Change)
	kinds, sum := c.ProtoReflect().Descriptor().Fields(), 0.0
	chosen := kinds.ByName(kind)
	for i := 0; kind == "" && i < kinds.Len(); i++ {
		weight := a.fields[fieldName(kinds.Get(i))].chance
		if sum += weight; a.chance(weight / sum) {
			chosen = kinds.Get(i)
		}
	}
	a.fill(c.ProtoReflect().Mutable(chosen).Message())
	return c
}

// fill draws a message afresh, or revises the last one of its type.
func (a *author) fill(m protoreflect.Message) {
	last := a.drawn[m.Descriptor().Name()]
	revises := last != nil && a.chance(chanceOfRevision)
	if revises {
		proto.Merge(m.Interface(), last)
	}
	for i := range m.Descriptor().Fields().Len() {
		f, redraw := m.Descriptor().Fields().Get(i), chanceOfRedraw
		if slices.Contains(identifying, fieldName(f)) {
			redraw *= chanceOfRedraw * chanceOfRedraw
		}
		if !revises || f.Message() != nil || a.chance(redraw) {
			a.draw(m, f)
		}
	}
	a.drawn[m.Descriptor().Name()] = proto.Clone(m.Interface())
	a.reconcile(m.Interface())
}

func (a *author) draw(m protoreflect.Message, f protoreflect.FieldDescriptor) {
	how := a.fields[fieldName(f)]
	switch m.Clear(f); {
	case !a.chance(how.chance):
	case f.IsList():
		list := m.Mutable(f).List()
		for range among(a.Rand, 1, 1, 1, 2) {
			if how.value == nil {
				a.fill(list.AppendMutable().Message())
			} else if v := protoreflect.ValueOf(how.value()); list.Len() == 0 || !list.Get(0).Equal(v) {
				list.Append(v)
			}
		}
	case f.Message() != nil:
		proto.Merge(m.Mutable(f).Message().Interface(), how.value().(proto.Message))
	default:
		m.Set(f, protoreflect.ValueOf(how.value()))
	}
}

// reconcile settles the commonest clashes between fields. Keepers reject the edits that have others.
func (a *author) reconcile(message proto.Message) {
	switch m := message.(type) {
	case *v1.Limit:
		if m.Forever {
			m.Limit, m.WindowSeconds, m.CalendarMonth, m.Burst, m.Per, m.Scope = 0, 0, false, 0, "", ""
		}
		if m.Per != "" && m.Per != "ip" && (m.Scope == "global" || m.Scope == "" && a.chance(0.5)) {
			m.Scope = "global"
		} else if m.Per != "" {
			m.Scope, m.WaitMs, m.CalendarMonth = "region", 0, false
		}
		if m.CalendarMonth {
			m.WindowSeconds, m.Burst = 0, 0
		}
		if m.Burst > 0 {
			m.Limit = min(m.Limit, m.Burst*uint64(m.WindowSeconds)/2)
		}
		if m.Path != "" {
			m.PathPrefix = ""
		}
		if m.Methods != nil {
			m.Method = ""
		}
		reconcileHolds(m)
	case *v1.Plan:
		m.Limits = slices.CompactFunc(m.Limits, func(a, b *v1.Limit) bool { return a.Name == b.Name })
		for _, l := range m.Limits {
			l.Tenant, l.Key = "", ""
		}
	case *v1.Tenant:
		m.AllowByDefault = m.AllowByDefault && !m.GetAnonymous()
	case *v1.Key:
		for n := range a.key + 2 {
			if key := a.keyNumber(n); m.Sha256 != "" && m.Id == keyID(key) {
				m.Sha256 = fmt.Sprintf("%x", sha256.Sum256([]byte(key)))
			}
		}
	case *v1.Issuer:
		if m.JwksUrl != "" {
			m.Jwks = ""
		}
	case *v1.JwtRevocation:
		if m.Subject != "" {
			m.Jti = ""
		}
	}
}
