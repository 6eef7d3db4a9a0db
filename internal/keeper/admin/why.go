package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tollgate/tollgate/api/batch"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/refusal"
)

// Why says why a past call was refused. Its id says what refused it and at which version, and the store says what that was then.
func (s *Service) Why(ctx context.Context, req *connect.Request[v1.WhyRequest]) (*connect.Response[v1.WhyResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r, who := new(v1.WhyResponse), callerOf(ctx)
	var tenant string
	err := s.scan(ctx, func(v *store.View) error {
		id, err := s.idKey.of(v.Head.Position.GetHistory()).Open(strings.TrimSpace(req.Msg.Id))
		if err != nil {
			return invalid("id: %w", err)
		}
		if id.Version > v.Head.Version { // a gate can be fed a change before it is acknowledged
			return failure(connect.CodeUnavailable, "%s has yet to reach version %d, which decided that call: try again", s.Keeper.Name, id.Version)
		}
		if v.HasLost(id.Version) {
			return failure(connect.CodeFailedPrecondition, "version %d, which decided that call, was lost with most keepers' disks", id.Version)
		}
		q := inquiry{WhyResponse: r, view: v, id: id, who: who, tenant: cmp.Or(id.Keyless.Tenant, v.Profile(id.Profile).Tenant)}
		if who.role == roleTenant && q.owner() != who.tenant {
			return failure(connect.CodeNotFound, "that call was not made with a key of tenant %q", who.tenant)
		}
		q.answer()
		tenant = q.tenant
		if who.role != roleTenant {
			r.Gate = s.gateNamed(id.Gate)
		}
		return nil
	})
	if err == nil && r.Reason == batch.ShareEmpty.String() {
		s.addRefusalsWithRoom(ctx, tenant, r)
	}
	return respond(r, err)
}

// addRefusalsWithRoom says how often the same has happened today, and where the home is. If the gates cannot be asked, the rest of the answer stands.
func (s *Service) addRefusalsWithRoom(ctx context.Context, tenant string, r *v1.WhyResponse) {
	quota, _ := s.quota(ctx, tenant, nil)
	callerOf(ctx).hideRegions(quota.GetWindows())
	for _, w := range quota.GetWindows() {
		if slices.ContainsFunc(r.Limits, func(l *v1.RefusingLimit) bool { return policy.NameFor(tenant, l.Limit) == w.Name }) {
			r.Summary += describeRefusalsWithRoom(w)
			if w.Home != "" {
				r.Summary += fmt.Sprintf(" The home of the limit %q is now %s.", w.Name, w.Home)
			}
		}
	}
}

// An idKey remembers the key of the present history, which takes a millisecond to derive.
type idKey struct{ last atomic.Pointer[historyKey] }

type historyKey struct {
	history uint64
	key     *refusal.Key
}

func (k *idKey) of(history uint64) *refusal.Key {
	last := k.last.Load()
	if last == nil || last.history != history {
		last = &historyKey{history, refusal.NewKey(history)}
		k.last.Store(last)
	}
	return last.key
}

// gateNamed returns the name of the gate that a decision id abbreviates, or "" if it has gone.
func (s *Service) gateNamed(short uint32) string {
	for _, g := range s.Cluster.LastHeard() {
		if refusal.GateName(g.Name) == short {
			return g.Name
		}
	}
	return ""
}

// An inquiry fills in the answer about one refusal.
type inquiry struct {
	*v1.WhyResponse
	view   *store.View
	id     *refusal.Refusal // what the decision id says
	who    caller
	tenant string // that the key had then; empty if it was unknown
	prefix string // that the names of that tenant's limits had in the answer
}

// owner returns whose refusal it is. A key that was used before it was put counts as its present tenant's.
func (q *inquiry) owner() string {
	if q.id.Keyless != (refusal.Keyless{}) {
		return q.tenant
	}
	return cmp.Or(q.tenant, q.view.Key(q.id.Key[:]).GetKey().GetTenant())
}

func (q *inquiry) answer() {
	reason := q.id.Reason
	q.Version = q.id.Version
	q.Time = &timestamppb.Timestamp{Seconds: q.id.Time}
	q.Decision = reason.Decision()
	q.Reason = reason.String()
	q.Status = uint32(reason.Status())
	var key store.State
	switch {
	case q.id.Keyless != refusal.Keyless{}:
		defer q.noteAnonymous()
		if q.explainKeyless() {
			return
		}
	case q.id.Key == policy.HashKey(nil) && reason == batch.KeyUnknown:
		q.Summary = "The call had no key, or had it in a header that the gate does not read. Or else it had a JWT, and there was no issuer."
		return
	default:
		key = q.describeKey()
	}
	switch reason {
	case batch.KeyUnknown:
		q.Summary = "No key had that id at the time."
		q.noteLaterEdit(key, "the key")
	case batch.KeyRevoked:
		q.Summary = "The key had been revoked."
		q.noteCause(q.origin(store.RevocationThing(q.id.Key[:]), func(*v1.Change) bool { return true }), "the key was revoked")
	case batch.KeyExpired:
		q.explainExpiry(key)
	case batch.SessionInvalid:
		q.Summary = "The call's session was unknown, had ended or expired, or belonged to another key."
	case batch.VersionLost:
		q.Summary = "The call's token named a version that a restore from backup, or the loss of most disks, had lost."
	case batch.TenantSuspended:
		q.Summary = fmt.Sprintf("Tenant %q was suspended.", q.tenant)
		q.noteTenantEdit("was suspended", (*v1.Tenant).GetSuspended)
	case batch.Rule:
		q.explainRule()
	case batch.NoRule:
		q.explainNoRule()
	case batch.LimitReached, batch.ShareEmpty, batch.TooManyOpen:
		q.explainLimits()
	}
}

// describeKey takes the tenant and the scopes from the id, since an import may have changed them and left no trace.
func (q *inquiry) describeKey() store.State {
	then := q.view.At(store.KeyThing(q.id.Key[:]), q.Version)
	q.Key = &v1.Key{Id: hex.EncodeToString(q.id.Key[:]), Tenant: q.tenant, Scopes: q.view.Profile(q.id.Profile).Scopes}
	if put := then.Put.GetPutKey(); put != nil && put.Tenant == q.tenant {
		q.Key.ExpiresAt = put.ExpiresAt
		q.Key.Name = put.Name
		q.Key.Hint = put.Hint
	}
	return then
}

func (q *inquiry) explainExpiry(key store.State) {
	defer q.noteLaterEdit(key, "the key")
	expiry := q.Key.ExpiresAt
	if expiry == nil || expiry.Seconds > q.id.Time {
		q.Summary = "The key had expired. An import or a large edit has since changed its expiry."
		q.Key.ExpiresAt = nil
		return
	}
	q.Summary = fmt.Sprintf("The key had expired at %s.", expiry.AsTime().Format(time.RFC3339))
	same := func(put *v1.Change) bool { return proto.Equal(put.GetPutKey().ExpiresAt, expiry) }
	q.noteCause(q.origin(store.KeyThing(q.id.Key[:]), same), "the key's expiry was set")
}

func (q *inquiry) explainRule() {
	q.Summary = "A rule forbade the call. It has been changed since, and the audit trail no longer goes back far enough to show it."
	for _, owner := range []string{q.tenant, ""} {
		for id := range q.view.RuleIDs(owner) {
			name := refusal.NameOf(id)
			whose := fmt.Sprintf("of tenant %q", owner)
			if owner == "" {
				name, whose = name.ForAll(), "for all tenants"
			}
			if !slices.Contains(q.id.Names, name) {
				continue
			}
			thing := store.RuleThing(owner, id)
			subject := fmt.Sprintf("the rule %q", id)
			then := q.view.At(thing, q.Version)
			q.Summary = fmt.Sprintf("The rule %q %s forbade the call.", id, whose)
			q.noteLaterEdit(then, subject)
			if then.Put == nil {
				q.Summary += " The audit trail no longer goes back far enough to show its text."
				return
			}
			q.noteCause(q.origin(thing, equalTo(then.Put)), subject+" was put")
			q.Rule = then.Put.GetPutRule()
			q.who.redact(q.Rule)
			return
		}
	}
}

// explainNoRule cannot name the rule that is missing, so it names the last edit that may have removed it.
func (q *inquiry) explainNoRule() {
	q.Summary = fmt.Sprintf("No rule permitted the call, and tenant %q did not allow by default.", q.tenant)
	q.noteTenantEdit("was set not to allow by default", func(t *v1.Tenant) bool { return !t.AllowByDefault })
	for _, owner := range []string{q.tenant, ""} {
		if id, version := lastEdit(q.view.RuleEdits(owner), q.Version); version > 0 {
			verb, whose := "put", "the tenant's rules"
			if q.view.At(store.RuleThing(owner, id), version).Put == nil {
				verb = "deleted"
			}
			if owner == "" {
				whose = "the rules for all tenants"
			}
			q.noteCause(version, fmt.Sprintf("the rule %q was %s, in the last edit of %s", id, verb, whose))
		}
	}
}

// lastEdit returns the latest of some edits that is no later than a version.
func lastEdit(edits iter.Seq2[string, uint64], through uint64) (name string, version uint64) {
	for n, v := range edits {
		if version < v && v <= through {
			name, version = n, v
		}
	}
	return name, version
}

func (q *inquiry) explainLimits() {
	if len(q.id.Names) == 0 {
		q.Summary = fmt.Sprintf("Tenant %q was starting sessions faster than the gate allows, or had too many: see sessions_per_second and max_sessions.", q.tenant)
		return
	}
	var names []string
	for _, name := range q.id.Names {
		if limit := q.findLimit(name); limit != nil {
			q.Limits, names = append(q.Limits, limit), append(names, fmt.Sprintf("%q", limit.Limit.Name))
		} else if limit := q.findParentsLimit(name); limit != nil {
			q.Limits, names = append(q.Limits, limit), append(names, fmt.Sprintf("%q of its parent %q", limit.Limit.Name, limit.Limit.Tenant))
		}
	}
	which := "the limit " + strings.Join(names, " and the limit ")
	if len(names) == 0 {
		which = "a limit that the audit trail no longer shows"
	}
	// The id does not say where the units went, and after a restore the tenant may have spent none of them.
	q.Summary = fmt.Sprintf("Tenant %q had nothing left of %s. Its units were spent, or else forfeited in a crash or a restore: "+
		"`tollgate quota %s` shows which, until the window ends.", q.tenant, which, q.tenant)
	if slices.ContainsFunc(q.Limits, func(l *v1.RefusingLimit) bool { return l.Limit.Forever }) {
		q.Summary = fmt.Sprintf("Tenant %q had too little left of %s. `tollgate quota %s` shows what has been spent, and what a crash or a restore has taken.", q.tenant, which, q.tenant)
	}
	if q.id.Reason == batch.ShareEmpty {
		q.Summary = fmt.Sprintf("Tenant %q had spent this region's share of %s. Other regions may still have had some.", q.tenant, which)
	}
	if isWhole := func(l *v1.RefusingLimit) bool { return l.Limit.Per == "" }; len(q.Limits) > 0 && !slices.ContainsFunc(q.Limits, isWhole) {
		q.Summary = fmt.Sprintf("This caller of tenant %q had nothing left of %s. `tollgate quota %s --subject` shows what one has left now.", q.tenant, which, q.tenant)
		isGlobal := func(l *v1.RefusingLimit) bool { return policy.IsGlobal(l.Limit) }
		if q.id.Reason == batch.ShareEmpty && slices.ContainsFunc(q.Limits, isGlobal) {
			q.Summary = fmt.Sprintf("This caller of tenant %q had spent this region's share of %s. Other regions may still have had some, "+
				"unless a fault had taken it: `tollgate quota %s --subject` shows where its units are now.", q.tenant, which, q.tenant)
		} else if q.id.Reason == batch.ShareEmpty {
			q.Summary = fmt.Sprintf("Nobody knew what this caller of tenant %q had left of %s. The loss of the region's bank or a restore had lost the counts, "+
				"or else the bank had no memory for another subject.", q.tenant, which)
		}
	}
	if q.id.Reason == batch.TooManyOpen {
		q.Summary = fmt.Sprintf("Tenant %q had too many calls open in this region, by %s. `tollgate quota %s` shows how many are open now.", q.tenant, which, q.tenant)
	} else if q.id.Reason == batch.ShareEmpty && slices.ContainsFunc(q.Limits, func(l *v1.RefusingLimit) bool { return policy.Settles(l.Limit) }) {
		q.Summary += " Or else calls that had yet to be settled were holding the units."
	}
	if len(q.Limits) > 1 && q.id.Reason != batch.ShareEmpty { // the id names every limit that refused, and only the gravest reason
		q.Summary += " That holds for one of these limits at least. Any other may only have run out in this region."
	}
	for _, l := range q.Limits {
		q.Summary += describeCounting(l.Limit)
	}
}

// describeCounting says what is unusual in how a limit counts, if anything.
func describeCounting(l *v1.Limit) (sentences string) {
	if policy.IsGlobal(l) {
		sentences += fmt.Sprintf(" The limit %q is counted per %s, over all regions together.", l.Name, l.Per)
	} else if l.Per != "" {
		sentences += fmt.Sprintf(" The limit %q is counted per %s, in each region.", l.Name, l.Per)
	}
	if policy.TakesCallsCost(l) {
		sentences += fmt.Sprintf(" The limit %q takes each call's own %s, so a cheaper call may have passed.", l.Name, cmp.Or(l.Meter, "cost"))
	}
	if l.Open {
		sentences += fmt.Sprintf(" The limit %q counts a call until its ticket is settled, or for %d s.", l.Name, policy.HoldSeconds(l))
	} else if l.CostFromAnswer {
		sentences += fmt.Sprintf(" The limit %q counts what earlier calls really cost, or their estimates if they were not settled.", l.Name)
	}
	if l.Forever {
		sentences += fmt.Sprintf(" The limit %q is a prepaid balance, which only a grant adds to.", l.Name)
	}
	return sentences
}

// findLimit returns the limit that had a name at the time, and notes its causes.
func (q *inquiry) findLimit(name refusal.Name) *v1.RefusingLimit {
	for own := range q.view.LimitNames(q.tenant) {
		if refusal.NameOf(q.prefix+own) != name {
			continue
		}
		thing := store.LimitThing(q.tenant, own)
		subject := fmt.Sprintf("the limit %q", own)
		then := q.view.At(thing, q.Version)
		q.noteLaterEdit(then, subject)
		if then.Put != nil {
			q.noteCause(q.origin(thing, equalTo(then.Put)), subject+" was put")
			return &v1.RefusingLimit{Limit: then.Put.GetPutLimit()}
		} else if then.Lost {
			return nil
		}
		q.noteCause(then.Version, fmt.Sprintf("the tenant's own limit %q was deleted", own))
		break
	}
	return q.findPlanLimit(name)
}

// findPlanLimit is findLimit for a tenant that had no limit of its own with the name.
func (q *inquiry) findPlanLimit(name refusal.Name) *v1.RefusingLimit {
	limitIn := func(put *v1.Change) *v1.Limit {
		limits := put.GetPutPlan().GetLimits()
		if i := slices.IndexFunc(limits, func(l *v1.Limit) bool { return refusal.NameOf(q.prefix+l.Name) == name }); i >= 0 {
			return limits[i]
		}
		return nil
	}
	plan := q.view.At(store.TenantThing(q.tenant), q.Version).Put.GetPutTenant().GetPlan()
	then := q.view.At(store.PlanThing(plan), q.Version)
	limit := limitIn(then.Put)
	if limit == nil {
		return nil
	}
	same := func(put *v1.Change) bool { return proto.Equal(limitIn(put), limit) }
	q.noteCause(q.origin(store.PlanThing(plan), same), fmt.Sprintf("the plan %q was given the limit %q", plan, limit.Name))
	q.noteLaterEdit(then, fmt.Sprintf("the plan %q", plan))
	q.noteTenantEdit(fmt.Sprintf("was put on the plan %q", plan), func(t *v1.Tenant) bool { return t.GetPlan() == plan })
	limit.Tenant, limit.Plan = q.tenant, plan
	return &v1.RefusingLimit{Limit: limit, Plan: plan}
}

// noteTenantEdit notes as a cause the edit that made something true of the tenant, such as that it is suspended.
func (q *inquiry) noteTenantEdit(what string, holds func(*v1.Tenant) bool) {
	thing := store.TenantThing(q.tenant)
	q.noteCause(q.origin(thing, func(put *v1.Change) bool { return holds(put.GetPutTenant()) }), "the tenant "+what)
	q.noteLaterEdit(q.view.At(thing, q.Version), "the tenant")
}

func equalTo(c *v1.Change) func(*v1.Change) bool {
	return func(other *v1.Change) bool { return proto.Equal(c, other) }
}

// origin returns the version since which something had been true of a thing, at the time of the call.
func (q *inquiry) origin(thing store.Thing, holds func(put *v1.Change) bool) uint64 {
	return q.view.Origin(thing, q.Version, holds)
}

// noteCause notes an edit that led to the refusal. Zero stands for one that is not known.
func (q *inquiry) noteCause(version uint64, what string) {
	q.Causes = q.appendCause(q.Causes, version, what)
}

// noteLaterEdit notes the first edit of a thing after the call, if there has been one.
func (q *inquiry) noteLaterEdit(then store.State, subject string) {
	verb := " was changed"
	if then.Put == nil {
		verb = " was put"
	}
	q.Since = q.appendCause(q.Since, then.Next, subject+verb)
}

func (q *inquiry) appendCause(list []*v1.Cause, version uint64, what string) []*v1.Cause {
	if version == 0 || slices.ContainsFunc(list, func(c *v1.Cause) bool { return c.Version == version && c.What == what }) {
		return list
	}
	c := &v1.Cause{What: what, Version: version}
	if record := q.view.AuditRecord(version); record != nil {
		c.Time = record.Time
		c.Actor = store.ActorAsSeenBy(q.who.tenant, record)
	}
	return append(list, c)
}
