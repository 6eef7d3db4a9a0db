package admin

import (
	"context"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A survey takes a moment of every gate's time, so a keeper runs only a few at once, one for each
// caller, and each takes at least surveyEvery.
const (
	maxSurveys  = 16
	surveyEvery = 100 * time.Millisecond
)

// Quota tells where the units of a tenant's current windows are. It asks every gate.
func (s *Service) Quota(ctx context.Context, req *connect.Request[v1.QuotaRequest]) (*connect.Response[v1.QuotaResponse], error) {
	r, err := s.quota(ctx, req.Msg.Tenant, req.Msg.Subject)
	callerOf(ctx).hideRegions(r.GetWindows())
	return respond(r, err)
}

// hideRegions leaves a tenant only the totals of its windows, since it is told nothing of the cluster.
func (who caller) hideRegions(windows []*v1.QuotaWindow) {
	if who.role != roleTenant {
		return
	}
	for _, w := range windows {
		w.Shares, w.Reserve, w.Home, w.HomeDeclared = nil, 0, "", false
	}
}

func (s *Service) quota(ctx context.Context, tenant string, subject *string) (*v1.QuotaResponse, error) {
	who := callerOf(ctx)
	tenant, err := who.tenantToRead(tenant)
	if err != nil {
		return nil, err
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	leave, err := awaitSlowWork(ctx, s.surveys)
	if err != nil {
		return nil, failure(connect.CodeUnavailable, "%s is busy with other surveys of quota: try again, or ask another keeper", s.Keeper.Name)
	}
	defer leave()
	return s.askBanks(ctx, tenant, subject)
}

// subjectFor returns the number that stands for a subject, or nil unless that is of the kind that a limit is counted by.
func subjectFor(l *v1.Limit, text *string) *uint64 {
	if l.Open && l.Per == "" {
		return new(uint64) // the whole tenant is one subject
	} else if text != nil {
		if subject, ok := policy.ParseSubject(l, *text); ok {
			return &subject
		}
	}
	return nil
}
