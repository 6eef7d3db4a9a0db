package policy

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A shadow rule is counted, and never changes an answer. So shadow rules share nothing with the rules that
// decide: not their index, and not their budget of steps. They run once the answer is final. A tenant
// may have only a few, so they need no index, and a tenant with none pays for one test of a pointer.

// A shadowRule is shared by every version that has it. Putting the rule again makes another, whose counts start at zero.
type shadowRule struct {
	rules.Standalone
	since int64 // the log's time when the policy got it, in Unix milliseconds

	matched, unjudged atomic.Uint64
	sampledAt         atomic.Int64 // in Unix nanoseconds
	sampled           atomic.Uint32
	samples           [shadowSamples]atomic.Pointer[tollgatev1.ShadowSample] // a ring; the next goes at sampled
}

const (
	shadowSamples = 5           // that a gate keeps of each rule
	sampleEvery   = time.Second // at most, since a sample allocates
	samplePath    = 256         // bytes
	reportSamples = 10          // in one gate's report of a tenant, which travels beside quota's messages
)

// shadows holds the shadow rules of each tenant by its number, where zero is for all tenants.
// Nothing in it changes once it is published: an edit copies the list of pages, one page and one tenant's list.
type shadows []*[shadowPage][]*shadowRule

const shadowPage = 256

func (s shadows) of(tenant uint32) []*shadowRule {
	if page := int(tenant / shadowPage); page < len(s) && s[page] != nil {
		return s[page][tenant%shadowPage]
	}
	return nil
}

// with returns a copy in which some tenants have other rules.
func (s shadows) with(edits map[uint32]shadowEdit) shadows {
	s, copied := slices.Clone(s), map[int]bool{}
	for tenant, edit := range edits {
		n := int(tenant / shadowPage)
		s = append(s, make(shadows, max(n+1-len(s), 0))...)
		if !copied[n] {
			page := new([shadowPage][]*shadowRule)
			if s[n] != nil {
				*page = *s[n]
			}
			s[n], copied[n] = page, true
		}
		s[n][tenant%shadowPage] = edit.rules
	}
	return s
}

// A shadowEdit is a draft's own copy of a tenant's shadow rules.
type shadowEdit struct {
	tenant string
	rules  []*shadowRule
}

// replaceShadow puts a shadow rule, or none, in the place of an id.
func (d *draft) replaceShadow(tenant, id string, with *rules.Rule) {
	if with == nil && len(d.shadows)+len(d.shadowEdits) == 0 {
		return
	}
	number := uint32(0)
	if tenant != "" {
		number = d.tenantNumber(tenant)
	}
	edit, editing := d.shadowEdits[number]
	if !editing {
		edit = shadowEdit{tenant, slices.Clone(d.shadows.of(number))}
	}
	had := len(edit.rules)
	edit.rules = slices.DeleteFunc(edit.rules, func(r *shadowRule) bool { return r.ID() == id })
	if with != nil {
		edit.rules = append(edit.rules, &shadowRule{Standalone: with.Standalone(), since: d.logTime})
	} else if len(edit.rules) == had {
		return
	}
	if d.shadowEdits == nil {
		d.shadowEdits = map[uint32]shadowEdit{}
	}
	d.shadowEdits[number] = edit
}

// packShadows ends the edits of shadow rules.
func (p *Policy) packShadows(d *draft) {
	if len(d.shadowEdits) == 0 {
		return
	}
	d.shadows = d.shadows.with(d.shadowEdits)
	for _, edit := range d.shadowEdits {
		p.shadowsByID.Store(edit.tenant, edit.rules)
	}
}

// A shadowing is what a verdict needs to run shadow rules later, when it no longer has its view.
type shadowing struct {
	// wanted is the effect that would change the answer: Forbid for a call that the rules allow, and
	// Permit for one that no rule permits. If it is Silent there is nothing to run.
	wanted rules.Effect
	rules  [2][]*shadowRule // the tenant's, and those for all tenants
}

// attachShadows is for a call that the rules have judged.
func (view *view) attachShadows(v *Verdict) {
	own, forAll := view.shadows.of(v.caller.profile.tenant), view.shadows.of(0)
	switch {
	case len(own)+len(forAll) == 0:
	case v.Reason == Allowed:
		v.shadowing = shadowing{rules.Forbid, [2][]*shadowRule{own, forAll}}
	case v.Reason == NoRule && v.TenantNumber == view.anonymous:
		v.shadowing = shadowing{rules.Permit, [2][]*shadowRule{own}}
	case v.Reason == NoRule:
		v.shadowing = shadowing{rules.Permit, [2][]*shadowRule{own, forAll}}
	}
}

// runShadows calls found for each shadow rule that would change the answer, or that ran out of steps.
func (v *Verdict) runShadows(found func(r *shadowRule, forAll bool, e rules.Effect)) {
	for i, list := range v.shadowing.rules {
		budget := quickBudget
		for _, r := range list {
			if r.Effect() != v.shadowing.wanted {
				continue
			}
			if e := r.Judge(&v.facts, &budget); e != rules.Silent {
				found(r, i == 1, e)
			}
		}
	}
}

// HasShadows reports whether a shadow rule might have changed the answer.
func (v *Verdict) HasShadows() bool { return v.shadowing.wanted != rules.Silent }

// CountShadows counts a call for each shadow rule that would have changed its answer, and reports whether any
// would. Call it once, when the answer is final, and while the call's bytes are still as they were.
func (v *Verdict) CountShadows(wall clock.UnixNanos) (matched bool) {
	switch v.Reason {
	case Allowed, LimitReached, ShareEmpty, TooManyOpen, NoRule:
	default: // the gate has set the rules' answer aside, as when its lease ran out
		return false
	}
	if !v.HasShadows() {
		return false
	}
	v.runShadows(func(r *shadowRule, _ bool, e rules.Effect) {
		if e == rules.Unjudged {
			r.unjudged.Add(1)
			return
		}
		matched = true
		r.matched.Add(1)
		// The clock may have been stepped back, so any long gap counts.
		if last := r.sampledAt.Load(); time.Duration(wall-last).Abs() >= sampleEvery && r.sampledAt.CompareAndSwap(last, wall) {
			r.samples[(r.sampled.Add(1)-1)%shadowSamples].Store(v.sample(wall))
		}
	})
	return matched
}

// MatchingShadows names the shadow rules that would have changed the answer. It counts nothing.
func (v *Verdict) MatchingShadows() (refs []*tollgatev1.RuleRef) {
	if !v.HasShadows() {
		return nil
	}
	v.runShadows(func(r *shadowRule, forAll bool, e rules.Effect) {
		ref := &tollgatev1.RuleRef{Tenant: v.Tenant, Id: r.ID()}
		if forAll {
			ref.Tenant = ""
		}
		if e != rules.Unjudged {
			refs = append(refs, ref)
		}
	})
	return refs
}

func (v *Verdict) sample(wall clock.UnixNanos) *tollgatev1.ShadowSample {
	f := &v.facts
	s := &tollgatev1.ShadowSample{
		Time: timestamppb.New(time.Unix(0, wall)), Version: v.Version, Tenant: v.Tenant, KeyId: string(v.AppendPrincipal(nil)),
		Method: f.Method.String(), Path: strings.ToValidUTF8(strings.Clone(f.Path[:min(len(f.Path), samplePath)]), ""), Ip: f.IP.String(),
	}
	if f.HasAmount {
		s.Amount = new(f.Amount)
	}
	return s
}

// ShadowReport returns the counts of a tenant's shadow rules, or of the one with an id if that is not
// empty. Each names its rule only by the id. The caller must not change the samples. It takes no lock.
func (p *Policy) ShadowReport(tenant, id string) (report []*tollgatev1.ShadowRule) {
	found, _ := p.shadowsByID.Load(tenant)
	list, _ := found.([]*shadowRule)
	list = slices.DeleteFunc(slices.Clone(list), func(r *shadowRule) bool { return id != "" && r.ID() != id })
	for _, r := range list {
		line := &tollgatev1.ShadowRule{Rule: &tollgatev1.Rule{Id: r.ID()}, Unjudged: r.unjudged.Load(), CompleteSince: timestamppb.New(time.UnixMilli(r.since))}
		if r.Effect() == rules.Forbid {
			line.WouldRefuse = r.matched.Load()
		} else {
			line.WouldAllow = r.matched.Load()
		}
		report = append(report, line)
	}
	room := reportSamples
	for age := range uint32(shadowSamples) { // each rule's latest, then each one's last but one, and so on
		for i, r := range list {
			if taken := r.sampled.Load(); room > 0 && age < taken {
				if s := r.samples[(taken-1-age)%shadowSamples].Load(); s != nil {
					report[i].Samples = append(report[i].Samples, s)
					room--
				}
			}
		}
	}
	return report
}
