package verify

import (
	"cmp"
	"hash/maphash"
	"strings"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/types"

	"github.com/tollgate/tollgate/lab/record"
)

// oracle asks cedar-go whether rules apply, and remembers identical cases.
// It belongs to one goroutine.
type oracle struct {
	model *model
	seed  maphash.Seed
	memo  []memo
	views map[question]view

	// The call at hand. Its Cedar form is built when first needed.
	call                *record.Call
	profile             profile
	built               bool
	request             cedar.Request
	principal, resource types.Entity
}

// question is a rule, with those facts of a call that it reads.
type question struct {
	rule                       *rule
	profile                    profile
	amount                     int64
	key, route, address, attrs uint32
	hasAmount, session         bool
}

type memo struct {
	question
	applies bool
}

func newOracle(m *model) *oracle {
	return &oracle{model: m, seed: maphash.MakeSeed(), memo: make([]memo, min(1<<18, 1024*(1+len(m.rules)))), views: map[question]view{}}
}

// judge returns what the rules say of a call, and the forbid or the permit that decides.
func (o *oracle) judge(c *record.Call, p profile, allowByDefault bool, w *world) (record.Reason, *rule) {
	o.call, o.profile, o.built = c, p, false
	var forbid, permit *rule
	var mayPermit bool
	visit := func(entries []entry) {
		for _, e := range entries {
			switch {
			case forbid != nil || e.rule.policy == nil:
			case e.rule.policy.Effect() == cedar.Forbid:
				if o.inForce(e, w) {
					forbid = e.rule
				}
			case permit == nil && mayPermit && o.inForce(e, w):
				permit = e.rule
			}
		}
	}
	path, address := o.model.path(c), o.model.address(c).Addr()
	mayPermit = !allowByDefault && !p.tenant.anonymous.at(w) // only its own permits count for the anonymous tenant
	o.model.global.candidates(path, address, visit)
	mayPermit = !allowByDefault
	p.tenant.rules.candidates(path, address, visit)
	switch {
	case forbid != nil:
		return record.Rule, forbid
	case permit == nil && !allowByDefault:
		return record.NoRule, nil
	}
	return record.None, permit
}

// inForce reports whether the entry is part of the world and applies to the
// call. It forks the world only over a rule that matters.
func (o *oracle) inForce(e entry, w *world) bool {
	if len(e.cell.doubtful) == 0 && e.cell.last(w.version).value != e.rule {
		return false
	}
	return o.applies(e.rule) && e.cell.at(w) == e.rule
}

func (o *oracle) applies(r *rule) bool {
	q := r.reads.question(o.call, o.profile)
	q.rule = r
	slot := &o.memo[maphash.Comparable(o.seed, q)%uint64(len(o.memo))]
	if slot.question != q {
		o.build()
		_, why := cedar.Authorize(r, o, o.request)
		// Cedar skips a rule that errors; Tollgate lets a forbid that errors deny.
		*slot = memo{q, len(why.Reasons) > 0 || len(why.Errors) > 0 && r.policy.Effect() == cedar.Forbid}
	}
	return slot.applies
}

// build puts the call at hand as a rule sees it.
func (o *oracle) build() {
	if o.built {
		return
	}
	q := (readsAll &^ (readsKey | readsTenant | readsScopes | readsPlan)).question(o.call, o.profile)
	v, ok := o.views[q]
	if !ok {
		if len(o.views) >= maxViews {
			clear(o.views)
		}
		v = o.model.view(o.call)
		o.views[q] = v
	}
	o.built, o.request, o.resource = true, v.request, v.resource
	o.request.Principal = types.NewEntityUID("Key", types.String(cmp.Or(o.profile.name, record.KeyID(o.model.setup.Seed, o.call.Key))))
	o.principal = types.Entity{UID: o.request.Principal, Parents: o.profile.tenant.asParent, Attributes: o.profile.scopes.attributes}
	if o.profile.plan != "" {
		o.principal.Attributes = attributesOf(o.profile.scopes.set, o.profile.plan)
	}
}

// Get makes the oracle the store of the call's entities.
func (o *oracle) Get(uid types.EntityUID) (types.Entity, bool) {
	switch uid {
	case o.principal.UID:
		return o.principal, true
	case o.resource.UID:
		return o.resource, true
	}
	return types.Entity{}, false
}

// view is all that a rule sees of a call, but for who made it.
type view struct {
	request  cedar.Request
	resource types.Entity
}

const maxViews = 1 << 13

func (m *model) view(c *record.Call) view {
	context := types.RecordMap{"ip": m.address(c), "session": types.Boolean(c.Session != 0)}
	if c.HasAmount {
		context["amount"] = types.Long(c.Amount)
	}
	tags := types.RecordMap{}
	for name, value := range m.attrs(c) {
		tags[types.String(name)] = types.String(value)
	}
	path := m.path(c)
	depth := len(strings.FieldsFunc(path, func(r rune) bool { return r == '/' }))
	resource := types.Entity{
		UID:        types.NewEntityUID("Resource", "call"),
		Attributes: types.NewRecord(types.RecordMap{"path": types.String(path), "depth": types.Long(depth)}),
		Tags:       types.NewRecord(tags),
	}
	action := types.NewEntityUID("Action", types.String(m.setup.Routes[c.Route].Method))
	return view{cedar.Request{Action: action, Resource: resource.UID, Context: types.NewRecord(context)}, resource}
}
