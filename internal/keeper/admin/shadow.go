package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	samplesPerRule = 10
	// surveyPerRule spaces out a caller's surveys by the size of their answers, which cross the links that quota uses.
	surveyPerRule = 5 * time.Millisecond
)

// ShadowRules tells what a tenant's shadow rules would have done. It asks every gate.
func (s *Service) ShadowRules(ctx context.Context, req *connect.Request[v1.ShadowRulesRequest]) (*connect.Response[v1.ShadowRulesResponse], error) {
	who, id := callerOf(ctx), req.Msg.Id
	tenant, err := who.tenantToRead(req.Msg.Tenant) // so a tenant never sees the samples of a rule for all tenants
	if err != nil {
		return nil, err
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ShadowRulesResponse)
	err = s.scan(ctx, func(v *store.View) error {
		if tenant != "" && v.Tenant(tenant) == nil {
			return errNoTenant(tenant)
		}
		for _, rule := range v.ShadowRules(tenant) {
			if id == "" || rule.Id == id {
				r.Rules = append(r.Rules, &v1.ShadowRule{Rule: rule})
			}
		}
		if id != "" && len(r.Rules) == 0 {
			return failure(connect.CodeNotFound, "there is no shadow rule %q: see `tollgate rule list`", id)
		}
		return nil
	})
	if err != nil || len(r.Rules) == 0 {
		return respond(r, err)
	}

	leave, err := awaitSlowWork(ctx, s.surveys)
	if err != nil {
		return nil, failure(connect.CodeUnavailable, "%s is busy with other surveys of the gates: try again, or ask another keeper", s.Keeper.Name)
	}
	defer leave()
	next := time.Now().Add(max(surveyEvery, time.Duration(len(r.Rules))*surveyPerRule))
	defer func() { clock.Sleep(context.WithoutCancel(ctx), time.Until(next)) }() // even if the caller has hung up

	gates := slices.DeleteFunc(s.Cluster.Status(ctx).Gates, func(g *v1.GateStatus) bool { return g.Keeper == "" })
	answers := s.Banks.Survey(ctx, gates, &nodev1.Survey{Shadows: &v1.ShadowRulesRequest{Tenant: tenant, Id: id}})
	for _, g := range gates {
		addShadowAnswer(r, g.Name, answers[g.Name])
	}
	if who.role == roleTenant {
		hideGates(r)
	}
	return respond(r, nil)
}

// hideGates keeps the cluster from a tenant. It clears CompleteSince if a gate was silent, so that the tenant knows the counts to be short.
func hideGates(r *v1.ShadowRulesResponse) {
	for _, rule := range r.Rules {
		if len(r.SilentGates) > 0 {
			rule.CompleteSince = nil
		}
		for _, sample := range rule.Samples {
			sample.Gate = ""
		}
	}
	r.Gates, r.SilentGates = 0, nil
}

func addShadowAnswer(r *v1.ShadowRulesResponse, gate string, answer *nodev1.Survey) {
	if answer != nil {
		addShadowCounts(r, gate, answer.ShadowRules)
	} else {
		r.SilentGates = append(r.SilentGates, gate)
	}
}

// addShadowCounts adds one gate's answer to the totals.
func addShadowCounts(r *v1.ShadowRulesResponse, gate string, counts []*v1.ShadowRule) {
	r.Gates++
	for _, total := range r.Rules {
		i := slices.IndexFunc(counts, func(c *v1.ShadowRule) bool { return c.GetRule().GetId() == total.Rule.Id })
		if i < 0 { // the gate has yet to get the rule
			continue
		}
		c := counts[i]
		total.WouldRefuse += c.WouldRefuse
		total.WouldAllow += c.WouldAllow
		total.Unjudged += c.Unjudged
		if c.CompleteSince.IsValid() && c.CompleteSince.AsTime().After(total.CompleteSince.AsTime()) {
			total.CompleteSince = c.CompleteSince
		}
		for _, sample := range c.Samples[:min(len(c.Samples), samplesPerRule)] {
			if sample.Time.IsValid() { // or it could not be written as JSON
				sample.Gate = gate
				total.Samples = append(total.Samples, sample)
			}
		}
		slices.SortFunc(total.Samples, func(a, b *v1.ShadowSample) int { return b.Time.AsTime().Compare(a.Time.AsTime()) })
		total.Samples = total.Samples[:min(len(total.Samples), samplesPerRule)]
	}
}
