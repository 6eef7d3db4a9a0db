package load

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// aimed is a change, and a key whose calls it bears on.
type aimed struct {
	record.Change
	at uint32
}

// draw makes up a change to the crowd, and then its undoing if it is too drastic to leave.
// Any tenant is as likely as another to lose a key, or the busiest would soon have none.
func (o *operator) draw() []aimed {
	r, d := o.rand, o.Data
	rank, anyone := d.Rank(r), r.IntN(o.Scenario.Data.Tenants.Int())
	key := d.Key(r, rank)
	switch o.kind(r.Float64()) {
	case scenario.RevokeKey:
		key = d.Key(r, anyone)
		return []aimed{o.change(key, revoke(d.Seed, key))}
	case scenario.ExpireKey:
		key = d.Key(r, anyone)
		expiry := &tollgatev1.KeyExpiry{Id: record.KeyID(d.Seed, key), ExpiresAt: timestamppb.New(time.Unix(0, record.Now()).Add(2 * time.Second).Truncate(time.Second))}
		return []aimed{o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_ExpireKey{ExpireKey: expiry}})}
	case scenario.PutKey:
		o.spares++
		key = data.Spare + o.unique(o.spares)
		put := &tollgatev1.Key{Id: record.KeyID(d.Seed, key), Tenant: d.Tenant(rank), Scopes: data.ReadWrite}
		return []aimed{o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: put}})}
	case scenario.Keyless:
		var series []aimed
		edits, caller := d.Keyless.DrawChanges(r)
		for _, edit := range edits {
			series = append(series, o.change(caller, edit))
		}
		return series
	case scenario.EditRule:
		return o.editRule(rank, key)
	case scenario.EditLimit:
		return o.editLimit(rank, key)
	default:
		key = d.Key(r, anyone)
		tenant := &tollgatev1.TenantRef{Id: d.Tenant(anyone)}
		return []aimed{
			o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_SuspendTenant{SuspendTenant: tenant}}),
			o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_ResumeTenant{ResumeTenant: tenant}}),
		}
	}
}

func (o *operator) editRule(rank int, key uint32) []aimed {
	r, d := o.rand, o.Data
	n := 1 + data.Zipf(r, d.RuleCount(rank)+1) // never the first, which may be all that permits
	switch kind := r.IntN(100); {
	case kind == 0:
		return []aimed{o.change(key, data.BlockRule(false)), o.change(key, data.BlockRule(true))}
	case kind < 20:
		ref := &tollgatev1.RuleRef{Tenant: d.Tenant(rank), Id: data.RuleID(n)}
		return []aimed{o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: ref}})}
	default:
		return []aimed{o.change(key, d.PutRule(r, rank, n))}
	}
}

// editLimit sets a limit to between its first size and half as much again, so
// that edits go both ways. One in ten deletes it first.
func (o *operator) editLimit(rank int, key uint32) (series []aimed) {
	limits := o.Data.LimitsOf(rank)
	if len(limits) == 0 {
		return o.editRule(rank, key)
	}
	l := limits[o.rand.IntN(len(limits))]
	l.Limit += o.rand.Uint64N(l.Limit/2 + 2)
	if l.Burst > 0 {
		l.Burst = max(l.Burst, scenario.PlanBurst*l.Limit)
	}
	if o.rand.IntN(10) == 0 {
		ref := &tollgatev1.LimitRef{Tenant: l.Tenant, Name: l.Name}
		series = append(series, o.change(key, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: ref}}))
	}
	return append(series, o.change(key, data.PutLimit(l)))
}

func (o *operator) change(key uint32, edit *tollgatev1.Change) aimed {
	o.count++
	id := fmt.Sprintf("lab%d-%d", o.Scenario.Seed, o.unique(o.count))
	return aimed{record.Change{ID: id, Edits: record.Edits{edit}, Keys: []uint32{key}}, key}
}

// script is the change for the scenario's nth event.
func (o *operator) script(n int, e scenario.Event) record.Change {
	d := o.Data
	c := record.Change{ID: fmt.Sprintf("lab%d-event-%d", o.Scenario.Seed, n)}
	g := &d.Groups[slices.IndexFunc(d.Groups, func(g data.Group) bool { return g.Name == e.Tenant })]
	for key := g.First; e.Revoke && key < g.First+g.Each*g.Size; key++ {
		c.Edits, c.Keys = append(c.Edits, revoke(d.Seed, key)), append(c.Keys, key)
	}
	if e.Plan != nil {
		c.Edits = append(c.Edits, d.PutPlan(g.Name, e.Plan))
	}
	if e.Join != "" {
		for _, id := range d.Members(g) {
			c.Edits = append(c.Edits, d.Join(id, e.Join))
		}
	}
	if e.Limit != nil {
		for _, id := range d.Members(g) {
			c.Edits = append(c.Edits, data.PutLimit(data.NamedLimit(id, *e.Limit)))
		}
	}
	if e.Parent != nil {
		c.Edits = append(c.Edits, d.Adopt(g, *e.Parent)...)
	}
	if e.Grant != nil {
		c.Edits = append(c.Edits, d.Grant(g, *e.Grant)...)
	}
	return c
}

func revoke(seed uint64, key uint32) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeKey{RevokeKey: &tollgatev1.KeyRef{Id: record.KeyID(seed, key)}}}
}
